package org.harbinger.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A short fixed text, held as four little-endian words. Storing those is quicker than a call to copy a few bytes. */
record Literal(long first, long second, long third, long fourth, int length) {
    static final int MOST_BYTES = 4 * Long.BYTES;

    static Literal of(String ascii) {
        ByteBuffer words =
                ByteBuffer.allocate(MOST_BYTES).order(ByteOrder.LITTLE_ENDIAN).put(0, JsonText.ascii(ascii));
        return new Literal(words.getLong(), words.getLong(), words.getLong(), words.getLong(), ascii.length());
    }

    /** Needs room for {@link #MOST_BYTES}, and returns the position after the text. */
    int write(byte[] out, int at) {
        Bytes.LONGS.set(out, at, first);
        if (length > Long.BYTES) {
            Bytes.LONGS.set(out, at + Long.BYTES, second);
        }
        if (length > 2 * Long.BYTES) {
            Bytes.LONGS.set(out, at + 2 * Long.BYTES, third);
            Bytes.LONGS.set(out, at + 3 * Long.BYTES, fourth);
        }
        return at + length;
    }
}
