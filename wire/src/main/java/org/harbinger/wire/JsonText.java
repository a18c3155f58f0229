package org.harbinger.wire;

import static org.harbinger.wire.Bytes.INTS;
import static org.harbinger.wire.Bytes.LONGS;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;

/**
 * Writes JSON values straight into an array, without allocating. Only answers use it: they hold millions of numbers
 * a second, and journal/http-and-formats.md has what a general-purpose generator costs.
 *
 * <p>Each method writes at a position and returns the next, which so stays in a register for a whole row. Text is
 * stored a word at a time and cut by arithmetic, since a branch on a number's length is mispredicted. The caller
 * reserves the room, and {@link Literal#MOST_BYTES} to spare.
 */
final class JsonText {
    /** The most bytes that one byte of a string can become. */
    static final int MAX_ESCAPE_BYTES = 6;

    private static final int FOUR_DIGITS = 10_000;
    private static final int EIGHT_DIGITS = 100_000_000;
    private static final int BILLION = 1_000_000_000;
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final long LAST_MILLI_OF_9999 = 253_402_300_799_999L;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    // Forms for eight digits, which fill the places of the zeros.
    static final long ZEROS = Literal.of("00000000").first();
    private static final long CHANCE = Literal.of("0.0000").first();
    private static final long TWO_PLACES = Literal.of("0000.00").first();
    private static final long CLOCK = Literal.of("00:00:00").first();
    private static final long MILLIS = Literal.of(".000Z\"").first();

    /** The four digits of each number, one in each byte, the first lowest. */
    private static final int[] DIGITS = new int[FOUR_DIGITS];

    /** Each minute of a day, as the start of a {@link #CLOCK}. */
    private static final long[] MINUTES = new long[24 * 60];

    static {
        Arrays.setAll(DIGITS, n -> n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24);
        Arrays.setAll(MINUTES, n -> twoDigits(n / 60) | twoDigits(n % 60) << 24 | CLOCK);
    }

    private record Day(long startMillis, Literal text) {
        static Day of(long unixMillis) {
            long day = unixMillis / MILLIS_PER_DAY;
            return new Day(day * MILLIS_PER_DAY, Literal.of("\"" + LocalDate.ofEpochDay(day) + "T"));
        }
    }

    /** Nearly every time is today's. A thread that sees an older value only makes a new one. */
    private static Day lastDay = Day.of(0);

    private JsonText() {}

    static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    static int character(byte[] out, int at, char ascii) {
        out[at] = (byte) ascii;
        return at + 1;
    }

    static int raw(byte[] out, int at, byte[] text) {
        System.arraycopy(text, 0, out, at, text.length);
        return at + text.length;
    }

    /** Writes what stands between a string's quotes. */
    static int escaped(byte[] out, int at, byte[] utf8, int from, int to) {
        int length = to - from;
        if (length < Integer.BYTES || length > Long.BYTES) {
            System.arraycopy(utf8, from, out, at, length);
            return isPlain(utf8, from, to) ? at + length : escapeEach(out, at, utf8, from, to);
        }
        // Two halves that may overlap, so that every length takes the same path.
        long first = Integer.toUnsignedLong((int) INTS.get(utf8, from));
        long last = Integer.toUnsignedLong((int) INTS.get(utf8, to - Integer.BYTES));
        if (!isPlain(first | last << Integer.SIZE)) {
            return escapeEach(out, at, utf8, from, to);
        }
        LONGS.set(out, at, first | last << ((length - Integer.BYTES) * Byte.SIZE));
        return at + length;
    }

    private static boolean isPlain(byte[] utf8, int from, int to) {
        int lastWord = to - Long.BYTES;
        for (int at = from; at < lastWord; at += Long.BYTES) {
            if (!isPlain((long) LONGS.get(utf8, at))) {
                return false;
            }
        }
        return lastWord >= from && isPlain((long) LONGS.get(utf8, lastWord));
    }

