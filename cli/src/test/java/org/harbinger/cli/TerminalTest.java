package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TerminalTest {
    private static final String NAME = "a\033[2J\2332J\rb";

    @TempDir
    Path folder;

    /** util-linux's {@code script} gives the command a terminal. */
    @Test
    void anExportEscapesControlCharactersOnlyForATerminal() throws IOException {
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            server.operator
                    .putGateways(List.of(new Gateway("g", "127.0.0.1:1", 5, true)))
                    .join();
            server.operator
                    .putSensor(new Sensor("d1", "bike-dock", "g", 1, 2, NAME, 0, 30, false))
                    .join();
            String export = "\"$JAVA\" -Xmx256m " + Main.class.getName() + " export --format csv </dev/null";
            ProcessBuilder shell = new ProcessBuilder(
                            "script",
                            "-qec",
                            export + " && echo kept >file && " + export + " --out /dev/stdout >>file",
                            "/dev/null")
                    .directory(folder.toFile())
                    .redirectErrorStream(true);
            shell.environment()
                    .putAll(Map.of(
                            "JAVA",
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "CLASSPATH",
                            System.getProperty("java.class.path"),
                            "SHELL",
                            "/bin/sh",
                            "HARBINGER_URL",
                            server.url,
                            "HARBINGER_TOKEN",
                            server.token));
            Process process = shell.start();
            String shown = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(process.onExit().join().exitValue()).as(shown).isZero();
            assertThat(shown).contains("a\\u001b[2J\\u009b2J\\u000db");
            assertThat(Files.readString(folder.resolve("file")))
                    .startsWith("kept")
                    .contains(NAME);
        }
    }

    @Test
    void noMessageHoldsAControlCharacter() throws IOException {
        try (Launched command = new Launched(Map.of(), "import", "x\033[2J.csv")) {
            assertThat(command.awaitExit()).isOne();
            assertThat(command.output()).contains("x\\u001b[2J.csv");
        }
    }
}
