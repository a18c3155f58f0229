package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Writes JSON values straight into {@link Bytes}, without allocating. Only answers use it: they hold millions of numbers
 * a second, and journal/http-and-formats.md has what a general-purpose generator costs. The caller reserves the room.
 */
final class JsonText {
    /** The most bytes that one byte of a string can become. */
    static final int MAX_ESCAPE_BYTES = 6;

    static final byte[] NULL = ascii("null");

    private static final long[] POWERS_OF_TEN = new long[19];
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final long LAST_MILLI_OF_9999 = 253_402_300_799_999L;

    static {
        for (int i = 0; i < POWERS_OF_TEN.length; i++) {
            POWERS_OF_TEN[i] = Math.powExact(10L, i);
        }
    }

    private JsonText() {}

    static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    static void string(Bytes out, byte[] utf8) {
        out.putByte('"');
        for (byte b : utf8) {
            if (b == '"' || b == '\\') {
                out.putByte('\\');
            } else if (b >= 0 && b < ' ') {
                out.put(ascii("\\u%04x".formatted(b)));
                continue;
            }
            out.putByte(b);
        }
        out.putByte('"');
    }

    /** Any long but the lowest. */
    static void integer(Bytes out, long value) {
        if (value < 0) {
            out.putByte('-');
        }
        long magnitude = Math.abs(value);
        int width = 1;
        while (width < POWERS_OF_TEN.length && magnitude >= POWERS_OF_TEN[width]) {
            width++;
        }
        digits(out, magnitude, width);
    }

    /** Writes {@code scaled / 10^places}, with no trailing zeros. */
    static void decimal(Bytes out, long scaled, int places) {
        if (scaled < 0) {
            out.putByte('-');
        }
        long whole = Math.abs(scaled) / POWERS_OF_TEN[places];
        long fraction = Math.abs(scaled) - whole * POWERS_OF_TEN[places];
        integer(out, whole);
        if (fraction != 0) {
            out.putByte('.');
            digits(out, fraction, places);
            while (out.array()[out.size() - 1] == '0') {
                out.truncate(out.size() - 1);
            }
        }
    }

    /** Writes a finite double so that it parses back to the same value. */
    static void exact(Bytes out, double value) {
        // Dividing two exact integers rounds as a parser does, so this test proves the round trip.
        long scaled = (long) Math.rint(value * 1e4);
        if (Math.abs(value) < 1e11 && scaled / 1e4 == value) {
            decimal(out, scaled, 4);
        } else {
            out.put(ascii(Double.toString(value)));
        }
    }

    /** Writes an RFC 3339 time in UTC, to the millisecond. */
    static void time(Bytes out, long unixMillis) {
        long millis = Math.clamp(unixMillis, 0, LAST_MILLI_OF_9999);
        LocalDate date = LocalDate.ofEpochDay(millis / MILLIS_PER_DAY);
        int ofDay = (int) (millis % MILLIS_PER_DAY);
        field(out, '"', date.getYear(), 4);
        field(out, '-', date.getMonthValue(), 2);
        field(out, '-', date.getDayOfMonth(), 2);
        field(out, 'T', ofDay / 3_600_000, 2);
        field(out, ':', ofDay / 60_000 % 60, 2);
        field(out, ':', ofDay / 1000 % 60, 2);
        field(out, '.', ofDay % 1000, 3);
        out.putByte('Z');
        out.putByte('"');
    }

    private static void field(Bytes out, char before, int value, int width) {
        out.putByte(before);
        digits(out, value, width);
    }

    private static void digits(Bytes out, long value, int width) {
        int start = out.skip(width);
        byte[] array = out.array();
        long rest = value;
        for (int at = start + width - 1; at >= start; at--) {
            long tens = rest / 10;
            array[at] = (byte) ('0' + rest - tens * 10);
            rest = tens;
        }
    }
}
