package org.harbinger.core.forecast;

/** Keeps every stated chance a little short of certain. */
final class Doubt {
    /** No forecast is nearer than this to 0 or 1. It is the last digit that an answer shows. */
    static final float LEAST = 1e-4f;

    private Doubt() {}

    /** NaN stays NaN. */
    static float doubted(float chance) {
        return chance < LEAST ? LEAST : chance > 1 - LEAST ? 1 - LEAST : chance;
    }
}
