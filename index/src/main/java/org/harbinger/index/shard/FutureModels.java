package org.harbinger.index.shard;

import java.util.stream.IntStream;
import org.harbinger.core.table.SensorTable;

/**
 * An uploaded model that ends in the future would pass for new when that time came. Either its date is wrong, or the clock is, and
 * nothing shows which. So it is kept whole, but is no evidence until its sensor is read or gets a model that ends later.
 */
public final class FutureModels {
    private FutureModels() {}

    /** Whether any model that ends after that time still counts. It scans the shard only if one may. */
    public static boolean anyAfter(ShardState state, long millis) {
        return state.contents.forecaster().lastReadBoundMillis() > millis
                && endingAfter(state, millis).findAny().isPresent();
    }

    static void outdate(ShardState state, long afterMillis) {
        endingAfter(state, afterMillis).forEach(slot -> {
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
            ReadingOrder.retractHistory(state, slot);
        });
    }

    private static IntStream endingAfter(ShardState state, long millis) {
        return IntStream.range(0, state.table.slots())
                .filter(slot -> state.contents.forecaster().lastReadMillis(slot) > millis
                        && state.owns(slot)
                        && !state.table.has(slot, SensorTable.OUTDATED));
    }
}
