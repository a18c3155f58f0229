package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.Route.Access.ANYONE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What needs no key takes a loop for queries only in its turn, and is never compressed there. */
@Timeout(60)
@Tag("fast")
class PagesTest {
    private final Queue<String> madeWhere = new ConcurrentLinkedQueue<>();
    private FairQueue queue;

    private final class ThreePieces implements Content {
        private int made;

        @Override
        public ByteBuf nextPiece(ByteBufAllocator allocator) {
            made++;
            madeWhere.add(!queue.loop().inLoop() ? "elsewhere" : queue.inStep() ? "in turn" : "out of turn");
            return allocator.buffer().writeZero(2_000);
        }

        @Override
        public boolean isDone() {
            return made == 3;
        }
    }

    @ParameterizedTest
    @CsvSource({"false, identity, in turn", "true, identity, in turn", "false, gzip, elsewhere", "true, gzip, elsewhere"
    })
    void eachPieceWaitsItsTurn(boolean http2, String encoding, String where, @TempDir Path folder) throws IOException {
        Credentials.create(folder);
        Route page = Route.of("GET /page", ANYONE, _ -> Reply.of(HttpResponseStatus.OK, "a/b", new ThreePieces()));
        try (RealHost host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER))) {
            queue = HttpFront.queuesOn(host, new ByteBudget(1 << 24))
                    .apply(host.queryLoops().getFirst());
            try (HttpFront front = new HttpFront(host, _ -> queue, List.of(page), (_, _) -> "", (_, _, _) -> {})) {
                fetch(front.listen(HostPort.parse("127.0.0.1:0"), null), http2, encoding);
            }
        }

        assertThat(madeWhere).containsExactly(where, where, where);
    }

    private static void fetch(int port, boolean http2, String encoding) throws IOException {
        if (http2) {
            try (RawHttp2 client = new RawHttp2(port, 65_535)) {
                client.head(1, "GET", "/page", Map.of("accept-encoding", encoding), true);
                for (int flags = 0; (flags & RawHttp2.END_STREAM) == 0; ) {
                    flags = client.next(RawHttp2.DATA).flags();
                }
            }
            return;
        }
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            String request = "GET /page HTTP/1.0\r\nAccept-Encoding: " + encoding + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            socket.getInputStream().readAllBytes();
        }
    }
}
