package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.harbinger.ports.Ports;
import org.harbinger.wire.PushLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PushBatchesTest {
    @Test
    void aFileInUtf16IsRefusedByNameBeforeAnythingIsSent(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("readings.jsonl"), "{\"id\": \"d\"}\n", UTF_16);
        Map<String, String> nowhere =
                Map.of("HARBINGER_URL", "http://" + Ports.freeAddress(), "HARBINGER_TOKEN", "token");

        try (Launched push = new Launched(nowhere, "push", file.toString())) {
            assertThat(push.awaitExit()).isNotZero();
            assertThat(push.output()).contains("UTF-16");
        }
    }

    @Test
    void aFileStartsWithARequestThatAThinLinkCanCarry(@TempDir Path folder) throws IOException {
        String lines = "{\"id\": \"d\", \"value\": 7, \"taken_at\": \"2027-01-15T08:00:00Z\"}\n".repeat(7000);
        Path file = Files.writeString(folder.resolve("readings.jsonl"), lines);
        List<String> bodies = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                if (exchange.getRequestURI().getPath().equals(PushLines.PATH)) {
                    bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                }
                byte[] report = "{\"created\":1,\"updated\":0,\"unchanged\":0,\"refused\":[]}".getBytes(UTF_8);
                exchange.sendResponseHeaders(200, report.length);
                exchange.getResponseBody().write(report);
            }
        });
        server.start();
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        try (Launched push =
                new Launched(Map.of("HARBINGER_URL", url, "HARBINGER_TOKEN", "token"), "push", file.toString())) {
            assertThat(push.awaitExit()).isZero();
        } finally {
            server.stop(0);
        }

        assertThat(bodies.getFirst().length()).isLessThanOrEqualTo(8192);
        assertThat(String.join("", bodies)).isEqualTo(lines);
    }
}
