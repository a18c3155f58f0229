package org.harbinger.index.placement;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Clock;

/**
 * Finds the few servers that are far slower than the others, and lists them in the metadata. Each server measures its own CPU and disk,
 * so distance counts for nothing, and is compared with the median of the others, so a load that slows all of them lists none.
 *
 * <p>A server that is starved of CPU gives up its leases, its leads and most of its searches. It is listed only while the others have room for
 * that work. One with a slow disk only gives up its leads, since no commit waits for it. See journal/slow-servers.md. For one thread.
 */
public final class Stragglers {
    static final double STARVED_SHARE = 0.2;
    private static final double SLOW_SYNC_MILLIS = 5;
    private static final double TIMES_WORSE = 4;

    /**
     * The time of an fsync includes its thread's wait for a CPU. So on a server that waits for this share of the time, only an fsync that
     * outlasts two periods of a CPU quota says anything of the disk.
     */
    private static final double STALLED_SHARE = 0.1;

    private static final double LONGEST_STALL_MILLIS = 200;

    /** A server that uses this much of its cores is held up by its own work, which would hold up any other too. */
    static final double BUSY = 0.75;

    /** The parts of their cores that the others may come to use, for a server to be listed, and for it to stay so. */
    private static final double ROOM_TO_LIST = 0.8;

    private static final double ROOM_TO_KEEP = 0.95;

    /** A server stays listed for this long after it was last slow. That outlasts the gap between a {@link Starvation}'s exercises. */
    private static final long FIRST_HOLD_NANOS = Duration.ofSeconds(15).toNanos();

    /** Each relapse doubles the hold. The cluster must still be whole within 90 s of a fault's end. */
    private static final long LONGEST_HOLD_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

    private record Hold(long untilNanos, long lengthNanos) {
        Hold endedBy(long nowNanos) {
            return nowNanos - untilNanos < 0 ? new Hold(nowNanos, lengthNanos) : this;
        }
    }

    private final Clock clock;
    private final Map<String, Hold> cpuHolds = new HashMap<>();
    private final Map<String, Hold> diskHolds = new HashMap<>();

    Stragglers(Clock clock) {
        this.clock = clock;
    }

    /** Whether a server is starved now, unlike most of {@code all}. A server of 0.4.0 does not measure that, and is left out. */
    public static boolean isStarved(Heartbeat server, Collection<Heartbeat> all) {
        return busyShare(server) < BUSY
                && isOutlier(
                        server,
                        all.stream().filter(Heartbeat::hasStarvedShare).toList(),
                        Heartbeat::getStarvedShare,
                        STARVED_SHARE);
    }

    private static boolean hasSlowDisk(Heartbeat server, Collection<Heartbeat> all) {
        boolean isStalled = server.getStarvedShare() >= STALLED_SHARE;
        return isOutlier(server, all, Heartbeat::getSyncMs, isStalled ? LONGEST_STALL_MILLIS : SLOW_SYNC_MILLIS);
    }

    private static boolean isOutlier(
            Heartbeat server, Collection<Heartbeat> all, ToDoubleFunction<Heartbeat> measure, double least) {
        if (measure.applyAsDouble(server) < least || isStarting(server)) {
            return false;
        }
        return all.size() >= Replicas.SMALLEST_SIZE
                && measure.applyAsDouble(server) >= TIMES_WORSE * medianBeside(server, all, measure);
    }

    private static double medianBeside(
            Heartbeat server, Collection<Heartbeat> all, ToDoubleFunction<Heartbeat> measure) {
        double[] others =
                othersThan(server, all).stream().mapToDouble(measure).sorted().toArray();
        return others.length == 0 ? Double.POSITIVE_INFINITY : others[others.length / 2];
    }

