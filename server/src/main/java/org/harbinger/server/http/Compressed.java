package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Format;

/** Puts a body that holds nothing that could expire in gzip, all at once. Not for a loop to do. */
final class Compressed {
    /** Of a body of a kilobyte. */
    private static final int LEAST_HEAP_BYTES = 2048;

    private Compressed() {}

    /** Refuses a header that cannot be read. */
    static boolean isAccepted(HttpHeaders request) {
        try {
            return Format.weightIn(request.get(HttpHeaderNames.ACCEPT_ENCODING, ""), "gzip") > 0;
        } catch (Refusal _) {
            throw Refusal.invalid("Accept-Encoding", "has a weight that is not a number");
        }
    }

    static Reply ifLong(Reply reply) {
        if (reply.content().heapBytes() < LEAST_HEAP_BYTES
                || reply.headers().contains(HttpHeaderNames.CONTENT_ENCODING)) {
            return reply;
        }
        ChunkedBody packed = new ChunkedBody(_ -> {});
        pack(reply.content(), packed);
        return new Reply(reply.status(), reply.headers(), packed).with(HttpHeaderNames.CONTENT_ENCODING, "gzip");
    }

    static byte[] pack(Content plain) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        pack(plain, packed);
        return packed.toByteArray();
    }

    private static void pack(Content plain, OutputStream packed) {
        try (GZIPOutputStream gzip = new GZIPOutputStream(packed, 8 << 10) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            do {
                ByteBuf piece = plain.nextPiece(UnpooledByteBufAllocator.DEFAULT);
                piece.readBytes(gzip, piece.readableBytes()).release();
            } while (!plain.isDone());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
