package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.index.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Sends a server with the least heap the largest inputs that its routes take, several at once. It must answer or refuse each, give
 * the memory back, and go on serving others. The routes come from the server's own description, so a new one is covered too.
 */
@Timeout(600)
class LargestInputsTest {

    private static final String QUERY = "?kind=bike-dock&gte=5&wait_ms=0";
    private static final Pattern BODY_LIMIT = Pattern.compile("at most (\\d+) bytes");
    private static final int SENSORS = 10_000;

    /** In place of a status. An app that is short of memory loses a reply that it leaves unread for a second. */
    private static final int RESET = 0;

    private static SmallServer server;
    private static Map<String, String> operator;
    private static Map<String, String> greedy;
    private static Map<String, String> modest;

    @BeforeAll
    @Timeout(300)
    static void start(@TempDir Path folder) throws IOException {
        server = new SmallServer(folder);
        operator = Map.of("authorization", "Bearer " + server.token);
        greedy = server.newApp("greedy", 1_000_000);
        modest = server.newApp("modest", 1_000);
        String attributes = joined(4, ",", n -> "'" + n + "':'" + "v".repeat(250) + "'");
        String sensors = joined(
                SENSORS,
                "\n",
                n ->
                        "{'id':'%s','kind':'bike-dock','reads_per_hour':0,'lat':0.1,'lon':%s,'name':'%s','attributes':{%s}}"
                                .formatted(longestId(n), n * 1e-4, "n".repeat(256), attributes));
        assertThat(statusOf("POST", "/v1/sensors", operator, sensors)).isEqualTo(200);
    }

