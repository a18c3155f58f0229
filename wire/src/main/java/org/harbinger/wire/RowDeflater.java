package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Compresses the JSON of answers into a deflate block (RFC 1951), several times faster than a general compressor.
 *
 * <p>It knows two things. What repeats is a member's name and the start of its value, so it looks for a match only at
 * a comma, and only with the last member of that name. And what is left is mostly digits, so one Huffman code serves
 * every answer. Other text comes out right but no shorter, unless it has a zero byte, which JSON never does.
 */
final class RowDeflater {
    private static final int END_OF_BLOCK = 256;
    private static final int LEAST_MATCH = 3;
    private static final int LONGEST_MATCH = 256;
    private static final int WINDOW_BYTES = 32_768;
    private static final int LONGEST_CODE_BITS = 12;
    private static final int NAME_HASH_BITS = 9;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    // A code is its bits, the first lowest, above five that say how many there are.
    private static final int COUNT_BITS = 5;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    private static final int[] SYMBOL_BITS = symbolBits();
    private static final int[] DISTANCE_BITS = distanceBits();
    private static final int[] SYMBOLS = canonical(SYMBOL_BITS);
    private static final int[] DISTANCES = canonical(DISTANCE_BITS);
    private static final int[] MATCHES = matchCodes();
    /** The codes of every two bytes, of which a few hundred are ever used. A zero byte has none. */
    private static final int[] PAIRS = pairCodes();

    private static final int[] HEADER = header();

    private final byte[] out;
    private int at;
    private long pending;
    private int pendingBits;

    private RowDeflater(byte[] out, int at) {
        this.out = out;
        this.at = at;
    }

    /** Appends a block that ends on a byte. */
    static void deflate(Bytes plain, boolean last, Bytes out) {
        plain.reserve(2 * Long.BYTES);
        out.reserve(plain.size() * LONGEST_CODE_BITS / Byte.SIZE + plain.size() / 8 + 256);
        RowDeflater block = new RowDeflater(out.array(), out.size());
        block.put(code(last ? 0b101 : 0b100, 3));
        for (int code : HEADER) {
            block.put(code);
        }
        block.putText(plain.array(), plain.size());
        block.put(SYMBOLS[END_OF_BLOCK]);
        if (!last) {
            block.put(code(0, 3)); // An empty stored block, which pads.
        }
        out.resize(block.at + (block.pendingBits > 0 ? 1 : 0));
        if (!last) {
            out.putInt(0xFFFF_0000);
        }
    }

    private void putText(byte[] text, int end) {
        int[] lastSeen = new int[1 << NAME_HASH_BITS];
        int from = 0;
        while (from < end) {
            long firstSix = (long) LONGS.get(text, from) << 16;
            int name = (int) ((firstSix * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - NAME_HASH_BITS));
            int distance = from - lastSeen[name];
            lastSeen[name] = from;
            int length = distance > 0 && distance <= WINDOW_BYTES ? matchLength(text, from, distance, end) : 0;
            if (length >= LEAST_MATCH) {
                putMatch(length, distance);
                from += length;
            } else {
                put(SYMBOLS[text[from++] & 0xFF]);
            }
            from = putUpToComma(text, from, end);
        }
    }

    private static int matchLength(byte[] text, int from, int distance, int end) {
        int most = Math.min(LONGEST_MATCH, end - from);
        for (int length = 0; length < most; length += Long.BYTES) {
            long differing = (long) LONGS.get(text, from + length) ^ (long) LONGS.get(text, from + length - distance);
            if (differing != 0) {
                return Math.min(most, length + (Long.numberOfTrailingZeros(differing) >> 3));
            }
        }
        return most;
    }

    private void putMatch(int length, int distance) {
        int back = distance - 1;
        int extraBits = 30 - Integer.numberOfLeadingZeros(back | 2);
        int code = DISTANCES[2 * extraBits + (back >> extraBits)];
        add(MATCHES[length]);
        add(code);
        put(code(back & ((1 << extraBits) - 1), extraBits));
    }

    /** Takes eight bytes at a time, and makes zeros of those from the comma on, so that no length is a branch. */
    private int putUpToComma(byte[] text, int start, int end) {
        int from = start;
        int taken;
        do {
            long word = (long) LONGS.get(text, from);
            long others = word ^ (',' * EACH_BYTE);
            long commas = (others - EACH_BYTE) & ~others & (EACH_BYTE << 7);
            taken = Math.min(end - from, Long.numberOfTrailingZeros(commas) >> 3);
            word &= ~(-1L << (4 * taken) << (4 * taken));
            add(PAIRS[(int) word & 0xFFFF]);
            put(PAIRS[(int) word >>> 16]);
            add(PAIRS[(int) (word >>> 32) & 0xFFFF]);
            put(PAIRS[(int) (word >>> 48)]);
            from += taken;
        } while (taken == Long.BYTES);
        return from;
    }

