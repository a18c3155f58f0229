package org.harbinger.index.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.harbinger.index.metadata.Topology;

/**
 * Keeps a server to one split of a large shard at a time, or a few of small ones. Each holds copies of its shard on the
 * heap and has a piece on the links, and {@link HeapBudget} keeps room for one. Thread-safe.
 */
final class SplitTurns {
    private static final int MOST_SENSORS = 20_000;
    private static final int MOST_SPLITS = 8;

    private record Turn(Set<String> servers, int sensors) {}

    private final Map<Long, Turn> byChild = new HashMap<>();

    /** By child, the size of each shard that was refused a turn. Finding a cut is costly, so a split asks first with this size. */
    private final Map<Long, Integer> refusedSensors = new HashMap<>();

    /** Whether a split may get a turn, for all that is known of its size. */
    synchronized boolean mayBeFree(Topology metadata, long child, Collection<String> servers) {
        refusedSensors.keySet().removeIf(id -> !Split.isUnfinished(metadata.group(id)));
        return isFree(metadata, child, servers, refusedSensors.getOrDefault(child, 0));
    }

    /** Whether a shard of this size may begin to split now, on these servers. */
    private boolean isFree(Topology metadata, long child, Collection<String> servers, int sensors) {
        byChild.keySet().removeIf(id -> id == child || !Split.isUnfinished(metadata.group(id)));
        return servers.stream().allMatch(server -> {
            long busy = byChild.values().stream()
                    .filter(turn -> turn.servers.contains(server))
                    .mapToLong(turn -> weightOf(turn.sensors))
                    .sum();
            return busy == 0 || busy + weightOf(sensors) <= MOST_SENSORS;
        });
    }

    /** Takes a turn if one {@linkplain #isFree is free}. It ends with the split. */
    synchronized boolean tryTake(Topology metadata, long child, Collection<String> servers, int sensors) {
        boolean free = isFree(metadata, child, servers, sensors);
        if (free) {
            take(child, servers, sensors);
        } else {
            refusedSensors.put(child, sensors);
        }
        return free;
    }

    /** For a split that has begun, and so cannot wait. */
    synchronized void take(long child, Collection<String> servers, int sensors) {
        byChild.put(child, new Turn(Set.copyOf(servers), sensors));
    }

    /** A split that is stuck must not hold up the others. */
    synchronized void giveUp(long child) {
        byChild.remove(child);
    }

    private static int weightOf(int sensors) {
        return Math.max(sensors, MOST_SENSORS / MOST_SPLITS);
    }
}
