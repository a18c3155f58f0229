package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.client.HarbingerClient;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.HostPort;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server behind a real nginx or HAProxy: with the recipes in deploy/, and with each proxy's own defaults. */
@Timeout(300)
class ProxyTest {
    private static final String SEARCH = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&limit=2";

    private static final String[] EVENT_SOURCE = {"Accept", "text/event-stream", "Cache-Control", "no-cache"};

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path folder;

    private OneServer server;
    private String address;
    private Process proxy;

    @BeforeEach
    void startServer() throws IOException {
        server = new OneServer(folder.resolve("cluster"));
        address = Ports.freeAddress();
        server.operator
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                .join();
        server.operator.putSensors(docks(3), false).join();
    }

    @AfterEach
    void stop() throws Exception {
        http.shutdownNow();
        if (proxy != null) {
            proxy.destroy();
            proxy.waitFor();
        }
        server.close();
    }

    @Test
    void theNginxRecipeServesPagesAndCommandsUnderItsPath() throws Exception {
        nginx(recipe("nginx.conf"));

        String next = Json.MAPPER
                .readTree(get("/sensors" + SEARCH).body())
                .path("next")
                .asString();

        assertThat(Json.MAPPER.readTree(get(next).body()).path("page_rows").asInt())
                .isEqualTo(1);
        try (var client = HarbingerClient.to("http://" + address + "/sensors/").build()) {
            assertThat(client.operator(server.token).deleteSensor("d0").join()).isTrue();
        }
    }

