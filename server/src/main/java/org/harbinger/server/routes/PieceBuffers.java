package org.harbinger.server.routes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import org.harbinger.server.http.Content;

/**
 * Buffers for the pieces of answers. A socket nearly always takes a piece at once, so a loop uses one buffer again and again, and
 * that stays in its core's cache. The allocator gives large buffers from memory that has gone cold.
 */
final class PieceBuffers {
    /** A piece ends with the row that fills it. */
    private static final int KEPT_BYTES = Content.PIECE_BYTES + Content.PIECE_BYTES / 8;
    /** A slow reader keeps its buffer, which must not be much larger than the piece that it is charged for. */
    private static final int LEAST_BYTES = KEPT_BYTES / 3;

    private static final FastThreadLocal<ByteBuf> KEPT = new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
            buffer.release();
        }
    };

    private PieceBuffers() {}

    /** An empty buffer with room for so many bytes, which the caller must release. */
    static ByteBuf take(ByteBufAllocator allocator, int bytes) {
        if (bytes < LEAST_BYTES || bytes > KEPT_BYTES) {
            return allocator.directBuffer(bytes);
        }
        if (!KEPT.isSet() || KEPT.get().refCnt() > 1) {
            KEPT.remove();
            KEPT.set(allocator.directBuffer(KEPT_BYTES));
        }
        return KEPT.get().clear().retain();
    }
}
