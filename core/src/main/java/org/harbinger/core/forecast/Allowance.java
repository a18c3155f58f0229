package org.harbinger.core.forecast;

/**
 * How much of a reading's surprise is put down to the ordinary weather that sensors share.
 *
 * <p>Votes for a front multiply as if each sensor erred by itself. Over minutes that is nearly so. Over an hour many
 * drift the same way, and enough mild surprises would add up to any certainty. So the longer the gap between two
 * readings, the further the second must be from its forecast to count for as much. Counts get no allowance: their own
 * movement far outweighs what they share.
 */
enum Allowance {
    /** In a confirmed storm, where a vote only says when. */
    NONE(1, 1),
    DISTRICT(2, 1.25f),
    /** A shard adds up thousands of votes, so a slight shared error would decide its tally. */
    SHARD(3, 1.5f);

    /** An allowance starts at the first of these gaps, and is whole at the second. */
    private static final long SHORT_GAP_MILLIS = Onset.WINDOW_MILLIS;

    private static final long LONG_GAP_MILLIS = SHORT_GAP_MILLIS + 1_500_000;

    private final float tailFactor;
    private final float oddsFactor;

    Allowance(float tailFactor, float oddsFactor) {
        this.tailFactor = tailFactor;
        this.oddsFactor = oddsFactor;
    }

    /** How many times as far into the tail a continuous value must lie. */
    float tailFactor(long gapMillis) {
        return after(gapMillis, tailFactor);
    }

    /** How many times the forecast's odds of a state calm is granted. */
    float oddsFactor(long gapMillis) {
        return after(gapMillis, oddsFactor);
    }

    private static float after(long gapMillis, float whole) {
        float share = (float) (gapMillis - SHORT_GAP_MILLIS) / (LONG_GAP_MILLIS - SHORT_GAP_MILLIS);
        return 1 + (whole - 1) * Math.clamp(share, 0, 1);
    }
}
