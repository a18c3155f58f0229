package org.harbinger.core.forecast;

import org.harbinger.core.forecast.model.Maths;

/** A chance as one of about 4,000 levels, which are evenly spaced in its log odds. A small risk thus keeps its precision. */
final class LogOdds {
    static final int BITS = 12;
    /** The level of one half. */
    static final int EVEN = 2040;

    static final int CERTAIN = 2 * EVEN;
    /** The ends lie at log odds of ten, which is beyond {@link Doubt#LEAST}. */
    static final float LEVELS_PER_UNIT = EVEN / 10f;

    private static final float[] CHANCES = new float[1 << BITS];

    static {
        for (int level = 1; level < CHANCES.length; level++) {
            CHANCES[level] = level < CERTAIN ? Maths.sigmoid((level - EVEN) / LEVELS_PER_UNIT) : 1;
        }
    }

    private LogOdds() {}

    static int level(float chance) {
        return EVEN + Math.round(Maths.limit(LEVELS_PER_UNIT * Maths.log(chance / (1 - chance)), EVEN));
    }

    static float chance(int level) {
        return CHANCES[level];
    }
}
