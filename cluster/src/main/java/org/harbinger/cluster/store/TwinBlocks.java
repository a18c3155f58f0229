package org.harbinger.cluster.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A small file that holds one message twice, as a {@link Blocks block} at the start of each half. The halves share no sector.
 * Releases up to 0.3.0 wrote only the first block, and read only that.
 *
 * @param payload from a block that is intact, if either is
 * @param damaged whether a block is not
 */
record TwinBlocks(@Nullable ByteString payload, boolean damaged) {
    private static final int SECTOR_BYTES = 4_096;

    static byte[] encode(MessageLite message) throws IOException {
        byte[] first = Blocks.encode(message, 0, 0);
        int half = Math.ceilDiv(first.length, SECTOR_BYTES) * SECTOR_BYTES;
        return ByteBuffer.allocate(2 * half)
                .put(first)
                .put(half, Blocks.encode(message, 0, half))
                .array();
    }

    static TwinBlocks decode(byte[] file) throws IOException {
        ByteString first = payloadAt(file, 0);
        ByteString second = payloadAt(file, file.length / 2);
        return first == null
                ? new TwinBlocks(second, true)
                : new TwinBlocks(first, second == null && file.length > Blocks.HEADER_BYTES + first.size());
    }

    private static @Nullable ByteString payloadAt(byte[] file, int offset) throws IOException {
        int length = Blocks.payloadLength(file, offset, 0);
        return length == Blocks.INVALID ? null : ByteString.copyFrom(file, offset + Blocks.HEADER_BYTES, length);
    }
}
