package org.harbinger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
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
import org.junit.jupiter.params.provider.MethodSource;

/** Tickets and preconditions on a real server, by plain HTTP and through the Java client. */
@Timeout(120)
class WriteOrderTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final String TICKET = "Harbinger-Ticket";
    private static final String DOCK = "{'kind':'bike-dock','gateway':'g','lat':1,'lon':1}";

    private static RealHost host;
    private static ApiServer server;
    private static String url;
    private static String token;

    interface Write extends Function<Operator, CompletableFuture<?>> {}

    record Pair(String path, Write held, Write later) {}

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        ClusterFolder.create(folder);
        token = ClusterFolder.token(folder);
        host = RealHost.start(2, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        IndexNode node = IndexNode.start(host, new NodeConfig("s1", Ports.freeAddress(), "", "", Map.of()));
        node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2))
                .join();
        node.admin()
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 1, true)))
                .join();
        server = new ApiServer(host, node, StandInToken.load(folder), Origins.NONE);
        url = "http://127.0.0.1:" + server.listen(HostPort.parse("127.0.0.1:0"), null);
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
        host.close();
    }

    static Stream<Pair> pairs() {
        Sensor dock = Sensor.of("held", "bike-dock", "g", 1, 1);
        return Stream.of(
                new Pair("/v1/sensors/held", client -> client.deleteSensor("held"), client -> client.putSensor(dock)),
                new Pair(
                        "/v1/sensors/held",
                        client -> client.putSensors(List.of(dock), false),
                        client -> client.deleteSensor("held")),
                new Pair(
                        "/v1/keys",
                        client -> client.call("PUT", "/v1/keys/held", Map.of("queries_per_s", 1)),
                        client -> client.remove("/v1/keys/held")),
                new Pair(
                        "/v1/settings",
                        client -> client.changeSettings(Map.of("dead_after_s", 77)),
                        client -> client.changeSettings(Map.of("dead_after_s", 88))));
    }

    /** The proxy answers 504, as if it had timed out, and delivers the request all the same, after the later write. */
    @ParameterizedTest
    @MethodSource("pairs")
    void shouldNotLetAWriteThatAProxyHeldUndoALaterOne(Pair pair) throws IOException {
        CompletableFuture<HttpRequest> held = new CompletableFuture<>();
        HttpServer proxy = proxy(write -> {
            held.complete(write);
            return null;
        });
        try (HarbingerClient behind = clientOf(proxy);
                HarbingerClient direct = HarbingerClient.to(url).build()) {
            CompletableFuture<?> givenUp = pair.held.apply(behind.operator(token));
            held.join();
            givenUp.cancel(false);
            pair.later.apply(direct.operator(token)).join();
            String saved = send("GET", pair.path, "").body();

            assertThat(send(held.join()).body()).contains("with a later ticket");
            assertThat(send("GET", pair.path, "").body()).isEqualTo(saved);
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void shouldCreateASensorOnceThoughTheFirstReplyIsLost() throws IOException {
        AtomicBoolean lost = new AtomicBoolean();
        HttpServer proxy = proxy(write -> {
            HttpResponse<String> reply = send(write);
            return lost.getAndSet(true) ? reply : null;
        });
        try (HarbingerClient client = clientOf(proxy)) {
            Operator operator = client.operator(token);
            Sensor dock = Sensor.of("once", "bike-dock", "g", 1, 1);

            assertThat(operator.createSensor(dock).join().version()).isOne();
            assertThat(operator.replaceSensor(dock.withDevice("", 20), 1).join().version())
                    .isEqualTo(2);
            for (CompletableFuture<?> stale : List.of(operator.createSensor(dock), operator.replaceSensor(dock, 1))) {
                assertThatThrownBy(stale::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                Refusal.class,
                                refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.PRECONDITION_FAILED));
            }
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void shouldTellARetryFromAnotherRequestWithItsTicket() {
        String ticket = ticket();

        assertThat(send("PUT", "/v1/sensors/twice", DOCK, TICKET, ticket).statusCode())
                .isEqualTo(200);
        assertThat(send("PUT", "/v1/sensors/twice", DOCK, TICKET, ticket).statusCode())
                .isEqualTo(200);
        assertThat(send("PUT", "/v1/sensors/twice", DOCK.replace('1', '2'), TICKET, ticket)
                        .statusCode())
                .isEqualTo(409);
        assertThat(send("DELETE", "/v1/sensors/twice", "", TICKET, ticket).statusCode())
                .isEqualTo(409);
        assertThat(send("DELETE", "/v1/sensors/twice", "", TICKET, "null").statusCode())
                .isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "/v1/sensors/tagged | " + DOCK + " | {'name':'Quay'}",
                "/v1/gateways/tagged | {'address':'127.0.0.1:1','reads_per_s':1,'paused':true} | {'reads_per_s':2}",
                "/v1/kinds/tagged | {'unit':'dB','family':'continuous','min':0,'max':9} | {'max':10}"
            })
    void shouldWriteOnlyIfThePreconditionHolds(String path, String whole, String change) {
        assertThat(send("PUT", path, whole, "If-Match", "*").statusCode()).isEqualTo(412);
        String first = tagOf(send("PUT", path, whole, "If-None-Match", "*"));
        assertThat(tagOf(send("GET", path, ""))).isEqualTo(first);
        assertThat(send("PUT", path, whole, "If-None-Match", "*").statusCode()).isEqualTo(412);
        assertThat(send("PATCH", path, change, "If-None-Match", first).statusCode())
                .isEqualTo(412);

        String second = tagOf(send("PATCH", path, change, "If-Match", "\"other\", W/" + first));

        assertThat(send("PUT", path, whole, "If-Match", first).statusCode()).isEqualTo(412);
        assertThat(send("DELETE", path, "", "If-Match", first).statusCode()).isEqualTo(412);
        assertThat(tagOf(send("GET", path, ""))).isEqualTo(second).isNotEqualTo(first);
        assertThat(send("DELETE", path, "", "If-Match", second).body()).contains("true");
    }

    @Test
    void shouldKeepANewSecretWhenACopyOfItsRequestFollows() {
        String[] ticket = {TICKET, ticket()};
        String rotation = "{'queries_per_s':9,'new_secret':true}";
        assertThat(send("PUT", "/v1/keys/rotated", rotation, ticket).body()).contains("\"secret\"");
        String hashes = send("GET", "/v1/keys?hashes=true", "").body();

        assertThat(send("PUT", "/v1/keys/rotated", rotation, ticket).statusCode())
                .isEqualTo(200);
        assertThat(send("GET", "/v1/keys?hashes=true", "").body()).isEqualTo(hashes);
    }

    @Test
    void shouldTakePreconditionsForTheSettingsAndForKeys() {
        String tag = tagOf(send("GET", "/v1/settings", ""));
        assertThat(send("PATCH", "/v1/settings", "{'dead_after_s':55}", "If-Match", tag)
                        .statusCode())
                .isEqualTo(200);
        assertThat(send("PATCH", "/v1/settings", "{'dead_after_s':66}", "If-Match", tag)
                        .statusCode())
                .isEqualTo(412);
        assertThat(send("PUT", "/v1/keys/once", "{'queries_per_s':1}", "If-None-Match", "*")
                        .statusCode())
                .isEqualTo(200);
        assertThat(send("PUT", "/v1/keys/once", "{'queries_per_s':2}", "If-None-Match", "*")
                        .statusCode())
                .isEqualTo(412);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"POST | /v1/sensors | *", "PUT | /v1/sensors/d | 7", "PUT | /v1/sensors/d | \"7\" x"})
    void shouldRefuseAPreconditionThatItCannotJudge(String method, String path, String value) {
        HttpResponse<String> reply = send(method, path, DOCK, "If-Match", value);

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(Json.MAPPER.readTree(reply.body()).path("parameter").asString())
                .isEqualTo("If-Match");
    }

    private static String ticket() {
        return Json.MAPPER
                .readTree(send("POST", "/v1/tickets", "").body())
                .path("ticket")
                .asString();
    }

    private static String tagOf(HttpResponse<String> reply) {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return reply.headers().firstValue("ETag").orElseThrow();
    }

    /** Passes on requests for tickets, and gives writes to {@code onWrite}. Where that has no reply, it answers 504. */
    private static HttpServer proxy(Function<HttpRequest, HttpResponse<String>> onWrite) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            HttpRequest request = forwarded(exchange);
            HttpResponse<String> reply =
                    request.headers().firstValue(TICKET).isPresent() ? onWrite.apply(request) : send(request);
            exchange.sendResponseHeaders(reply == null ? 504 : reply.statusCode(), 0);
            exchange.getResponseBody().write((reply == null ? "" : reply.body()).getBytes(UTF_8));
            exchange.close();
        });
        proxy.start();
        return proxy;
    }

    private static HttpRequest forwarded(HttpExchange exchange) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        Stream.of("Authorization", TICKET, "If-Match", "If-None-Match")
                .filter(exchange.getRequestHeaders()::containsKey)
                .forEach(name ->
                        request.header(name, exchange.getRequestHeaders().getFirst(name)));
        return request.build();
    }

    private static HarbingerClient clientOf(HttpServer proxy) {
        return HarbingerClient.to("http://127.0.0.1:" + proxy.getAddress().getPort())
                .http2(false)
                .build();
    }

    /** Repeats a request that gets a 503, since this machine may stall too. */
    private static HttpResponse<String> send(String method, String path, String body, String... header) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .header("Authorization", "Bearer " + token);
        HttpResponse<String> reply;
        do {
            reply = send(
                    header.length == 0
                            ? request.build()
                            : request.copy().headers(header).build());
        } while (reply.statusCode() == 503);
        return reply;
    }

    private static HttpResponse<String> send(HttpRequest request) {
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
}
