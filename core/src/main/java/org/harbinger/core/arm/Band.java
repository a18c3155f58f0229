package org.harbinger.core.arm;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.ShardSearch;

/** The values from one edge up to, but not at, the next. */
record Band(double low, double high) {
    /** An edge between whole numbers lies halfway, and one that no value of the kind can cross is infinite. */
    static Band of(Range range, Kind kind) {
        boolean whole = kind.family() != Family.CONTINUOUS;
        double low = whole ? Math.ceil(range.min()) - 0.5 : range.min();
        double high = whole ? Math.floor(range.max()) + 0.5 : Math.nextUp(range.max());
        return new Band(reachable(low, kind), reachable(high, kind));
    }

    private static double reachable(double edge, Kind kind) {
        return edge <= kind.min() ? Double.NEGATIVE_INFINITY : edge > kind.max() ? Double.POSITIVE_INFINITY : edge;
    }

    /** Whether some values lie in it and some do not. */
    boolean dividesValues() {
        return low < high && (Double.isFinite(low) || Double.isFinite(high));
    }

    Range range() {
        return new Range(low, Math.nextDown(high) == Double.MAX_VALUE ? high : Math.nextDown(high));
    }

    /** By a forecast; 0 if that knows nothing. */
    float chanceOfLeaving(ShardSearch.Odds odds, int slot, long atMillis) {
        float[] stays = new float[1];
        odds.probabilities(new int[] {slot}, 0, 1, range(), ForecastTime.now(atMillis), stays);
        return Float.isNaN(stays[0]) ? 0 : 1 - stays[0];
    }

    boolean contains(double value) {
        return low <= value && value < high;
    }
}