    /** No more than 56 bits may be added before a {@link #put}. */
    private void add(int code) {
        pending |= (long) (code >>> COUNT_BITS) << pendingBits;
        pendingBits += code & COUNT_MASK;
    }

    private void put(int code) {
        add(code);
        LONGS.set(out, at, pending);
        at += pendingBits >> 3;
        pending >>>= pendingBits & -Byte.SIZE;
        pendingBits &= 7;
    }

    private static int code(int bits, int count) {
        return bits << COUNT_BITS | count;
    }

    private static int joined(int first, int second) {
        return first + code(second >>> COUNT_BITS << (first & COUNT_MASK), second & COUNT_MASK);
    }

    private static int[] symbolBits() {
        int[] bits = new int[286];
        Arrays.fill(bits, LONGEST_CODE_BITS);
        Arrays.fill(bits, '0', '9' + 1, 4);
        Arrays.fill(bits, 'a', 'z' + 1, 10);
        Arrays.fill(bits, END_OF_BLOCK + 1, END_OF_BLOCK + 21, 7);
        "\".}".chars().forEach(common -> bits[common] = 5);
        ":Z-,".chars().forEach(common -> bits[common] = 7);
        // A code must leave no pattern unused.
        int unused = (1 << LONGEST_CODE_BITS)
                - Arrays.stream(bits).map(n -> 1 << (LONGEST_CODE_BITS - n)).sum();
        for (int symbol = ' '; unused > 0; symbol++) {
            if (bits[symbol] == LONGEST_CODE_BITS) {
                bits[symbol]--;
                unused--;
            }
        }
        return bits;
    }

    /** The shortest are for 25 to 256 bytes, which is about a row. */
    private static int[] distanceBits() {
        int[] bits = new int[30];
        Arrays.setAll(bits, symbol -> symbol >= 9 && symbol < 16 ? 3 : symbol >= 7 && symbol < 23 ? 7 : 8);
        return bits;
    }

    /** Section 3.2.2. */
    private static int[] canonical(int[] bits) {
        int[] codes = new int[bits.length];
        int next = 0;
        for (int count = 1; count <= LONGEST_CODE_BITS; count++, next <<= 1) {
            for (int symbol = 0; symbol < bits.length; symbol++) {
                if (bits[symbol] == count) {
                    codes[symbol] = code(Integer.reverse(next++) >>> (Integer.SIZE - count), count);
                }
            }
        }
        return codes;
    }

    /** Section 3.2.5: each length's symbol, with its extra bits. */
    private static int[] matchCodes() {
        int[] codes = new int[LONGEST_MATCH + 1];
        for (int length = LEAST_MATCH; length <= LONGEST_MATCH; length++) {
            int over = length - LEAST_MATCH;
            int extraBits = 29 - Integer.numberOfLeadingZeros(over | 4);
            int symbol = END_OF_BLOCK + 1 + 4 * extraBits + (over >> extraBits);
            codes[length] = joined(SYMBOLS[symbol], code(over & ((1 << extraBits) - 1), extraBits));
        }
        return codes;
    }

    private static int[] pairCodes() {
        int[] codes = new int[1 << 16];
        Arrays.setAll(codes, pair -> joined(literal(pair & 0xFF), literal(pair >> 8)));
        return codes;
    }

    private static int literal(int value) {
        return value == 0 ? 0 : SYMBOLS[value];
    }

    /** Section 3.2.7. The lengths from 1 to 15, and "repeat", each take four bits. */
    private static int[] header() {
        int[] lengthBits = new int[19];
        Arrays.fill(lengthBits, 1, 17, 4);
        int[] lengthCodes = canonical(lengthBits);
        IntStream.Builder codes = IntStream.builder();
        codes.add(code(SYMBOL_BITS.length - 257, 5))
                .add(code(DISTANCE_BITS.length - 1, 5))
                .add(code(19 - 4, 4));
        IntStream.of(16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15)
                .forEach(symbol -> codes.add(code(lengthBits[symbol], 3)));
        int[] all = IntStream.concat(Arrays.stream(SYMBOL_BITS), Arrays.stream(DISTANCE_BITS))
                .toArray();
        for (int i = 0; i < all.length; ) {
            int repeats = 0;
            while (i > 0 && repeats < 6 && i + repeats < all.length && all[i + repeats] == all[i - 1]) {
                repeats++;
            }
            codes.add(repeats >= 3 ? joined(lengthCodes[16], code(repeats - 3, 2)) : lengthCodes[all[i]]);
            i += repeats >= 3 ? repeats : 1;
        }
        return codes.build().toArray();
    }
}