    /** Brings the lists up to date. {@code alive} has the last heartbeat of each server that is heard. */
    void list(ClusterEntry.Builder cluster, List<Heartbeat> alive) {
        List<Heartbeat> all = alive.stream()
                .filter(server -> server.getVersion() >= ClusterVersion.RELEASE_0_5.number())
                .toList();
        List<String> starved = List.copyOf(cluster.getStarvedServersList());
        List<String> slowDisks = List.copyOf(cluster.getSlowDiskServersList());
        Predicate<Heartbeat> canBeSpared =
                server -> isRoomWithout(server, all, starved.contains(server.getServer()) ? ROOM_TO_KEEP : ROOM_TO_LIST)
                        && medianBeside(server, all, Heartbeat::getStarvedShare) < STARVED_SHARE;
        Predicate<Heartbeat> hasBetterHeirs = server ->
                hasSlowDisk(server, all) || medianBeside(server, all, Heartbeat::getSyncMs) < SLOW_SYNC_MILLIS;
        cluster.clearStarvedServers()
                .addAllStarvedServers(held(cpuHolds, starved, all, one -> isStarved(one, all), canBeSpared))
                .clearSlowDiskServers()
                .addAllSlowDiskServers(held(diskHolds, slowDisks, all, one -> hasSlowDisk(one, all), hasBetterHeirs));
    }

    /** At most one server in five, and those that are {@code listed} already come first. */
    private List<String> held(
            Map<String, Hold> holds,
            List<String> listed,
            List<Heartbeat> all,
            Predicate<Heartbeat> isSlow,
            Predicate<Heartbeat> canBeSpared) {
        long nowNanos = clock.monotonicNanos();
        holds.values().removeIf(hold -> nowNanos - hold.untilNanos > MEMORY_NANOS);
        for (Heartbeat server : all) {
            Hold last = holds.get(server.getServer());
            if (last == null && !listed.contains(server.getServer()) && !isSlow.test(server)) {
                continue; // Nearly all are such, and the tests below go through every other server.
            }
            if (isStarting(server)) {
                holds.remove(server.getServer());
            } else if (!canBeSpared.test(server)) {
                holds.computeIfPresent(server.getServer(), (_, hold) -> hold.endedBy(nowNanos));
            } else if (last == null && listed.contains(server.getServer())) {
                holds.put(server.getServer(), new Hold(nowNanos + FIRST_HOLD_NANOS, FIRST_HOLD_NANOS));
            } else if (isSlow.test(server)) {
                long lengthNanos = last == null ? FIRST_HOLD_NANOS : nextLengthNanos(last, nowNanos);
                holds.put(server.getServer(), new Hold(nowNanos + lengthNanos, lengthNanos));
            }
        }
        return all.stream()
                .map(Heartbeat::getServer)
                .filter(name -> holds.containsKey(name) && nowNanos - holds.get(name).untilNanos < 0)
                .sorted(Comparator.comparing(name -> !listed.contains(name)))
                .limit(Math.max(1, all.size() / Replicas.LARGEST_SIZE))
                .toList();
    }

    private static long nextLengthNanos(Hold last, long nowNanos) {
        return nowNanos - last.untilNanos < 0 ? last.lengthNanos : Math.min(2 * last.lengthNanos, LONGEST_HOLD_NANOS);
    }

    /** Its work goes to the servers that share its groups. Moving that leaves this sum as it is, so the answer does not swing. */
    private static boolean isRoomWithout(Heartbeat server, List<Heartbeat> all, double mostBusy) {
        List<Heartbeat> others = othersThan(server, all).stream()
                .filter(other -> !other.getDeclinesSearches())
                .toList();
        double cores = others.stream().mapToInt(Heartbeat::getCores).average().orElse(0);
        double used =
                others.stream().mapToDouble(Heartbeat::getUsedCores).average().orElse(0);
        int heirs = Math.min(others.size(), Replicas.LARGEST_SIZE - 1);
        return heirs >= Replicas.SMALLEST_SIZE - 1 && used + server.getUsedCores() / heirs < mostBusy * cores;
    }

    private static List<Heartbeat> othersThan(Heartbeat server, Collection<Heartbeat> all) {
        return all.stream()
                .filter(other -> !other.getServer().equals(server.getServer()))
                .toList();
    }

    private static double busyShare(Heartbeat server) {
        return (double) server.getUsedCores() / Math.max(1, server.getCores());
    }

    /** Its compilers and its loading would pass for a fault. */
    private static boolean isStarting(Heartbeat server) {
        return server.getWarmingUp() || server.getDeclinesSearches();
    }
}
