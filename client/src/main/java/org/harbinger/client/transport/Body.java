package org.harbinger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A response as it arrives. */
final class Body {
    private static final int MAX_BYTES = 64 << 20;
    private static final int INFLATE_CHUNK_BYTES = 16 << 10;

    /** One thread's arrays that no response is using. */
    static final class Spares {
        private static final int MOST_KEPT = 16;
        private static final int LARGEST_KEPT_BYTES = 1 << 20;

        private final Deque<byte[]> arrays = new ArrayDeque<>();

        private byte[] take() {
            return arrays.isEmpty() ? new byte[INFLATE_CHUNK_BYTES] : arrays.removeLast();
        }

        private void keep(byte[] array) {
            if (arrays.size() < MOST_KEPT && array.length <= LARGEST_KEPT_BYTES) {
                arrays.addLast(array);
            }
        }
    }

    private final Spares spares;
    private final Line.Listener listener;

    /** Null unless the parts are passed on, and not kept. */
    private final Line.@Nullable StreamListener streamed;

    private final int status;
    private final Line.Headers headers;
    private final boolean gzipped;
    private byte[] bytes;
    private int length;

    Body(Spares spares, Line.Listener listener, int status, Line.Headers headers, @Nullable CharSequence encoding) {
        this.listener = listener;
        this.streamed = status == 200 && listener instanceof Line.StreamListener stream ? stream : null;
        this.spares = spares;
        this.status = status;
        this.headers = headers;
        this.gzipped = encoding != null && "gzip".contentEquals(encoding);
        this.bytes = streamed == null ? spares.take() : new byte[0];
    }

    void append(ByteBuf part) throws IOException {
        if (streamed != null) {
            streamed.received(headers, ByteBufUtil.getBytes(part));
            return;
        }
        int more = part.readableBytes();
        makeRoom(more);
        part.getBytes(part.readerIndex(), bytes, length, more);
        length += more;
        listener.progressed(more);
    }

    /** Hands over the whole response, after which this is not to be used. */
    void deliver() {
        int sentBytes = length;
        try {
            if (gzipped) {
                inflate();
            }
        } catch (IOException damaged) {
            listener.failed(damaged);
            return;
        }
        listener.replied(new Line.Response(status, headers, bytes, length, sentBytes));
        spares.keep(bytes);
    }

    private void inflate() throws IOException {
        byte[] packed = bytes;
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed, 0, length), INFLATE_CHUNK_BYTES)) {
            bytes = spares.take();
            length = 0;
            for (int read = 0; read >= 0; read = in.read(bytes, length, bytes.length - length)) {
                length += read;
                makeRoom(1);
            }
        }
        spares.keep(packed);
    }

    private void makeRoom(int more) throws IOException {
        if (length + more > MAX_BYTES) {
            throw new IOException("the server's reply is over " + (MAX_BYTES >> 20) + " MB");
        }
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + more, 2 * bytes.length));
        }
    }
}
