package org.harbinger.index.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * How much work each server can do, where the average server has 1: its cores, times how fast each of them is.
 *
 * <p>The holders of a shard serve the same mix of queries, so the time that they take for one shows which of them is slow. Each is
 * compared with its groups' usual times, which {@link QueryRates} takes from the median holder.
 */
final class ServerSpeeds {
    private static final double SLOW_START_SECONDS = 60;

    /** Until then a server's averages still show the time before its code was compiled. */
    private static final int WARM_SECONDS = 300;

    private static final double FEWEST_QUERIES_PER_SECOND = 20;

    /** Like machines differ by this factor, so it is taken off every difference. */
    private static final double NOISE = 1.15;

    private static final double MOST_SLOWNESS = 3;

    private final Map<String, Double> speeds = new HashMap<>();
    private final Map<String, Double> sizes = new HashMap<>();
    private final Map<String, Double> warmths = new HashMap<>();

    ServerSpeeds(Collection<Heartbeat> heartbeats, Map<Long, GroupLoad> loads) {
        for (Heartbeat server : heartbeats) {
            double measured =
                    Math.clamp(isWarm(server) ? slowness(server, loads) : 1, 1 / MOST_SLOWNESS, MOST_SLOWNESS);
            double beyondNoise = measured / Math.clamp(measured, 1 / NOISE, NOISE);
            speeds.put(server.getServer(), Math.max(1, server.getCores()) / beyondNoise);
            sizes.put(server.getServer(), (double) Math.max(1, server.getCores()));
            warmths.put(server.getServer(), Math.min(1, server.getUptimeS() / SLOW_START_SECONDS));
        }
        divideByAverage(speeds);
        divideByAverage(sizes);
    }

    private static void divideByAverage(Map<String, Double> values) {
        double average =
                values.values().stream().mapToDouble(value -> value).average().orElse(1);
        values.replaceAll((_, value) -> value / average);
    }

    double of(String server) {
        return speeds.getOrDefault(server, 1.0);
    }

    /** The factor of its speed that comes from the number of its cores. */
    double sizeOf(String server) {
        return sizes.getOrDefault(server, 1.0);
    }

    /** The other factor, which is measured. */
    double paceOf(String server) {
        return of(server) / sizeOf(server);
    }

    /** The part of its speed that a server can be trusted with while its code is being compiled. */
    double warmth(String server) {
        return warmths.getOrDefault(server, 1.0);
    }

    /** Whether the server's timings tell its lasting speed. */
    static boolean isWarm(Heartbeat server) {
        return server.getUptimeS() >= WARM_SECONDS;
    }

    /** The time that the server's queries take, over the time that they usually would. It is 1 if they are too few to tell. */
    private static double slowness(Heartbeat server, Map<Long, GroupLoad> loads) {
        double queries = 0;
        double cores = 0;
        double usualCores = 0;
        for (ReplicaReport replica : server.getReplicasList()) {
            GroupLoad load = loads.getOrDefault(replica.getGroup(), GroupLoad.UNKNOWN);
            if (load.cores() > 0 && load.queriesPerSecond() > 0) {
                queries += replica.getQueriesPerS();
                cores += replica.getCores();
                usualCores += load.cores() * replica.getQueriesPerS() / load.queriesPerSecond();
            }
        }
        return queries >= FEWEST_QUERIES_PER_SECOND ? cores / usualCores : 1;
    }
}
