package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.HEADERS;
import static org.harbinger.server.http.RawHttp2.RESET;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.routes.SearchRoute;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A verified match that waits for its reader runs out by the server's clock, which a suspend puts ahead of any timer. */
@Timeout(30)
class HeldTailTest implements Clock {
    private static final long HOUR_NANOS = 3_600_000_000_000L;
    private static final String SEARCH = "/v1/search?kind=k&gte=5";
    /** The counts come after the rows. */
    private static final String END = "in_scope";

    private volatile long leapNanos;
    private volatile Attributes attributes = Attributes.of(Map.of());
    private RealHost host;
    private HttpFront front;
    private int port;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        SearchRoute search = new SearchRoute(
                (query, _, _) -> CompletableFuture.completedFuture(answer(query)), _ -> List.of(), this);
        front = new HttpFront(host, List.of(search.route()), (_, _) -> "", (_, _, _) -> {});
        port = front.listen(HostPort.parse("127.0.0.1:0"), null);
    }

    @AfterEach
    void stop() throws IOException {
        front.close();
        host.close();
    }

    /** All its matches are verified for an hour. */
    private Answer answer(Query query) {
        long untilNanos = monotonicNanos() + HOUR_NANOS;
        Rows rows = new Rows(0);
        while (query.mode() != Mode.COUNT && rows.size() < query.limit()) {
            int row = rows.add(("d".repeat(100) + rows.size()).getBytes(US_ASCII), Label.VERIFIED_MATCH, 0.99f);
            rows.setReading(row, 7, 1, 1);
            rows.setTexts(row, new byte[0], attributes);
            rows.setVerifiedUntilNanos(row, untilNanos);
        }
        return new Answer(new Counts(query.limit(), 0, 0, 0), 1, rows, true, List.of(), null, 0)
                .countedUntil(untilNanos);
    }

    @ParameterizedTest
    @ValueSource(strings = {"&limit=1", "&mode=count"})
    void flowControlNeverLetsItGo(String parameters) throws IOException {
        try (RawHttp2 client = new RawHttp2(port, 0)) {
            client.get(1, SEARCH + parameters);
            client.next(HEADERS);

            leapNanos = HOUR_NANOS;
            client.widen(1, 65_000);

            assertThat(client.next(RESET, DATA).type()).isEqualTo(RESET);
        }
    }

    @Test
    void aFullSocketIsReset() throws IOException, InterruptedException {
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(4_096);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            socket.getOutputStream().write(("GET " + SEARCH + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            Padding.skip(socket);

            leapNanos = HOUR_NANOS;
            while (front.connections() > 0) {
                Thread.sleep(1);
            }

            assertThatIOException().isThrownBy(() -> socket.getInputStream().readAllBytes());
        }
    }

    /**
     * A loop that wakes finds room in the socket before it runs any timer. How much a socket takes differs between systems, so
     * the replies have many sizes, and each has a connection of its own.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSocketThatWasEmptiedMeanwhileNeverGetsTheEnd(boolean http2) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        for (int limit = 1_200; limit <= 3_600; limit += 400) {
            Socket socket = Padding.connect(port);
            sockets.add(socket);
            ask(socket, http2, SEARCH + "&limit=" + limit);
        }
        CompletableFuture<Void> asleep = new CompletableFuture<>();
        CompletableFuture<Void> wake = new CompletableFuture<>();
        host.queryLoops().getFirst().execute(() -> {
            asleep.complete(null);
            wake.join();
        });
        asleep.join();
        List<String> before = readAll(sockets);

        leapNanos = HOUR_NANOS;
        wake.complete(null);

        assertThat(before.getLast().contains(END)).isFalse();
        assertThat(readAll(sockets).stream().filter(text -> text.contains(END)).count())
                .isZero();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    /** Verified rows are encoded in one piece. These take about 20 MB, and no budget counts what a loop keeps. */
    @Test
    void aLoopDoesNotKeepTheRoomThatAHugeTailTook() throws IOException {
        attributes = Attributes.of(IntStream.range(0, 4).boxed().collect(toMap(n -> "a" + n, _ -> "\"".repeat(240))));
        long before = liveBytes();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write(("GET " + SEARCH + "&fields=attributes HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
            assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(16 << 20);
        }

        assertThat(liveBytes() - before).isLessThan(16 << 20);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Returns once the reply's last piece has begun. */
    private static void ask(Socket socket, boolean http2, String target) throws IOException {
        if (http2) {
            RawHttp2 client = new RawHttp2(socket, 1 << 30);
            client.widen(0, 1 << 30);
            client.get(1, target);
            client.next(HEADERS);
            Padding.skip(client);
        } else {
            socket.getOutputStream().write(("GET " + target + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            Padding.skip(socket);
        }
    }

    /** What each gives until it falls silent or is reset. */
    private static List<String> readAll(List<Socket> sockets) {
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<String>> texts = sockets.stream()
                    .map(socket -> CompletableFuture.supplyAsync(() -> read(socket), readers))
                    .toList();
            return texts.stream().map(CompletableFuture::join).toList();
        }
    }

    private static String read(Socket socket) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            socket.setSoTimeout(1_000);
            socket.getInputStream().transferTo(bytes);
            return bytes.toString(US_ASCII);
        } catch (IOException silentOrReset) {
            return bytes.toString(US_ASCII);
        }
    }

    @Override
    public long monotonicNanos() {
        return System.nanoTime() + leapNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
