package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;
import static org.harbinger.wire.DeflateCodes.LEAST_MATCH;
import static org.harbinger.wire.DeflateCodes.MATCHES;
import static org.harbinger.wire.DeflateCodes.NEAR_BYTES;
import static org.harbinger.wire.DeflateCodes.NEAR_DISTANCES;
import static org.harbinger.wire.DeflateCodes.PAIRS;
import static org.harbinger.wire.DeflateCodes.SYMBOLS;
import static org.harbinger.wire.DeflateCodes.WINDOW_BYTES;
import static org.harbinger.wire.DeflateCodes.bits;
import static org.harbinger.wire.DeflateCodes.code;
import static org.harbinger.wire.DeflateCodes.count;

import java.util.Arrays;

/**
 * A deflate block (RFC 1951) of one piece of JSON, which it covers from the start on. Each thread has one.
 *
 * <p>{@link RowDeflater} tells it the members of most rows, so that it need not read their text. In any other text it looks for a match only
 * at a comma, and only with the last member of that name. So text that is no answer comes out right but no shorter, unless it has a zero
 * byte, which JSON never does.
 */
final class DeflateBlock {
    /** How many kinds of member it can tell apart. */
    static final int KINDS = 64;

    private static final int NAME_HASH_BITS = 9;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private static final ThreadLocal<DeflateBlock> OWN = ThreadLocal.withInitial(DeflateBlock::new);

    // Where the last member began, by its kind and by the hash of its name.
    private final int[] lastOfKind = new int[KINDS];
    private final int[] lastOfName = new int[1 << NAME_HASH_BITS];

    private byte[] out = new byte[4096];
    private int at;
    private long pending;
    private int pendingBits;

    /** How much of the text it covers. */
    private int done;

    private DeflateBlock() {}

    /** This thread's block, with nothing in it but its header. */
    static DeflateBlock begin() {
        DeflateBlock block = OWN.get();
        Arrays.fill(block.lastOfKind, -2 * WINDOW_BYTES);
        Arrays.fill(block.lastOfName, 0);
        block.at = 0;
        block.pending = 0;
        block.pendingBits = 0;
        block.done = 0;
        block.put(code(0b100, 3));
        for (int code : DeflateCodes.HEADER) {
            block.put(code);
        }
        return block;
    }

    int done() {
        return done;
    }

    /** The most that so much text can become. */
    static long mostBytesFor(long textBytes) {
        return textBytes / Byte.SIZE * (DeflateCodes.LONGEST_CODE_BITS + 1) + 64;
    }

    /** Makes room for the text up to a position. */
    void reserve(int end) {
        int needed = at + (int) mostBytesFor(end - done);
        if (needed > out.length) {
            out = Arrays.copyOf(out, Math.max(needed, 2 * out.length));
        }
    }

    /**
     * Appends the whole block, which ends on a byte. It may be called again after the text that it had yet to cover has changed. That
     * text may be of any length, so it goes straight into {@code packed}, and the thread's own array stays small.
     */
    void finish(Bytes plain, boolean last, Bytes packed) {
        int coveredBytes = done;
        int wholeBytes = at;
        long restOfByte = pending;
        int bitsInByte = pendingBits;

        plain.reserve(2 * Long.BYTES);
        int start = packed.size();
        packed.reserve(at + (int) mostBytesFor(plain.size() - done) + 2 * Long.BYTES);
        System.arraycopy(out, 0, packed.array(), start, at);
        byte[] own = out;
        out = packed.array();
        at += start;
        putText(plain.array(), plain.size());
        put(SYMBOLS[DeflateCodes.END_OF_BLOCK]);
        if (!last) {
            put(code(0, 3)); // An empty stored block, which pads.
        }
        out[start] |= (byte) (last ? 1 : 0);
        packed.resize(at + (pendingBits > 0 ? 1 : 0));
        if (!last) {
            packed.putInt(0xFFFF_0000);
        }

        out = own;
        done = coveredBytes;
        at = wholeBytes;
        pending = restOfByte;
        pendingBits = bitsInByte;
    }

    /**
     * Covers the next member without reading it. Its first bytes must be the same as those of the last one of its kind.
     *
     * @param valueCodes of the rest. With the code of the length, they must leave 14 of 56 bits for the distance.
     */
    void putMember(byte[] text, int kind, int sameBytes, long valueCodes, int valueBits, int valueBytes) {
        int distance = done - lastOfKind[kind];
        lastOfKind[kind] = done;
        if (distance < NEAR_BYTES) {
            int length = MATCHES[sameBytes];
            int back = NEAR_DISTANCES[distance];
            put(
                    bits(length) | (bits(back) | valueCodes << count(back)) << count(length),
                    count(length) + count(back) + valueBits);
        } else {
            putFar(text, sameBytes, distance);
            put(valueCodes, valueBits);
        }
        done += sameBytes + valueBytes;
    }

