package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;

/**
 * Writes one answer's latitudes, or its longitudes, each after a key. Nearly all share their whole degrees and tenths with
 * the one before, so that much of the text is kept.
 */
final class Degrees {
    private static final long TENTH = 100_000_000;

    private final Literal key;

    // The stem is the key and the number up to its tenths.
    private double sign;
    private long stemBillionths;
    private long stemStart;
    private long stemEnd;
    private int stemBytes;

    /** The key has up to eight bytes. */
    Degrees(Literal key) {
        this.key = key;
    }

    int write(byte[] out, int at, double degrees) {
        long rest = (long) Math.rint(degrees * sign) - stemBillionths;
        if (rest <= 0 || rest >= TENTH) {
            return writeWhole(out, at, degrees);
        }
        long digits = JsonText.eightDigits((int) rest);
        LONGS.set(out, at, stemStart);
        LONGS.set(out, at + Long.BYTES, stemEnd);
        LONGS.set(out, at + stemBytes, digits | JsonText.ZEROS);
        return at + stemBytes + JsonText.usedBytes(digits);
    }

    private int writeWhole(byte[] out, int at, double degrees) {
        long billionths = (long) Math.rint(degrees * 1e9);
        int end = JsonText.ninePlaces(out, key.write(out, at), billionths);
        long rest = Math.abs(billionths % TENTH);
        if (rest > 0 && Math.abs(degrees) <= 180) {
            sign = Math.copySign(1e9, degrees);
            stemBillionths = Math.abs(billionths) - rest;
            stemStart = (long) LONGS.get(out, at);
            stemEnd = (long) LONGS.get(out, at + Long.BYTES);
            stemBytes = end - at - JsonText.usedBytes(JsonText.eightDigits((int) rest));
        }
        return end;
    }
}
