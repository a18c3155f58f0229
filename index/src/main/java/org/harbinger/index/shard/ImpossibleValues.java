package org.harbinger.index.shard;

import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;

/** Forgets the values that a kind's range or fault codes, or a sensor's capacity, have come to rule out. */
final class ImpossibleValues {
    private ImpossibleValues() {}

    static void forget(ShardState state, int slot) {
        SensorTable table = state.table;
        if (table.seq(slot) != 0 && !isPossible(state, slot, table.value(slot))) {
            forgetReading(state, slot);
        } else if (state.kindSpec.getJudgesModels()) {
            // An uploaded history, or the model in a backup, can end in a value that no reading here has had.
            double last = state.contents.forecaster().lastValue(slot);
            if (!Double.isNaN(last) && !isPossible(state, slot, last)) {
                state.keepOnlyHabits(slot);
            }
        }
    }

    /** A later value that only the model holds is kept, if it is possible. */
    private static void forgetReading(ShardState state, int slot) {
        Forecaster forecaster = state.contents.forecaster();
        double last = forecaster.lastValue(slot);
        long lastMillis = forecaster.lastReadMillis(slot);
        boolean keepsLast =
                state.saferRules() && lastMillis > state.table.takenAtMillis(slot) && isPossible(state, slot, last);
        boolean waiting = state.pushNumbers.isWaiting(slot);
        state.forgetReadings(slot);
        if (keepsLast) {
            forecaster.observe(slot, last, lastMillis);
            state.pushNumbers.setWaiting(slot, waiting);
        }
    }

    private static boolean isPossible(ShardState state, int slot, double value) {
        return state.contents.kind().accepts(value, state.table.capacity(slot));
    }
}
