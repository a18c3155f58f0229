package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replies of random pieces that all borrow one array, to readers whose sockets fill up. Netty's decoder is the judge. */
@Timeout(60)
class Http1FramingTest {
    private static final int READERS = 8;
    private static final int REPLIES = 12;
    private static final int[] PIECE_SIZES = {0, 1, 500, 16 << 10, (16 << 10) + 1, 100_000, 700_000};

    private final byte[] scratch = new byte[700_000];

    private final class RandomContent implements Content {
        final byte[] whole;
        private final int[] sizes;
        private int pieces;
        private int madeBytes;

        RandomContent(int seed) {
            SplittableRandom random = new SplittableRandom(seed);
            sizes = random.ints(random.nextInt(1, 5), 0, PIECE_SIZES.length)
                    .map(choice -> PIECE_SIZES[choice])
                    .toArray();
            whole = new byte[Arrays.stream(sizes).sum()];
            random.nextBytes(whole);
        }

        @Override
        public ByteBuf nextPiece(ByteBufAllocator allocator) {
            int size = sizes[pieces++];
            System.arraycopy(whole, madeBytes, scratch, 0, size);
            madeBytes += size;
            return Unpooled.wrappedBuffer(scratch).writerIndex(size);
        }

        @Override
        public boolean isDone() {
            return pieces == sizes.length;
        }
    }

    @Test
    void everyReplyArrivesWholeAndInOrder(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        Route route = Route.onLoop(
                "GET /{seed}",
                Route.Access.APP,
                request -> completedFuture(Reply.of(
                        HttpResponseStatus.OK,
                        "text/plain",
                        new RandomContent(Integer.parseInt(request.pathValue())))));
        try (RealHost host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
                HttpFront front = new HttpFront(host, List.of(route), (_, _) -> "", (_, _, _) -> {})) {
            int port = front.listen(new HostPort("127.0.0.1", 0), null);
            List<Socket> readers = new ArrayList<>();
            for (int seed = 0; seed < READERS * REPLIES; seed++) {
                if (seed % REPLIES == 0) {
                    readers.add(new Socket(InetAddress.getLoopbackAddress(), port));
                }
                readers.getLast().getOutputStream().write(("GET /" + seed + " HTTP/1.1\r\n\r\n").getBytes(ISO_8859_1));
            }
            for (int reader = 0; reader < READERS; reader++) {
                try (Socket socket = readers.get(reader)) {
                    expectReplies(socket, reader * REPLIES);
                }
            }
        }
    }

    private void expectReplies(Socket socket, int firstSeed) throws IOException {
        EmbeddedChannel decoder = new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(4 << 20));
        byte[] read = new byte[32 << 10];
        for (int seed = firstSeed; seed < firstSeed + REPLIES; seed++) {
            while (decoder.inboundMessages().isEmpty()) {
                decoder.writeInbound(
                        Unpooled.copiedBuffer(read, 0, socket.getInputStream().read(read)));
            }
            FullHttpResponse reply = decoder.readInbound();
            assertThat(reply.decoderResult().isSuccess()).isTrue();
            assertThat(Arrays.mismatch(ByteBufUtil.getBytes(reply.content()), new RandomContent(seed).whole))
                    .as("the first wrong byte of reply %d", seed)
                    .isEqualTo(-1);
            reply.release();
        }
    }
}
