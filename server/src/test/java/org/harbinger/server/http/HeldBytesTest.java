package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.RESET;
import static org.harbinger.server.http.Route.Access.ANYONE;
import static org.harbinger.server.http.Route.Access.APP;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever clients leave unsent or unread, a front holds no more than its budget, and serves the others. */
@Timeout(120)
class HeldBytesTest {
    private static final int BUDGET_BYTES = 16 << 20;
    private static final int PAGE_BYTES = 1 << 20;
    private static final String MANY_PARAMETERS =
            IntStream.range(0, 400).mapToObj(n -> "where." + n + "=1").collect(Collectors.joining("&", "/small?", ""));

    /** The heads and the pages that the front has been given. */
    private final Queue<WeakReference<Object>> given = new ConcurrentLinkedQueue<>();

    private final List<AutoCloseable> clients = new ArrayList<>();
    private final AtomicInteger heldUp = new AtomicInteger();
    private final CompletableFuture<String> release = new CompletableFuture<>();
    private RealHost host;
    private HttpFront front;
    private int port;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        List<Route> routes = List.of(
                Route.onLoop("GET /healthz", ANYONE, _ -> completedFuture(Reply.json(HttpResponseStatus.OK, "ok"))),
                Route.of("GET /small", APP, _ -> "ok").taking("where.KEY"),
                Route.onLoop("GET /page", APP, _ -> completedFuture(page(PAGE_BYTES))),
                Route.of("GET /slow", APP, this::holdUp),
                Route.of("GET /slow-for-the-operator", OPERATOR, this::holdUp),
                Route.onLoop("GET /light", APP, _ -> completedFuture(page(0))),
                Route.of("PUT /bulk", OPERATOR, request -> request.body().length)
                        .withBodyUpTo(64 << 20));
        HttpFront.Guard guard = (_, headers) -> {
            if (headers.contains("x-watched")) {
                given.add(new WeakReference<>(headers));
            }
            return headers.get("x-api-key", "nobody");
        };
        front = new HttpFront(
                host, HttpFront.queuesOn(host, new ByteBudget(BUDGET_BYTES)), routes, guard, (_, _, _) -> {});
        port = front.listen(HostPort.parse("127.0.0.1:0"), null);
    }

    /** However its clients leave, they leave nothing charged. */
    @AfterEach
    void stop() throws Exception {
        release.complete("ok");
        for (AutoCloseable client : clients) {
            client.close();
        }
        await(() -> front.heldBytes() == 0);
        front.close();
        host.close();
    }

    private String holdUp(Request request) {
        heldUp.incrementAndGet();
        return release.join();
    }

    private Reply page(long heapBytes) {
        Content endless = new Content() {
            @Override
            public ByteBuf nextPiece(ByteBufAllocator allocator) {
                return allocator.buffer(PIECE_BYTES).writeZero(PIECE_BYTES);
            }

            @Override
            public boolean isDone() {
                return false;
            }

            @Override
            public long heapBytes() {
                return heapBytes;
            }
        };
        given.add(new WeakReference<>(endless));
        return Reply.of(HttpResponseStatus.OK, "text/plain", endless);
    }

    @Test
    void unfinishedStreamsKeepOnlyTheHeadsThatFit() throws IOException {
        RawHttp2 client = http2();
        for (int stream = 1; stream < 2_000; stream += 2) {
            client.head(stream, "GET", MANY_PARAMETERS, Map.of("x-watched", "1"), false);
        }
        client.sync();

        assertThat(given).hasSize(1_000);
        assertThat(stillHeld()).isLessThan(BUDGET_BYTES / (400 * Footprint.ENTRY_BYTES));
        assertOthersAreServed();
    }

    @Test
    void aRefusedStreamThatIsNeverEndedKeepsNoHead() throws IOException {
        RawHttp2 client = http2();
        for (int stream = 1; stream < 200; stream += 2) {
            client.head(stream, "GET", "/small?misspelt=1", Map.of("x-watched", "1"), false);
        }
        client.sync();

        assertThat(stillHeld()).isZero();
    }

    @Test
    void headsThatNeverEndLoseTheirConnections() throws IOException {
        for (int n = 0; n < 200; n++) {
            send("GET /" + "a".repeat(30_000));
        }

        assertOthersAreServed();
        await(() -> front.connections() < 50);
        Socket late = send("GET /small HTTP/1.1\r\nX-Api-Key: app\r\nCookie: " + "c".repeat(7_000));
        assertThat(statusOf(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("200");
        late.getOutputStream().write("\r\n\r\n".getBytes(ISO_8859_1));

        assertThat(statusOf(late)).isEqualTo("200");
        assertOthersAreServed();
    }

    /** It times out before a deadline would end their exchanges. */
    @Test
    @Timeout(50)
    void clientsThatHangUpAnywhereInARequestLeaveNothingCharged() throws IOException {
        String request = "GET /small HTTP/1.1\r\nHost: a\r\nAccept: */*\r\n\r\n";
        for (int length = 0; length <= 2 * request.length(); length++) {
            try (Socket socket = send(request.repeat(2).substring(0, length))) {
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }

        await(() -> front.heldBytes() == 0);
    }

    @Test
    void repliesThatNobodyReadsKeepOnlyThePagesThatFit() throws IOException {
        for (int connection = 0; connection < 40; connection++) {
            RawHttp2 client = http2();
            for (int stream = 1; stream < (connection == 0 ? 200 : 2); stream += 2) {
                client.get(stream, "/page");
            }
            client.sync();
        }
        for (int connection = 0; connection < 40; connection++) {
            assertThat(send("GET /page HTTP/1.1\r\n\r\n").getInputStream().read())
                    .isEqualTo('H');
        }

        assertThat(stillHeld()).isLessThan(BUDGET_BYTES / PAGE_BYTES);
        assertOthersAreServed();
    }

    @Test
    void aPageIsLetGoWhenItsReaderResetsTheStream() throws IOException {
        RawHttp2 client = http2();
        for (int stream = 1; stream < 200; stream += 2) {
            client.get(stream, "/page");
            if (stream > 10) {
                client.write(RESET, 0, stream, new byte[4]);
            }
        }
        client.sync();

        assertThat(stillHeld()).isLessThanOrEqualTo(5);
    }

    @Test
    void stalledReadersGiveWayOnceTheirAppRunsShort() throws IOException {
        RawHttp2 client = http2();
        for (int stream = 1; stream < 40; stream += 2) {
            client.get(stream, "/page");
        }

        client.next(RESET);
        await(() -> front.heldBytes() < BUDGET_BYTES / 4);
    }

    @Test
    void eachStreamHasADeadlineOfItsOwn() throws IOException {
        RawHttp2 client = new RawHttp2(port, 100);
        clients.add(client);
        client.head(1, "GET", "/small", Map.of(), false);
        client.get(3, "/page");
        assertThat(client.next(DATA).stream()).isEqualTo(3);
        client.sync();
        long betweenNanos = System.nanoTime();
        client.head(5, "GET", "/small", Map.of(), false);
        client.sync();

        front.cutOverdue(betweenNanos + ConnectionLimiter.CLIENT_TIMEOUT_NANOS);

        assertThat(List.of(client.next(RESET).stream(), client.next(RESET).stream()))
                .containsExactly(1, 3);
        client.write(DATA, RawHttp2.END_STREAM, 5, new byte[0]);
        assertThat(client.next(DATA, RESET).payload()).contains("ok");
    }

    @Test
    void aBodyIsRefusedByItsHeadIfItDoesNotFit() throws IOException {
        String head = "PUT /bulk HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";

        assertThat(statusOf(send(head.formatted(1_500_000)))).isEqualTo("100");
        assertThat(statusOf(send(head.formatted(1_500_000)))).isEqualTo("429");
        assertThat(statusOf(send(head.formatted(3_000_000)))).isEqualTo("413");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsUnderWayLeaveRoomForKeysAndTheOperator(boolean http2) throws IOException {
        fillSlots(http2, "/slow", ApiKey.ANONYMOUS, 256);
        fillSlots(http2, "/slow", "app", 480);
        fillSlots(http2, "/slow", "another", 508);
        fillSlots(http2, "/slow", ApiKey.OPERATOR, 768);
        fillSlots(http2, "/slow-for-the-operator", "operator", 1_024);

        assertThat(statusOf(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("200");
    }

    /** Brings the requests under way up to a number, and has the next one refused. */
    private void fillSlots(boolean http2, String path, String caller, int most) throws IOException {
        RawHttp2 client = new RawHttp2(port, 65_535);
        clients.add(client);
        for (int stream = 1; ; stream += 2) {
            int before = heldUp.get();
            Socket socket = http2 ? null : send("GET " + path + " HTTP/1.1\r\nX-Api-Key: " + caller + "\r\n\r\n");
            if (http2) {
                client.head(stream, "GET", path, Map.of("x-api-key", caller), true);
            }
            if (before == most) {
                assertThat(http2 ? client.rest() : statusOf(socket)).contains("429");
                return;
            }
            await(() -> heldUp.get() > before);
        }
    }

    /** These replies are charged next to nothing, so only their number can end them, or else their minute. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(50)
    void onlySoManyReadersOfALoopMayBeFull(boolean http2) throws IOException {
        if (http2) {
            RawHttp2 client = http2();
            for (int reader = 0; reader < 132; reader++) {
                client.get(2 * reader + 1, "/light");
            }
            assertThat(client.next(RawHttp2.RESET).stream()).isLessThan(8);
            return;
        }
        for (int reader = 0; reader < 132; reader++) {
            assertThat(statusOf(send("GET /light HTTP/1.1\r\n\r\n"))).isEqualTo("200");
        }
        await(() -> front.connections() <= 128);
    }

    @Test
    @Timeout(50)
    void theCallerWithMostFullReadersLosesOneOfItsOwn() throws IOException {
        RawHttp2 client = http2();
        client.head(1, "GET", "/light", Map.of("x-api-key", "modest"), true);
        for (int reader = 1; reader < 132; reader++) {
            client.get(2 * reader + 1, "/light");
        }

        assertThat(client.next(RawHttp2.RESET).stream()).isGreaterThan(1);
    }

    private void assertOthersAreServed() throws IOException {
        assertThat(statusOf(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("200");
        assertThat(statusOf(send("GET /page HTTP/1.1\r\nX-Api-Key: app\r\nCookie: " + "c".repeat(7_000) + "\r\n\r\n")))
                .isEqualTo("200");
        assertThat(statusOf(send("PUT /bulk HTTP/1.1\r\nX-Api-Key: operator\r\n\r\n")))
                .isEqualTo("200");
    }

    private long stillHeld() {
        System.gc();
        return given.stream().filter(one -> !one.refersTo(null)).count();
    }

    private RawHttp2 http2() throws IOException {
        RawHttp2 client = new RawHttp2(port, 0);
        clients.add(client);
        return client;
    }

    private Socket send(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        clients.add(socket);
        socket.setSoTimeout(100_000);
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return socket;
    }

    private static String statusOf(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9);
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("out of time").isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }
}
