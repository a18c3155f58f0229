package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.harbinger.server.http.Route.Access.ANYONE;
import static org.harbinger.server.http.Route.Access.APP;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.wire.Problem;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Speaks raw HTTP to a front with one loop, so that anything that held the loop would show. */
@Timeout(60)
class HttpFrontTest {
    private static final String CLOSE = "Connection: close\r\n\r\n";
    private static final BlockingQueue<Integer> SERVED = new LinkedBlockingQueue<>();
    private static final AtomicInteger PIECES = new AtomicInteger();

    private static final BlockingQueue<CompletableFuture<String>> WRITES = new LinkedBlockingQueue<>();
    private static final Semaphore WRITES_ENDED = new Semaphore(0);

    private static RealHost host;
    private static HttpFront front;
    private static int port;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        List<Route> routes = List.of(
                Route.of("GET /echo/{word}", APP, Request::pathValue),
                Route.of("PUT /size", APP, request -> request.body().length).withBodyUpTo(100),
                Route.of("PUT /write", APP, HttpFrontTest::write),
                Route.of("PUT /locked", OPERATOR, _ -> "unlocked"),
                Route.of("GET /bug", ANYONE, _ -> Map.of().entrySet().iterator().next()),
                Route.of("GET /large", APP, _ -> Reply.of("text/plain", new byte[1 << 20])),
                Route.of(
                        "GET /endless",
                        APP,
                        _ -> Reply.of(HttpResponseStatus.OK, "text/plain", new Pieces(1 << 10, false))),
                Route.of(
                        "GET /expiring",
                        APP,
                        _ -> Reply.of(HttpResponseStatus.OK, "text/plain", new Pieces(8 << 20, true))));
        HttpFront.Guard guard = (access, _) -> {
            if (access == OPERATOR) {
                throw new Refusal(Refusal.Code.UNAUTHORIZED, "no");
            }
            return "";
        };
        front = new HttpFront(host, routes, guard, (_, status, _) -> SERVED.add(status));
        port = front.listen(HostPort.parse("127.0.0.1:0"), null);
    }

    @AfterAll
    static void stop() throws IOException {
        front.close();
        host.close();
    }

    /** Pieces without end, or a single one that has just expired. */
    private record Pieces(int bytes, boolean isDone) implements Content {
        @Override
        public ByteBuf nextPiece(ByteBufAllocator allocator) {
            PIECES.incrementAndGet();
            return allocator.buffer(bytes).writeZero(bytes);
        }

        @Override
        public OptionalLong expiresNanos() {
            return OptionalLong.of(System.nanoTime());
        }
    }

    @Test
    void answersPipelinedRequestsInOrderEvenAfterARefusedBody() throws IOException {
        String replies = talk("GET /echo/a%2Fb HTTP/1.1\r\n\r\n"
                + "PUT /locked HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"
                + "PUT /size HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n5\r\ncdefg\r\n0\r\n\r\n"
                + "GET /echo/z HTTP/1.1\r\n" + CLOSE);
        assertThat(replies)
                .containsSubsequence("\"a/b\"", "401 Unauthorized", "www-authenticate", "\r\n\r\n7\n", "\"z\"");
    }

    @Test
    void servesTheOperatorAndHealthChecksWhileEveryQueryLoopIsStuck() throws IOException {
        List<Route> routes = List.of(
                Route.of("PUT /write", OPERATOR, request -> request.write(() -> completedFuture("saved"))),
                Route.onLoop("GET /healthz", ANYONE, _ -> completedFuture(Reply.json(HttpResponseStatus.OK, "ok"))),
                Route.onLoop(
                        "GET /search",
                        APP,
                        _ -> completedFuture(Reply.json(
                                HttpResponseStatus.OK,
                                "on a query loop: "
                                        + host.queryLoops().getFirst().inLoop()))));
        Semaphore unstuck = new Semaphore(0);
        try (HttpFront own = new HttpFront(host, routes, (_, _) -> "", (_, _, _) -> {});
                Socket socket =
                        new Socket(InetAddress.getLoopbackAddress(), own.listen(HostPort.parse("127.0.0.1:0"), null))) {
            host.queryLoops().getFirst().execute(unstuck::acquireUninterruptibly);
            socket.getOutputStream()
                    .write(("GET /healthz HTTP/1.1\r\n\r\nPUT /write HTTP/1.1\r\n\r\nGET /search HTTP/1.1\r\n\r\n"
                                    + "PUT /write HTTP/1.1\r\n" + CLOSE)
                            .getBytes(US_ASCII));
            StringBuilder early = new StringBuilder();
            while (early.indexOf("saved") < 0) {
                early.append((char) socket.getInputStream().read());
            }
            unstuck.release();

            assertThat(early).containsSubsequence("date: ", " GMT", "ok", "saved");
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .containsSubsequence("on a query loop: true", "saved");
        } finally {
            unstuck.release();
        }
    }

    @Test
    void answersTheRequestsUnderWayWhenItDrains() throws IOException, InterruptedException {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Semaphore arrived = new Semaphore(0);
        Route slow = Route.onLoop("GET /slow", APP, request -> {
            arrived.release();
            return reply.thenApplyAsync(ready -> ready, request.loop());
        });
        try (HttpFront leaving = new HttpFront(host, List.of(slow), (_, _) -> "", (_, _, _) -> {})) {
            int itsPort = leaving.listen(HostPort.parse("127.0.0.1:0"), null);
            try (Socket idle = new Socket(InetAddress.getLoopbackAddress(), itsPort);
                    Socket busy = new Socket(InetAddress.getLoopbackAddress(), itsPort)) {
                busy.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
                arrived.acquire();

                leaving.beginDraining();
                leaving.finishDraining(Duration.ZERO);
                assertThat(idle.getInputStream().read()).isEqualTo(-1);
                reply.complete(Reply.of("text/plain", "late".getBytes(US_ASCII)));

                assertThat(new String(busy.getInputStream().readAllBytes(), US_ASCII))
                        .contains("200 OK", "connection: close")
                        .endsWith("late");
            }
        }
    }

    @Test
    void aBurstOfLongRepliesIsNotAllHalfSentAtOnce() throws IOException, InterruptedException {
        int burst = 100;
        CompletableFuture<Void> go = new CompletableFuture<>();
        Semaphore arrived = new Semaphore(0);
        AtomicInteger halfSent = new AtomicInteger();
        AtomicInteger mostHalfSent = new AtomicInteger();
        class TwoTurns implements Content {
            private int made;

            @Override
            public ByteBuf nextPiece(ByteBufAllocator allocator) {
                if (++made == 1 || isDone()) {
                    mostHalfSent.accumulateAndGet(halfSent.addAndGet(made == 1 ? 1 : -1), Math::max);
                }
                return allocator.buffer(1).writeByte('0' + made);
            }

            @Override
            public boolean isDone() {
                return made > Transfer.PIECES_A_TURN;
            }
        }
        Route held = Route.onLoop("GET /held", APP, _ -> {
            arrived.release();
            return go.thenApply(_ -> Reply.of(HttpResponseStatus.OK, "text/plain", new TwoTurns()));
        });
        try (HttpFront busy = new HttpFront(host, List.of(held), (_, _) -> "", (_, _, _) -> {})) {
            int itsPort = busy.listen(HostPort.parse("127.0.0.1:0"), null);
            Socket[] clients = new Socket[burst];
            for (int i = 0; i < burst; i++) {
                clients[i] = new Socket(InetAddress.getLoopbackAddress(), itsPort);
                clients[i].getOutputStream().write("GET /held HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
            }
            arrived.acquire(burst);
            host.queryLoops().getFirst().execute(() -> go.complete(null));

            for (Socket client : clients) {
                try (client) {
                    assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
                            .endsWith("123456789");
                }
            }
        }
        assertThat(mostHalfSent).hasValueBetween(2, burst / 4);
    }

    @Test
    void refusesWhatIsTooLargeOrMalformedInRfc9457Form() throws IOException {
        String tooMuch = "x".repeat(9000);
        Map<String, String> statuses = Map.of(
                "PUT /size HTTP/1.1\r\nContent-Length: 9000\r\n" + CLOSE + tooMuch,
                "413",
                "PUT /size HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + CLOSE + "2328\r\n" + tooMuch + "\r\n0\r\n\r\n",
                "413",
                "PUT /size HTTP/1.1\r\nContent-Length: 9000\r\nExpect: 100-continue\r\n\r\n",
                "413",
                "PUT /size HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                "400",
                "GET /echo/" + tooMuch.repeat(4) + " HTTP/1.1\r\n\r\n",
                "414",
                "GET /echo/a HTTP/1.1\r\nX: " + tooMuch + "\r\n\r\n",
                "431",
                "GET /echo/a?x=1 HTTP/1.1\r\n" + CLOSE,
                "400",
                "GET /echo/%FF HTTP/1.1\r\n" + CLOSE,
                "400",
                "GET /nowhere HTTP/1.1\r\n" + CLOSE,
                "404",
                "POST /size HTTP/1.1\r\n" + CLOSE,
                "405");
        for (Map.Entry<String, String> entry : statuses.entrySet()) {
            assertThat(talk(entry.getKey()))
                    .startsWith("HTTP/1.1 " + entry.getValue())
                    .contains(Problem.MEDIA_TYPE, "\"status\":" + entry.getValue());
        }
    }

    @Test
    void takesAWholeUrlButNoCompressedBody() throws IOException {
        assertThat(talk("GET http://example.org:80/echo/a HTTP/1.1\r\n" + CLOSE))
                .contains("200 OK", "\"a\"");
        assertThat(talk("PUT /size HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 1\r\n" + CLOSE + "x"))
                .startsWith("HTTP/1.1 415");
        assertThat(talk("PUT /size HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n" + CLOSE + "0\r\n\r\n"))
                .startsWith("HTTP/1.1 501");
        String smuggled = "GET /echo/smuggled HTTP/1.1\r\n" + CLOSE;
        for (String codings :
                List.of("gzip", "chunked\r\nTransfer-Encoding: gzip", "chunked\r\nTransfer-Encoding: gzip, chunked")) {
            try (Socket socket =
                    send("PUT /size HTTP/1.1\r\nTransfer-Encoding: " + codings + "\r\n\r\n0\r\n\r\n" + smuggled)) {
                assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                        .containsPattern("^HTTP/1.1 (400|501)")
                        .containsOnlyOnce("HTTP/1.1 ");
            }
        }
        assertThat(talk("PUT /size HTTP/1.1\r\nContent-Encoding: identity\r\nContent-Encoding: gzip\r\n" + CLOSE))
                .startsWith("HTTP/1.1 415");
    }

    private static String write(Request request) {
        try {
            return request.write(() -> {
                CompletableFuture<String> endless = new CompletableFuture<>();
                WRITES.add(endless);
                return endless;
            });
        } finally {
            WRITES_ENDED.release();
        }
    }

    @Test
    void hangingUpCancelsAWrite() throws Exception {
        CompletableFuture<String> write;
        try (Socket _ = send("PUT /write HTTP/1.1\r\n\r\n")) {
            write = WRITES.take();
        }
        WRITES_ENDED.acquire();
        assertThat(write).isCancelled();
    }

    @Test
    void aWriteThatWasAbandonedDuringAPauseIsNeverStarted() throws Exception {
        Semaphore pause = new Semaphore(0);
        // The first request takes the connection to the loop that is paused.
        try (Socket socket = send("GET /echo/~ HTTP/1.1\r\n\r\n")) {
            for (int read = 0; read != '~'; ) {
                read = socket.getInputStream().read();
            }
            socket.getInputStream().skipNBytes(2);
            host.loops().getFirst().execute(pause::acquireUninterruptibly);
            socket.getOutputStream().write("PUT /write HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        }
        pause.release();
        WRITES_ENDED.acquire();
        assertThat(WRITES).isEmpty();
    }

    @Test
    void aWriteOnANewConnectionThatWasAbandonedDuringAPauseIsNeverStarted() throws Exception {
        List<Route> routes = List.of(Route.of("PUT /write", OPERATOR, HttpFrontTest::write));
        try (HttpFront own = new HttpFront(host, routes, (_, _) -> "", (_, _, _) -> {})) {
            int itsPort = own.listen(HostPort.parse("127.0.0.1:0"), null);
            Semaphore pause = new Semaphore(0);
            own.reserve().loop().execute(pause::acquireUninterruptibly);
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), itsPort)) {
                socket.getOutputStream().write("PUT /write HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            }
            pause.release();
            WRITES_ENDED.acquire();
            assertThat(WRITES).isEmpty();
        }
    }

    @Test
    void aClientThatHangsUpItsOwnSideStillGetsAnImmediateReply() throws IOException {
        for (int i = 0; i < 100; i++) {
            try (Socket socket = send("GET /nowhere HTTP/1.1\r\n\r\n")) {
                socket.shutdownOutput();
                assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                        .startsWith("HTTP/1.1 404");
            }
        }
    }

    @Test
    void hidesTheDetailsOfABug() throws IOException {
        assertThat(talk("GET /bug HTTP/1.1\r\n" + CLOSE))
                .startsWith("HTTP/1.1 500")
                .doesNotContain("Exception");
    }

    @Test
    void invitesABodyOnlyFromWhoeverMaySendIt() throws IOException {
        String expect = " HTTP/1.1\r\nContent-Length: 1\r\nExpect: 100-continue\r\n" + CLOSE;
        assertThat(talk("PUT /size" + expect + "x")).containsSubsequence("100 Continue", "200 OK");
        assertThat(talk("PUT /locked" + expect)).startsWith("HTTP/1.1 401");
    }

    @Test
    void opensAppRoutesToEveryOriginAndNoOthers() throws IOException {
        String anyOrigin = "access-control-allow-origin: *";
        assertThat(talk("OPTIONS /echo/a HTTP/1.1\r\n" + CLOSE)).contains("204", anyOrigin, "x-api-key");
        assertThat(talk("GET /echo/a?bad=1 HTTP/1.1\r\n" + CLOSE)).contains(anyOrigin);
        assertThat(talk("OPTIONS /locked HTTP/1.1\r\n" + CLOSE)).contains("405").doesNotContain(anyOrigin);
    }

    @Test
    void sendsALargeReplyWholeInEveryDialect() throws IOException {
        URI large = URI.create("http://127.0.0.1:" + port + "/large");
        URLConnection connection = large.toURL().openConnection();
        connection.setRequestProperty("Accept-Encoding", "gzip");
        try (InputStream in = new GZIPInputStream(connection.getInputStream())) {
            assertThat(in.readAllBytes()).hasSize(1 << 20);
        }
        assertThat(talk("GET /large HTTP/1.0\r\n\r\n")).endsWith("\r\n\r\n" + "\0".repeat(1 << 20));
        assertThat(talk("HEAD /large HTTP/1.1\r\n" + CLOSE))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("\0");
    }

    @Test
    void aReaderThatStopsHoldsLittleAndDelaysNoOne() throws IOException {
        PIECES.set(0);
        try (Socket stalled = send("GET /endless HTTP/1.1\r\n\r\n")) {
            assertThat(stalled.getInputStream().read()).isEqualTo('H');
            for (int i = 0; i < 500; i++) {
                assertThat(talk("GET /echo/small HTTP/1.1\r\n" + CLOSE)).endsWith("\"small\"\n");
            }
            assertThat(PIECES).hasValueLessThan(1000);
        }
    }

    @Test
    void cutsAReaderThatWouldGetAnExpiredTail() throws IOException {
        PIECES.set(0);
        try (Socket slow = send("GET /expiring HTTP/1.1\r\n\r\n")) {
            while (PIECES.get() == 0) {
                talk("GET /echo/a HTTP/1.1\r\n" + CLOSE);
            }
            talk("GET /echo/a HTTP/1.1\r\n" + CLOSE); // The loop has now run its due timers.
            assertThatThrownBy(() -> slow.getInputStream().readAllBytes()).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void damagedRequestsNeverCauseAServerError() throws IOException {
        String good = String.join(
                "\r\n",
                "PUT /size HTTP/1.1",
                "Transfer-Encoding: chunked",
                "Expect: 100-continue",
                "",
                "2",
                "ab",
                "0",
                "",
                "PUT /size HTTP/1.1",
                "Content-Length: 2",
                "",
                "abGET /echo/%41 HTTP/1.1",
                "Accept-Encoding: gzip;q=1",
                "",
                "");
        SERVED.clear();
        SplittableRandom random = new SplittableRandom(7);
        for (int i = 0; i < 1500; i++) {
            StringBuilder damaged = new StringBuilder(good);
            damaged.setCharAt(random.nextInt(good.length()), (char) random.nextInt(256));
            damaged.deleteCharAt(random.nextInt(good.length()));
            try (Socket socket = send(damaged.toString())) {
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }
        assertThat(List.copyOf(SERVED)).contains(400, 404).doesNotContain(500);
        assertThat(talk("GET /echo/alive HTTP/1.1\r\n" + CLOSE)).contains("alive");
    }

    @Test
    void saysWhenItsPortIsTaken() {
        try (HttpFront second = new HttpFront(host, List.of(), (_, _) -> "", (_, _, _) -> {})) {
            assertThatIOException()
                    .isThrownBy(() -> second.listen(new HostPort("127.0.0.1", port), null))
                    .withMessageContainingAll("127.0.0.1:" + port, "in use");
        }
    }

    @Test
    void atItsLimitItClosesIdleConnectionsForNewcomersButNoBusyOne() throws IOException, InterruptedException {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Semaphore arrived = new Semaphore(0);
        Route slow = Route.onLoop("GET /slow", APP, request -> {
            arrived.release();
            return reply.thenApplyAsync(ready -> ready, request.loop());
        });
        List<Socket> sockets = new ArrayList<>();
        try (HttpFront small = new HttpFront(host, List.of(slow), (_, _) -> "", (_, _, _) -> {})) {
            int smallPort = small.listen(HostPort.parse("127.0.0.1:0"), null, 4);
            for (int i = 0; i < 20; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), smallPort));
                if (i == 0 || i >= 17) {
                    sockets.getLast().getOutputStream().write(("GET /slow HTTP/1.1\r\n" + CLOSE).getBytes(US_ASCII));
                    arrived.acquire();
                }
            }
            sockets.add(new Socket(InetAddress.getLoopbackAddress(), smallPort));
            assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
            assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);

            reply.complete(Reply.of("text/plain", "late".getBytes(US_ASCII)));
            assertThat(new String(sockets.getFirst().getInputStream().readAllBytes(), US_ASCII))
                    .contains("200 OK");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void theLimitOnConnectionsFallsOnTheCallerThatHoldsTheMost() throws Exception {
        Semaphore arrived = new Semaphore(0);
        Route slow = Route.onLoop("GET /slow", Route.Access.APP, _ -> {
            arrived.release();
            return new CompletableFuture<>();
        });
        Route quick = Route.onLoop(
                "GET /quick",
                Route.Access.APP,
                _ -> CompletableFuture.completedFuture(Reply.of("text/plain", "answer".getBytes(US_ASCII))));
        List<Socket> sockets = new ArrayList<>();
        HttpFront.Guard byHeader = (_, headers) -> headers.get("app", "flood");
        try (HttpFront small = new HttpFront(host, List.of(slow, quick), byHeader, (_, _, _) -> {})) {
            int smallPort = small.listen(HostPort.parse("127.0.0.1:0"), null, 64);
            Socket modest = new Socket(InetAddress.getLoopbackAddress(), smallPort);
            sockets.add(modest);
            modest.getOutputStream().write("GET /quick HTTP/1.1\r\napp: modest\r\n\r\n".getBytes(US_ASCII));
            assertThat(modest.getInputStream().read()).isEqualTo('H');

            for (int i = 0; i < 200; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), smallPort));
                sockets.getLast().getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
                assertThat(arrived.tryAcquire(30, TimeUnit.SECONDS))
                        .as("newcomer %d is let in", i)
                        .isTrue();
            }

            modest.getOutputStream().write(("GET /quick HTTP/1.1\r\napp: modest\r\n" + CLOSE).getBytes(US_ASCII));
            assertThat(new String(modest.getInputStream().readAllBytes(), US_ASCII))
                    .containsSubsequence("answer", "answer");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void connectionsThatABusyLoopHasYetToCloseStillCount() throws Exception {
        int limit = 32;
        Semaphore unstuck = new Semaphore(0);
        List<Socket> sockets = new ArrayList<>();
        try (HttpFront small = new HttpFront(host, List.of(), (_, _) -> "", (_, _, _) -> {})) {
            int smallPort = small.listen(HostPort.parse("127.0.0.1:0"), null, limit);
            small.reserve().loop().execute(unstuck::acquireUninterruptibly);
            try {
                for (int i = 0; i < 10 * limit; i++) {
                    sockets.add(new Socket(InetAddress.getLoopbackAddress(), smallPort));
                }
                while (small.connections() < limit) {
                    Thread.sleep(1);
                }
                Thread.sleep(100);

                // A few more may have been accepted in one go.
                assertThat(small.connections()).isBetween(limit, limit + 16);
            } finally {
                unstuck.release();
            }
            sockets.getLast().getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            assertThat(sockets.getLast().getInputStream().read()).isEqualTo('H');
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static Socket send(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return socket;
    }

    private static String talk(String request) throws IOException {
        try (Socket socket = send(request)) {
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
