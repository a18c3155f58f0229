package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** A body that holds nothing that could expire, in gzip, a piece at a time. */
final class Compressed implements Content {
    private static final int LEAST_BYTES = 1024;

    private final Content plain;
    private final ByteArrayOutputStream packed = new ByteArrayOutputStream();
    private final GZIPOutputStream gzip;

    private Compressed(Content plain, ByteBuf firstPiece) throws IOException {
        this.plain = plain;
        this.gzip = new GZIPOutputStream(packed, 8 << 10, true) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        pack(firstPiece);
    }

    /** What to send in place of the reply's content. It sets the reply's encoding. */
    static Content ifLong(Reply reply, ByteBufAllocator allocator) {
        ByteBuf first = reply.content().nextPiece(allocator);
        try {
            if (reply.content().isDone() && first.readableBytes() < LEAST_BYTES) {
                return Content.of(ByteBufUtil.getBytes(first));
            }
            reply.with(HttpHeaderNames.CONTENT_ENCODING, "gzip");
            return new Compressed(reply.content(), first.retain());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            first.release();
        }
    }

    @Override
    public ByteBuf nextPiece(ByteBufAllocator allocator) {
        try {
            if (packed.size() == 0) {
                pack(plain.nextPiece(allocator));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuf piece = Unpooled.wrappedBuffer(packed.toByteArray());
        packed.reset();
        return piece;
    }

    private void pack(ByteBuf piece) throws IOException {
        try {
            piece.readBytes(gzip, piece.readableBytes());
        } finally {
            piece.release();
        }
        if (plain.isDone()) {
            gzip.close();
        } else {
            gzip.flush();
        }
    }

    @Override
    public boolean isDone() {
        return plain.isDone();
    }
}
