package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Attributes;
import org.harbinger.api.Names;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.server.ClusterFolder;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A real server with the least heap that the manual allows, given the largest of everything until it refuses. It must refuse
 * before it runs out, keep all that it took, and start again on the same heap.
 */
@Timeout(600)
class MaximaTest {
    private static final int MOST_KINDS = 1_000;
    private static final int MOST_BODY_BYTES = 64 << 20;
    private static final int REGISTERED = Query.MAX_LIMIT;
    private static final String FULL = "fit in the heap of s1";
    private static final Map<String, String> JVM =
            Map.of("_JAVA_OPTIONS", "-Xmx512m -XX:+ExitOnOutOfMemoryError -XX:+UseCompactObjectHeaders");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Random random = new Random(1);

    @TempDir
    Path folder;

    private String url;

    @Test
    void aSmallServerRefusesBeforeItRunsOut() throws Exception {
        ClusterFolder.create(folder);
        String address = Ports.freeAddress();
        long sensors;
        try (Launched server = start(address, "--create", "--shard-sensors", "50000")) {
            succeed("PUT", "/v1/gateways/g", "{\"address\": \"127.0.0.1:9\", \"reads_per_s\": 1, \"paused\": true}");
            succeed("POST", "/v1/sensors", largest(0, REGISTERED));
            untilRefused(
                    MOST_KINDS,
                    "PUT",
                    n -> "/v1/kinds/k" + n,
                    _ -> "{\"unit\": \"x\", \"family\": \"continuous\", \"min\": 0, \"max\": 1}");
            int rows = MOST_BODY_BYTES / (largest(0, 1).length() + 16);
            untilRefused(4, "POST", _ -> "/v1/sensors", n -> largest(REGISTERED + n * rows, rows));
            for (int round = 0; round < 2; round++) {
                assertThat(send("POST", "/v1/sensors", largest(0, REGISTERED)).statusCode())
                        .isIn(200, 503);
            }
            assertListsTheLargestPage();
            sensors = counted();
            assertThat(sensors).isGreaterThanOrEqualTo(REGISTERED);
            assertThat(server.process().isAlive()).isTrue();
        }
        try (Launched _ = start(address)) {
            assertListsTheLargestPage();
            assertThat(counted()).isGreaterThanOrEqualTo(sensors);
        }
    }

    private Launched start(String address, String... more) throws Exception {
        List<String> arguments = new ArrayList<>(List.of("index", "--name", "s1", "--threads", "2"));
        arguments.addAll(List.of("--data", folder.resolve("data").toString(), "--credentials", folder.toString()));
        arguments.addAll(List.of("--address", address, "--http", "127.0.0.1:0"));
        arguments.addAll(List.of(more));
        Launched server = new Launched(JVM, arguments.toArray(String[]::new));
        if (arguments.contains("--create")) {
            url = server.awaitLine("  If this is a new cluster, run once: harbinger create --url ");
            assertThat(create()).isEqualTo(200);
        }
        url = server.awaitLine("ready ");
        Thread.ofVirtual().start(server::awaitExit); // Its log must not fill the pipe.
        return server;
    }

    private int create() throws Exception {
        return send("POST", "/v1/cluster", "").statusCode();
    }

    /** Sensors whose id, name and attributes are as long as they may be, each at a new place. */
    private String largest(int first, int count) {
        List<Sensor> sensors = IntStream.range(first, first + count)
                .mapToObj(n -> {
                    Map<String, String> attributes = new HashMap<>();
                    for (int key = 0; key < Attributes.MAX_KEYS; key++) {
                        attributes.put("k" + (10 + key), text(n, Attributes.MAX_BYTES / Attributes.MAX_KEYS - 5));
                    }
                    return new Sensor(
                                    text(n, Names.MAX_ID_BYTES),
                                    "air-monitor",
                                    "g",
                                    51 + random.nextInt(100_000) / 1e6,
                                    random.nextInt(100_000) / 1e6,
                                    text(n, Names.MAX_TEXT_BYTES),
                                    0,
                                    Sensor.MAX_READS_PER_HOUR,
                                    false)
                            .withAttributes(attributes);
                })
                .toList();
        return new String(Json.lines(sensors), StandardCharsets.UTF_8);
    }

    private static String text(int n, int bytes) {
        return (n + "-").repeat(bytes).substring(0, bytes);
    }

    private void assertListsTheLargestPage() throws Exception {
        JsonNode page = whole("/v1/search?kind=air-monitor&gte=5&mode=reliable&wait_ms=0&limit=" + Query.MAX_LIMIT);
        assertThat(page.path("candidates")).hasSize(Query.MAX_LIMIT);
    }

    private long counted() throws Exception {
        return whole("/v1/search?kind=air-monitor&gte=5&mode=count")
                .path("counts")
                .path("in_scope")
                .asLong();
    }

    /** Waits for the shard to have a leader. */
    private JsonNode whole(String search) throws Exception {
        while (true) {
            HttpResponse<String> reply = send("GET", search, "");
            assertThat(reply.statusCode()).as(reply::body).isEqualTo(200);
            JsonNode answer = Json.MAPPER.readTree(reply.body());
            if (answer.path("complete").asBoolean(false)) {
                return answer;
            }
            Thread.sleep(200);
        }
    }

    private void untilRefused(int most, String method, IntFunction<String> target, IntFunction<String> body)
            throws Exception {
        for (int n = 0; n < most; n++) {
            HttpResponse<String> reply = send(method, target.apply(n), body.apply(n));
            if (reply.statusCode() != 200) {
                assertThat(reply.body()).contains(FULL);
                return;
            }
        }
        throw new AssertionError("nothing was refused");
    }

    private void succeed(String method, String target, String body) throws Exception {
        HttpResponse<String> reply = send(method, target, body);
        assertThat(reply.statusCode()).as(reply::body).isEqualTo(200);
    }

    /** Repeats a request that was turned away for the moment, as on a busy machine. */
    private HttpResponse<String> send(String method, String target, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + target))
                .header("Authorization", "Bearer " + ClusterFolder.token(folder))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        while (true) {
            HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
            boolean passing = (reply.statusCode() == 429 || reply.statusCode() == 503)
                    && !reply.body().contains(FULL);
            if (!passing) {
                return reply;
            }
            Thread.sleep(200);
        }
    }
}
