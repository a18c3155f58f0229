package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.PushedReading;
import org.harbinger.client.FeedReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The feed of a real server, through plain HTTP, the Java client and the command. */
@Timeout(120)
class FeedOverHttpTest {
    private static final String ID = "weir \"é\"";

    @TempDir
    Path folder;

    private final HttpClient http = HttpClient.newHttpClient();
    private OneServer server;
    private String key;
    private long takenMillis = 1 + (System.currentTimeMillis() - 60_000) / 1_000 * 1_000;

    @BeforeEach
    void start() throws IOException {
        server = new OneServer(folder.resolve("cluster"));
        key = makeKey("archive", Map.of("feed", true));
        Map<String, Object> gauge = Map.of("id", ID, "kind", "river-gauge", "lat", 50, "lon", 1, "reads_per_hour", 0);
        server.operator.call("POST", "/v1/sensors", List.of(gauge)).join();
    }

    @AfterEach
    void stop() throws IOException {
        http.shutdownNow();
        server.close();
    }

    @Test
    void aPageIsJsonLinesWithItsCursorInAHeader() {
        takenMillis = 1_000 * (takenMillis / 1_000);
        push(2.3, Double.NaN);

        HttpResponse<String> page = get("", key).join();

        String second = Instant.ofEpochMilli(takenMillis - 2_000).toString().replace("Z", ".000Z");
        assertThat(page.body().lines())
                .hasSize(2)
                .startsWith("{\"id\":\"weir \\\"é\\\"\",\"kind\":\"river-gauge\",\"seq\":1,\"taken_at\":\"" + second
                        + "\",\"value\":2.3,\"source\":\"push\",\"status\":\"ok\"}")
                .last()
                .asString()
                .contains("\"seq\":null", "\"value\":null", "out-of-service");
        assertThat(page.headers().firstValue("Harbinger-More")).hasValue("false");
        String cursor = page.headers().firstValue("Harbinger-Cursor").orElseThrow();
        assertThat(get("after=" + cursor, key).join().body()).isEmpty();
    }

    @Test
    void onlyAFeedKeyReadsItAndThatKeyDoesNothingElse() {
        String app = makeKey("app", Map.of("queries_per_s", 10));

        assertThat(get("", app).join().statusCode()).isEqualTo(401);
        assertThat(get("", "").join().body()).contains("--feed");
        assertThat(send("/v1/kinds", key).join().statusCode()).isEqualTo(401);
        assertThat(server.operator.call("PUT", "/v1/keys/app", Map.of("feed", true)))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withMessageContaining("new secret");
        assertThat(server.operator.call("GET", "/v1/keys", null).join().findValues("feed"))
                .hasSize(1);
    }

    @Test
    void badParametersAreNamed() {
        for (String bad :
                List.of("limit=0", "limit=10001", "wait_s=61", "wait_s=-1", "after=abc", "kind=none", "x=1")) {
            HttpResponse<String> refusal = get(bad, key).join();
            assertThat(refusal.statusCode()).as(bad).isEqualTo(400);
            assertThat(refusal.body()).contains("\"parameter\":\"" + bad.substring(0, bad.indexOf('=')));
        }
    }

    @Test
    void theNinthOpenRequestIsRefusedAndARevokedKeyGetsNoMore() {
        String cursor =
                get("", key).join().headers().firstValue("Harbinger-Cursor").orElseThrow();
        List<CompletableFuture<HttpResponse<String>>> waits = IntStream.range(0, 9)
                .mapToObj(_ -> get("wait_s=60&after=" + cursor, key))
                .toList();
        CompletableFuture.anyOf(waits.toArray(CompletableFuture[]::new)).join();

        server.operator.remove("/v1/keys/archive").join();
        push(1);

        assertThat(waits)
                .extracting(wait -> wait.join().statusCode())
                .containsOnlyOnce(429)
                .containsOnly(429, 401);
    }

    @Test
    void theJavaClientWaitsForAReadingAndIsToldOfAGap() throws IOException {
        FeedReader feed = server.client.feed(server.token).ofKind("river-gauge");
        String start = feed.next(FeedPage.NOW, Duration.ZERO).join().cursor();
        CompletableFuture<FeedPage> waiting = feed.next(start, Duration.ofSeconds(60));

        push(0.125);

        FeedReading reading = waiting.join().readings().getFirst();
        assertThat(reading.id()).isEqualTo(ID);
        assertThat(reading.value()).hasValue(0.125);
        assertThat(reading.takenAtMillis()).isEqualTo(takenMillis - 1_000);
        FeedPage gap = feed.next(foreignCursor("river-gauge"), Duration.ZERO).join();
        assertThat(gap.gap().cause()).isEqualTo(FeedGap.Cause.OTHER_CLUSTER);
        assertThat(feed.next(gap.cursor(), Duration.ZERO).join().readings()).containsExactly(reading);
    }

