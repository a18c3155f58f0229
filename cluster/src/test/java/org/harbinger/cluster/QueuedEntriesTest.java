package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.harbinger.sim.Machine;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Entries that a follower has only in memory, or that are still on their way to a distant one. Every disk is slow and writes follow
 * each other closely, so some always are. {@link ReplicationBurn} has no distances, and its writes seldom overlap.
 */
@Tag("fast")
class QueuedEntriesTest {
    private static final long GROUP = 1;

    private RegisterCluster cluster;
    private RandomGenerator random;
    private long written;
    private long shown;
    private int leasedReads;
    private final List<String> staleReads = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("queued.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noWriteIsAcknowledgedWhileMostDisksHang(long seed) {
        begin(seed);
        work(2_000);
        String leader = cluster.leader(GROUP).orElseThrow();
        cluster.names.stream()
                .filter(name -> !name.equals(leader))
                .limit(cluster.names.size() / 2 + 1)
                .forEach(name -> cluster.machine(name).disk().setHung(true));

        CompletableFuture<?> write = cluster.replica(leader, GROUP).propose(Register.write(++written, 0));
        long before = written - 1;
        work(1_000);

        assertThat(write).isNotCompleted();
        assertThat(shown).isPositive().isLessThanOrEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noLeaseHolderMissesAWriteThatAnotherServerHasShown(long seed) {
        begin(seed);
        for (int fault = 0; fault < 12; fault++) {
            work(1_500);
            strike(anyServer(), anyServer());
        }

        assertThat(staleReads).isEmpty();
        assertThat(leasedReads).isGreaterThan(1_000);
        cluster.names.forEach(name -> cluster.machine(name).losePower());
        cluster.names.forEach(cluster::boot);
        assertThat(cluster.read("a", GROUP)).isPositive().isGreaterThanOrEqualTo(shown);
    }

    /** Three servers or five, which are near each other or up to 40 ms apart. */
    private void begin(long seed) {
        cluster = new RegisterCluster(seed, seed % 2 == 0 ? 3 : 5, 64 << 20);
        random = cluster.simulation.newRandom();
        if (seed % 3 != 0) {
            cluster.simulation
                    .network()
                    .setDistances((from, to) -> from.equals(to) ? 0 : distanceNanos(from) + distanceNanos(to));
        }
        cluster.create(GROUP, cluster.names.toArray(String[]::new));
        cluster.names.forEach(name -> cluster.machine(name).disk().slow(Duration.ofMillis(random.nextInt(5, 120))));
        cluster.onApplied = _ -> readEverywhere();
    }

    private long distanceNanos(Machine machine) {
        return 2_000_000L * (1 + cluster.names.indexOf(machine.name()));
    }

    private void strike(String server, String other) {
        Machine machine = cluster.machine(server);
        switch (random.nextInt(5)) {
            case 0 -> {
                machine.losePower();
                cluster.boot(server);
            }
            case 1 -> {
                // It must pass its gate without the server that knows what it had queued.
                String leader = cluster.leader(GROUP).orElse(other);
                machine.losePower();
                cluster.link(server, leader, leader.equals(server));
                cluster.boot(server);
                work(random.nextInt(1_500));
            }
            case 2 -> {
                cluster.link(server, other, other.equals(server));
                work(random.nextInt(600));
            }
            case 3 -> {
                cluster.on(server).declineLeases(true);
                work(random.nextInt(400));
                cluster.on(server).declineLeases(false);
            }
            default -> {
                Duration delay = Duration.ofMillis(1);
                cluster.simulation
                        .network()
                        .setConditions(new NetworkConditions(delay, delay, 0.05, 0.05, 0.05, Duration.ofMillis(50)));
                work(1_000);
            }
        }
        cluster.simulation.network().heal();
    }

    private void work(int millis) {
        for (int passed = 0; passed < millis; passed += 2) {
            if (random.nextInt(8) == 0) {
                cluster.leader(GROUP)
                        .ifPresent(leader -> cluster.replica(leader, GROUP).propose(Register.write(++written, 0)));
            }
            Group asker = random.nextInt(8) == 0 ? cluster.replica(anyServer(), GROUP) : null;
            if (asker != null) {
                asker.confirmRead();
            }
            cluster.simulation.runFor(Duration.ofMillis(2));
            readEverywhere();
        }
    }

    /** A write's key is its value. So this asks for the newest one shown, and only that entry may stop the read. */
    private void readEverywhere() {
        List<String> holders = cluster.names.stream()
                .filter(name -> cluster.replica(name, GROUP) != null)
                .toList();
        holders.forEach(name -> shown = Math.max(shown, cluster.register(name, GROUP).value));
        for (String name : holders) {
            if (cluster.replica(name, GROUP).readNow(key -> key == shown) != null) {
                leasedReads++;
                if (cluster.register(name, GROUP).value < shown) {
                    staleReads.add(name + " lacks " + shown + " at " + cluster.simulation);
                }
            }
        }
    }

    private String anyServer() {
        return cluster.names.get(random.nextInt(cluster.names.size()));
    }
}