    @AfterEach
    void memoryReturnsToRestAndOthersAreServed() throws Exception {
        while (server.gauge("http_held_bytes") >= 1_000_000) {
            Thread.sleep(10);
        }
        assertThat(statusOf("GET", "/v1/search" + QUERY, modest, "")).isEqualTo(200);
        assertThat(statusOf("PUT", "/v1/keys/another", operator, "{'queries_per_s':1}"))
                .isEqualTo(200);
        assertThat(server.log()).doesNotContain("ERROR");
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    /** These take many times their size once they are parsed. */
    @Test
    void everyRouteTakesItsLargestBodyFullOfSmallThings() throws IOException {
        List<String> routes = routes((_, operation) -> operation.has("requestBody"));
        assertThat(routes).contains("POST /v1/search", "POST /v1/readings", "POST /v1/gateways");

        for (String route : routes) {
            int bytes = mostBodyBytes(route);
            List<String> bodies = List.of(
                    "{'ids':[" + "[],".repeat(bytes / 3 - 10) + "0]}",
                    "{'intersects':{"
                            + joined(Math.min(bytes, 4 << 20) / 12 - 10, ",", n -> "'" + (1_000_000 + n) + "':0")
                            + "}}",
                    "{'id':'" + "x".repeat(bytes - 10) + "'}");
            for (String body : bodies) {
                String[] words = route.split(" ", 2);
                assertThat(atOnce(3, words[0], words[1], operator, body))
                        .as(route)
                        .isSubsetOf(200, 400, 404, 409, 413, 429, 503);
            }
        }
    }

    @Test
    void shapesWithTheMostPoints() {
        int holes = 2_498;
        String wheel = joined(
                holes,
                ",",
                n -> "[[0.5,0.5],[%s,0.9],[%s,0.9],[0.5,0.5]]".formatted(0.1 + n * 3e-4, 0.1001 + n * 3e-4));
        String islands = joined(
                holes,
                ",",
                n -> "[[[%1$s,0.5],[%1$s,0.6],[%2$s,0.6],[%1$s,0.5]]]".formatted(n * 3e-4, 1e-4 + n * 3e-4));

        for (String path : List.of("/v1/search", "/v1/watch")) {
            assertThat(statusOf(
                            "POST", path + QUERY, greedy, shape("Polygon", "[[0,0],[1,0],[1,1],[0,1],[0,0]]," + wheel)))
                    .isEqualTo(400);
        }
        assertAnsweredAloneAndSafeInACrowd(64, "POST", "/v1/search" + QUERY, greedy, shape("MultiPolygon", islands));
    }

    @Test
    void pagesWithTheMostAndLongestRows() {
        String search = "/v1/search" + QUERY + "&limit=10000&fields=id,name,attributes,expected";

        assertAnsweredAloneAndSafeInACrowd(32, "GET", search, greedy, "");
        assertAnsweredAloneAndSafeInACrowd(32, "GET", search + "&mode=top", greedy, "");
    }

    @Test
    void pagesOfFeatures() {
        assertAnsweredAloneAndSafeInACrowd(200, "GET", "/ogc/collections/bike-dock/items?limit=10000", greedy, "");
    }

    @Test
    void theOperatorsPagesAndLookUps() {
        String ids = "{'ids':[" + joined(SENSORS, ",", n -> "'" + longestId(n) + "'") + "]}";

        assertAnsweredAloneAndSafeInACrowd(100, "GET", "/v1/sensors?limit=10000&models=true", operator, "");
        assertAnsweredAloneAndSafeInACrowd(16, "POST", "/v1/sensor-lookups?models=true", operator, ids);
    }

    @Test
    void pushesWithTheMostLines() {
        String good = joined(
                SENSORS, "\n", n -> "{'id':'%s','value':7,'taken_at':'%s'}".formatted(longestId(n), Instant.now()));

        assertAnsweredAloneAndSafeInACrowd(16, "POST", "/v1/readings", operator, good);
        assertAnsweredAloneAndSafeInACrowd(2, "POST", "/v1/readings", operator, "{}\n".repeat(500_000));
    }

    @Test
    void theMostGatewaysAndEveryReadBesideThem() {
        IntFunction<String> gateway = n -> "{'id':'" + longestId(n) + "'}";

        assertThat(statusOf("POST", "/v1/gateways", operator, joined(450_000, "\n", n -> "{'id':'g" + n + "'}")))
                .isEqualTo(413);
        assertThat(statusOf("POST", "/v1/gateways", operator, joined(Admin.MAX_GATEWAYS, "\n", gateway)))
                .isEqualTo(200);
        assertThat(statusOf("POST", "/v1/gateways", operator, gateway.apply(Admin.MAX_GATEWAYS)))
                .isEqualTo(400);
        assertThat(statusOf("POST", "/v1/gateways", operator, gateway.apply(0))).isEqualTo(200);

        List<String> reads = routes((method, _) -> method.equals("get"));
        assertThat(reads).contains("GET /v1/gateways", "GET /v1/usage", "GET /v1/status", "GET /v1/overview");
        for (String read : reads) {
            assertThat(atOnce(400, "GET", read.substring("GET ".length()), operator, ""))
                    .as(read)
                    .isSubsetOf(200, 400, 404, 429, 503, RESET);
            assertThat(server.process.isAlive()).as("alive after %s", read).isTrue();
        }
        for (String listing : List.of("/v1/gateways", "/v1/usage", "/v1/status", "/v1/overview")) {
            assertThat(statusOf("GET", listing, operator, "")).as(listing).isEqualTo(200);
        }
    }

    /** Each is like {@code GET /v1/kinds/bike-dock}. */
    private static List<String> routes(BiPredicate<String, JsonNode> byMethodAndOperation) {
        List<String> routes = new ArrayList<>();
        new YAMLMapper()
                .readTree(server.write("GET", "/openapi.yaml", ""))
                .path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> {
                    if (byMethodAndOperation.test(method, operation)) {
                        routes.add(method.toUpperCase(Locale.ROOT) + " " + path.replaceAll("\\{\\w+}", "bike-dock"));
                    }
                }));
        return routes;
    }

    private static void assertAnsweredAloneAndSafeInACrowd(
            int crowd, String method, String target, Map<String, String> caller, String body) {
        assertThat(atOnce(crowd, method, target, caller, body)).as(target).isSubsetOf(200, 429, 503, RESET);
        assertThat(server.process.isAlive()).as("alive after %s", target).isTrue();
        assertThat(statusOf(method, target, caller, body)).as(target).isEqualTo(200);
    }

    /** Repeats a request that is told to, as the manual says. This machine may stall. */
    private static int statusOf(String method, String target, Map<String, String> caller, String body) {
        return Stream.generate(() -> atOnce(1, method, target, caller, body).getFirst())
                .filter(status -> status != 429 && status != 503)
                .findFirst()
                .orElseThrow();
    }

    /** Gives the statuses. The body has single quotes for JSON's double ones. */
    private static List<Integer> atOnce(
            int count, String method, String target, Map<String, String> caller, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port + target))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        caller.forEach(request::header);
        // A connection that had been left idle could be closed just as it was used again.
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            List<CompletableFuture<HttpResponse<Void>>> replies = Stream.generate(
                            () -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()))
                    .limit(count)
                    .toList();
            return replies.stream()
                    .map(reply -> reply.thenApply(HttpResponse::statusCode)
                            .exceptionally(_ -> RESET)
                            .join())
                    .toList();
        }
    }

    private static int mostBodyBytes(String route) throws IOException {
        while (true) {
            try (Socket socket = server.connect()) {
                socket.getOutputStream()
                        .write((route + " HTTP/1.1\r\nAuthorization: Bearer " + server.token
                                        + "\r\nExpect: 100-continue\r\nContent-Length: 2000000000\r\n\r\n")
                                .getBytes(UTF_8));
                String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
                Matcher limit = BODY_LIMIT.matcher(reply);
                if (limit.find()) {
                    return Integer.parseInt(limit.group(1));
                }
                assertThat(reply).as(route).startsWith("HTTP/1.1 503");
            }
        }
    }

    private static String shape(String type, String coordinates) {
        return "{'intersects':{'type':'" + type + "','coordinates':[" + coordinates + "]}}";
    }

    private static String longestId(int n) {
        return "%0128d".formatted(n);
    }

    private static String joined(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
