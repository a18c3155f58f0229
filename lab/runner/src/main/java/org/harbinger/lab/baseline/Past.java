package org.harbinger.lab.baseline;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.harbinger.api.Range;
import org.harbinger.field.world.PolledHistory;
import org.harbinger.lab.harness.Surroundings;

/** What the baselines learn from the same history that the product gets. */
final class Past {
    static final int HOURS = 24;

    private static final long HOUR_MILLIS = 3_600_000;

    /** A sensor's own rate of crossing is mixed with this much time at its kind's rate. */
    private static final double PRIOR_SECONDS = 86_400;

    private final Surroundings world;
    private final int sensors;
    private final Map<Range, float[]> crossings = new HashMap<>();
    private final Map<Range, float[]> hourlyShares = new HashMap<>();

    Past(Surroundings world) {
        this.world = world;
        this.sensors = world.sensors().size();
    }

    /** Each sensor's value when the history ends, or NaN. */
    double[] lastValues() {
        double[] values = new double[sensors];
        forEach((history, sensor) ->
                values[sensor] = history.rows() == 0 ? Double.NaN : history.value(history.rows() - 1));
        return values;
    }

    /** How often a second each sensor has entered or left the range. Never zero. */
    float[] crossingsPerSecond(Range range) {
        return crossings.computeIfAbsent(range, this::countCrossings);
    }

    /** At {@code sensor * HOURS + hourOf(time)}, the smoothed share of that hour of the day spent in the range. */
    float[] hourlyShares(Range range) {
        return hourlyShares.computeIfAbsent(range, this::sumHours);
    }

    int hourOf(long unixMillis) {
        return hourOfDay(world.timeline().scenarioMillis(unixMillis));
    }

    private float[] countCrossings(Range range) {
        float[] counts = new float[sensors];
        float[] seconds = new float[sensors];
        double[] kind = {1, PRIOR_SECONDS};
        forEach((history, sensor) -> {
            for (int row = 0; row < history.rows(); row++) {
                double value = history.value(row);
                double before = row == 0 ? Double.NaN : history.value(row - 1);
                if (!Double.isNaN(value)) {
                    seconds[sensor] += (float) (endOf(history, row) - history.timeMillis(row)) / 1000;
                    counts[sensor] += !Double.isNaN(before) && range.contains(before) != range.contains(value) ? 1 : 0;
                }
            }
            kind[0] += counts[sensor];
            kind[1] += seconds[sensor];
        });
        for (int sensor = 0; sensor < counts.length; sensor++) {
            counts[sensor] =
                    (float) ((counts[sensor] + PRIOR_SECONDS * kind[0] / kind[1]) / (seconds[sensor] + PRIOR_SECONDS));
        }
        return counts;
    }

    /** Each hour starts with one hour's worth of the sensor's share over all hours, itself kept away from 0 and 1. */
    private float[] sumHours(Range range) {
        float[] shares = new float[sensors * HOURS];
        forEach((history, sensor) -> {
            double[] inside = new double[HOURS + 1];
            double[] seen = new double[HOURS + 1];
            for (int row = 0; row < history.rows(); row++) {
                long end = Double.isNaN(history.value(row)) ? Long.MIN_VALUE : endOf(history, row);
                for (long from = history.timeMillis(row), to; from < end; from = to) {
                    to = Math.min(end, from + HOUR_MILLIS - Math.floorMod(from, HOUR_MILLIS));
                    double hours = (double) (to - from) / HOUR_MILLIS;
                    double matching = range.contains(history.value(row)) ? hours : 0;
                    seen[hourOfDay(from)] += hours;
                    seen[HOURS] += hours;
                    inside[hourOfDay(from)] += matching;
                    inside[HOURS] += matching;
                }
            }
            double overall = (inside[HOURS] + 1) / (seen[HOURS] + 2);
            for (int hour = 0; hour < HOURS; hour++) {
                shares[sensor * HOURS + hour] = (float) ((inside[hour] + overall) / (seen[hour] + 1));
            }
        });
        return shares;
    }

    private void forEach(ObjIntConsumer<PolledHistory> action) {
        PolledHistory history = new PolledHistory();
        for (int sensor = 0; sensor < sensors; sensor++) {
            world.history(sensor, history);
            action.accept(history, sensor);
        }
    }

    private static long endOf(PolledHistory history, int row) {
        return row + 1 < history.rows() ? history.timeMillis(row + 1) : history.endMillis();
    }

    private static int hourOfDay(long scenarioMillis) {
        return Math.floorMod(Math.floorDiv(scenarioMillis, HOUR_MILLIS), HOURS);
    }
}
