package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.END_STREAM;
import static org.harbinger.server.http.RawHttp2.RESET;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables of docs/security.md, on a real server with a small heap, over both versions of HTTP. */
@Timeout(300)
class LimitsTest {
    private static final String PAGE = "/v1/search?kind=bike-dock&gte=5&wait_ms=0";
    private static final String NEARBY = PAGE + "&lat=0&lon=0&radius=1";
    private static final Pattern STATUS = Pattern.compile("\"status\":(\\d{3})");
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static SmallServer server;
    private static Map<String, String> operator;
    private static Map<String, String> app;
    private final List<AutoCloseable> clients = new ArrayList<>();

    @BeforeAll
    @Timeout(300)
    static void start(@TempDir Path folder) throws IOException {
        server = new SmallServer(folder);
        operator = Map.of("authorization", "Bearer " + server.token);
        write("PUT", "/v1/gateways/g", "{\"address\":\"127.0.0.1:1\",\"reads_per_s\":50,\"paused\":true}");
        write("POST", "/v1/sensors", rows(10_000, _ -> ""));
        String key = write("PUT", "/v1/keys/app", "{\"queries_per_s\":1000}");
        app = Map.of("x-api-key", key.replaceFirst("(?s).*\"(hbk_[^\"]+)\".*", "$1"));
    }