    private void putFar(byte[] text, int bytes, int distance) {
        if (distance <= WINDOW_BYTES) {
            putMatch(bytes, distance);
        } else {
            putLiterals(text, done, done + bytes);
        }
    }

    /** Covers the next bytes with up to 56 bits of their codes. */
    void putCodes(long codes, int count, int bytes) {
        put(codes, count);
        done += bytes;
    }

    /** The next member of a kind will not begin like the last. */
    void forget(int kind) {
        lastOfKind[kind] = -2 * WINDOW_BYTES;
    }

    /** Covers a member that ends at a position, by comparing it with the last one of its kind. */
    void putCompared(byte[] text, int kind, int end) {
        int distance = done - lastOfKind[kind];
        lastOfKind[kind] = done;
        putLiterals(text, done + tryMatch(text, done, distance, end), end);
        done = end;
    }

    /** Covers any text up to a position. */
    void putText(byte[] text, int end) {
        int from = done;
        while (from < end) {
            long firstSix = (long) LONGS.get(text, from) << 16;
            int name = (int) ((firstSix * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - NAME_HASH_BITS));
            int matched = tryMatch(text, from, from - lastOfName[name], end);
            lastOfName[name] = from;
            if (matched == 0) {
                put(SYMBOLS[text[from++] & 0xFF]);
            }
            from = putUpToComma(text, from + matched, end);
        }
        done = from;
    }

    /** Gives how many bytes it has covered with a match, if any. */
    private int tryMatch(byte[] text, int from, int distance, int end) {
        int length = distance > 0 && distance <= WINDOW_BYTES ? matchLength(text, from, distance, end) : 0;
        if (length < LEAST_MATCH) {
            return 0;
        }
        putMatch(length, distance);
        return length;
    }

    private static int matchLength(byte[] text, int from, int distance, int end) {
        int most = Math.min(DeflateCodes.LONGEST_MATCH, end - from);
        for (int length = 0; length < most; length += Long.BYTES) {
            long differing = (long) LONGS.get(text, from + length) ^ (long) LONGS.get(text, from + length - distance);
            if (differing != 0) {
                return Math.min(most, length + (Long.numberOfTrailingZeros(differing) >> 3));
            }
        }
        return most;
    }

    private void putMatch(int length, int distance) {
        putBoth(MATCHES[length], distance < NEAR_BYTES ? NEAR_DISTANCES[distance] : DeflateCodes.distance(distance));
    }

    private void putLiterals(byte[] text, int from, int end) {
        for (int next = from; next < end; next += Long.BYTES) {
            putBytes((long) LONGS.get(text, next), Math.min(Long.BYTES, end - next));
        }
    }

    private int putUpToComma(byte[] text, int start, int end) {
        int from = start;
        int taken;
        do {
            long word = (long) LONGS.get(text, from);
            long others = word ^ (',' * EACH_BYTE);
            long commas = (others - EACH_BYTE) & ~others & (EACH_BYTE << 7);
            taken = Math.min(end - from, Long.numberOfTrailingZeros(commas) >> 3);
            putBytes(word, taken);
            from += taken;
        } while (taken == Long.BYTES);
        return from;
    }

    /** Puts the first so many bytes of a word. It makes zeros of the others, so that no length is a branch. */
    private void putBytes(long word, int count) {
        long first = word & ~(-1L << (4 * count) << (4 * count));
        putBoth(PAIRS[(int) first & 0xFFFF], PAIRS[(int) first >>> 16]);
        putBoth(PAIRS[(int) (first >>> 32) & 0xFFFF], PAIRS[(int) (first >>> 48)]);
    }

    private void putBoth(int code, int next) {
        put(bits(code) | bits(next) << count(code), count(code) + count(next));
    }

    private void put(int code) {
        put(bits(code), count(code));
    }

    /** At most 56 bits. */
    private void put(long bits, int count) {
        long all = pending | bits << pendingBits;
        int allBits = pendingBits + count;
        LONGS.set(out, at, all);
        at += allBits >> 3;
        pending = all >>> (allBits & -Byte.SIZE);
        pendingBits = allBits & 7;
    }
}
