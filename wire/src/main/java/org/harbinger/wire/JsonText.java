package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Writes JSON values straight into {@link Bytes}, without allocating. Only answers use it: they hold millions of numbers
 * a second, and journal/http-and-formats.md has what a general-purpose generator costs. The caller reserves the room,
 * and {@link Literal#MOST_BYTES} to spare.
 */
final class JsonText {
    /** The most bytes that one byte of a string can become. */
    static final int MAX_ESCAPE_BYTES = 6;

    static final byte[] NULL = ascii("null");

    private static final int EIGHT_DIGITS = 100_000_000;
    private static final int BILLION = 1_000_000_000;
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final long LAST_MILLI_OF_9999 = 253_402_300_799_999L;

    // Forms for eight digits, which fill the places of the zeros.
    private static final long ZEROS = Literal.of("00000000").first();
    private static final long CLOCK = Literal.of("00:00:00").first();
    private static final long MILLIS = Literal.of(".000Z\"").first();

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

    static void string(Bytes out, byte[] utf8) {
        out.putByte('"');
        if (isPlain(utf8)) {
            out.put(utf8);
        } else {
            escape(out, utf8);
        }
        out.putByte('"');
    }

    private static boolean isPlain(byte[] utf8) {
        for (byte b : utf8) {
            if (b == '"' || b == '\\' || isControl(b)) {
                return false;
            }
        }
        return true;
    }

    private static void escape(Bytes out, byte[] utf8) {
        for (byte b : utf8) {
            if (isControl(b)) {
                out.put(ascii("\\u%04x".formatted(b)));
                continue;
            }
            if (b == '"' || b == '\\') {
                out.putByte('\\');
            }
            out.putByte(b);
        }
    }

    private static boolean isControl(byte b) {
        return (b & 0xE0) == 0;
    }

    /** Any long but the lowest. */
    static void integer(Bytes out, long value) {
        if (value < 0) {
            out.putByte('-');
        }
        natural(out, Math.abs(value));
    }

    private static void natural(Bytes out, long value) {
        if (value < 10) {
            out.putByte('0' + (int) value);
        } else if (value < EIGHT_DIGITS) {
            long digits = eightDigits((int) value);
            int leadingZeros = Long.numberOfTrailingZeros(digits) / Byte.SIZE;
            out.putFirst((digits | ZEROS) >>> (leadingZeros * Byte.SIZE), Long.BYTES - leadingZeros);
        } else {
            natural(out, value / EIGHT_DIGITS);
            out.putLong(eightDigits((int) (value % EIGHT_DIGITS)) | ZEROS);
        }
    }

    /** Writes {@code scaled / unit}, with no trailing zeros. {@code unit} is a power of ten, at most a billion. */
    static void decimal(Bytes out, long scaled, int unit) {
        if (scaled < 0) {
            out.putByte('-');
        }
        long whole = Math.abs(scaled) / unit;
        natural(out, whole);
        int billionths = (int) (Math.abs(scaled) - whole * unit) * (BILLION / unit);
        if (billionths != 0) {
            out.putFirst('.' | ('0' + billionths / EIGHT_DIGITS) << Byte.SIZE, 2);
            long digits = eightDigits(billionths % EIGHT_DIGITS);
            out.putFirst(digits | ZEROS, Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE);
        }
    }

    /**
     * The digits of a number, one in each byte, the first lowest. It is split in halves, then both in quarters and all
     * four in eighths at once, each by a multiplication that divides exactly in that range.
     */
    private static long eightDigits(int value) {
        long halves = value / 10_000 | (long) (value % 10_000) << 32;
        long hundreds = ((halves * 10_486) >>> 20) & 0x7F_0000_007FL;
        long quarters = hundreds | (halves - hundreds * 100) << 16;
        long tens = ((quarters * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (quarters - tens * 10) << 8;
    }

    /** Writes a finite double so that it parses back to the same value. */
    static void exact(Bytes out, double value) {
        // Dividing two exact integers rounds as a parser does, so this test proves the round trip.
        long scaled = (long) Math.rint(value * 1e4);
        if (Math.abs(value) < 1e11 && scaled / 1e4 == value) {
            decimal(out, scaled, 10_000);
        } else {
            out.put(ascii(Double.toString(value)));
        }
    }

    /** Writes an RFC 3339 time in UTC, to the millisecond. */
    static void time(Bytes out, long unixMillis) {
        long millis = Math.clamp(unixMillis, 0, LAST_MILLI_OF_9999);
        Day day = lastDay;
        if (millis < day.startMillis || millis >= day.startMillis + MILLIS_PER_DAY) {
            day = Day.of(millis);
            lastDay = day;
        }
        int ofDay = (int) (millis - day.startMillis);
        day.text.writeTo(out);
        out.putLong(
                eightDigits(ofDay / 3_600_000 * 1_000_000 + ofDay / 60_000 % 60 * 1000 + ofDay / 1000 % 60) | CLOCK);
        out.putFirst(eightDigits(ofDay % 1000 * 10_000) | MILLIS, 6);
    }
}
