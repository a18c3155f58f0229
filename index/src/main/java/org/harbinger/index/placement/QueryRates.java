package org.harbinger.index.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * Each group's rate of queries, averaged over about two minutes by the map's leader. The sum of the replicas' own averages is wrong
 * for that long after a move, since a new replica starts from nothing, and the balancer would answer that with further moves. So
 * it is only where a new leader starts from. For one thread at a time.
 */
final class QueryRates {
    private Map<Long, Average> averages = Map.of();
    private long lastNanos;

    /** A split changes {@code toCell}, and the average then begins again. */
    private record Average(double perSecond, double watchedSeconds, long toCell) {}

    /** Takes in the latest heartbeats, and gives {@code loads} at the averaged rates. */
    Map<Long, GroupLoad> smooth(Map<Long, GroupLoad> loads, Collection<Heartbeat> heartbeats, long nowNanos) {
        Map<Long, Double> recent = new HashMap<>();
        for (Heartbeat heartbeat : heartbeats) {
            for (ReplicaReport replica : heartbeat.getReplicasList()) {
                recent.merge(replica.getGroup(), (double) replica.getRecentQueriesPerS(), Double::sum);
            }
        }
        double seconds = (nowNanos - lastNanos) / 1e9;
        Map<Long, Average> next = new HashMap<>();
        Map<Long, GroupLoad> smoothed = new HashMap<>();
        loads.forEach((group, load) -> {
            Average average = averages.isEmpty()
                    ? new Average(load.queriesPerSecond(), Reporter.LOAD_MEMORY_SECONDS, load.toCell())
                    : update(averages.get(group), recent.getOrDefault(group, 0.0), seconds, load.toCell());
            next.put(group, average);
            smoothed.put(group, load.at(average.perSecond));
        });
        averages = next;
        lastNanos = nowNanos;
        return smoothed;
    }

    private static Average update(@Nullable Average old, double recent, double seconds, long toCell) {
        if (old == null || old.toCell != toCell) {
            return new Average(recent, 1, toCell);
        }
        double watched = Math.min(old.watchedSeconds, Reporter.LOAD_MEMORY_SECONDS) + seconds;
        return new Average(old.perSecond + (recent - old.perSecond) * seconds / watched, watched, toCell);
    }
}
