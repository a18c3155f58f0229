package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.ports.Ports;

/** A real broker in a process of its own, which keeps its sessions in {@code folder} when it is stopped. */
final class Mosquitto implements AutoCloseable {
    final int port = Ports.freeRun(1);

    private final Path folder;
    private Process process;

    /** {@code settings} are lines of mosquitto.conf for its one listener. */
    Mosquitto(Path folder, String settings) throws IOException {
        this.folder = folder;
        Files.writeString(
                folder.resolve("mosquitto.conf"), """
                user %s
                persistence true
                listener %d 127.0.0.1
                %s
                """.formatted(System.getProperty("user.name"), port, settings));
        start();
    }

    void start() throws IOException {
        process = new ProcessBuilder("/usr/sbin/mosquitto", "-c", "mosquitto.conf")
                .directory(folder.toFile())
                .start();
        List<String> log = new ArrayList<>();
        assertThat(process.errorReader().lines().peek(log::add).anyMatch(line -> line.endsWith(" running")))
                .as("%s", log)
                .isTrue();
    }

    /** Publishes each line at QoS 1, and returns once the broker has them all. */
    void publish(String topic, List<String> lines, String... options) throws IOException {
        List<String> command = new ArrayList<>(
                List.of("mosquitto_pub", "-h", "127.0.0.1", "-p", "" + port, "-q", "1", "-l", "-t", topic));
        command.addAll(List.of(options));
        run(new ProcessBuilder(command)
                .redirectInput(Files.write(folder.resolve("lines"), lines).toFile()));
    }

    static void run(ProcessBuilder tool) throws IOException {
        Process running = tool.redirectErrorStream(true).start();
        List<String> output = running.inputReader().lines().toList();
        assertThat(running.onExit().join().exitValue()).as("%s", output).isZero();
    }

    @Override
    public void close() {
        process.toHandle().destroy();
        process.onExit().join();
    }
}
