package org.harbinger.index.shard;

import java.util.stream.IntStream;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Carried;

/**
 * Release 0.1.0 stored neither the date of a move nor a removed sensor's place, so a sample from a former place would count at the new
 * one. All that such a move leaves is a sensor that has been changed, and has said nothing since. When a shard reaches cluster version
 * 9, each of those is taken to have come to its place then, if that release created the cluster.
 */
final class UnrecordedMoves {
    private UnrecordedMoves() {}

    /** Whether this is a tombstone of that release. */
    static boolean hasLostItsPlace(Carried carried) {
        return !carried.hasPlace() && carried.getKind().isEmpty();
    }

    /** The entry that brings the version may have no time, so the leader's next one dates the moves. */
    static void note(ShardState state) {
        boolean any = suspects(state).findAny().isPresent();
        state.time = state.time.toBuilder().setHasUnrecordedMoves(any).build();
    }

    /** Call it for each of the leader's entries. */
    static void date(ShardState state, boolean movesWereRecorded) {
        long nowMillis = state.time.getWallMs();
        if (state.time.getHasUnrecordedMoves() && nowMillis != 0) {
            suspects(state)
                    .filter(slot -> !movesWereRecorded && state.owns(slot))
                    .forEach(slot -> state.locationEpochs.set(slot, LocationEpochs.since(nowMillis)));
            state.time = state.time.toBuilder().clearHasUnrecordedMoves().build();
        }
    }

    private static IntStream suspects(ShardState state) {
        SensorTable table = state.table;
        return IntStream.range(0, table.slots())
                .filter(slot -> table.isLive(slot)
                        && table.version(slot) > 1
                        && state.newest.get(slot) == null
                        && state.uplinks.lastMillis(slot) == 0
                        && table.takenAtMillis(slot) == 0
                        && !state.locationEpochs.has(slot));
    }
}
