package org.harbinger.field.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** Random numbers as a function of a seed and a key, so that no draw depends on which others were made, or when. */
record Luck(long seed) {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** An independent source for one purpose. */
    Luck about(String purpose) {
        return new Luck(bits(purpose.hashCode(), 0));
    }

    /** Uniform in [0, 1). */
    double unit(long key, long subKey) {
        return (bits(key, subKey) >>> 11) * 0x1p-53;
    }

    double between(double low, double high, long key, long subKey) {
        return low + (high - low) * unit(key, subKey);
    }

    SplittableRandom stream(long key, long subKey) {
        return new SplittableRandom(bits(key, subKey));
    }

    private long bits(long key, long subKey) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(seed + key * GOLDEN) + (subKey + 1) * GOLDEN);
    }
}