    /** Whether no byte is a control character, a quote or a backslash. Each subtraction borrows if one is. */
    private static boolean isPlain(long word) {
        long borrows = (word - ' ' * EACH_BYTE)
                | ((word ^ '"' * EACH_BYTE) - EACH_BYTE)
                | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE);
        return (borrows & ~word & EACH_BYTE << 7) == 0;
    }

    private static int escapeEach(byte[] out, int start, byte[] utf8, int from, int to) {
        int at = start;
        for (int i = from; i < to; i++) {
            byte b = utf8[i];
            if ((b & 0xE0) == 0) {
                at = raw(out, at, ascii("\\u%04x".formatted(b)));
                continue;
            }
            if (b == '"' || b == '\\') {
                out[at++] = '\\';
            }
            out[at++] = b;
        }
        return at;
    }

    /** Any long but the lowest. */
    static int integer(byte[] out, int at, long value) {
        return value >= 0 ? natural(out, at, value) : longNatural(out, character(out, at, '-'), -value);
    }

    private static int sign(byte[] out, int at, long value) {
        out[at] = '-';
        return at + (int) (value >>> 63);
    }

    private static int natural(byte[] out, int at, long value) {
        if (value >= FOUR_DIGITS) {
            return longNatural(out, at, value);
        }
        int digits = DIGITS[(int) value];
        int leadingZeroBits = leadingZeroBits(digits);
        INTS.set(out, at, (digits | (int) ZEROS) >>> leadingZeroBits);
        return at + Integer.BYTES - (leadingZeroBits >> 3);
    }

    private static int longNatural(byte[] out, int start, long value) {
        if (value < FOUR_DIGITS) {
            return natural(out, start, value);
        }
        int at = natural(out, start, value / FOUR_DIGITS);
        INTS.set(out, at, DIGITS[(int) (value % FOUR_DIGITS)] | (int) ZEROS);
        return at + Integer.BYTES;
    }

    /** Writes {@code scaled} over ten thousand, with no trailing zeros. */
    static int fourPlaces(byte[] out, int start, long scaled) {
        long whole = Math.abs(scaled) / FOUR_DIGITS;
        int at = natural(out, sign(out, start, scaled), whole);
        long afterPoint = (long) DIGITS[(int) (Math.abs(scaled) - whole * FOUR_DIGITS)] << Byte.SIZE;
        LONGS.set(out, at, afterPoint | ZEROS << Byte.SIZE | '.');
        return at + usedBytes(afterPoint);
    }

    /** Writes {@code scaled} over a billion, with no trailing zeros. */
    static int ninePlaces(byte[] out, int start, long scaled) {
        long whole = Math.abs(scaled) / BILLION;
        int at = natural(out, sign(out, start, scaled), whole);
        int billionths = (int) (Math.abs(scaled) - whole * BILLION);
        if (billionths == 0) {
            return at;
        }
        int tenths = billionths / EIGHT_DIGITS;
        int rest = billionths - tenths * EIGHT_DIGITS;
        long digits = eightDigits(rest);
        INTS.set(out, at, '.' | ('0' + tenths) << Byte.SIZE);
        LONGS.set(out, at + 2, digits | ZEROS);
        return at + 2 + usedBytes(digits);
    }

    /** The digits of a number under a hundred million, one in each byte, the first lowest. */
    static long eightDigits(int value) {
        int high = (int) ((value * 3_518_437_209L) >>> 45); // Over ten thousand, with no test of the sign.
        return DIGITS[high] | (long) DIGITS[value - high * FOUR_DIGITS] << Integer.SIZE;
    }

    /** Writes ten thousandths from 0 to 1. */
    static int chance(byte[] out, int at, int scaled) {
        if (scaled <= 0 || scaled >= FOUR_DIGITS) {
            return fourPlaces(out, at, scaled);
        }
        long digits = (long) DIGITS[scaled] << 16;
        LONGS.set(out, at, digits | CHANCE);
        return at + usedBytes(digits);
    }

    /** Writes hundredths. Up to 9999.99 they are one word. */
    static int twoPlaces(byte[] out, int at, long scaled) {
        if (scaled < 0 || scaled >= 100 * FOUR_DIGITS) {
            return fourPlaces(out, at, 100 * scaled);
        }
        int whole = (int) ((scaled * 1_374_389_535L) >>> 37);
        int digits = DIGITS[whole];
        long afterPoint = twoDigits((int) scaled - 100 * whole) << Byte.SIZE;
        int leadingZeroBits = leadingZeroBits(digits);
        LONGS.set(out, at, (digits | afterPoint << Integer.SIZE | TWO_PLACES) >>> leadingZeroBits);
        return at + Integer.BYTES - (leadingZeroBits >> 3) + usedBytes(afterPoint);
    }

    /** Of four digits. The last is never one. */
    private static int leadingZeroBits(int digits) {
        return Integer.numberOfTrailingZeros(digits | 1 << 24) & -Byte.SIZE;
    }

    /** How many bytes there are up to the last that is not zero. */
    static int usedBytes(long word) {
        return Long.BYTES - (Long.numberOfLeadingZeros(word) >> 3);
    }

    /** Writes a finite double so that it parses back to the same value. */
    static int exact(byte[] out, int at, double value) {
        // Dividing two exact integers rounds as a parser does, so this test proves the round trip.
        double scaled = Math.rint(value * 1e4);
        return Math.abs(value) < 1e11 && scaled / 1e4 == value
                ? fourPlaces(out, at, (long) scaled)
                : raw(out, at, ascii(Double.toString(value)));
    }

    /** Writes an RFC 3339 time in UTC, to the millisecond, with its quotes. */
    static int time(byte[] out, int start, long unixMillis) {
        long millis = unixMillis;
        Day day = lastDay;
        if (millis < day.startMillis || millis >= day.startMillis + MILLIS_PER_DAY) {
            millis = Math.max(0, Math.min(unixMillis, LAST_MILLI_OF_9999));
            day = Day.of(millis);
            lastDay = day;
        }
        int ofDay = (int) (millis - day.startMillis);
        int seconds = ofDay / 1000;
        int minutes = ofDay / 60_000;
        int at = day.text.write(out, start);
        LONGS.set(out, at, MINUTES[minutes] | twoDigits(seconds - minutes * 60) << 48);
        LONGS.set(out, at + Long.BYTES, DIGITS[ofDay - seconds * 1000] | MILLIS);
        return at + "00:00:00.000Z\"".length();
    }

    private static long twoDigits(int value) {
        return (long) DIGITS[value] >>> 16;
    }
}
