package org.harbinger.index.shard;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;

/** Forgets the values that a kind's range or fault codes, or a sensor's capacity, have come to rule out. */
final class ImpossibleValues {
    private ImpossibleValues() {}

    /**
     * The capacity that bounds a count, or 0. In a feed, capacity counts docks and is no limit, so it does not bound what a feed states.
     *
     * @param asOfMillis of the push, or as stored for the sensor
     */
    static int bindingCapacity(ShardState state, int slot, long asOfMillis) {
        return state.uses(ClusterVersion.RELEASE_0_5) && Restatements.isStated(asOfMillis)
                ? 0
                : state.table.capacity(slot);
    }

    /**
     * For every rebuild of a state. From cluster version 10 that goes by the kind alone, since the sensor may have lost the {@code as_of}
     * that let a count in, and a replica that was rebuilt would then differ from the others.
     */
    static void forget(ShardState state, int slot) {
        forget(state, slot, state.uses(ClusterVersion.RELEASE_0_5) ? 0 : state.table.capacity(slot));
    }

    /** Call it when an entry has placed the sensor, and so may have lowered its capacity. */
    static void forgetOverCapacity(ShardState state, int slot) {
        if (state.uses(ClusterVersion.RELEASE_0_5)) {
            forget(state, slot, bindingCapacity(state, slot, state.uplinks.asOfMillis(slot)));
        }
    }

    private static void forget(ShardState state, int slot, int capacity) {
        Kind kind = state.contents.kind();
        SensorTable table = state.table;
        if (table.seq(slot) != 0 && !kind.accepts(table.value(slot), capacity)) {
            SensorChanges.forget(state, slot, () -> forgetReading(state, slot, capacity));
        } else if (state.kindSpec.getJudgesModels()) {
            // An uploaded history, or the model in a backup, can end in a value that no reading here has had.
            double last = state.contents.forecaster().lastValue(slot);
            if (!Double.isNaN(last) && !kind.accepts(last, capacity)) {
                state.keepOnlyHabits(slot);
            }
        }
    }

    /** A later value that only the model holds is kept, if it is possible. */
    private static void forgetReading(ShardState state, int slot, int capacity) {
        Forecaster forecaster = state.contents.forecaster();
        double last = forecaster.lastValue(slot);
        long lastMillis = forecaster.lastReadMillis(slot);
        boolean keepsLast = state.saferRules()
                && lastMillis > state.table.takenAtMillis(slot)
                && state.contents.kind().accepts(last, capacity);
        boolean waiting = state.pushNumbers.isWaiting(slot);
        boolean hasHadALine = state.pushNumbers.hasWaitingHadALine(slot);
        state.forgetReadings(slot);
        if (keepsLast) {
            forecaster.observe(slot, last, lastMillis);
            state.pushNumbers.setWaiting(slot, waiting);
            if (hasHadALine) {
                state.pushNumbers.noteWaitingHasHadALine(slot);
            }
        }
    }
}
