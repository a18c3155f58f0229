package org.harbinger.lab.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Gives a process the flags that the launcher would, by running the build's copy of {@code bin/jvm-flags}. */
final class JvmFlags {
    private JvmFlags() {}

    /** The flags for {@code harbinger command}, ending with {@code options}, which stand for {@code JAVA_OPTS}. */
    static List<String> of(String command, Path javaHome, List<String> options) {
        try (InputStream script = Objects.requireNonNull(JvmFlags.class.getResourceAsStream("jvm-flags"))) {
            ProcessBuilder bash = new ProcessBuilder(
                            "bash", "-c", new String(script.readAllBytes(), UTF_8), "jvm-flags", command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            bash.environment().put("JAVA_HOME", javaHome.toString());
            bash.environment().put("JAVA_OPTS", String.join(" ", options));
            Process process = bash.start();
            String flags = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException("bin/jvm-flags failed");
            }
            return Stream.concat(Stream.of(flags.strip().split("\\s+")), options.stream())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
