package org.harbinger.index.shard;

import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.index.shard.old.OldRules;

/**
 * Neighbours that all send one fault code look like a storm, until the operator declares the code. That storm cannot be told from a
 * real one that came at the same time. So the sensors that it bears on are unchecked until each has been read.
 */
final class FalseStorms {
    private FalseStorms() {}

    /** Call it before the shard takes {@code kind}, which drops the values that it refuses. */
    static void distrust(ShardState state, Kind kind) {
        Forecaster forecaster = state.contents.forecaster();
        int[] inStorms = IntStream.range(0, state.table.slots())
                .filter(slot -> state.owns(slot) && forecaster.isInMovedDistrict(slot))
                .toArray();
        boolean anyRefused = IntStream.of(inStorms).anyMatch(slot -> {
            double last = forecaster.lastValue(slot);
            return !Double.isNaN(last) && !accepts(state, kind, slot, last);
        });
        if (anyRefused) {
            for (int slot : inStorms) {
                OldRules.forgetArm(state, slot);
                if (state.saferRules()
                        && state.pushNumbers.isWaiting(slot)
                        && accepts(state, kind, slot, forecaster.lastValue(slot))) {
                    Pushes.show(state, slot);
                }
                state.keepOnlyHabits(slot);
            }
        }
    }

    private static boolean accepts(ShardState state, Kind kind, int slot, double value) {
        return kind.accepts(value, ImpossibleValues.bindingCapacity(state, slot, state.uplinks.asOfMillis(slot)));
    }
}
