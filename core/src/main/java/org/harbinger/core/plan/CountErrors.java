package org.harbinger.core.plan;

import java.util.BitSet;
import org.harbinger.api.Range;
import org.harbinger.core.plan.Tally.Figure;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Measures the error of counts, beside a poller's. The leader's writer thread only.
 *
 * <p>Errors that share a cause add up in a total, and the rest mostly cancel. Forecasts do not say which is which, but
 * readings do. Each takes its surprise out of the total, where it has been for half the reading's age on average. Each
 * change between two readings was missing from a poller's total for half a period. So one recent count is followed for
 * a few minutes at a time, and both are summed, with their signs, over the readings in its scope.
 */
final class CountErrors {
    /** Long enough for many readings, and short enough that errors of opposite signs seldom share a window. */
    private static final double WINDOW_SECONDS = 120;
    /** A count is followed this long if no other comes. */
    private static final double FOLLOWED_SECONDS = 1800;
    /** A smaller total is too seldom read to measure. */
    private static final int FEWEST_SENSORS = 200;

    private record Count(Range range, BitSet slots) {}

    /** Errors in a total, each with a size and a duration. */
    private static final class Sum {
        private double signed;
        private double squares;
        private double variance;

        void add(double error, double seconds) {
            double mean = error * seconds / WINDOW_SECONDS;
            signed += mean;
            squares += mean * mean;
            variance += error * mean;
        }

        /**
         * The usual size of the total's error. An error that lasted many windows is found in just one, which overstates
         * chance; so its square is replaced by what it added to the variance while it lasted.
         */
        double take() {
            double size = Math.sqrt(Math.max(0, signed * signed - squares + variance));
            signed = 0;
            squares = 0;
            variance = 0;
            return size;
        }
    }

    private final SensorTable table;
    private final ShardSearch search;
    private final Errors errors;
    private final Sum ours = new Sum();
    private final Sum pollers = new Sum();
    private @Nullable Count followed;
    private @Nullable Count next;
    private double windowSeconds;
    private double followedSeconds;

    CountErrors(SensorTable table, ShardSearch search, Errors errors) {
        this.table = table;
        this.search = search;
        this.errors = errors;
    }

    /** A count has been asked for. The sensors that no price can help are left out of it. */
    void offer(Range range, Scope scope) {
        if (next != null || scope.size() < FEWEST_SENSORS) {
            return;
        }
        BitSet slots = new BitSet();
        for (int i = 0; i < scope.size(); i++) {
            slots.set(scope.slots()[i], Errors.isBooked(table, scope.slots()[i]));
        }
        next = new Count(range, slots);
    }

    /** Call it before the table or the forecaster learns a reading that replaces one of this age. */
    void noteReading(int slot, double value, long ageMillis, long nowMillis) {
        if (followed == null || !followed.slots.get(slot) || table.seq(slot) == 0) {
            return;
        }
        Range range = followed.range;
        float stated = search.probability(slot, range, nowMillis);
        if (!Float.isNaN(stated)) {
            int matches = range.contains(value) ? 1 : 0;
            ours.add(matches - stated, ageMillis / 2000.0);
            pollers.add(matches - (range.contains(table.value(slot)) ? 1 : 0), errors.pollerAgeMillis() / 1000.0);
        }
    }

    /** Every few seconds. */
    void pass(double seconds) {
        windowSeconds += seconds;
        if (windowSeconds < WINDOW_SECONDS) {
            return;
        }
        if (followed != null) {
            double sensors = Math.max(FEWEST_SENSORS, followed.slots.cardinality());
            errors.all().add(Figure.COUNTED_SECONDS, windowSeconds);
            errors.all().add(Figure.COUNT_ERROR, windowSeconds * ours.take() / sensors);
            errors.all().add(Figure.POLLER_COUNT_ERROR, windowSeconds * pollers.take() / sensors);
        }
        followedSeconds += windowSeconds;
        windowSeconds = 0;
        if (next != null || followedSeconds >= FOLLOWED_SECONDS) {
            followed = next;
            next = null;
            followedSeconds = 0;
        }
    }
}
