package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;

/** Writes the latitudes, or the longitudes, that share a <em>stem</em>: their sign, whole degrees and tenths. Nearly all neighbours do. */
final class Degrees {
    private static final long TENTH = 100_000_000;

    private final byte[] text = new byte[Literal.MOST_BYTES];
    private double toBillionths;
    private long stemBillionths = -TENTH;
    private long stem;
    private int stemBytes;

    /** Takes the stem of a coordinate. */
    void centreOn(double degrees) {
        long rest = rest(degrees);
        if ((rest < 0 || rest >= TENTH) && Math.abs(degrees) <= 180) {
            toBillionths = Math.copySign(1e9, degrees);
            stemBillionths = (long) Math.rint(degrees * toBillionths) / TENTH * TENTH;
            // With a one in its last place, a number has all eight digits after the stem.
            stemBytes = JsonText.ninePlaces(text, 0, (stemBillionths + 1) * (toBillionths < 0 ? -1 : 1)) - Long.BYTES;
            stem = (long) LONGS.get(text, 0);
        }
    }

    /** The stem's text in its first {@link #stemBytes}, and a word that differs for each stem. */
    long stem() {
        return stem;
    }

    int stemBytes() {
        return stemBytes;
    }

    /** The billionths after the stem, which are eight digits if the coordinate has this stem. */
    long rest(double degrees) {
        return JsonText.nearest(degrees * toBillionths) - stemBillionths;
    }

    /** Writes the stem and the digits of a {@link #rest} that is not zero. */
    int write(byte[] out, int at, long digits) {
        LONGS.set(out, at, stem);
        return JsonText.fraction(out, at + stemBytes, digits, JsonText.ZEROS);
    }
}