    @Test
    void theCommandGoesOnFromItsFileAfterAKill() throws Exception {
        push(1, 2);
        try (Launched follower = readings("--follow")) {
            follower.awaitLine("{\"id\"");
            follower.awaitLine("{\"id\"");
            push(3);
            assertThat(follower.awaitLine("{\"id\"")).contains("\"seq\":3");
            assertThat(run(1)).contains("another reader is using");
        }
        push(4);

        assertThat(run(0)).contains("\"seq\":4").doesNotContain("\"seq\":2");
        assertThat(run(0)).isEmpty();
    }

    @Test
    void aLineThatACrashCutShortSpoilsNoOther() throws Exception {
        push(1);
        String first = run(0);
        push(2);
        Path output = Files.writeString(folder.resolve("readings.jsonl"), first + first.substring(0, 20));

        Process again = Launched.builder(
                        Main.class, environment(), "readings", "--cursor-file=" + folder.resolve("cursor"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
                .start();

        assertThat(again.waitFor()).isZero();
        assertThat(Files.readString(output)).isEqualTo(get("", key).join().body());
    }

    @Test
    void norDoesItIfTheOutputIsSharedAndDoesNotAppend() throws Exception {
        push(1);
        Path output = folder.resolve("readings.jsonl");
        ProcessBuilder again =
                Launched.builder(Main.class, environment(), "readings", "--cursor-file=" + folder.resolve("cursor"));
        again.command().addAll(0, List.of("sh", "-c", "printf '{\"id\":\"we'; exec \"$@\"", "sh"));

        assertThat(again.redirectOutput(output.toFile()).start().waitFor()).isZero();
        assertThat(Files.readString(output)).isEqualTo(get("", key).join().body());
    }

    @Test
    void theCommandPrintsUtf8InAnyLocale() throws Exception {
        String id = "Straße";
        server.operator
                .call(
                        "POST",
                        "/v1/sensors",
                        List.of(Map.of("id", id, "kind", "river-gauge", "lat", 50, "lon", 1, "reads_per_hour", 0)))
                .join();
        server.client
                .pusher(server.token)
                .push(List.of(PushedReading.of(id, 1, takenMillis)))
                .join();
        ProcessBuilder command = Launched.builder(Main.class, environment(), "readings");
        command.command().add(1, "-Dstdout.encoding=ISO-8859-1");

        assertThat(command.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains(id);
    }

    @Test
    void aPageThatItsCommandFailsOnIsGivenAgain() throws Exception {
        push(1);

        assertThat(run(1, "--each-page", "cat > /dev/null; exit 7")).contains("exited with 7");
        assertThat(run(0, "--each-page", "wc -l").strip()).isEqualTo("1");
        assertThat(run(0)).isEmpty();
    }

    @Test
    void theCommandStopsAtAGapUntilItIsToldToPassIt() throws Exception {
        push(1);
        Files.writeString(folder.resolve("cursor"), "\uFEFF" + foreignCursor("river-gauge") + "\r\n");

        assertThat(run(3)).contains("another cluster", "--past-gaps").doesNotContain("seq");
        assertThat(run(0, "--past-gaps")).containsSubsequence("{\"gap\":{\"cause\":\"other-cluster\"", "\"seq\":1");
    }

    @Test
    void aFileThatIsNoCursorIsLeftAlone() throws Exception {
        Files.writeString(folder.resolve("cursor"), "{\"id\": 1}\n");

        assertThat(run(1)).contains("other than a cursor");
        assertThat(folder.resolve("cursor")).hasContent("{\"id\": 1}");
    }

    private String foreignCursor(String kind) throws IOException {
        try (OneServer other = new OneServer(folder.resolve("other"))) {
            return other.client
                    .feed(other.token)
                    .ofKind(kind)
                    .next(null, Duration.ZERO)
                    .join()
                    .cursor();
        }
    }

    private Map<String, String> environment() {
        return Map.of("HARBINGER_URL", server.url, "HARBINGER_API_KEY", key, "HARBINGER_TOKEN", "");
    }

    private Launched readings(String... options) throws IOException {
        return new Launched(
                environment(),
                Stream.concat(Stream.of("readings", "--cursor-file=" + folder.resolve("cursor")), Stream.of(options))
                        .toArray(String[]::new));
    }

    private String run(int exit, String... options) throws IOException {
        try (Launched command = readings(options)) {
            assertThat(command.awaitExit()).as(command.output()).isEqualTo(exit);
            return command.output();
        }
    }

    private String makeKey(String name, Map<String, Object> terms) {
        return server.operator
                .call("PUT", "/v1/keys/" + name, terms)
                .join()
                .path("secret")
                .asString();
    }

    private void push(double... values) {
        for (double value : values) {
            PushedReading reading = Double.isNaN(value)
                    ? PushedReading.outOfService(ID, takenMillis)
                    : PushedReading.of(ID, value, takenMillis);
            takenMillis += 1_000;
            assertThat(server.client
                            .pusher(server.token)
                            .push(List.of(reading))
                            .join()
                            .refused())
                    .isEmpty();
        }
    }

    private CompletableFuture<HttpResponse<String>> get(String parameters, String secret) {
        return send("/v1/readings?" + parameters, secret);
    }

    private CompletableFuture<HttpResponse<String>> send(String target, String secret) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(server.url + target));
        return http.sendAsync(
                (secret.isEmpty() ? request : request.header("X-Api-Key", secret)).build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
