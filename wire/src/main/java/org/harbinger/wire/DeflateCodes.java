package org.harbinger.wire;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The one Huffman code (RFC 1951) of all answers in JSON. What is left of those after their matches is mostly digits, so each digit has
 * four bits. A <em>code</em> is its bits, the first lowest, above five that say how many there are.
 */
final class DeflateCodes {
    static final int END_OF_BLOCK = 256;
    static final int LEAST_MATCH = 3;
    static final int LONGEST_MATCH = 256;
    static final int WINDOW_BYTES = 32_768;
    static final int LONGEST_CODE_BITS = 12;
    static final int DIGIT_BITS = 4;

    /** A row or two. The code of a shorter distance is in {@link #NEAR_DISTANCES}, and has at most 14 bits. */
    static final int NEAR_BYTES = 512;

    private static final int COUNT_BITS = 5;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private static final int[] SYMBOL_BITS = symbolBits();
    private static final int[] DISTANCE_BITS = distanceBits();
    private static final int[] DISTANCES = canonical(DISTANCE_BITS);

    static final int[] SYMBOLS = canonical(SYMBOL_BITS);
    /** By length. */
    static final int[] MATCHES = matchCodes();

    static final int[] NEAR_DISTANCES = IntStream.range(0, NEAR_BYTES)
            .map(bytes -> distance(Math.max(1, bytes)))
            .toArray();
    /** The codes of every two bytes, of which a few hundred are ever used. A zero byte has none. */
    static final int[] PAIRS = pairCodes();

    /** What follows a block's first three bits. */
    static final int[] HEADER = header();

    private DeflateCodes() {}

    static long bits(int code) {
        return Integer.toUnsignedLong(code) >>> COUNT_BITS;
    }

    static int count(int code) {
        return code & COUNT_MASK;
    }

    /** Section 3.2.5: a distance's symbol, with its extra bits. */
    static int distance(int bytes) {
        int back = bytes - 1;
        int extraBits = 30 - Integer.numberOfLeadingZeros(back | 2);
        return joined(DISTANCES[2 * extraBits + (back >> extraBits)], code(back & ((1 << extraBits) - 1), extraBits));
    }

    // The digits have the shortest codes, so each one's code is its own four bits in reverse. These two steps turn a
    // word of RowDigits
    // into the codes of its eight digits.

    static long reverseDigits(long digits) {
        long halves = (digits & 3 * EACH_BYTE) << 2 | (digits >>> 2 & 3 * EACH_BYTE);
        return (halves & 5 * EACH_BYTE) << 1 | (halves >>> 1 & 5 * EACH_BYTE);
    }

    static long packDigits(long reversed) {
        long pairs = (reversed | reversed >>> 4) & 0x00FF_00FF_00FF_00FFL;
        long fours = (pairs | pairs >>> 8) & 0x0000_FFFF_0000_FFFFL;
        return (fours | fours >>> 16) & 0xFFFF_FFFFL;
    }

    static int code(int bits, int count) {
        return bits << COUNT_BITS | count;
    }

    static int joined(int first, int second) {
        return first + code(second >>> COUNT_BITS << (first & COUNT_MASK), second & COUNT_MASK);
    }

    private static int[] symbolBits() {
        int[] bits = new int[286];
        Arrays.fill(bits, LONGEST_CODE_BITS);
        Arrays.fill(bits, '0', '9' + 1, DIGIT_BITS);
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
