package org.harbinger.index.placement;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * Each group's rate of queries, averaged over about two minutes by the metadata leader. The sum of the replicas' own averages is wrong
 * for that long after a move, since a new replica starts from nothing, and the balancer would answer that with further moves. So
 * it is only where a new leader starts from.
 *
 * <p>A query's time is the median over the group's warm holders, so that a slow or new server does not make its groups look costly.
 * For one thread at a time.
 */
final class QueryRates {
    private Map<Long, Average> averages = Map.of();
    private long lastNanos;

    /** A split changes {@code toCell}, and the average then begins again. */
    private record Average(double perSecond, double watchedSeconds, long toCell) {}

    /** Takes in the latest heartbeats, and gives {@code loads} at the averaged rates. */
    Map<Long, GroupLoad> smooth(Map<Long, GroupLoad> loads, Collection<Heartbeat> heartbeats, long nowNanos) {
        Long2DoubleMap recent = new Long2DoubleOpenHashMap(loads.size());
        Map<Long, DoubleList> timings = HashMap.newHashMap(loads.size());
        for (Heartbeat heartbeat : heartbeats) {
            for (ReplicaReport replica : heartbeat.getReplicasList()) {
                recent.mergeDouble(replica.getGroup(), replica.getRecentQueriesPerS(), Double::sum);
                if (ServerSpeeds.isWarm(heartbeat) && replica.getQueriesPerS() > 0) {
                    timings.computeIfAbsent(replica.getGroup(), _ -> new DoubleArrayList())
                            .add(replica.getCores() / replica.getQueriesPerS());
                }
            }
        }
        double seconds = (nowNanos - lastNanos) / 1e9;
        Map<Long, Average> next = new HashMap<>();
        Map<Long, GroupLoad> smoothed = new HashMap<>();
        loads.forEach((group, load) -> {
            Average average = averages.isEmpty()
                    ? new Average(load.queriesPerSecond(), Reporter.LOAD_MEMORY_SECONDS, load.toCell())
                    : update(averages.get(group), recent.get(group.longValue()), seconds, load.toCell());
            next.put(group, average);
            smoothed.put(group, load.at(average.perSecond, median(timings.get(group))));
        });
        averages = next;
        lastNanos = nowNanos;
        return smoothed;
    }

    private static double median(@Nullable DoubleList values) {
        if (values == null) {
            return 0;
        }
        values.sort(Double::compare);
        return values.getDouble((values.size() - 1) / 2);
    }

    private static Average update(@Nullable Average old, double recent, double seconds, long toCell) {
        if (old == null || old.toCell != toCell) {
            return new Average(recent, 1, toCell);
        }
        double watched = Math.min(old.watchedSeconds, Reporter.LOAD_MEMORY_SECONDS) + seconds;
        return new Average(old.perSecond + (recent - old.perSecond) * seconds / watched, watched, toCell);
    }
}
