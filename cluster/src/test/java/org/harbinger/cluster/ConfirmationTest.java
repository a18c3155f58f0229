package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whom a replica asks to confirm a read. {@link ReplicationBurn} checks that no such read is stale. */
@Tag("fast")
class ConfirmationTest {
    private static final long GROUP = 1;

    @Test
    void fiveVotersCostTwiceTheMessagesOfAFollowerOfThree() {
        RegisterCluster three = groupOf(3);
        long oneExchange = bytesToConfirm(three, followers(three).getFirst());
        RegisterCluster five = groupOf(5);

        assertThat(five.names)
                .allSatisfy(reader -> assertThat((double) bytesToConfirm(five, reader) / oneExchange)
                        .isBetween(1.5, 2.5));
    }

    @Test
    void aPausedVoterDelaysAReadByMuchLessThanATick() {
        RegisterCluster cluster = groupOf(5);
        for (String paused : followers(cluster)) {
            cluster.names.forEach(reader -> millisToConfirm(cluster, reader));
            cluster.machine(paused).pause();

            assertThat(cluster.names)
                    .filteredOn(reader -> !reader.equals(paused))
                    .allSatisfy(reader ->
                            assertThat(millisToConfirm(cluster, reader)).isLessThan(10));

            cluster.machine(paused).resume();
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private static RegisterCluster groupOf(int voters) {
        RegisterCluster cluster = new RegisterCluster(voters);
        cluster.create(GROUP, "a", "b", "c");
        cluster.place("a", GROUP, cluster.names.toArray(String[]::new));
        cluster.names.forEach(name -> cluster.read(name, GROUP));
        return cluster;
    }

    private static List<String> followers(RegisterCluster cluster) {
        String leader = cluster.leader(GROUP).orElseThrow();
        return cluster.names.stream().filter(name -> !name.equals(leader)).toList();
    }

    /** The least of several rounds, since heartbeats fall into some. */
    private static long bytesToConfirm(RegisterCluster cluster, String reader) {
        long least = Long.MAX_VALUE;
        for (int round = 0; round < 10; round++) {
            long before = cluster.simulation.network().bytesSent();
            millisToConfirm(cluster, reader);
            cluster.simulation.runFor(Duration.ofMillis(10));
            least = Math.min(least, cluster.simulation.network().bytesSent() - before);
        }
        return least;
    }

    private static long millisToConfirm(RegisterCluster cluster, String reader) {
        long startNanos = cluster.simulation.nowNanos();
        cluster.await(cluster.replica(reader, GROUP).confirmRead());
        return (cluster.simulation.nowNanos() - startNanos) / 1_000_000;
    }
}
