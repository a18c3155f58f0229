package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;

/** A body whose length is not known until it has been written. It grows by a piece at a time, and lets go of each piece that is sent. */
final class ChunkedBody extends OutputStream implements Content {
    private final Deque<ByteBuf> pieces = new ArrayDeque<>();
    private final LongConsumer charge;
    private long bytes;

    /** {@code charge} is told what all its pieces will take before each is added, and may throw. */
    ChunkedBody(LongConsumer charge) {
        this.charge = charge;
    }

    @Override
    public void write(int oneByte) {
        pieceWithRoom().writeByte(oneByte);
        bytes++;
    }

    @Override
    public void write(byte[] more, int from, int count) {
        for (int done = 0; done < count; ) {
            ByteBuf piece = pieceWithRoom();
            int fitting = Math.min(count - done, piece.maxWritableBytes());
            piece.writeBytes(more, from + done, fitting);
            done += fitting;
            bytes += fitting;
        }
    }

    private ByteBuf pieceWithRoom() {
        if (pieces.isEmpty() || pieces.getLast().maxWritableBytes() == 0) {
            charge.accept(bytes + PIECE_BYTES);
            pieces.add(Unpooled.buffer(pieces.isEmpty() ? 0 : PIECE_BYTES, PIECE_BYTES));
        }
        return pieces.getLast();
    }

    @Override
    public ByteBuf nextPiece(ByteBufAllocator allocator) {
        return pieces.isEmpty() ? Unpooled.EMPTY_BUFFER : pieces.remove();
    }

    @Override
    public boolean isDone() {
        return pieces.isEmpty();
    }

    @Override
    public long heapBytes() {
        return bytes + Math.min(bytes, PIECE_BYTES);
    }
}
