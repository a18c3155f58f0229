package org.harbinger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** On a real server: what has been revoked stays revoked, and a request that has waited too long is not carried out. */
@Timeout(120)
class RevocationTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final String QUOTA = "{\"queries_per_s\":1000}";

    private static final String TRIANGLE =
            "{\"intersects\":{\"type\":\"Polygon\",\"coordinates\":[[[0,0],[1,0],[0,1],[0,0]]]}}";

    private static final String LAST_CHUNK = "0\r\n\r\n";

    private static RealHost host;
    private static IndexNode node;
    private static StandInToken standIn;
    private static ApiServer server;
    private static int port;
    private static String token;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        ClusterFolder.create(folder);
        token = ClusterFolder.token(folder);
        host = RealHost.start(2, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        node = IndexNode.start(host, new NodeConfig("s1", Ports.freeAddress(), "", "", Map.of()));
        node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2))
                .join();
        node.admin()
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 1, true)))
                .join();
        standIn = StandInToken.load(folder);
        server = new ApiServer(host, node, standIn, Origins.NONE);
        port = listen(server);
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
        host.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "PUT /v1/operator-token | {\"token\":\"tttttttttttttttttttttttttttttttttttttttt\"}",
                "PUT /v1/keys/late | {\"queries_per_s\":1}",
                "PUT /v1/sensors/late | {\"kind\":\"bike-dock\",\"gateway\":\"g\",\"lat\":1,\"lon\":1}",
                "POST /v1/recoveries | {\"lost_servers\":[]}"
            })
    void shouldRefuseABodyThatFollowsItsTokensReplacement(String line, String body) throws IOException {
        int status;
        do {
            status = sendLate(port, line, body, RevocationTest::replaceToken);
        } while (status == 503); // This machine may stall too.

        assertThat(status).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST", "GET"})
    void shouldRefuseABodyThatFollowsItsKeysRevocation(String method) throws IOException {
        String key = "X-Api-Key: "
                + operator("PUT", "/v1/keys/slow", "{\"queries_per_s\":9,\"new_secret\":true}")
                        .path("secret")
                        .asString();

        int status = sendLate(
                port,
                method + " /v1/search?kind=bike-dock&gte=1",
                key,
                method.equals("GET") ? LAST_CHUNK : TRIANGLE,
                () -> operator("DELETE", "/v1/keys/slow", ""));

        assertThat(status).isIn(401, 503); // This machine may stall too.
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /v1/kinds, X-Api-Key, unheard-of, 503",
        "POST, /v1/readings, X-Api-Key, unheard-of, 503",
        "GET, /v1/kinds, Authorization, Bearer unheard-of, 503",
        "GET, /v1/status, Authorization, Bearer unheard-of, 401"
    })
    void shouldSendAnAppElsewhereWithASecretThatACutOffServerDoesNotKnow(
            String method, String path, String header, String secret, int status) throws IOException {
        IndexNode cutOff = overriding(IndexNode.class, node, (name, result) -> switch (name) {
            case "isCutOff" -> true;
            case "isMetadataStalled" -> false;
            default -> result;
        });
        while (!node.revocations().areSaved()) {
            node.revocations().awaitSaved().join();
        }
        try (ApiServer api = new ApiServer(host, cutOff, standIn, Origins.NONE)) {
            assertThat(send(listen(api), method, path, "", header, secret)
                            .join()
                            .statusCode())
                    .isEqualTo(status);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 503", "false, 200"})
    void shouldNotBeReadyWhileItCannotCheckKeys(boolean stuck, int status) throws IOException {
        IndexNode held = overriding(IndexNode.class, node, (name, result) -> switch (name) {
            case "isMetadataStuck" -> stuck;
            case "isCutOff" -> false;
            default -> result;
        });
        try (ApiServer api = new ApiServer(host, held, standIn, Origins.NONE)) {
            assertThat(send(listen(api), "GET", "/readyz", "", "Accept", "*/*")
                            .join()
                            .statusCode())
                    .isEqualTo(status);
        }
    }

    @Test
    void shouldNotAnswer401ToABulkWriteThatHasSavedRows() throws IOException {
        AtomicBoolean replaced = new AtomicBoolean();
        Registry interrupted = overriding(Registry.class, node.registry(), (method, result) -> {
            if (method.equals("putAll") && result instanceof CompletableFuture<?> saving && !replaced.get()) {
                saving.join();
                replaceToken();
                replaced.set(true);
            }
            return result;
        });
        IndexNode held =
                overriding(IndexNode.class, node, (method, result) -> method.equals("registry") ? interrupted : result);
        // Long lines fill a batch with few rows.
        String rows = IntStream.range(0, 30)
                .mapToObj(n -> "{\"id\":\"b" + n + "\",\"kind\":\"parking-bay\",\"gateway\":\"g\",\"lat\":1,\"lon\":1}"
                        + " ".repeat(200_000))
                .collect(Collectors.joining("\n"));

        try (ApiServer api = new ApiServer(host, held, standIn, Origins.NONE)) {
            int to = listen(api);
            HttpResponse<String> reply;
            do {
                replaced.set(false);
                reply = send(to, "POST", "/v1/sensors", rows, "Authorization", "Bearer " + token)
                        .join();
            } while (reply.statusCode() == 503
                    && !reply.body().contains("may have been saved")); // This machine may stall too.

            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(503);
            assertThat(replaced).isTrue();
        }
    }

    @Test
    void shouldRefuseAWriteThatWaitedThroughAStall() throws IOException {
        AtomicLong sleptMillis = new AtomicLong();
        Clock suspending = new Clock() {
            @Override
            public long monotonicNanos() {
                return host.clock().monotonicNanos();
            }

            @Override
            public long wallMillis() {
                return host.clock().wallMillis() + sleptMillis.get();
            }
        };
        try (ApiServer stalling = new ApiServer(host, suspending, node, standIn, Origins.NONE)) {
            assertThat(sendLate(listen(stalling), "PUT /v1/keys/stalled", QUOTA, () -> sleptMillis.set(5_000)))
                    .isEqualTo(503);
        }
        assertThat(node.admin().currentTopology().join().key("stalled")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotUndoARevocationByAWriteThatWasPipelinedBeforeIt(boolean leftInTheSocket) throws Exception {
        String path = "/v1/keys/pipelined";
        String put = raw("PUT " + path, QUOTA);
        operator("PUT", path, QUOTA);

        String replies = leftInTheSocket
                ? behindASlowRequest(raw("GET /v1/kinds", ""), put, () -> operator("DELETE", path, ""))
                : behindASlowRequest(put, "", () -> operator("DELETE", path, ""));

        assertThat(node.admin().currentTopology().join().key("pipelined")).isNull();
        assertThat(replies).contains("HTTP/1.1 503");
    }

    @Test
    void shouldNotRefuseAPipelinedWriteForThoseAheadOfIt() throws Exception {
        String puts = IntStream.rangeClosed(1, 3)
                .mapToObj(quota -> raw("PUT /v1/keys/often", "{\"queries_per_s\":" + quota + "}"))
                .collect(Collectors.joining());

        String replies = behindASlowRequest(puts, puts, () -> {});

        assertThat(replies.split("HTTP/1.1 ")).hasSize(9);
        assertThat(replies).doesNotContain("arrived later");
    }

    /** Its socket is seldom seen empty, so a write may have come with one that is hundreds ahead of it. */
    @Test
    void shouldNotRefuseTheWritesOfALoneClientThatKeepsItsPipelineFull() throws IOException {
        int writes = 500;
        int unanswered = 100;
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setTcpNoDelay(true);
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (int n = 0; n < writes + unanswered; n++) {
                if (n >= unanswered) {
                    assertThat(in.lines()
                                    .dropWhile(line -> !line.startsWith("{"))
                                    .findFirst()
                                    .orElseThrow())
                            .doesNotContain("arrived later");
                }
                if (n < writes) {
                    String sensor =
                            "{\"kind\":\"bike-dock\",\"gateway\":\"g\",\"lat\":1,\"lon\":1,\"name\":\"" + n + "\"}";
                    socket.getOutputStream()
                            .write(raw("PUT /v1/sensors/full" + n % 150, sensor).getBytes(UTF_8));
                }
            }
        }
    }

    @Test
    void shouldNotServeByTheMapThatItStartsWith() throws IOException {
        String secret = operator("PUT", "/v1/keys/old", QUOTA).path("secret").asString();
        String oldToken = token;
        AtomicReference<Topology> cached = new AtomicReference<>(node.topology());
        operator("DELETE", "/v1/keys/old", "");
        replaceToken();

        Admin refreshing = overriding(
                Admin.class,
                node.admin(),
                (method, result) -> method.equals("currentTopology")
                        ? ((CompletableFuture<?>) result).whenComplete((metadata, _) -> cached.set((Topology) metadata))
                        : result);
        IndexNode restarted = overriding(IndexNode.class, node, (method, result) -> switch (method) {
            case "topology" -> cached.get();
            case "admin" -> refreshing;
            default -> result;
        });
        try (ApiServer starting = new ApiServer(host, restarted, standIn, Origins.NONE)) {
            int at = listen(starting);
            assertThat(send(at, "GET", "/v1/kinds", "", "X-Api-Key", secret)
                            .join()
                            .statusCode())
                    .isEqualTo(401);
            assertThat(send(at, "GET", "/v1/keys", "", "Authorization", "Bearer " + oldToken)
                            .join()
                            .statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    void shouldNotReviveASecretByAChangeOfQuotaBesideItsRevocation() {
        for (int round = 0; round < 40; round++) {
            String path = "/v1/keys/app" + round;
            String secret = operator("PUT", path, QUOTA).path("secret").asString();
            CompletableFuture<?> changed =
                    CompletableFuture.runAsync(() -> operator("PUT", path, "{\"queries_per_s\":200}"));
            operator("DELETE", path, "");
            changed.join();

            assertThat(works(secret)).as("in round %d", round).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DELETE | first | ''",
                "DELETE | second | ''",
                "PUT | first | {\"queries_per_s\":1,\"new_secret\":true}"
            })
    void shouldEndASecretUnderAllOfItsNames(String method, String name, String body) {
        String secret = Secrets.newApiKey();
        String sharing = "{\"queries_per_s\":1000,\"secret_hash\":\"" + Secrets.hash(secret) + "\"}";
        operator("PUT", "/v1/keys/first", sharing);
        operator("PUT", "/v1/keys/second", sharing);
        assertThat(node.topology().keys()).extracting(ApiKey::name).contains("first", "second");
        assertThat(works(secret)).isTrue();

        operator(method, "/v1/keys/" + name, body);

        assertThat(works(secret)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"a/b:1", "a\\u001b[31m:1", "http://a:1"})
    void shouldRefuseAGatewayThatCannotBeDialled(String address) {
        HttpResponse<String> reply =
                repeated("PUT", "/v1/gateways/odd", "{\"address\":\"" + address + "\",\"reads_per_s\":1}");

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(Json.MAPPER.readTree(reply.body()).path("parameter").asString())
                .isEqualTo("address");
    }

    private static void replaceToken() {
        token = Secrets.newOperatorToken();
        node.admin().setOperatorTokenHash(Secrets.hash(token)).join();
    }

    /** Sends a request's body only once its head has been let in and {@code meanwhile} has run, and gives the status. */
    private static int sendLate(int to, String line, String body, Runnable meanwhile) throws IOException {
        return sendLate(to, line, "Authorization: Bearer " + token, body, meanwhile);
    }

    private static int sendLate(int to, String line, String credentials, String body, Runnable meanwhile)
            throws IOException {
        while (true) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), to)) {
                String framing =
                        body.equals(LAST_CHUNK) ? "Transfer-Encoding: chunked" : "Content-Length: " + body.length();
                String head = line + " HTTP/1.1\r\nHost: localhost\r\n" + credentials + "\r\nExpect: 100-continue\r\n"
                        + framing + "\r\n\r\n";
                socket.getOutputStream().write(head.getBytes(UTF_8));
                BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                String first = in.readLine();
                if (first.contains(" 503 ")) {
                    continue; // The head was not let in, so nothing has been tested yet.
                }
                assertThat(first).contains(" 100 ");
                assertThat(in.readLine()).isEmpty();
                meanwhile.run();
                socket.getOutputStream().write(body.getBytes(UTF_8));
                return Integer.parseInt(in.readLine().split(" ", 3)[1]);
            }
        }
    }

    /** Sends some requests with a slow one and others once it has begun, runs {@code meanwhile}, and gives all replies. */
    private static String behindASlowRequest(String with, String afterwards, Runnable meanwhile) throws Exception {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        Admin slow = overriding(Admin.class, node.admin(), (method, result) -> {
            if (method.equals("status")) {
                begun.complete(null);
                released.join();
            }
            return result;
        });
        IndexNode held = overriding(IndexNode.class, node, (method, result) -> method.equals("admin") ? slow : result);
        try (ApiServer api = new ApiServer(host, held, standIn, Origins.NONE);
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), listen(api))) {
            socket.getOutputStream().write((raw("GET /v1/status", "") + with).getBytes(UTF_8));
            begun.join();
            Thread.sleep(WriteOrder.SIMULTANEOUS_MILLIS);
            socket.getOutputStream()
                    .write((afterwards + "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
            Thread.sleep(4 * WriteOrder.SIMULTANEOUS_MILLIS);
            meanwhile.run();
            released.complete(null);
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String raw(String line, String body) {
        return line + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
    }

    private static boolean works(String secret) {
        return send(port, "GET", "/v1/kinds", "", "X-Api-Key", secret).join().statusCode() == 200;
    }

    private static JsonNode operator(String method, String path, String body) {
        HttpResponse<String> reply = repeated(method, path, body);
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return Json.MAPPER.readTree(reply.body());
    }

    /** Repeats a request that gets a 503, as the manual says. */
    private static HttpResponse<String> repeated(String method, String path, String body) {
        HttpResponse<String> reply;
        do {
            reply = send(port, method, path, body, "Authorization", "Bearer " + token)
                    .join();
        } while (reply.statusCode() == 503);
        return reply;
    }

    private static CompletableFuture<HttpResponse<String>> send(
            int to, String method, String path, String body, String header, String value) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + to + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header(header, value)
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    }

    /** {@code real}, with each result passed through {@code change} along with its method's name. */
    private static <T> T overriding(Class<T> type, T real, BiFunction<String, Object, Object> change) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> change.apply(method.getName(), method.invoke(real, arguments))));
    }

    private static int listen(ApiServer api) throws IOException {
        return api.listen(HostPort.parse("127.0.0.1:0"), null);
    }
}
