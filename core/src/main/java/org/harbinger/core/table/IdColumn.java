package org.harbinger.core.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.harbinger.api.Names;

/**
 * Ids in UTF-8, numbered from 0 in order of arrival, for two bytes each on top of their text. One thread appends; any
 * may read the ids that it has published, which never change.
 *
 * <p>The ids lie end to end in one array. An array for each would take twice as much for its header as for a short id.
 */
public final class IdColumn {
    /** This many of the longest ids span less than a {@code char} can count. */
    private static final int BLOCK_BITS = 8;

    /** An id starts {@code offsets[n]} bytes after its block does, and ends where the next starts. */
    record Packed(byte[] text, int[] blockStarts, char[] offsets) {
        int start(int number) {
            return blockStarts[number >> BLOCK_BITS] + offsets[number];
        }

        Packed withRoom(int bytes, int ids) {
            int length = ids < offsets.length ? offsets.length : grown(ids);
            return new Packed(
                    bytes <= text.length ? text : Arrays.copyOf(text, grown(bytes)),
                    Arrays.copyOf(blockStarts, (length >> BLOCK_BITS) + 1),
                    length == offsets.length ? offsets : Arrays.copyOf(offsets, length));
        }
    }

    private volatile Packed packed = new Packed(new byte[0], new int[1], new char[1]);
    private int size;

    /** A length for a column that must hold {@code needed} values. A sixteenth more keeps the slack small. */
    public static int grown(int needed) {
        return Math.addExact(needed, Math.max(64, needed / 16));
    }

    /** Writer thread only. */
    public int size() {
        return size;
    }

    /** Appends an id, and gives its number. */
    public int add(byte[] id) {
        if (id.length > Names.MAX_ID_BYTES) {
            throw new IllegalArgumentException("an id of " + id.length + " bytes");
        }
        Packed current = packed;
        int start = current.start(size);
        int end = Math.addExact(start, id.length);
        int next = size + 1;
        if (end > current.text.length || next == current.offsets.length) {
            current = current.withRoom(end, next);
            packed = current;
        }
        System.arraycopy(id, 0, current.text, start, id.length);
        if (next % (1 << BLOCK_BITS) == 0) {
            current.blockStarts[next >> BLOCK_BITS] = end;
        }
        current.offsets[next] = (char) (end - current.blockStarts[next >> BLOCK_BITS]);
        return size++;
    }

    /** A copy of an id's bytes. */
    public byte[] get(int number) {
        Packed ids = packed;
        return Arrays.copyOfRange(ids.text, ids.start(number), ids.start(number + 1));
    }

    /** The ids that have been added so far. */
    Packed published() {
        return packed;
    }

    int compare(int number, int other) {
        Packed ids = packed;
        return Arrays.compareUnsigned(
                ids.text, ids.start(number), ids.start(number + 1), ids.text, ids.start(other), ids.start(other + 1));
    }

    boolean matches(int number, byte[] id) {
        Packed ids = packed;
        return Arrays.equals(ids.text, ids.start(number), ids.start(number + 1), id, 0, id.length);
    }

    int hash(int number) {
        Packed ids = packed;
        return hash(ids.text, ids.start(number), ids.start(number + 1));
    }

    static int hash(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = hash * 0x01000193 + bytes[i];
        }
        return HashCommon.murmurHash3(hash);
    }
}
