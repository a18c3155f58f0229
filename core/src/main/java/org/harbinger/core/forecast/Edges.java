package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;

/**
 * A range as two edges. Its chance is that of being at least at the first, less that of being at least at the second.
 *
 * @param low the least value in the range
 * @param high the least value above the range
 * @param hasLow whether a value of the kind can lie on either side of {@code low}
 */
record Edges(double low, double high, boolean hasLow, boolean hasHigh) {
    static Edges of(Kind kind, Range range) {
        boolean whole = kind.family() != Family.CONTINUOUS;
        double low = whole ? Math.ceil(range.min()) : range.min();
        double high = whole ? Math.floor(range.max()) + 1 : Math.nextUp(range.max());
        return new Edges(low, high, isInside(kind, low), isInside(kind, high));
    }

    private static boolean isInside(Kind kind, double edge) {
        return edge > kind.min() && edge <= kind.max();
    }

    /** The chance that an answer states for the range, given the chance of being at least at each edge that is inside. */
    float chance(Double2FloatFunction atLeast) {
        return Doubt.doubted((hasLow ? atLeast.get(low) : 1) - (hasHigh ? atLeast.get(high) : 0));
    }

    /** The lower of the edges that are inside. There must be one. */
    double first() {
        return hasLow ? low : high;
    }

    /** The higher of the edges that are inside, which may be the same one. */
    double last() {
        return hasHigh ? high : low;
    }
}
