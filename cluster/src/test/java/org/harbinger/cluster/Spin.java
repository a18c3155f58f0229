package org.harbinger.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the Spin model checker on the models in {@code src/test/spin}. */
final class Spin {
    private static final Path MODELS = Path.of("src/test/spin");

    private Spin() {}

    /** Searches every state of {@code gate.pml}, working in {@code folder}, and gives the report. */
    static String search(Path folder, String parameters, String optimisation) throws IOException, InterruptedException {
        return search(folder, "gate.pml", parameters, optimisation);
    }

    static String search(Path folder, String model, String parameters, String optimisation)
            throws IOException, InterruptedException {
        for (String file : List.of(model, "quorum-read.pml")) {
            Files.copy(MODELS.resolve(file), folder.resolve(file), REPLACE_EXISTING);
        }
        Stream<String> definitions = Stream.of(parameters.split(" ")).map(parameter -> "-D" + parameter);
        run(
                folder,
                Stream.of(Stream.of("spin"), definitions, Stream.of("-a", model))
                        .flatMap(words -> words)
                        .toList());
        run(
                folder,
                List.of("gcc", optimisation, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=5000", "-o", "pan", "pan.c"));
        return run(folder, List.of(folder.resolve("pan").toString()));
    }

    static void assertSafe(String report) {
        assertThat(report).contains("errors: 0").doesNotContain("not completed", "depth too small");
    }

    private static String run(Path folder, List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s said %s", command, output).isZero();
        return output;
    }
}
