package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Positions;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RouteArea;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Pusher;
import org.harbinger.client.Watch;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Watches on a real server, through plain HTTP, the Java client and the command. */
@Timeout(120)
class WatchOverHttpTest {
    private static final String TARGET = "/v1/watch?kind=river-gauge&gte=2&lat=50&lon=1&radius=1km";
    private static final Query QUERY =
            Query.of("river-gauge", new Area.Circle(50, 1, 1_000), Range.atLeast(2), Mode.RELIABLE);

    private static OneServer server;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        server = new OneServer(folder);
        server.operator
                .call(
                        "PUT",
                        "/v1/sensors/weir",
                        Map.of("kind", "river-gauge", "lat", 50.001, "lon", 1, "reads_per_hour", 0))
                .join();
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    @AfterEach
    void hangUp() {
        http.shutdownNow();
    }

    private static void push(double value) {
        server.client
                .pusher(server.token)
                .push(List.of(PushedReading.of("weir", value, System.currentTimeMillis())))
                .join();
    }

    private HttpResponse<Stream<String>> ask(String method, String target, String key) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(server.url + target))
                .method(method, HttpRequest.BodyPublishers.noBody());
        return http.send(
                (key.isEmpty() ? request : request.header("X-Api-Key", key)).build(),
                HttpResponse.BodyHandlers.ofLines());
    }

    private static JsonNode next(Iterator<String> lines, String event) {
        while (!lines.next().equals("event: " + event)) {
            // Other events are passed over.
        }
        return Json.MAPPER.readTree(lines.next().substring("data: ".length()));
    }

    private static <T> T next(BlockingQueue<WatchEvent> events, Class<T> type) throws InterruptedException {
        WatchEvent event = events.take();
        assertThat(event).isNotInstanceOf(WatchEvent.End.class);
        return type.isInstance(event) ? type.cast(event) : next(events, type);
    }

    @Test
    void theJavaClientHearsOfAPushOverEitherVersionOfHttpAndForARoute() throws Exception {
        Query route = QUERY.withArea(RouteArea.of(Positions.ofLonLat(1, 50, 1, 51), 50));
        BlockingQueue<WatchEvent> events = new LinkedBlockingQueue<>();
        try (HarbingerClient plain = HarbingerClient.to(server.url).http2(false).build();
                Watch _ = plain.watch(QUERY, events::add);
                Watch _ = server.client.watch(QUERY, events::add);
                Watch _ = server.client.watch(route, events::add)) {
            for (int watch = 0; watch < 3; watch++) {
                assertThat(next(events, WatchEvent.Snapshot.class)
                                .answer()
                                .counts()
                                .inScope())
                        .isOne();
            }

            push(3.25);

            for (int watch = 0; watch < 3; watch++) {
                Rows changed;
                do {
                    changed = next(events, WatchEvent.Change.class).rows();
                } while (changed.value(0) != 3.25);
                assertThat(changed.distanceMeters(0)).isBetween(111.1, 111.3);
            }
            assertThat(ask("GET", "/metrics", "").body()).anyMatch(line -> line.matches("harbinger_watches [3-9].*"));
        }
    }

    @Test
    void theCommandPrintsAPeakThatWasReplacedAtOnceAndSaysWhenThereWereTooMany() throws Exception {
        server.operator
                .call(
                        "PUT",
                        "/v1/sensors/brook",
                        Map.of("kind", "river-gauge", "lat", 8, "lon", 8, "reads_per_hour", 0))
                .join();
        long startMillis = System.currentTimeMillis() - 300_000;
        IntFunction<PushedReading> sample =
                n -> PushedReading.of("brook", n % 2 == 0 ? 0.4 : 2.3, startMillis + 1_000L * n);
        Pusher pusher = server.client.pusher(server.token);
        pusher.push(List.of(sample.apply(0))).join();
        try (Launched watch = new Launched(
                Map.of("HARBINGER_URL", server.url), "watch", "--kind=river-gauge", "--gte=1.5", "--bbox=7,7,9,9")) {
            watch.awaitLine("{\"event\":\"snapshot\",");

            pusher.push(List.of(sample.apply(1), sample.apply(2))).join();
            assertThat(watch.awaitLine("{\"event\":\"change\",")).contains("predicted-match", "\"value\":2.3");

            pusher.push(IntStream.range(3, 100).mapToObj(sample).toList()).join();
            watch.awaitLine("{\"event\":\"status\",\"complete\":false,\"skipped\":true,");
        }
    }

    @Test
    void revokingAKeyEndsItsWatches() throws Exception {
        String key = server.operator
                .call("PUT", "/v1/keys/desk", Map.of("queries_per_s", 100))
                .join()
                .path("secret")
                .asString();
        List<Iterator<String>> streams = new ArrayList<>();
        for (int watch = 0; watch < 2; watch++) {
            streams.add(ask("GET", TARGET, key).body().iterator());
            next(streams.getLast(), "snapshot");
        }
        server.operator.call("DELETE", "/v1/keys/desk", null).join();
        push(3.5);

        for (Iterator<String> stream : streams) {
            assertThat(next(stream, "end").path("status").asInt()).isEqualTo(401);
            assertThat(stream).toIterable().containsExactly("");
        }
    }

    @Test
    void aWatchThatCannotBeServedGetsAProblemAndNoStream() throws Exception {
        for (String bad : List.of("mode=top", "confidence=1", "max_age_s=60", "format=geojson", "cursor=abc")) {
            HttpResponse<Stream<String>> reply = ask("GET", TARGET + "&" + bad, "");

            assertThat(reply.statusCode()).as(bad).isEqualTo(400);
            assertThat(Json.MAPPER
                            .readTree(reply.body().collect(Collectors.joining()))
                            .path("parameter")
                            .asString())
                    .isEqualTo(bad.split("=", 2)[0]);
        }
    }

    @Test
    void aHeadRequestLeavesItsConnectionFreeForTheNext() throws Exception {
        assertThat(ask("HEAD", TARGET, "").headers().firstValue("content-type")).hasValue("text/event-stream");

        assertThat(next(ask("GET", TARGET, "").body().iterator(), "snapshot")
                        .path("complete")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void theCommandPrintsEachEventAsALineOfJson() throws Exception {
        try (Launched watch = new Launched(
                Map.of("HARBINGER_URL", server.url), "watch", "--kind=river-gauge", "--gte=2", "--bbox=4,4,6,6")) {
            assertThat(watch.awaitLine("{\"event\":\"snapshot\",")).contains("\"in_scope\":0");

            server.operator
                    .call(
                            "PUT",
                            "/v1/sensors/ford",
                            Map.of("kind", "river-gauge", "lat", 5, "lon", 5, "reads_per_hour", 0))
                    .join();
            assertThat(watch.awaitLine("{\"event\":\"change\",")).contains("\"id\":\"ford\",\"label\":\"unchecked\"");

            server.operator.deleteSensor("ford").join();
            assertThat(watch.awaitLine("{\"event\":\"change\",")).endsWith("\"left\":[\"ford\"]}");
        }
    }
}
