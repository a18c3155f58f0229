package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** libcoap's example server: a device that we did not write. It can be observed, and ignores conditions. */
final class Libcoap implements AutoCloseable {
    private static final Pattern BOUND = Pattern.compile("created UDP +endpoint 127\\.0\\.0\\.1:(\\d+)\\s");

    private final int port;
    private final Path log;
    private final Process process;

    Libcoap(Path folder, String... options) throws IOException, InterruptedException {
        log = folder.resolve("coap.log");
        List<String> command =
                new ArrayList<>(List.of("coap-server-notls", "-A", "127.0.0.1", "-p", "0", "-d", "5", "-v", "7"));
        command.addAll(List.of(options));
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        port = awaitPort();
    }

    private int awaitPort() throws IOException, InterruptedException {
        for (int look = 0; look < 1_500 && process.isAlive(); look++) {
            Matcher bound = BOUND.matcher(Files.readString(log));
            if (bound.find()) {
                return Integer.parseInt(bound.group(1));
            }
            Thread.sleep(20);
        }
        process.destroy();
        throw new IOException("libcoap did not start: " + Files.readString(log));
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
