package org.harbinger.core.search;

import org.harbinger.api.Range;
import org.harbinger.api.ValueEstimate;
import org.jspecify.annotations.Nullable;

/** What the forecasts know. */
public interface Odds {
    /** The chance that each of some slots is in a range at a time, or NaN where there is no evidence. */
    void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out);

    /** The same where each slot has a range of its own. That of {@code slots[from]} is the first. A slot that has none gets NaN. */
    default void ownProbabilities(
            int[] slots, int from, int to, @Nullable Range[] ranges, ForecastTime time, float[] out) {
        for (int i = from; i < to; i++) {
            Range range = ranges[i - from];
            if (range == null) {
                out[i] = Float.NaN;
            } else {
                probabilities(slots, i, i + 1, range, time, out);
            }
        }
    }

    /**
     * When the newest reading was taken, history included, or {@link Long#MIN_VALUE}. Where the table has a date for a sensor's evidence,
     * this is that date, unless the sensor has one of the flags {@link EvidenceAge#REDATED}.
     */
    long lastReadMillis(int slot);

    boolean isStuck(int slot);

    /** Whether a sensor's silence is evidence, in which case its kind's limit on the age of evidence does not bind it. */
    default boolean silenceCounts(int slot, long nowMillis) {
        return false;
    }

    /** What a sensor is likely to read at a time, or null where there is no evidence. */
    default @Nullable ValueEstimate values(int slot, ForecastTime time) {
        return null;
    }
}
