package org.harbinger.core.forecast;

/**
 * When a sensor's cached {@link ChanceLine}s apply. It packs into the low {@link #BITS} of a word, the <em>header</em> of those lines.
 *
 * @param startMillis when they were made
 * @param straightSeconds their span, less the {@link Horizon}'s width; from 1 to 255
 * @param lifeSeconds for how long after their start they may be used, which is no longer than that
 */
record Timing(long startMillis, int straightSeconds, int lifeSeconds) {
    static final int BITS = 42;

    private static final int CLOCK_MASK = (1 << 26) - 1;
    private static final int LIFE_AT = 26;
    private static final int STRAIGHT_AT = 34;

    /** A header keeps only the second of the start, so the rest is taken from the present. */
    static Timing of(long header, long nowMillis) {
        return new Timing(nowMillis - 1000L * elapsed(header, secondOf(nowMillis)), straightOf(header), lifeOf(header));
    }

    long header() {
        return secondOf(startMillis) | (long) lifeSeconds << LIFE_AT | (long) straightSeconds << STRAIGHT_AT;
    }

    int elapsedSeconds(long nowMillis) {
        return (int) ((nowMillis - startMillis) / 1000);
    }

    boolean covers(long nowMillis) {
        return elapsedSeconds(nowMillis) < lifeSeconds;
    }

    Timing lasting(int seconds) {
        return new Timing(startMillis, straightSeconds, seconds);
    }

    // A look-up reads a header with these, and makes no object.

    static int secondOf(long timeMillis) {
        return (int) Math.floorDiv(timeMillis, 1000) & CLOCK_MASK;
    }

    /** It is huge if the clock has gone back. */
    static int elapsed(long header, int second) {
        return (second - (int) header) & CLOCK_MASK;
    }

    static int lifeOf(long header) {
        return (int) (header >>> LIFE_AT) & 0xFF;
    }

    /** 0 in a header that holds no timing. */
    static int straightOf(long header) {
        return (int) (header >>> STRAIGHT_AT) & 0xFF;
    }
}
