package org.harbinger.lab.evidence;

import org.harbinger.api.Query;

/** The bounds that sensors have of their own, in a scenario that asks about those. Every fifth sensor has none. */
public final class Levels {
    public static final String KEY = "level";
    private static final double[] LEVELS = {0.5, 1, 3, 5, Double.NaN};

    private Levels() {}

    /** The attribute's text, which is empty if the sensor has none. */
    static String textOf(int sensor) {
        double level = LEVELS[sensor % LEVELS.length];
        return Double.isNaN(level) ? "" : Double.toString(level);
    }

    public static boolean hasRange(Query query, int sensor) {
        return query.ownBounds().isEmpty() || !textOf(sensor).isEmpty();
    }

    /** Whether a value of one sensor matches a query. */
    public static boolean matches(Query query, int sensor, double value) {
        return query.range().contains(value)
                && (query.ownBounds().isEmpty() || value >= LEVELS[sensor % LEVELS.length]);
    }
}
