package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Numbers ids from 0 in order of arrival, for about 11 bytes each on top of their text. For one thread.
 *
 * <p>The ids lie end to end in one array, and an open-addressed table holds only their numbers. A map of strings would
 * take over 80 bytes an id, which is more than a whole directory row may.
 */
final class IdSet {
    static final int ABSENT = -1;

    private byte[] text = new byte[256];
    /** Id {@code n} is {@code text[starts[n], starts[n + 1])}. */
    private int[] starts = new int[16];
    /** An id's number plus one, or 0 for a free place. */
    private int[] table = new int[16];

    private int size;

    /** The ids that a set held at one moment. Ids are only ever appended, so any thread may read it. */
    record View(byte[] text, int[] starts, int size) {
        ByteString id(int number) {
            return UnsafeByteOperations.unsafeWrap(text, starts[number], starts[number + 1] - starts[number]);
        }
    }

    View view() {
        return new View(text, starts, size);
    }

    int size() {
        return size;
    }

    /** The number of {@code id}, or {@link #ABSENT}. */
    int find(byte[] id) {
        int mask = table.length - 1;
        for (int place = hash(id, 0, id.length) & mask; table[place] != 0; place = (place + 1) & mask) {
            int number = table[place] - 1;
            if (Arrays.equals(text, starts[number], starts[number + 1], id, 0, id.length)) {
                return number;
            }
        }
        return ABSENT;
    }

    /** Adds an id that is absent, and gives its number. */
    int add(byte[] id) {
        int end = Math.addExact(starts[size], id.length);
        if (end > text.length) {
            text = Arrays.copyOf(text, grown(end));
        }
        if (size + 2 > starts.length) {
            starts = Arrays.copyOf(starts, grown(size + 2));
        }
        System.arraycopy(id, 0, text, starts[size], id.length);
        starts[++size] = end;
        if (size > table.length / 4 * 3) {
            table = new int[table.length * 2];
            for (int number = 0; number < size - 1; number++) {
                index(number);
            }
        }
        index(size - 1);
        return size - 1;
    }

    /** A length for a column that must hold {@code needed} values. A sixteenth more keeps the slack small. */
    static int grown(int needed) {
        return Math.addExact(needed, Math.max(16, needed / 16));
    }

    private void index(int number) {
        int mask = table.length - 1;
        int place = hash(text, starts[number], starts[number + 1]) & mask;
        while (table[place] != 0) {
            place = (place + 1) & mask;
        }
        table[place] = number + 1;
    }

    private static int hash(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = hash * 0x01000193 + bytes[i];
        }
        return HashCommon.murmurHash3(hash);
    }
}
