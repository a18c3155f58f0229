package org.harbinger.core.forecast;

import org.harbinger.core.search.ForecastTime;

/**
 * The {@link ChanceLine}s that a {@link LineTable} has found for some sensors, on their way to becoming chances. Each step is a short loop
 * with no branch. Each thread has one batch, and uses it for all its look-ups.
 */
final class LineBatch {
    static final int ROOM = 256;

    private static final ThreadLocal<LineBatch> OWN = ThreadLocal.withInitial(LineBatch::new);

    /** Each sensor's {@link Timing}, or 0 if its lines cannot be used. */
    final long[] headers = new long[ROOM];

    /** For the range's first edge. */
    final int[] lines = new int[ROOM];

    /** For its last, if that is another. */
    final int[] upperLines = new int[ROOM];

    private final float[] results = new float[ROOM];

    private LineBatch() {}

    static LineBatch take() {
        return OWN.get();
    }

    /** Sets {@code out}, from an index on, to the chance of each sensor. That is NaN if its lines cannot be used, or have run out. */
    void giveChances(int count, Edges asked, Horizon horizon, ForecastTime time, float[] out, int from) {
        findAlong(count, Timing.secondOf(time.nowMillis()), horizon.offsetSeconds(time), horizon.widthSeconds());
        float[] all = results;
        if (asked.last() == asked.first()) {
            for (int n = 0; n < count; n++) {
                all[n] = ChanceLine.chance(lines[n], all[n]);
            }
        } else {
            for (int n = 0; n < count; n++) {
                all[n] = ChanceLine.chance(lines[n], all[n]) - ChanceLine.chance(upperLines[n], all[n]);
            }
        }
        float base = asked.hasLow() ? 0 : 1;
        float sign = asked.hasLow() ? 1 : -1;
        for (int n = 0; n < count; n++) {
            all[n] = Math.min(Math.max(base + sign * all[n], Doubt.LEAST), 1 - Doubt.LEAST);
        }
        System.arraycopy(all, 0, out, from, count);
    }

    /** Sets each result to how far along its lines the time asked about lies, or to NaN. */
    private void findAlong(int count, int second, int offsetSeconds, int widthSeconds) {
        for (int n = 0; n < count; n++) {
            long header = headers[n];
            int elapsed = Timing.elapsed(header, second);
            int runOut = (Timing.lifeOf(header) - 1 - elapsed) >> 31;
            float along = (float) (elapsed + offsetSeconds) / (Timing.straightOf(header) + widthSeconds);
            results[n] = Float.intBitsToFloat(Float.floatToRawIntBits(along) | runOut);
        }
    }
}
