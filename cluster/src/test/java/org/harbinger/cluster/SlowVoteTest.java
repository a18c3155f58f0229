package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten groups need the vote of b, whose disk is slow, but too quick to count as hung. */
@Tag("fast")
class SlowVoteTest {
    private static final List<Long> GROUPS =
            LongStream.rangeClosed(1, 10).boxed().toList();

    /** A record waits for the block before its own, and each block takes two fsyncs. */
    private static final int SYNCS_PER_RECORD = 4;

    @ParameterizedTest
    @CsvSource({"3, 500", "3, 2000", "3, 8000", "5, 500", "5, 2000", "5, 8000"})
    void aDeadLeaderCostsOneVoteAndOneEntry(int servers, int syncMillis) {
        RegisterCluster cluster = create(servers, syncMillis);

        (servers == 3 ? List.of("a") : List.of("a", "e")).forEach(cluster::crash);

        assertLedWithin(cluster, 2, syncMillis);
    }

    @ParameterizedTest
    @CsvSource({"3, 500", "3, 2000", "3, 8000", "5, 500", "5, 2000", "5, 8000"})
    void aPowerCutEndsThoughEveryDiskIsAsSlow(int servers, int syncMillis) {
        RegisterCluster cluster = create(servers, syncMillis);

        cluster.names.forEach(name -> cluster.machine(name).losePower());
        cluster.names.forEach(name -> cluster.machine(name).disk().slow(Duration.ofMillis(syncMillis)));
        cluster.names.forEach(cluster::boot);

        assertLedWithin(cluster, 6, syncMillis);
    }

    @ParameterizedTest
    @CsvSource({"3, 500", "3, 2000", "3, 8000", "4, 500", "4, 2000", "4, 8000"})
    void aPowerCutInADrainEndsThoughTheSlowDiskHasTheLongestLog(int servers, int syncMillis) {
        RegisterCluster cluster = create(servers, 1);
        List<String> staying = cluster.names.subList(0, servers - 1);
        GROUPS.forEach(
                group -> cluster.await(cluster.on("a").moveLeader(group, staying, "b", RegisterCluster.PATIENCE)));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.names.stream()
                .filter(name -> !name.equals("b"))
                .forEach(name -> cluster.machine(name).losePower());
        GROUPS.forEach(group -> {
            var _ = cluster.on("b").place(group, staying, staying, RegisterCluster.PATIENCE);
        });
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.machine("b").losePower();

        cluster.machine("b").disk().slow(Duration.ofMillis(syncMillis));
        cluster.names.forEach(cluster::boot);

        assertLedWithin(cluster, 3, syncMillis);
    }

    private static RegisterCluster create(int servers, int syncMillis) {
        RegisterCluster cluster = new RegisterCluster(1, servers, 1 << 20);
        GROUPS.forEach(group -> cluster.create(group, cluster.names.toArray(String[]::new)));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.machine("b").disk().slow(Duration.ofMillis(syncMillis));
        return cluster;
    }

    private static void assertLedWithin(RegisterCluster cluster, int records, int syncMillis) {
        Duration limit = Duration.ofMillis((long) records * SYNCS_PER_RECORD * syncMillis)
                .plusSeconds(1);
        boolean led = cluster.simulation.runUntil(
                () -> GROUPS.stream().allMatch(group -> cluster.leader(group).isPresent()), limit);
        assertThat(led).as(cluster::toString).isTrue();
    }
}
