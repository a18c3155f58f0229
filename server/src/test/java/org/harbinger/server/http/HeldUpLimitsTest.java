package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.END_STREAM;
import static org.harbinger.server.http.RawHttp2.PING;
import static org.harbinger.server.http.RawHttp2.RESET;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.runtime.Descriptors;
import org.harbinger.runtime.HostPort;
import org.harbinger.server.http.Levers.Lever;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of docs/reference/limits.md's tables that a real server with a small heap reaches only with {@link Levers}. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeldUpLimitsTest {
    private static final String REFUSED = "\"status\":429";
    private static final String ANSWERED = "\"in_scope\":";
    private static final String DOCKS = "/v1/search?kind=bike-dock&gte=1";
    private static final String QUICK = DOCKS + "&lat=0&lon=0&radius=1&wait_ms=0";
    private static final String VERIFYING = "&confidence=1&wait_ms=1000";
    private static final String WAITING = DOCKS + "&lat=51&lon=0&radius=1" + VERIFYING;
    private static final String LONG_PAGE = "/webjars/swagger-ui/5.35.1/swagger-ui-bundle.js";
    private static final int MOST_STREAMS = 1_024;

    private static SmallServer server;
    private static Map<String, String> greedy;
    private static int apps;
    private final List<AutoCloseable> clients = new ArrayList<>();
    /** The open connection for HTTP/2. */
    private Streams streams;

    /** One connection's requests, whose replies may come in any order. */
    private final class Streams {
        final RawHttp2 client = new RawHttp2(server.port, 1 << 30);
        final Map<Integer, StringBuilder> bodies = new HashMap<>();
        final Map<Integer, String> ended = new HashMap<>();
        int count;
        boolean answeredEarly;

        Streams() throws IOException {
            clients.add(client);
            client.widen(0, 1 << 30);
        }

        /** Returns once the server has taken all that was sent, and notes whether it has answered a search meanwhile. */
        void sync() throws IOException {
            client.write(PING, 0, 0, new byte[8]);
            for (RawHttp2.Frame frame = client.next(DATA, PING);
                    frame.type() == DATA;
                    frame = client.next(DATA, PING)) {
                answeredEarly |= frame.payload().contains(ANSWERED);
            }
        }

        Callable<String> get(String path, Map<String, String> headers) throws IOException {
            int stream = 2 * count++ + 1;
            client.head(stream, "GET", path, headers, true);
            return () -> {
                while (!ended.containsKey(stream)) {
                    RawHttp2.Frame frame = client.next(DATA, RESET);
                    StringBuilder body = bodies.computeIfAbsent(frame.stream(), _ -> new StringBuilder());
                    body.append(frame.payload());
                    if (frame.type() == RESET || (frame.flags() & END_STREAM) != 0) {
                        ended.put(frame.stream(), bodies.remove(frame.stream()).toString());
                    }
                }
                return ended.remove(stream);
            };
        }
    }

    @BeforeAll
    @Timeout(300)
    static void start(@TempDir Path folder) throws IOException {
        server = SmallServer.withLevers(folder);
        server.write(
                "PUT",
                "/v1/gateways/" + Levers.GATEWAY,
                "{\"address\":\"" + server.pull(Lever.GATEWAY_ADDRESS) + "\",\"reads_per_s\":100000}");
        server.write("PUT", "/v1/gateways/paused", "{\"address\":\"127.0.0.1:1\",\"reads_per_s\":50,\"paused\":true}");
        server.write("PATCH", "/v1/settings", "{\"anonymous_queries_per_s\":1000000}");
        greedy = server.newApp("greedy", 1_000_000);
        register("bike-dock", Levers.GATEWAY, 500, n -> "\"lat\":" + (51 + n * 1e-3) + ",\"lon\":0");
    }

    @AfterEach
    void othersAreStillServed() throws Exception {
        letGo();
        assertThat(ask(false, QUICK, newApp())).contains(ANSWERED);
        assertThat(server.log()).doesNotContain("ERROR");
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsUnderWayLeaveRoomForKeysAndTheOperator(boolean http2) throws Exception {
        Map<String, String> app = newApp();
        Map<String, String> other = newApp();
        List<Callable<String>> held = new ArrayList<>();
        server.pull(Lever.STOP_CLOCK);
        server.pull(Lever.HOLD_HANDLERS);

        fillSlots(http2, "/v1/sensors/bike-dock0", Map.of(), held, 256);
        fillSlots(http2, "/v1/sensors/bike-dock0", app, held, 480);
        fillSlots(http2, "/v1/sensors/bike-dock0", other, held, 508);
        fillSlots(http2, "/v1/sensors/bike-dock0", Map.of("authorization", "Bearer " + server.token), held, 768);
        fillSlots(http2, "/v1/settings", Map.of("authorization", "Bearer " + server.token), held, 1_024);

        assertThat(ask(http2, "/healthz", Map.of())).contains("ok");
        assertThat(ask(http2, QUICK, app)).contains(ANSWERED);
        server.pull(Lever.START_CLOCK);
        server.pull(Lever.RELEASE);
        assertThat(held)
                .allSatisfy(reply -> assertThat(reply.call()).contains("{").doesNotContain(REFUSED));
    }

    /** Brings the requests under way up to a number, and has the next one refused. */
    private void fillSlots(
            boolean http2, String path, Map<String, String> caller, List<Callable<String>> held, int most)
            throws Exception {
        while (held.size() < most) {
            held.add(send(http2, path, caller));
        }
        while (count(Lever.COUNT_HANDLERS) < most) {
            Thread.sleep(1);
        }
        assertThat(ask(http2, path, caller)).contains(REFUSED);
    }

    /** No server with this heap takes so many connections, so those that wait come by HTTP/2, and the last by either. */
    @Test
    void anAppHasOnlySoManySearchesUnderWayOnALoop() throws Exception {
        Map<String, String> app;
        List<String> oneShort;
        List<String> full;
        List<String> others;
        List<Streams> waiting = new ArrayList<>();
        do {
            letGo();
            app = newApp();
            holdReads();
            waiting.clear();
            for (int search = 1; search < 16_384; search++) {
                var _ = send(true, WAITING, app);
                if (search % MOST_STREAMS == 0 || search == 16_383) {
                    waiting.add(streams);
                    streams.sync();
                }
            }
            oneShort = List.of(ask(false, QUICK, app), ask(true, QUICK, app));
            var _ = send(true, WAITING, app);
            streams.sync();
            full = List.of(ask(false, QUICK, app), ask(true, QUICK, app));
            others = List.of(ask(false, QUICK, Map.of()), ask(true, QUICK, Map.of()));
            for (Streams connection : waiting) {
                connection.sync();
            }
        } while (waiting.stream().anyMatch(connection -> connection.answeredEarly));

        assertThat(oneShort).allMatch(reply -> reply.contains(ANSWERED));
        assertThat(full).allMatch(reply -> reply.contains(REFUSED));
        assertThat(others).allMatch(reply -> reply.contains(ANSWERED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppsLargeSearchesThatWaitForReadsHoldHalfOfTheBudget(boolean http2) throws Exception {
        Map<String, String> app = newApp();
        holdReads();

        int searches = 0;
        do {
            for (int more = 0; more < 50; more++, searches++) {
                var _ = send(http2, DOCKS + VERIFYING, app);
            }
        } while (!ask(http2, DOCKS + "&wait_ms=0", app).contains(REFUSED));

        assertThat(searches).as("long before their number is the limit").isLessThan(5_000);
        assertThat(server.gauge("http_held_bytes")).isBetween(56L << 20, 68L << 20);
        assertThat(ask(http2, QUICK, app)).contains(ANSWERED);
    }

    /**
     * From now on a search that verifies waits without end, since nothing is asked or times out. The server may be stopped at
     * a moment when it wants no read, as while its gateway seems silent, so this tries until one does wait.
     */
    private void holdReads() throws Exception {
        do {
            letGo();
            server.pull(Lever.STOP_CLOCK);
            while (!ask(false, QUICK, Map.of()).contains("\"complete\":true")) {
                Thread.sleep(10);
            }
            server.pull(Lever.HOLD_NETWORK_LOOP);
            var _ = send(true, WAITING, Map.of());
            streams.sync();
            ask(true, QUICK, Map.of());
            streams.sync();
        } while (streams.answeredEarly);
        streams = null;
    }

    private void letGo() throws Exception {
        for (AutoCloseable client : clients) {
            client.close();
        }
        clients.clear();
        streams = null;
        server.pull(Lever.RELEASE);
        server.pull(Lever.START_CLOCK);
        while (server.gauge("http_held_bytes") >= 1_000_000 || server.gauge("http_connections") > 10) {
            Thread.sleep(10);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineThatStandsIsShedAndAnotherAppsIsNot(boolean http2) throws Exception {
        Map<String, String> app = newApp();
        Map<String, String> other = newApp();

        assertThat(burst(http2, Lever.STOP_CLOCK, app, other)).allMatch(reply -> reply.contains(ANSWERED));
        List<String> replies = burst(http2, Lever.SLOW_STEPS, app, other);

        assertThat(replies.removeLast()).contains(ANSWERED);
        assertThat(replies)
                .anyMatch(reply -> reply.contains(ANSWERED))
                .anyMatch(reply -> reply.contains(REFUSED))
                .allMatch(reply -> reply.contains(ANSWERED) || reply.contains(REFUSED));
        Thread.sleep(800); // An overload ends once nothing has been refused for 0.75 s.
        assertThat(burst(http2, Lever.STOP_CLOCK, app, other)).allMatch(reply -> reply.contains(ANSWERED));
    }

    /** Has the loop find many searches of one app at once, and then one of another. */
    private List<String> burst(boolean http2, Lever pace, Map<String, String> app, Map<String, String> other)
            throws Exception {
        server.pull(pace);
        server.pull(Lever.HOLD_QUERY_LOOP);
        List<Callable<String>> sent = new ArrayList<>();
        streams = null;
        for (int search = 0; search < 600; search++) {
            sent.add(send(http2, DOCKS + "&lat=51&lon=0&radius=1&wait_ms=0", app));
        }
        sent.add(send(http2, QUICK, other));
        // A health check stays on the loop where every connection begins, so the others have then come that far.
        ask(false, "/healthz", Map.of());
        server.pull(Lever.RELEASE);
        List<String> replies = new ArrayList<>();
        for (Callable<String> reply : sent) {
            replies.add(reply.call());
        }
        return replies;
    }

    /** The pages hold less than strangers may, so only their number can end them, or else their minute. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theReaderThatHasBeenFullForLongestGivesWayToTheNext(boolean http2) throws Exception {
        if (http2) {
            RawHttp2 client = new RawHttp2(server.port, 1);
            clients.add(client);
            for (int reader = 0; reader < 128; reader++) {
                client.get(2 * reader + 1, LONG_PAGE);
                assertThat(client.next(DATA, RESET).type()).isEqualTo(DATA);
            }
            int last = 2 * 127 + 1;
            RawHttp2.Frame frame;
            do {
                last += 2;
                client.get(last, LONG_PAGE);
                frame = client.next(DATA, RESET);
            } while (frame.type() == DATA && last < 2 * 140);

            assertThat(frame)
                    .extracting(RawHttp2.Frame::type, RawHttp2.Frame::stream)
                    .containsExactly(RESET, 1);
            return;
        }
        long others = server.gauge("http_connections");
        List<Socket> readers = new ArrayList<>();
        for (int reader = 0; reader < 140; reader++) {
            readers.add(open("GET " + LONG_PAGE + " HTTP/1.0\r\n\r\n"));
            assertThat(readers.getLast().getInputStream().readNBytes(12))
                    .asString(ISO_8859_1)
                    .endsWith("200");
        }
        while (server.gauge("http_connections") > others + 128) {
            Thread.sleep(10);
        }

        assertThat(readers.stream().filter(HeldUpLimitsTest::endsWell).count()).isBetween(120L, 139L);
    }

    private static boolean endsWell(Socket reader) {
        try {
            return reader.getInputStream().readAllBytes().length > 1_000_000;
        } catch (IOException reset) {
            return false;
        }
    }

    /** Each listing has other numbers of sensors in its shards, and so pins of its own. The two versions take turns. */
    @Test
    void anAppThatStartsListingsWithoutEndLosesOnlyItsOwnCursors() throws Exception {
        int shards = 32;
        String places = IntStream.range(0, 10 * shards)
                .mapToObj(n -> "" + (10 + n * 0.01))
                .collect(Collectors.joining(",", "[", "]"));
        assertThat(server.write(
                        "POST",
                        "/v1/kinds/air-monitor/expected",
                        "{\"sensors\":" + 100_000 * shards + ",\"lats\":" + places + ",\"lons\":" + places + "}"))
                .contains("" + shards);
        register(
                "air-monitor",
                "paused",
                10 * shards,
                n -> "\"lat\":" + (10 + n * 0.01) + ",\"lon\":" + (10 + n * 0.01));
        String all = "/v1/search?kind=air-monitor&gte=5&wait_ms=0&limit=1";
        Map<String, String> honest = newApp();
        Map<String, String> greedy = newApp();
        String honestPage = nextPage(all, honest);
        String greedyPage = nextPage(all, greedy);
        stopClockUnderLeases(all);

        for (int first = 0; first < 115; first++) {
            List<Callable<String>> listings = new ArrayList<>();
            for (int last = 205; last < 10 * shards; last++) {
                String box = "&bbox=%s,9,%s,14".formatted(9.995 + first * 0.01, 10.005 + last * 0.01);
                listings.add(send(last % 10 > 0, all + box, greedy));
            }
            assertThat(listings).allSatisfy(reply -> assertThat(reply.call()).contains("&cursor="));
            if (first == 2) {
                assertThat(ask(true, greedyPage, greedy)).contains(ANSWERED);
            }
        }

        for (boolean http2 : List.of(false, true)) {
            assertThat(ask(http2, greedyPage, greedy)).contains("\"status\":410");
            assertThat(ask(http2, honestPage, honest)).contains(ANSWERED);
        }
    }

    /**
     * While the clock stands, at most one more batch of reads is confirmed. A shard that had no lease at that moment would then
     * hold up every search for seconds, so this tries until two in a row are complete.
     */
    private void stopClockUnderLeases(String search) throws Exception {
        String complete = "\"complete\":true";
        do {
            server.pull(Lever.START_CLOCK);
            var _ = nextPage(search, Map.of());
            server.pull(Lever.STOP_CLOCK);
        } while (!ask(false, search, Map.of()).contains(complete)
                || !ask(true, search, Map.of()).contains(complete));
    }

    private String nextPage(String search, Map<String, String> app) throws Exception {
        String page;
        do {
            page = ask(false, search, app);
        } while (!page.contains("\"complete\":true"));
        return page.replaceFirst("(?s).*\"next\":\"([^\"]+)\".*", "$1");
    }

    /** An hour's reads are not made here: the app begins with their debt. Each search is of a bay that nobody has read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppPastItsSavingsGetsWholeAnswersAndFewerReads(boolean http2) throws Exception {
        register("parking-bay", Levers.GATEWAY, 500, n -> "\"lat\":" + (40 + n * 1e-3) + ",\"lon\":0");
        Iterator<String> bays = IntStream.range(http2 ? 250 : 0, http2 ? 500 : 250)
                .mapToObj(n -> "/v1/search?kind=parking-bay&gte=1&wait_ms=1000&radius=1&lon=0&lat=" + (40 + n * 1e-3))
                .iterator();
        String read = "\"reading\"";
        String rationed = "\"reason\":\"budget\"";

        String reply;
        do {
            server.pull(Lever.OWE_29);
            reply = ask(http2, bays.next(), greedy);
            assertThat(reply).doesNotContain(rationed);
        } while (!reply.contains(read));
        do {
            server.pull(Lever.OWE_60);
            reply = ask(http2, bays.next(), greedy);
        } while (!reply.contains(rationed));

        assertThat(reply).contains(ANSWERED + 1, "\"complete\":true");
        do {
            reply = ask(http2, bays.next(), Map.of());
            assertThat(reply).doesNotContain(rationed);
        } while (!reply.contains(read));
        while (!server.log().contains("App greedy is over app_reads_per_hour")) {
            server.pull(Lever.OWE_60);
            Thread.sleep(10);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEstimateContactsNobody(boolean http2) throws Exception {
        Map<String, String> app = newApp();
        register("river-gauge", Levers.GATEWAY, 2, n -> "\"lat\":" + (20 + n) + ",\"lon\":0");
        String gauge = "/v1/sensors/river-gauge" + (http2 ? 1 : 0);
        String verifying = "/v1/search?kind=river-gauge&gte=1&lon=0&radius=1&lat=" + (http2 ? 21 : 20) + VERIFYING;

        for (int estimate = 0; estimate < 50; estimate++) {
            assertThat(ask(http2, gauge + "/estimate?gte=1", app)).contains("\"coverage\"");
        }

        // Whatever the estimates had set off would come before the read for this search.
        String contacts;
        do {
            ask(http2, verifying, Map.of());
            contacts = server.write("GET", gauge + "/contacts", "");
        } while (!contacts.contains("\"seq\""));
        assertThat(contacts).doesNotContain("app" + apps);
    }

    /** The bystander's handshake began first, so it would be the first to run out of time. */
    @Test
    void theHostWithMostUnfinishedHandshakesLosesItsOldest() throws Exception {
        long most = Math.min(Descriptors.forClients() / 12, (512 << 20) / (640 << 10));
        int port = HostPort.parse(server.pull(Lever.SERVER_ADDRESS)).port();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        List<Boolean> open;
        do {
            List<Socket> silent = new ArrayList<>();
            silent.add(new Socket(loopback, port, InetAddress.getByName("127.0.0.2"), 0));
            while (silent.size() <= most) {
                silent.add(new Socket(loopback, port));
            }
            clients.addAll(silent);
            silent.get(1).getInputStream().readAllBytes();
            open = silent.subList(0, 3).stream().map(HeldUpLimitsTest::isOpen).toList();
            for (Socket socket : silent) {
                socket.close();
            }
        } while (!open.equals(List.of(true, false, true)));
    }

    private static boolean isOpen(Socket silent) {
        try {
            silent.setSoTimeout(1);
            silent.getInputStream().readAllBytes();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    private static void register(String kind, String gateway, int count, IntFunction<String> place) {
        String rows = IntStream.range(0, count)
                .mapToObj(n -> "{\"id\":\"%s%d\",\"kind\":\"%s\",\"gateway\":\"%s\",%s}\n"
                        .formatted(kind, n, kind, gateway, place.apply(n)))
                .collect(Collectors.joining());
        assertThat(server.write("POST", "/v1/sensors", rows)).contains("\"refused\":[]");
    }

    private static Map<String, String> newApp() {
        return server.newApp("app" + ++apps, 1_000_000);
    }

    private static int count(Lever lever) throws IOException {
        return Integer.parseInt(server.pull(lever));
    }

    /** On a connection of its own. */
    private String ask(boolean http2, String path, Map<String, String> headers) throws Exception {
        String reply = (http2 ? new Streams().get(path, headers) : send(false, path, headers)).call();
        clients.removeLast().close();
        return reply;
    }

    /** Gives what waits for the reply. */
    private Callable<String> send(boolean http2, String path, Map<String, String> headers) throws IOException {
        if (http2) {
            streams = streams == null || streams.count == MOST_STREAMS ? new Streams() : streams;
            return streams.get(path, headers);
        }
        StringBuilder request = new StringBuilder("GET " + path + " HTTP/1.0\r\n");
        headers.forEach((name, value) -> request.append(name + ": " + value + "\r\n"));
        Socket socket = open(request + "\r\n");
        return () -> {
            try (socket) {
                return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            }
        };
    }

    private Socket open(String request) throws IOException {
        Socket socket = server.connect();
        clients.add(socket);
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return socket;
    }
}