    @AfterEach
    void othersAreStillServed() throws Exception {
        for (boolean http2 : List.of(false, true)) {
            assertThat(statusOf(http2, "GET", "/healthz", Map.of(), "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", NEARBY, app, "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", "/v1/status", operator, "")).isEqualTo(200);
        }
        for (AutoCloseable client : clients) {
            client.close();
        }
        while (!write("GET", "/metrics", "").matches("(?s).*harbinger_http_held_bytes \\d{1,6}\\.0\n.*")) {
            Thread.sleep(10);
        }
        assertThat(server.log()).doesNotContain("ERROR");
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachCallerMayDoOnlyItsOwnPart(boolean http2) throws IOException {
        Map<String, String> wrongKey = Map.of("x-api-key", "hbk_guess");
        for (String path : List.of("/", "/readyz", "/metrics")) {
            assertThat(statusOf(http2, "GET", path, wrongKey, "")).isEqualTo(200);
        }
        for (String path : List.of(NEARBY, "/v1/sensors/d1", "/v1/kinds")) {
            assertThat(statusOf(http2, "GET", path, Map.of(), "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", path, wrongKey, "")).isEqualTo(401);
            assertThat(statusOf(http2, "GET", path, Map.of("accept", "image/png"), ""))
                    .isEqualTo(401);
        }
        assertThat(statusOf(http2, "GET", "/v1/keys", app, "")).isEqualTo(401);
        assertThat(statusOf(http2, "DELETE", "/v1/sensors/d1", app, "")).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void headsHaveTheirLimits(boolean http2) throws IOException {
        assertThat(statusOf(http2, "GET", "/healthz?" + "a".repeat(32_000), Map.of(), ""))
                .isEqualTo(200);
        assertThat(statusOf(http2, "GET", "/healthz?" + "a".repeat(33_000), Map.of(), ""))
                .isEqualTo(414);
        assertThat(statusOf(http2, "GET", "/healthz", Map.of("x", "a".repeat(8_000)), ""))
                .isEqualTo(200);
        assertThat(statusOf(http2, "GET", "/healthz", Map.of("x", "a".repeat(9_000)), ""))
                .isEqualTo(431);
        assertThat(statusOf(http2, "GET", "/healthz", headers(95), "")).isEqualTo(200);
        assertThat(statusOf(http2, "GET", "/healthz", headers(101), "")).isEqualTo(431);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bodiesHaveTheirLimits(boolean http2) throws IOException {
        Map<String, Integer> limits = Map.of(
                "POST /v1/sensors", 64 << 20,
                "POST /v1/models", 64 << 20,
                "PUT /v1/kinds/bike-dock/model", 8 << 20,
                "POST /v1/gateways", 8 << 20,
                "POST /v1/sensor-lookups", 2 << 20,
                "PUT /v1/sensors/d1", 64 << 10);
        for (Map.Entry<String, Integer> limit : limits.entrySet()) {
            String[] route = limit.getKey().split(" ", 2);
            Map<String, String> headers = with(operator, "content-length", "" + (limit.getValue() + 1));
            assertThat(statusOf(http2, route[0], route[1], headers, null)).isEqualTo(413);
        }
        assertThat(statusOf(http2, "POST", "/v1/sensors", operator, "1\n".repeat(500_001)))
                .isEqualTo(413);
        String deep = "{\"attributes\":" + "[".repeat(17) + "]".repeat(17) + "}";
        assertThat(statusOf(http2, "PATCH", "/v1/sensors/d1", operator, deep)).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteWithAnUnreadableHeaderIsRefusedBeforeItIsMade(boolean http2) throws IOException {
        Map<String, String> headers = with(operator, "accept-encoding", "gzip;q=x");

        assertThat(statusOf(http2, "DELETE", "/v1/sensors/d2", headers, "")).isEqualTo(400);
        assertThat(statusOf(http2, "GET", "/v1/sensors/d2", operator, "")).isEqualTo(200);
    }

    @Test
    void aConnectionTakesOnlySoManyRequestsAtOnce() throws IOException {
        RawHttp2 client = http2(65_535);
        for (int stream = 1; stream <= 2 * 1_024 + 1; stream += 2) {
            client.head(stream, "GET", "/healthz", Map.of(), false);
        }

        assertThat(client.next(RESET).stream()).isEqualTo(2 * 1_024 + 1);
    }

    @Test
    void unfinishedRequestsDoNotFillTheHeap() throws IOException {
        String many = IntStream.range(0, 3_000)
                .mapToObj(n -> "where." + Integer.toString(n, 36))
                .collect(Collectors.joining("&", PAGE + "&", ""));
        for (int connection = 0; connection < 3; connection++) {
            RawHttp2 client = http2(65_535);
            try {
                for (int stream = 1; stream < 1_500; stream += 2) {
                    client.head(stream, "GET", connection < 2 ? many : "/readyz?" + many, Map.of(), false);
                }
                client.sync();
            } catch (SocketException reset) {
                assertThat(connection)
                        .as("only a stranger loses its connection")
                        .isEqualTo(2);
            }
        }
    }

    @Test
    void repliesThatNobodyReadsDoNotFillTheHeap() throws IOException {
        for (int connection = 0; connection < 700; connection++) {
            RawHttp2 client = http2(0);
            client.get(1, PAGE);
            client.next(RawHttp2.HEADERS);
        }
    }

    @Test
    void theLargestBulkLoadsAreServedOneAtATimeAndReportEveryLine() {
        String body = rows(500_000, _ -> ",\"capacty\":5,\"name\":\"" + "n".repeat(30) + "\"");
        assertThat(body.length()).isBetween(56 << 20, 64 << 20);
        HttpRequest load = request("POST", "/v1/sensors", body);

        List<CompletableFuture<HttpResponse<Stream<String>>>> loads = Stream.generate(
                        () -> HTTP.sendAsync(load, HttpResponse.BodyHandlers.ofLines()))
                .limit(4)
                .toList();

        List<Integer> refusedLines = loads.stream()
                .map(sent -> sent.join().body().collect(Collectors.joining()))
                .filter(report -> !report.contains("\"status\":429"))
                .map(report -> report.split("\"parameter\":\"capacty\"", -1).length - 1)
                .toList();
        assertThat(refusedLines).isNotEmpty().containsOnly(500_000);
    }

    @Test
    void rowsOfOneIdMeetHoweverFarApartTheyAre() {
        String body = rows(15_000, _ -> "") + rows(1, _ -> ",\"name\":\"other\"") + "{" + " ".repeat(300_000) + "}";

        assertThat(write("POST", "/v1/sensors?dry_run=true", body))
                .containsSubsequence("\"line\":15001,\"id\":\"d0\"", "\"line\":15002", "256 KiB")
                .endsWith("}]}\n");
    }

    @Test
    void clientsThatHangUpAtOnceAreNotLogged() throws IOException {
        for (int n = 0; n < 6_000; n++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
                socket.getOutputStream()
                        .write(("GET " + NEARBY + " HTTP/1.1\r\n\r\n")
                                .repeat(1 + n % 2)
                                .getBytes(ISO_8859_1));
                LockSupport.parkNanos(n % 200 * 1_000L);
                socket.shutdownOutput();
            }
        }
    }

    private static String rows(int count, IntFunction<String> more) {
        return IntStream.range(0, count)
                .mapToObj(n -> "{\"id\":\"d" + n + "\",\"kind\":\"bike-dock\",\"gateway\":\"g\",\"lat\":51." + n % 997
                        + ",\"lon\":0." + n % 991 + more.apply(n) + "}\n")
                .collect(Collectors.joining());
    }

    private static Map<String, String> headers(int count) {
        return IntStream.range(0, count).boxed().collect(Collectors.toMap(n -> "x" + n, _ -> "1"));
    }

    private static Map<String, String> with(Map<String, String> headers, String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return more;
    }

    private static HttpRequest request(String method, String path, String body) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port + path))
                .header("Authorization", "Bearer " + server.token)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body.getBytes(ISO_8859_1)))
                .build();
    }

    private static String write(String method, String path, String body) {
        return HTTP.sendAsync(request(method, path, body), HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }

    private RawHttp2 http2(int windowBytes) throws IOException {
        RawHttp2 client = new RawHttp2(server.port, windowBytes);
        clients.add(client);
        return client;
    }

    /** With a null body, it sends none, whatever the head says. */
    private int statusOf(boolean http2, String method, String path, Map<String, String> headers, String body)
            throws IOException {
        if (http2) {
            try (RawHttp2 client = new RawHttp2(server.port, 65_535)) {
                client.head(1, method, path, headers, false);
                if (body != null) {
                    client.body(1, body.getBytes(ISO_8859_1));
                    client.write(DATA, END_STREAM, 1, new byte[0]);
                }
                Matcher problem = STATUS.matcher(client.next(DATA).payload());
                return problem.find() ? Integer.parseInt(problem.group(1)) : 200;
            }
        }
        StringBuilder request = new StringBuilder(method + " " + path + " HTTP/1.1\r\n");
        (body == null ? headers : with(headers, "content-length", "" + body.length()))
                .forEach((name, value) -> request.append(name + ": " + value + "\r\n"));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
            socket.getOutputStream().write((request + "\r\n" + (body == null ? "" : body)).getBytes(ISO_8859_1));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9));
        }
    }
}
