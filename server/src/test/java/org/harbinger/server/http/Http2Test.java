package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.Route.Access.APP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.harbinger.client.transport.HttpTransport;
import org.harbinger.client.transport.Line;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Speaks HTTP/2 to a front, through the Java client's transport and in raw frames. */
@Timeout(60)
class Http2Test {
    private static final int DATA = 0;
    private static final int HEADERS = 1;
    private static final int RESET = 3;
    private static final int SETTINGS = 4;
    private static final int WINDOW_UPDATE = 8;
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;

    private record Frame(int type, int flags, int stream, String payload) {}

    private final BlockingQueue<Request> held = new LinkedBlockingQueue<>();
    private final HttpTransport transport = new HttpTransport(true, null, 1);
    private RealHost host;
    private HttpFront front;
    private int port;
    private Line line;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        List<Route> routes = List.of(
                Route.of(
                        "GET /zeros/{count}",
                        APP,
                        r -> Reply.of("text/plain", new byte[Integer.parseInt(r.pathValue())])),
                Route.of("PUT /size", APP, request -> request.body().length).withBodyUpTo(4),
                Route.of("GET /expiring", APP, _ -> Reply.of(HttpResponseStatus.OK, "text/plain", new Expiring())),
                Route.onLoop("GET /held", APP, request -> {
                    held.add(request);
                    return new CompletableFuture<>();
                }));
        front = new HttpFront(host, routes, (_, _) -> "", (_, _, _) -> {});
        port = front.listen(HostPort.parse("127.0.0.1:0"), null);
        line = transport.lineTo(URI.create("http://127.0.0.1:" + port), () -> {});
    }

    @AfterEach
    void stop() throws IOException {
        transport.close();
        front.close();
        host.close();
    }

    private record Expiring(OptionalLong expiresNanos, boolean isDone) implements Content {
        Expiring() {
            this(OptionalLong.of(System.nanoTime() + 100_000_000), true);
        }

        @Override
        public ByteBuf nextPiece(ByteBufAllocator allocator) {
            return allocator.buffer().writeBytes("verified".getBytes(US_ASCII));
        }
    }

    @Test
    void carriesManyRepliesOfEverySizeOnAFewConnections() {
        List<CompletableFuture<Integer>> lengths = IntStream.range(0, 400)
                .mapToObj(n -> lengthOf("/zeros/" + n * n * 3, n % 2 == 0 ? "gzip" : "identity"))
                .toList();

        for (int n = 0; n < lengths.size(); n++) {
            assertThat(lengths.get(n).join()).isEqualTo(n * n * 3);
        }
        assertThat(front.connections()).isBetween(1, 8);
    }

    @Test
    void cancellingTellsTheHandlerAndKeepsTheConnection() throws InterruptedException {
        Semaphore abandoned = new Semaphore(0);
        for (int i = 0; i < 300; i++) {
            var exchange = CompletableFuture.supplyAsync(
                    () -> line.send(Line.Message.get("/held", Map.of()), listener(new CompletableFuture<>())),
                    transport);
            Request request = held.take();
            request.loop().execute(() -> request.onAbandoned(abandoned::release));
            transport.execute(exchange.join()::cancel);
            abandoned.acquire();
            assertThat(lengthOf("/zeros/1", "identity").join()).isOne();
        }
        assertThat(front.connections()).isOne();
    }

    @Test
    void anEntryThatFlowControlHoldsUntilItExpiresNeverLeaves() throws IOException {
        try (Socket socket = connect(0)) {
            write(socket, HEADERS, END_HEADERS | END_STREAM, 1, head("GET", "/expiring"));
            assertThat(next(socket, RESET, DATA))
                    .extracting(Frame::type, Frame::stream)
                    .containsExactly(RESET, 1);

            write(
                    socket,
                    WINDOW_UPDATE,
                    0,
                    1,
                    ByteBuffer.allocate(4).putInt(100).array());
            write(socket, HEADERS, END_HEADERS | END_STREAM, 3, head("GET", "/zeros/5"));
            write(
                    socket,
                    WINDOW_UPDATE,
                    0,
                    3,
                    ByteBuffer.allocate(4).putInt(100).array());
            assertThat(next(socket, DATA).stream()).isEqualTo(3);
        }
    }

    @Test
    void streamsThatTheirReadersHoldUpDelayNoOther() throws IOException {
        try (Socket socket = connect(65_535)) {
            write(
                    socket,
                    WINDOW_UPDATE,
                    0,
                    0,
                    ByteBuffer.allocate(4).putInt(1 << 30).array());
            for (int stream = 1; stream < 20; stream += 2) {
                write(socket, HEADERS, END_HEADERS | END_STREAM, stream, head("GET", "/zeros/1000000"));
            }
            for (int bytes = 0; bytes < 10 * 65_535; ) {
                bytes += next(socket, DATA).payload().length();
            }

            write(socket, HEADERS, END_HEADERS | END_STREAM, 21, head("GET", "/zeros/5"));
            assertThat(next(socket, DATA).stream()).isEqualTo(21);

            write(
                    socket,
                    WINDOW_UPDATE,
                    0,
                    7,
                    ByteBuffer.allocate(4).putInt(1_000_000).array());
            for (int bytes = 65_535; bytes < 1_000_000; ) {
                Frame frame = next(socket, DATA);
                assertThat(frame.stream()).isEqualTo(7);
                bytes += frame.payload().length();
            }
        }
    }

    @Test
    void takesABodyWithinItsLimit() throws IOException {
        try (Socket socket = connect(1000)) {
            write(socket, HEADERS, END_HEADERS, 1, head("PUT", "/size"));
            write(socket, DATA, END_STREAM, 1, new byte[3]);
            assertThat(next(socket, DATA).payload()).isEqualTo("3\n");

            write(socket, HEADERS, END_HEADERS, 3, head("PUT", "/size"));
            write(socket, DATA, END_STREAM, 3, new byte[5]);
            assertThat(next(socket, DATA).payload()).contains("\"status\":413");
        }
    }

    private CompletableFuture<Integer> lengthOf(String path, String encoding) {
        CompletableFuture<Integer> length = new CompletableFuture<>();
        transport.execute(
                () -> line.send(Line.Message.get(path, Map.of("accept-encoding", encoding)), listener(length)));
        return length;
    }

    private static Line.Listener listener(CompletableFuture<Integer> length) {
        return new Line.Listener() {
            @Override
            public void replied(Line.Response response) {
                length.complete(response.length());
            }

            @Override
            public void failed(Throwable cause) {
                length.completeExceptionally(cause);
            }
        };
    }

    private Socket connect(int windowBytes) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        short initialWindow = 4;
        write(
                socket,
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6)
                        .putShort(initialWindow)
                        .putInt(windowBytes)
                        .array());
        return socket;
    }

    /** In HPACK: the method and the path as literals under their indexed names, and the scheme {@code http}. */
    private static byte[] head(String method, String path) {
        return ("\2" + (char) method.length() + method + "\4" + (char) path.length() + path + "\6\4http")
                .getBytes(US_ASCII);
    }

    private static void write(Socket socket, int type, int flags, int stream, byte[] payload) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(9 + payload.length).putInt(payload.length << 8 | type);
        socket.getOutputStream()
                .write(frame.put((byte) flags).putInt(stream).put(payload).array());
    }

    private static Frame next(Socket socket, Integer... types) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = in.readInt();
            Frame frame = new Frame(
                    lengthAndType & 0xff,
                    in.readByte(),
                    in.readInt(),
                    new String(in.readNBytes(lengthAndType >>> 8), US_ASCII));
            if (List.of(types).contains(frame.type())) {
                return frame;
            }
        }
    }
}
