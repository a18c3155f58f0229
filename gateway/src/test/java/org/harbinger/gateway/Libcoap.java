package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** libcoap's example server: a device that we did not write. It can be observed, and ignores conditions. */
final class Libcoap implements AutoCloseable {
    private final int port = freePort();
    private final Path log;
    private final Process process;

    Libcoap(Path folder, String... options) throws IOException, InterruptedException {
        log = folder.resolve("coap.log");
        List<String> command =
                new ArrayList<>(List.of("coap-server-notls", "-A", "127.0.0.1", "-p", "" + port, "-d", "5", "-v", "7"));
        command.addAll(List.of(options));
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        while (process.isAlive() && !Files.readString(log).contains("endpoint")) {
            Thread.sleep(20);
        }
    }

    static int freePort() throws IOException {
        try (DatagramSocket free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            return free.getLocalPort();
        }
    }

    String url(String path) {
        return "coap://127.0.0.1:" + port + path;
    }

    void put(String path, String value) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("coap-client-notls", "-m", "put", "-e", value, url(path))
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Stops it, and gives the lines of its log that hold a text. */
    List<String> stop(String text) throws IOException, InterruptedException {
        process.destroy();
        process.waitFor();
        return Files.readAllLines(log, StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.contains(text))
                .toList();
    }

    @Override
    public void close() {
        process.destroy();
    }
}