    @Test
    void theHaproxyRecipePassesOverDeadServers() throws Exception {
        haproxy(recipe("haproxy.cfg"));

        for (int i = 0; i < 6; i++) {
            assertThat(get(SEARCH).statusCode()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"nginx", "haproxy"})
    void everyIdReachesItsOwnSensor(String which) throws Exception {
        List<String> ids = List.of(
                "/7",
                "7/",
                "north/7",
                "north//7",
                "./7",
                "x/../7",
                "../keys/7",
                "../../../7",
                ".",
                "..",
                "%37",
                "%2F7",
                "7?x=1",
                "7#",
                "7;x",
                "7 ",
                "7+",
                "\\7",
                "7\u00e9",
                "$uri",
                "7");
        server.operator
                .putSensors(
                        ids.stream()
                                .map(id -> Sensor.of(id, "bike-dock", "g", 50, 1))
                                .toList(),
                        false)
                .join();

        try (var client = HarbingerClient.to(startRecipe(which, server.url)).build()) {
            for (int removed = 1; removed <= ids.size(); removed++) {
                String id = ids.get(removed - 1);

                assertThat(client.operator(server.token).deleteSensor(id).join())
                        .as(id)
                        .isTrue();
                assertThat(server.operator
                                .sensors(ids.subList(removed - 1, ids.size()), false)
                                .join())
                        .as(id)
                        .extracting(state -> state.sensor().id())
                        .containsExactlyInAnyOrderElementsOf(ids.subList(removed, ids.size()));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"nginx,PUT", "nginx,DELETE", "haproxy,PUT", "haproxy,DELETE"})
    void aWriteThatMayHaveBeenSavedIsNotRepeated(String which, String method) throws Exception {
        AtomicInteger writes = new AtomicInteger();
        HttpServer dying = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        dying.createContext("/", exchange -> {
            if (exchange.getRequestMethod().equals(method)) {
                writes.incrementAndGet();
            } else {
                exchange.sendResponseHeaders(200, -1);
            }
            exchange.close();
        });
        dying.start();
        try {
            String url =
                    startRecipe(which, "http://127.0.0.1:" + dying.getAddress().getPort());
            try (HttpClient fresh =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
                HttpRequest write = HttpRequest.newBuilder(URI.create(url + "/v1/sensors/d0"))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .build();

                assertThat(fresh.send(write, HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(502);
            }
            assertThat(writes).hasValue(1);
        } finally {
            dying.stop(0);
        }
    }

    @Test
    void nginxTakesAWritePastServersThatItCannotReach() throws Exception {
        nginx(recipe("nginx.conf"));
        String sensor = "{\"kind\":\"bike-dock\",\"gateway\":\"g\",\"lat\":50,\"lon\":1}";
        HttpRequest write = HttpRequest.newBuilder(URI.create("http://" + address + "/sensors/v1/sensors/d3"))
                .header("Authorization", "Bearer " + server.token)
                .PUT(HttpRequest.BodyPublishers.ofString(" ".repeat(40_000) + sensor))
                .build();

        assertThat(http.send(write, HttpResponse.BodyHandlers.discarding()).statusCode())
                .isEqualTo(200);
        assertThat(registered(4)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nginx", "stock nginx", "haproxy"})
    void aWatchsEventsPassOneByOne(String which) throws Exception {
        switch (which) {
            case "nginx" -> nginx(recipe("nginx.conf"));
            case "haproxy" -> haproxy(recipe("haproxy.cfg"));
            default -> stockNginx("");
        }
        URI watch = URI.create(
                "http://" + address + (which.equals("nginx") ? "/sensors" : "") + "/v1/watch?kind=bike-dock&gte=5");
        Iterator<String> lines = http.send(HttpRequest.newBuilder(watch).build(), HttpResponse.BodyHandlers.ofLines())
                .body()
                .iterator();
        assertThat(lines.next()).isEqualTo("event: snapshot");

        server.operator.deleteSensor("d0").join();

        // A proxy that waited for a buffer of 4 kB to fill would have let twenty statuses pile up before the snapshot
        // came.
        int statuses = 0;
        for (String line = ""; !line.contains("\"left\":[\"d0\"]"); line = lines.next()) {
            statuses += line.equals("event: status") ? 1 : 0;
        }
        assertThat(statuses).isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nginx", "haproxy"})
    void withNoServerOnlyAnEventSourceGetsAStreamThatItWillTryAgain(String which) throws Exception {
        String watch = startRecipe(which, "http://" + Ports.freeAddress()) + "/v1/watch?kind=bike-dock&gte=5";

        HttpResponse<String> reply = ask("GET", watch, EVENT_SOURCE);

        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(reply.headers().firstValue("Content-Type")).hasValue("text/event-stream");
        assertThat(reply.headers().firstValue("Access-Control-Allow-Origin")).hasValue("*");
        assertThat(ask("GET", watch, "Accept", "text/event-stream").statusCode())
                .isBetween(502, 503);
    }

    @Test
    void anEventSourceGetsAPassingRefusalAsAnEventAndALastingOneAsAStatus() throws Exception {
        assertThat(ask("GET", server.url + "/v1/watch?kind=bike-dock&gte=x", EVENT_SOURCE)
                        .statusCode())
                .isEqualTo(400);
        server.operator
                .call("PATCH", "/v1/settings", Map.of("anonymous_queries_per_s", 1))
                .join();
        HttpRequest watch = HttpRequest.newBuilder(URI.create(server.url + "/v1/watch?kind=bike-dock&gte=5"))
                .headers(EVENT_SOURCE)
                .build();

        Iterator<String> lines;
        do {
            HttpResponse<Stream<String>> reply = http.send(watch, HttpResponse.BodyHandlers.ofLines());
            assertThat(reply.statusCode()).isEqualTo(200);
            lines = reply.body().iterator();
        } while (lines.next().equals("event: snapshot"));

        assertThat(lines.next()).startsWith("data: ").contains("\"status\":429");
    }

    @Test
    void haproxyGivesUpASearchOrAWatchOnAFrozenServer() throws Exception {
        HttpServer frozen = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        frozen.createContext("/v1/", _ -> {});
        frozen.createContext("/readyz", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        frozen.start();
        try {
            startHaproxy(plainRecipe("haproxy.cfg")
                    .replaceAll(
                            "index\\d.example.org:8080",
                            "127.0.0.1:" + frozen.getAddress().getPort())
                    .replace("server 20s", "server 100ms"));

            for (String path : List.of("/v1/search", "/v1/watch")) {
                assertThat(get(path + "?kind=bike-dock").statusCode()).isBetween(503, 504);
            }
        } finally {
            frozen.stop(0);
        }
    }

    @Test
    void aHealthCheckByOptionsGetsTheStatusOfAGet() throws Exception {
        assertThat(ask("OPTIONS", server.url + "/readyz").statusCode()).isEqualTo(200);
        assertThat(ask("OPTIONS", server.url + "/readyz?caught_up=perhaps").statusCode())
                .isEqualTo(400);
    }

    @Test
    void aPrefixThatIsNoPlainPathIsRefused() throws Exception {
        for (String prefix : List.of("//elsewhere.example", "/a\"b", "sensors", "/\\elsewhere")) {
            HttpResponse<String> reply = ask("GET", server.url + SEARCH, "X-Forwarded-Prefix", prefix);

            assertThat(reply.statusCode()).isEqualTo(400);
            assertThat(reply.body()).contains("X-Forwarded-Prefix");
        }
    }

    @Test
    void aBatchOverTheProxysLimitHasTheResultOfAWholeOne() throws Exception {
        stockNginx("client_max_body_size 16k;");
        List<Sensor> batch = new ArrayList<>(docks(1_000));
        batch.set(700, Sensor.of("stray", "bike-dock", "no-such-gateway", 50, 1));
        batch.add(Sensor.of("d5", "bike-dock", "g", 52, 1));
        BulkReport whole = server.operator.putSensors(batch, true).join();

        try (var client = HarbingerClient.to("http://" + address).build()) {
            assertThat(client.operator(server.token).putSensors(batch, false).join())
                    .isEqualTo(whole);
        }

        assertThat(whole.refused()).extracting(BulkReport.RefusedLine::line).contains(701);
        assertThat(registered(1_000)).hasSize(999);
    }

    @Test
    void oneSensorsReadingsPassTheProxysLimit() throws Exception {
        stockNginx("client_max_body_size 16k;");
        long firstMillis = System.currentTimeMillis() - 600_000;
        List<PushedReading> readings = IntStream.range(0, 500)
                .mapToObj(n -> PushedReading.of("d0", n % 9, firstMillis + 1_000L * n))
                .toList();

        try (var client = HarbingerClient.to("http://" + address).build()) {
            BulkReport report =
                    client.operator(server.token).pusher().push(readings).join();

            assertThat(report.created() + report.unchanged()).isEqualTo(500);
        }
    }

    @Test
    void aRestorePassesTheProxysLimit() throws Exception {
        stockNginx("client_max_body_size 16k;");
        server.operator.putSensors(docks(1_000), false).join();
        String backup = folder.resolve("backup").toString();
        command("backup", backup);
        List.of("d1", "d998").forEach(id -> server.operator.deleteSensor(id).join());

        command("restore", backup);

        assertThat(registered(1_000)).hasSize(1_000);
    }

    @Test
    void aProxysOwnLoginIsNotTakenForTheOperatorsToken() throws Exception {
        String[] login = {"Authorization", "Basic c3RhZmY6bGV0bWVpbg=="};

        assertThat(ask("GET", server.url + SEARCH, login).statusCode()).isEqualTo(200);
        assertThat(ask("GET", server.url + "/v1/keys", login).statusCode()).isEqualTo(401);
        assertThat(ask("POST", server.url + "/v1/readings", login).statusCode()).isEqualTo(401);
    }

    @Test
    void aProxysLoginDoesNotWidenAPushKey() throws Exception {
        server.operator
                .putGateways(List.of(new Gateway("other", Ports.freeAddress(), 5, true)))
                .join();
        String key = server.operator
                .call("PUT", "/v1/keys/k", Map.of("push", "other"))
                .join()
                .path("secret")
                .asString();
        HttpRequest push = HttpRequest.newBuilder(URI.create(server.url + "/v1/readings"))
                .headers("Authorization", "Basic c3RhZmY6bGV0bWVpbg==", "X-Api-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"id\":\"d0\",\"value\":1,\"taken_at\":\"" + Instant.now() + "\"}"))
                .build();

        String report = http.send(push, HttpResponse.BodyHandlers.ofString()).body();

        assertThat(Json.MAPPER.readValue(report, BulkReport.class).refused()).hasSize(1);
    }

    @Test
    void theMapsRefusalNamesTheHostHeaderThatTheProxyReplaced() throws Exception {
        stockNginx("proxy_set_header Host harbinger.example.org;");

        HttpResponse<String> reply = get("/v1/overview", "Sec-Fetch-Site", "same-origin");

        assertThat(reply.statusCode()).isEqualTo(401);
        assertThat(reply.body()).contains("Host header");
    }

    @Test
    void anUnknownNameStopsOnlyRequestsThatHaveNoKeyAndCouldSpendReads() throws Exception {
        stockNginx("proxy_set_header Host balancer.example.org;");

        HttpResponse<String> reply = get(SEARCH);

        assertThat(reply.statusCode()).isEqualTo(401);
        assertThat(reply.body()).contains("--allow-host");
        assertThat(get(SEARCH, "Authorization", "Bearer " + server.token).statusCode())
                .isEqualTo(200);
        for (String open : List.of("/healthz", "/readyz", "/metrics")) {
            assertThat(get(open).statusCode()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource({"nginx,true", "nginx,false", "haproxy,true", "haproxy,false"})
    void aRecipeEncryptsBothWaysAndChecksTheServersCertificate(String which, boolean isTrusted) throws Exception {
        Path chain = certify("site");
        Path key = folder.resolve("site.key");
        Path both = Files.writeString(folder.resolve("both.pem"), Files.readString(chain) + Files.readString(key));
        int port = server.serveHttps(
                isTrusted ? chain : certify("other"), folder.resolve(isTrusted ? "site.key" : "other.key"));
        boolean isNginx = which.equals("nginx");
        String recipe = Files.readString(Path.of("../deploy", isNginx ? "nginx.conf" : "haproxy.cfg"))
                .replaceAll("index\\d.example.org:8080", "127.0.0.1:" + port)
                .replaceAll("(listen|bind) :?443", "$1 " + address)
                .replace("/etc/harbinger/tls/chain-and-key.pem", both.toString())
                .replace("/etc/harbinger/tls/key.pem", key.toString())
                .replaceAll("/etc/harbinger/tls/(chain|trusted).pem", chain.toString());
        if (isNginx) {
            nginx(recipe);
        } else {
            startHaproxy(recipe);
        }

        try (var client = HarbingerClient.to("https://" + address + (isNginx ? "/sensors" : ""))
                .trust(chain)
                .build()) {
            var deletion = client.operator(server.token).deleteSensor("d0");
            assertThat(deletion.exceptionally(_ -> false).join()).isEqualTo(isTrusted);
        }
        assertThat(registered(3)).hasSize(isTrusted ? 2 : 3);
    }

    /** Gives the certificate's file. Its key is beside it. */
    private Path certify(String name) throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=" + name)
                .addSanDnsName("sensors.example.org")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(folder.resolve(name + ".key"), bundle.getPrivateKeyPEM());
        return Files.writeString(folder.resolve(name + ".pem"), bundle.getCertificatePEM());
    }

    /** A recipe that listens at {@link #address}, and has no TLS on either side. */
    private String plainRecipe(String name) throws IOException {
        return Files.readString(Path.of("../deploy", name))
                .replaceAll("(listen|bind) :?443[^;\n]*", "$1 " + address)
                .replaceAll("(?m)^ *(default-server ssl|proxy_ssl|ssl_).*", "")
                .replace("proxy_pass https:", "proxy_pass http:");
    }

    private static List<Sensor> docks(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> Sensor.of("d" + n, "bike-dock", "g", 50 + n * 1e-4, 1))
                .toList();
    }

    private List<?> registered(int docks) {
        return server.operator
                .sensors(docks(docks).stream().map(Sensor::id).toList(), false)
                .join();
    }

    /** The first two of its servers are down. */
    private String recipe(String name) throws IOException {
        return plainRecipe(name)
                .replace("index1.example.org:8080", Ports.freeAddress())
                .replace("index2.example.org:8080", Ports.freeAddress())
                .replace("index3.example.org:8080", URI.create(server.url).getAuthority());
    }

    /** Starts a recipe with one server in all three places, and gives the URL that it serves. */
    private String startRecipe(String which, String serverUrl) throws Exception {
        boolean isNginx = which.equals("nginx");
        String recipe = plainRecipe(isNginx ? "nginx.conf" : "haproxy.cfg")
                .replaceAll("index\\d.example.org:8080", URI.create(serverUrl).getAuthority());
        if (isNginx) {
            nginx(recipe);
            return "http://" + address + "/sensors";
        }
        startHaproxy(recipe);
        return "http://" + address;
    }

    private void stockNginx(String setting) throws Exception {
        nginx("server { listen %s; %s location / { proxy_pass %s; } }".formatted(address, setting, server.url));
    }

    private void nginx(String site) throws Exception {
        String ownFolders = Stream.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
                .map(use -> use + "_temp_path " + use + ";")
                .collect(Collectors.joining());
        Path file = Files.writeString(
                folder.resolve("nginx.conf"),
                "daemon off; master_process off; pid pid; events {} http { access_log off; %s\n%s }"
                        .formatted(ownFolders, site));
        start("nginx", "-e", "stderr", "-p", folder.toString(), "-c", file.toString());
    }

    private void startHaproxy(String configuration) throws Exception {
        start(
                "haproxy",
                "-db",
                "-f",
                Files.writeString(folder.resolve("haproxy.cfg"), configuration).toString());
    }

    private void haproxy(String configuration) throws Exception {
        startHaproxy(configuration);
        // Until its first checks have ended, it may use up its tries on the dead servers.
        while (Files.readString(folder.resolve("proxy.log")).split("is DOWN", -1).length < 3) {
            Thread.sleep(50);
        }
    }

    private void start(String... command) throws Exception {
        Path log = folder.resolve("proxy.log");
        proxy = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        while (true) {
            try {
                HostPort listening = HostPort.parse(address);
                new Socket(listening.host(), listening.port()).close();
                return;
            } catch (ConnectException notYet) {
                assertThat(proxy.isAlive()).as(Files.readString(log)).isTrue();
                Thread.sleep(50);
            }
        }
    }

    private void command(String... arguments) throws Exception {
        Map<String, String> environment = Map.of("HARBINGER_URL", "http://" + address, "HARBINGER_TOKEN", server.token);
        Path log = folder.resolve("command.log");
        Process process = Launched.builder(Main.class, environment, arguments)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    }

    private HttpResponse<String> get(String target, String... headers) throws Exception {
        return ask("GET", "http://" + address + target, headers);
    }

    private HttpResponse<String> ask(String method, String url, String... headers) throws Exception {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url)).method(method, HttpRequest.BodyPublishers.noBody());
        return http.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
