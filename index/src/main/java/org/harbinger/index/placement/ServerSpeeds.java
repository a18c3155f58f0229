package org.harbinger.index.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * How much work each server can do, where the average server has 1: its cores, times how fast each of them is.
 *
 * <p>The holders of a shard serve the same mix of queries, so the time that they take for one shows which of them is slow. A query's
 * time is fitted as its shard's cost times its server's slowness, by estimating each from the other in turn.
 */
final class ServerSpeeds {
    /** Until then a server's averages still show the time before its code was compiled. */
    private static final int WARM_SECONDS = 300;

    private static final double FEWEST_QUERIES_PER_SECOND = 20;
    private static final int FITTING_STEPS = 3;

    /** Like machines differ by this factor, so it is taken off every difference. */
    private static final double NOISE = 1.15;

    private static final double MOST_SLOWNESS = 3;

    private final Map<String, Double> speeds = new HashMap<>();

    ServerSpeeds(Collection<Heartbeat> heartbeats) {
        Map<String, Double> slowness =
                fitSlowness(heartbeats.stream().filter(ServerSpeeds::isMeasured).toList());
        for (Heartbeat server : heartbeats) {
            double measured =
                    Math.clamp(slowness.getOrDefault(server.getServer(), 1.0), 1 / MOST_SLOWNESS, MOST_SLOWNESS);
            double beyondNoise = measured / Math.clamp(measured, 1 / NOISE, NOISE);
            speeds.put(server.getServer(), Math.max(1, server.getCores()) / beyondNoise);
        }
        double average =
                speeds.values().stream().mapToDouble(speed -> speed).average().orElse(1);
        speeds.replaceAll((_, speed) -> speed / average);
    }

    double of(String server) {
        return speeds.getOrDefault(server, 1.0);
    }

    private static boolean isMeasured(Heartbeat server) {
        return server.getUptimeS() >= WARM_SECONDS
                && timed(server).mapToDouble(ReplicaReport::getQueriesPerS).sum() >= FEWEST_QUERIES_PER_SECOND;
    }

    private static Stream<ReplicaReport> timed(Heartbeat server) {
        return server.getReplicasList().stream()
                .filter(replica -> replica.getCores() > 0 && replica.getQueriesPerS() > 0);
    }

    /** The median server has 1. */
    private static Map<String, Double> fitSlowness(List<Heartbeat> servers) {
        Map<String, Double> slowness = new HashMap<>();
        Map<Long, Double> queries = new HashMap<>();
        servers.stream()
                .flatMap(ServerSpeeds::timed)
                .forEach(replica -> queries.merge(replica.getGroup(), (double) replica.getQueriesPerS(), Double::sum));
        for (int step = 0; step < FITTING_STEPS; step++) {
            Map<Long, Double> costs = new HashMap<>();
            for (Heartbeat server : servers) {
                double slow = slowness.getOrDefault(server.getServer(), 1.0);
                timed(server)
                        .forEach(replica -> costs.merge(
                                replica.getGroup(),
                                replica.getCores() / slow / queries.getOrDefault(replica.getGroup(), 1.0),
                                Double::sum));
            }
            for (Heartbeat server : servers) {
                double usual = timed(server)
                        .mapToDouble(replica -> replica.getQueriesPerS() * costs.getOrDefault(replica.getGroup(), 0.0))
                        .sum();
                slowness.put(
                        server.getServer(),
                        timed(server).mapToDouble(ReplicaReport::getCores).sum() / usual);
            }
        }
        double median = slowness.values().stream()
                .sorted()
                .skip(slowness.size() / 2)
                .findFirst()
                .orElse(1.0);
        slowness.replaceAll((_, slow) -> slow / median);
        return slowness;
    }
}
