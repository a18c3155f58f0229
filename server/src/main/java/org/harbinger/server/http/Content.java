package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.OptionalLong;

/** A response's body, made a piece at a time on the connection's loop, as the reader takes it. */
public interface Content {
    /** Making, compressing and writing this much holds a loop for well under a millisecond. */
    int PIECE_BYTES = 96 << 10;

    /** No bytes at all. It has no state, so any number of replies may share it. */
    Content NONE = of(new byte[0]);

    /**
     * The piece is only lent. Send or copy it, and release it, before any content on this loop makes another.
     */
    ByteBuf nextPiece(ByteBufAllocator allocator);

    /** Whether the piece just made was the last. */
    boolean isDone();

    /** The moment, by {@link System#nanoTime}, after which the last piece must not reach the reader. A
     * suspend brings it forward, so ask again before each decision. */
    default OptionalLong expiresNanos() {
        return OptionalLong.empty();
    }

    /** Whether its last piece is likely to have an expiry. */
    default boolean mayExpire() {
        return false;
    }

    /** Called before the first piece, so that the last can be made to outlast its sending. */
    default void sendAt(ReaderPace pace) {}

    /** Whether the piece just made is the last, and may no longer be sent. */
    default boolean hasExpired() {
        OptionalLong expires = isDone() ? expiresNanos() : OptionalLong.empty();
        return expires.isPresent() && expires.getAsLong() - System.nanoTime() <= 0;
    }

    /** The most memory that it holds until it has been sent, a piece included. */
    default long heapBytes() {
        return PIECE_BYTES;
    }

    static Content of(byte[] bytes) {
        return of(bytes, bytes.length + (long) Math.min(bytes.length, PIECE_BYTES));
    }

    static Content of(byte[] bytes, long heapBytes) {
        ByteBuf rest = Unpooled.wrappedBuffer(bytes);
        return new Content() {
            @Override
            public ByteBuf nextPiece(ByteBufAllocator allocator) {
                return rest.readRetainedSlice(Math.min(PIECE_BYTES, rest.readableBytes()));
            }

            @Override
            public boolean isDone() {
                return !rest.isReadable();
            }

            @Override
            public long heapBytes() {
                return heapBytes;
            }
        };
    }
}
