package org.harbinger.core.forecast.neighbours;

import org.harbinger.core.forecast.model.Maths;

/**
 * What no hypothesis foresees. Near a move, a sensor may be reached before any reading shows it, or be let go, or follow in a
 * way of its own. So a small part of its forecast is that it has gone about as far as the move, in either direction.
 *
 * @param nearness from 0 to 1, the greatest disturbance of any district, lessened by its distance
 * @param distance how far that district has moved, on the {@link Scale}
 */
record Hedge(float nearness, float distance) {
    static final Hedge NONE = new Hedge(0, 0);

    /** About the chance that a move is undone in the time that readings take to show it. */
    private static final float CHANCE = 0.01f;

    /** From this {@link Scale#unrest} on, readings jitter enough to revise a true move away, and up to half of a forecast is hedged. */
    private static final float JITTERY_UNREST = 1.8f;

    /** A reading younger than this has shown most of what the district has not. */
    private static final float UNSEEN_MILLIS = 30_000;

    /** Blends it into the chance that a sensor has gone at least {@code needed} since a reading of that age. */
    float blend(float chance, float needed, long ageMillis, float unrest) {
        float sizes = Maths.limit(needed / distance, 1e6f);
        float hedged = 0.5f - 0.5f * sizes / Maths.sqrt(1 + sizes * sizes);
        // Absurd readings can make the unrest NaN.
        float share = CHANCE + (unrest > JITTERY_UNREST ? Math.min(unrest - JITTERY_UNREST, 0.5f) : 0);
        return chance + share * nearness * Math.min(1, ageMillis / UNSEEN_MILLIS) * (hedged - chance);
    }
}
