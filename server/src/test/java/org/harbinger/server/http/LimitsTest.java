package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.END_STREAM;
import static org.harbinger.server.http.RawHttp2.RESET;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Issuer;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The tables of docs/reference/limits.md, on a real server with a small heap, over both versions of HTTP. Those that it reaches
 * only when it is held up are in {@link HeldUpLimitsTest}.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LimitsTest {
    private static final String PAGE = "/v1/search?kind=bike-dock&gte=5&wait_ms=0";
    private static final String NEARBY = PAGE + "&lat=0&lon=0&radius=1";
    private static final Pattern STATUS = Pattern.compile("\"status\":(\\d{3})");

    private static final String LONG_PAGE = "/webjars/swagger-ui/5.35.1/swagger-ui-bundle.js";
    private static final String HTTP2_GREETING = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
    private static final long BUDGET_BYTES = (512 << 20) / 4;
    private static final String VERIFYING_READS = "contacts_total{purpose=\"verify\"}";

    private static SmallServer server;
    /** Nothing disturbs it, so only their time can end its clients' connections. That passes during the other tests. */
    private static SmallServer quiet;

    private static List<Socket> dawdlers;
    private static List<RawHttp2> dawdlingStreams;
    private static Path operatorsFolder;
    private static RealHost gateway;
    private static Map<String, String> operator;
    private static Map<String, String> app;
    private final List<AutoCloseable> clients = new ArrayList<>();

    @BeforeAll
    @Timeout(300)
    static void start(@TempDir Path folder) throws IOException {
        quiet = new SmallServer(folder.resolve("quiet"));
        dawdle();
        operatorsFolder = folder.resolve("busy");
        server = new SmallServer(operatorsFolder);
        operator = Map.of("authorization", "Bearer " + server.token);
        server.write("PUT", "/v1/gateways/g", "{\"address\":\"127.0.0.1:1\",\"reads_per_s\":50,\"paused\":true}");
        server.write("POST", "/v1/sensors", rows(10_000, _ -> ""));
        app = server.newApp("app", 1_000);
        gateway = RealHost.startWithoutDisk(1, Credentials.load(operatorsFolder, Role.GATEWAY));
        startRelay(gateway, "live");
    }

    private static void dawdle() throws IOException {
        String unfinished = "PUT /v1/sensors/d HTTP/1.1\r\nAuthorization: Bearer " + quiet.token + "\r\n";
        dawdlers = new ArrayList<>();
        for (String sent : List.of(
                "",
                "GET /healthz HTTP/1.1\r\n\r\n",
                unfinished,
                unfinished + "Content-Length: 2\r\n\r\n{",
                "GET " + LONG_PAGE + " HTTP/1.1\r\n\r\n")) {
            dawdlers.add(send(quiet.port, sent));
        }
        dawdlingStreams =
                List.of(new RawHttp2(quiet.port, 0), new RawHttp2(quiet.port, 0), new RawHttp2(quiet.port, 0));
        dawdlingStreams.get(1).head(1, "GET", "/healthz", Map.of(), false);
        dawdlingStreams.get(2).get(1, LONG_PAGE);
    }

    /** All of its sensors read 7, at once. Gives its address. */
    private static String startRelay(RealHost host, String name) {
        Radio radio = new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return true;
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                done.accept(Reply.fresh(7));
            }
        };
        Relay relay = new Relay(name, 1_000, radio, host.clock(), host.loops().getFirst(), host.newRandom());
        String address = host.network().listen("127.0.0.1:0", relay).address();
        server.write("PUT", "/v1/gateways/" + name, "{\"address\":\"" + address + "\",\"reads_per_s\":1000}");
        return address;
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
        while (heldBytes() >= 1_000_000) {
            Thread.sleep(10);
        }
        assertThat(server.log()).doesNotContain("ERROR");
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = gateway;
                var _ = quiet) {
            server.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachCallerMayDoOnlyItsOwnPart(boolean http2) throws IOException {
        Map<String, String> wrongKey = Map.of("x-api-key", "hbk_guess");
        for (String path : List.of("/", "/healthz", "/readyz", "/metrics", "/v1/operator-token/challenge")) {
            assertThat(statusOf(http2, "GET", path, wrongKey, "")).isEqualTo(200);
        }
        for (String path : List.of(NEARBY, "/v1/sensors/d1", "/v1/kinds", "/v1/overview")) {
            assertThat(statusOf(http2, "GET", path, Map.of(), "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", path, wrongKey, "")).isEqualTo(401);
            assertThat(statusOf(http2, "GET", path, Map.of("accept", "image/png"), ""))
                    .isEqualTo(401);
        }
        assertThat(statusOf(http2, "GET", "/v1/sensors/d1/model", app, "")).isIn(200, 404);
        for (String path : List.of("/v1/keys", "/v1/status", "/v1/sensors", "/v1/gateways", "/v1/settings")) {
            assertThat(statusOf(http2, "GET", path, app, "")).isEqualTo(401);
            assertThat(statusOf(http2, "GET", path, operator, "")).isEqualTo(200);
        }
        assertThat(statusOf(http2, "DELETE", "/v1/sensors/d1", app, "")).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoAnonymousQuotaOnlyKeysAndTheOperatorAreServed(boolean http2) throws IOException {
        server.write("PATCH", "/v1/settings", "{\"anonymous_queries_per_s\":0}");
        try {
            while (statusOf(http2, "GET", NEARBY, Map.of(), "") != 401) {
                Thread.onSpinWait();
            }
            assertThat(statusOf(http2, "GET", NEARBY, app, "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", NEARBY, operator, "")).isEqualTo(200);
            assertThat(statusOf(http2, "GET", "/", Map.of(), "")).isEqualTo(200);
        } finally {
            server.write("PATCH", "/v1/settings", "{\"anonymous_queries_per_s\":1000}");
        }
        while (statusOf(http2, "GET", NEARBY, Map.of(), "") != 200) {
            Thread.onSpinWait();
        }
    }

    /** It runs a second relay, under a name that its certificate does not bear. */
    @Test
    void aGatewaySpeaksOnlyForItselfAndOnlyUntilItIsRevoked(@TempDir Path own) throws Exception {
        Issuer issuer = new Issuer(operatorsFolder);
        Identity north = new Identity(Role.GATEWAY, "north");
        issuer.issue(north, own);
        try (RealHost host = RealHost.startWithoutDisk(1, Credentials.load(own, Role.GATEWAY))) {
            String honest = startRelay(host, "north");
            String impostor = startRelay(host, "south");
            String northern = dockBehind("north", -60);
            String southern = dockBehind("south", -61);

            while (!server.write("GET", northern, "").contains("verified-match")) {
                Thread.sleep(100);
            }
            while (!server.log().contains("Not sending to " + impostor)) {
                assertThat(server.write("GET", southern, "")).doesNotContain("verified-match");
            }
            assertThat(server.write("GET", southern, "")).contains("unchecked").doesNotContain("verified-match");

            issuer.revoke(north, false);
            while (!server.log().contains("Cannot reach " + honest)) {
                server.write("GET", northern, "");
                Thread.sleep(100);
            }
            assertThat(server.write("GET", dockBehind("north", -62), "")).doesNotContain("verified-match");
        } finally {
            for (String id : List.of("at-60", "at-61", "at-62")) {
                server.write("DELETE", "/v1/sensors/" + id, "");
            }
        }
    }

    /** Gives the search that verifies it. */
    private static String dockBehind(String gateway, int lat) {
        server.write(
                "PUT",
                "/v1/sensors/at" + lat,
                "{\"kind\":\"bike-dock\",\"gateway\":\"" + gateway + "\",\"lat\":" + lat + ",\"lon\":0}");
        return "/v1/search?kind=bike-dock&gte=5&lon=0&radius=1&confidence=1&wait_ms=500&lat=" + lat;
    }

    /** Its allowance is two a second, and two minutes' savings. Loading the sensors again rebuilds their shard. */
    @Test
    void anAppVerifiesOnlyItsRationAlsoAfterABulkLoad() throws Exception {
        Map<String, String> eager = server.newApp("eager", 1_000);
        long before = server.gauge(VERIFYING_READS);
        long startedNanos = System.nanoTime();
        for (int load = 0; load < 4; load++) {
            server.write("POST", "/v1/sensors", liveRows(load));
            Thread.sleep(load * 1_500L); // A shard is rebuilt once writes have paused for three seconds.
            String search = "/v1/search?kind=air-monitor&gte=5&confidence=1&wait_ms=2000&mode=count";
            do {
                assertThat(statusOf(load % 2 == 1, "GET", search, eager, "")).isEqualTo(200);
            } while (server.gauge(VERIFYING_READS) - before < 240);
        }
        long reads = server.gauge(VERIFYING_READS) - before;

        assertThat(reads).isLessThanOrEqualTo(241 + (System.nanoTime() - startedNanos) / 500_000_000);
    }

    /** The answer is far more than a socket takes, and all of it comes after its first row, which is verified. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowReaderIsResetWhenAVerifiedEntryRunsOut(boolean http2) throws Exception {
        for (int attempt = 0; ; attempt++) {
            int lat = 10 + 2 * attempt + (http2 ? 1 : 0);
            server.write(
                    "PUT",
                    "/v1/sensors/near" + lat,
                    "{\"kind\":\"bike-dock\",\"gateway\":\"live\",\"lat\":" + lat + ",\"lon\":0}");
            String circle = "/v1/search?kind=bike-dock&gte=5&lon=0&lat=" + lat + "&radius=";
            server.write("GET", circle + "1&confidence=1&wait_ms=4000", "");
            String top = circle + "9000000&mode=top&limit=10000&wait_ms=0";
            Socket socket = Padding.connect(server.port);
            clients.add(socket);
            RawHttp2 client = http2 ? new RawHttp2(socket, 1_000) : null;
            if (client != null) {
                client.get(1, top);
            } else {
                Padding.skip(send(socket, "GET " + top + " HTTP/1.0\r\n\r\n"));
            }
            String start = client != null
                    ? Padding.skip(client)
                    : new String(socket.getInputStream().readNBytes(1_000), ISO_8859_1);
            if (start.contains("verified-match")) {
                Thread.sleep(5_000);
                assertThatIOException().isThrownBy(() -> {
                    if (client == null) {
                        socket.getInputStream().readAllBytes();
                    } else {
                        client.widen(0, 1 << 30);
                        client.widen(1, 1 << 30);
                        client.rest();
                    }
                });
                return;
            }
        }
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
        assertThat(operatorsReply(http2, "PATCH", "/v1/sensors/d1", deep)).containsIgnoringCase("nesting");
        assertThat(operatorsReply(http2, "PATCH", "/v1/sensors/d1", deep.replace("[[]]", "")))
                .doesNotContainIgnoringCase("nesting");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBodyOfUndeclaredLengthHasItsLimitToo(boolean http2) throws IOException {
        Map<String, String> headers = http2 ? operator : with(operator, "transfer-encoding", "chunked");
        for (int bytes : List.of(64 << 10, (64 << 10) + 1)) {
            String json = "{" + " ".repeat(bytes - 2) + "}";
            String body = http2 ? json : Integer.toHexString(bytes) + "\r\n" + json + "\r\n0\r\n\r\n";
            assertThat(statusOf(http2, "PATCH", "/v1/sensors/d1", headers, body))
                    .isEqualTo(bytes == 64 << 10 ? 200 : 413);
        }
    }

    /** As a tree, such a body would take over thirty times its size. The parser keeps the names that it has seen. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jsonHasOnlySoManyTokensAndSuchLongNames(boolean http2) throws IOException {
        String path = "/v1/kinds/bike-dock/model";
        String tiny = "{\"model\":[" + "{\"\":{}},".repeat(1_000_000) + "1]}";

        assertThat(operatorsReply(http2, "PUT", path, tiny)).contains("\"status\":400", "Token count");
        assertThat(operatorsReply(http2, "PUT", path, "{\"" + "n".repeat(4_000) + "\":1}"))
                .contains("\"status\":400", "Name length");
    }

    @Test
    void aConnectionTakesOnlySoManyPipelinedRequests() throws IOException {
        String request = "GET /v1/kinds HTTP/1.1\r\n\r\n";
        String last = "GET /v1/kinds HTTP/1.1\r\nConnection: close\r\n\r\n";

        assertThat(repliesTo(request.repeat(127) + last)).isEqualTo(128);
        assertThat(repliesTo(request.repeat(400) + last)).isLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLongestIdleConnectionMakesRoomForANewOne(boolean http2) throws IOException {
        String greeting = http2 ? HTTP2_GREETING : "";
        Socket first = send(server.port, greeting);
        clients.add(first);
        for (int more = 0; more < (512 << 20) / (64 << 10); more++) {
            clients.add(send(server.port, greeting));
        }

        assertThat(statusOf(http2, "GET", NEARBY, app, "")).isEqualTo(200);
        first.setSoTimeout(30_000); // Half of the time after which it would be closed anyway.
        awaitEnd(first);
        assertThat(server.gauge("http_connections")).isLessThanOrEqualTo(8_192);
    }

    /** The two versions take turns, and each connection has been answered before the next is made. */
    @Test
    void httpsHasAQuarterOfTheConnections(@TempDir Path folder) throws Exception {
        int most = (512 << 20) / (256 << 10);
        List<Socket> sockets = new ArrayList<>();
        try (SmallServer secure = SmallServer.secure(folder)) {
            for (int n = 0; n < most + 2; n++) {
                Socket socket = send(secure.connect(), n % 2 == 0 ? HTTP2_GREETING : "GET /healthz HTTP/1.1\r\n\r\n");
                sockets.add(socket);
                clients.add(socket);
                assertThat(socket.getInputStream().read()).isEqualTo(n % 2 == 0 ? 0 : 'H');
            }

            assertThat(secure.gauge("http_connections")).isLessThanOrEqualTo(most);
            for (Socket oldest : sockets.subList(0, 2)) {
                awaitEnd(oldest);
            }
            assertThat(secure.log()).doesNotContain("ERROR");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aClientThatSendsOrReadsNothingIsCutOff() throws Exception {
        while (quiet.gauge("http_connections") > 1) {
            Thread.sleep(100);
        }

        for (Socket dawdler : dawdlers) {
            awaitEnd(dawdler);
        }
        for (RawHttp2 dawdler : dawdlingStreams) {
            assertThatIOException().isThrownBy(dawdler::rest);
            dawdler.close();
        }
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unfinishedHeadsOfNobodyKeepToAnEighthOfTheBudget(boolean http2) throws IOException {
        // All but the end of a frame of headers, 16,000 bytes long.
        String frame = HTTP2_GREETING + "\0\76\200\1\0\0\0\0\1" + "a".repeat(15_000);
        for (int connection = 0; connection < 2_000; connection++) {
            clients.add(send(server.port, http2 ? frame : "GET /healthz?" + "a&".repeat(15_000)));
        }

        assertThat(heldBytes()).isLessThan(BUDGET_BYTES / 8 + 1_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repliesThatNobodyReadsDoNotFillTheHeap(boolean http2) throws IOException {
        for (int connection = 0; connection < 700; connection++) {
            askAndReadNoMore(http2, PAGE);
        }

        assertThat(heldBytes()).isLessThan(BUDGET_BYTES * 5 / 8 + 1_000_000);
    }

    /** Each holds a piece of 96 KiB, so a quarter of the budget is 340 of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesThatNobodyReadsKeepToAQuarterOfTheBudget(boolean http2) throws IOException {
        int refused = 0;
        for (int connection = 0; connection < 400; connection++) {
            refused += askAndReadNoMore(http2, LONG_PAGE).contains("429") ? 1 : 0;
        }

        assertThat(refused).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFloodOfSearchesGetsAnswersOrRefusals(boolean http2) throws IOException {
        String search = PAGE + "&mode=count&bbox=0,51,1,52";
        List<Callable<String>> replies = new ArrayList<>();
        for (int connection = 0; connection < 1_500; connection++) {
            if (http2) {
                RawHttp2 client = http2(65_535);
                client.head(1, "GET", search, operator, true);
                replies.add(client::rest);
            } else {
                Socket socket = send(
                        server.port,
                        "GET " + search + " HTTP/1.0\r\nAuthorization: Bearer " + server.token + "\r\n\r\n");
                clients.add(socket);
                replies.add(() -> new String(socket.getInputStream().readAllBytes(), ISO_8859_1));
            }
        }

        assertThat(statusOf(http2, "GET", NEARBY, app, "")).isEqualTo(200);
        assertThat(replies)
                .allSatisfy(reply -> assertThat(reply.call()).containsAnyOf("\"in_scope\":10000", "\"status\":429"));
    }

    @Test
    void theLargestBulkLoadsAreServedOneAtATimeAndReportEveryLine() {
        String body = rows(500_000, _ -> ",\"capacty\":5,\"name\":\"" + "n".repeat(30) + "\"");
        assertThat(body.length()).isBetween(56 << 20, 64 << 20);
        HttpRequest load = server.request("POST", "/v1/sensors", body);

        List<CompletableFuture<HttpResponse<Stream<String>>>> loads = Stream.generate(
                        () -> SmallServer.HTTP.sendAsync(load, HttpResponse.BodyHandlers.ofLines()))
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
    void theLargestBulkLoadIsServedOverHttp2Too() throws IOException {
        String body = rows(500_000, _ -> ",\"capacty\":5,\"name\":\"" + "n".repeat(30) + "\"");

        String report = operatorsReply(true, "POST", "/v1/sensors", body);

        assertThat(report.split("\"parameter\":\"capacty\"", -1).length - 1).isEqualTo(500_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsOfOneIdMeetHoweverFarApartTheyAre(boolean http2) throws IOException {
        String body = rows(15_000, _ -> "") + rows(1, _ -> ",\"name\":\"other\"") + "{" + " ".repeat(300_000) + "}";

        assertThat(operatorsReply(http2, "POST", "/v1/sensors?dry_run=true", body))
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

    /** Each load puts them in other places. */
    private static String liveRows(int load) {
        return IntStream.range(0, 2_000)
                .mapToObj(n -> "{\"id\":\"air" + n + "\",\"kind\":\"air-monitor" + "\",\"gateway\":\"live\",\"lat\":-3."
                        + n + ",\"lon\":" + load + "}\n")
                .collect(Collectors.joining());
    }

    private static long heldBytes() throws IOException {
        return server.gauge("http_held_bytes");
    }

    private static Socket connect(int port) throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), port);
    }

    private static Socket send(int port, String text) throws IOException {
        return send(connect(port), text);
    }

    private static Socket send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    /** Gives what came before the server closed or reset the connection. */
    private static String awaitEnd(Socket socket) throws IOException {
        ByteArrayOutputStream read = new ByteArrayOutputStream();
        try (socket) {
            socket.getInputStream().transferTo(read);
            return read.toString(ISO_8859_1);
        } catch (SocketException reset) {
            return read.toString(ISO_8859_1);
        }
    }

    private static int repliesTo(String requests) throws IOException {
        return awaitEnd(send(server.port, requests)).split("HTTP/1.1 ", -1).length - 1;
    }

    /** Gives the start of the reply, in which a refusal has its status. */
    private String askAndReadNoMore(boolean http2, String path) throws IOException {
        if (http2) {
            RawHttp2 client = http2(200);
            client.get(1, path);
            return client.next(DATA).payload();
        }
        Socket socket = send(server.port, "GET " + path + " HTTP/1.1\r\n\r\n");
        clients.add(socket);
        return new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
    }

    private String operatorsReply(boolean http2, String method, String path, String body) throws IOException {
        if (!http2) {
            return server.write(method, path, body);
        }
        RawHttp2 client = http2(1 << 30);
        client.widen(0, 1 << 30);
        client.head(1, method, path, with(operator, "content-length", "" + body.length()), false);
        client.body(1, body.getBytes(ISO_8859_1));
        client.write(DATA, END_STREAM, 1, new byte[0]);
        return client.rest();
    }

    private static Map<String, String> headers(int count) {
        return IntStream.range(0, count).boxed().collect(Collectors.toMap(n -> "x" + n, _ -> "1"));
    }

    private static Map<String, String> with(Map<String, String> headers, String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return more;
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
        (body == null || headers.containsKey("transfer-encoding")
                        ? headers
                        : with(headers, "content-length", "" + body.length()))
                .forEach((name, value) -> request.append(name + ": " + value + "\r\n"));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
            socket.getOutputStream().write((request + "\r\n" + (body == null ? "" : body)).getBytes(ISO_8859_1));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9));
        }
    }
}
