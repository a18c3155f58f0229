package org.harbinger.index.shard;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Successor;

/**
 * The part of a shard's state that searches read: its range, and its sensors with their models. Any thread may use
 * it. A split or a restore replaces it whole, so a search never sees a range without all of its sensors.
 *
 * @param firstGuestSlot from this slot on, the table may hold sensors beyond this range, which a merge has added. It falls before
 *     the first of them is published, so read it after a search.
 */
public record Contents(
        Kind kind,
        long fromCell,
        long toCell,
        List<Successor> successors,
        PinFloors pinFloors,
        AtomicInteger firstGuestSlot,
        SensorTable table,
        Forecaster forecaster,
        Planner planner,
        ShardSearch search,
        SilenceOdds silence,
        Movers movers) {

    public static final int NO_GUESTS = Integer.MAX_VALUE;

    long oldestChange() {
        return pinFloors.everywhere();
    }

    Contents withSuccessor(Successor successor) {
        List<Successor> all =
                Stream.concat(successors.stream(), Stream.of(successor)).toList();
        return withRange(toCell, all, pinFloors);
    }

    /** For a table that has no sensor beyond {@code endCell}. */
    Contents withRange(long endCell, List<Successor> next, PinFloors floors) {
        return new Contents(
                kind,
                fromCell,
                endCell,
                next,
                floors,
                new AtomicInteger(NO_GUESTS),
                table,
                forecaster,
                planner,
                search,
                silence,
                movers);
    }
}
