package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster grew from one server. The power fails just as the metadata is given to a new one, whose replica so far knows only that
 * founder. The founder's disk is the only one that is lost.
 */
class BlankLearnerTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    /** After a long cut the others have dropped the new replica, so they never tell it of the later members. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void shouldNeitherClaimThatDataIsLostNorForceTheMap(int cutOffSeconds) {
        List<Sensor> sensors = cluster.register(20);
        cluster.letGrow();
        List.of("s1", "s2").forEach(cluster::start);
        cluster.runSeconds(5);
        cluster.settle();
        cluster.start("s3");
        cluster.await(cluster.node("s3").ready());
        var _ = cluster.admin().drain("s2", true);
        for (int step = 0; !hasMetadata("s3"); step++) {
            assertThat(step).isLessThan(1_000_000);
            cluster.sim.runFor(Duration.ofNanos(50_000));
        }
        cluster.sim.network().isolate(cluster.machine("s3"));
        cluster.runSeconds(cutOffSeconds);
        Topology before = cluster.node("s1").topology();
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s0").disk().wipe();
        cluster.sim.network().heal();

        cluster.runSeconds(40);
        all.forEach(cluster::start);

        IndexNode asked = cluster.node("s1");
        assertThat(cluster.sim.runUntil(() -> hasBlankMetadata("s3"), Duration.ofSeconds(1)))
                .as("the set-up")
                .isTrue();
        for (int look = 0; look < 200; look++) {
            assertThat(cluster.await(asked.admin().status()).problems())
                    .noneMatch(problem -> problem.action().contains("Put the lost data folders back"));
            cluster.sim.runFor(Duration.ofMillis(100));
        }
        Topology after = cluster.await(asked.admin().currentTopology());
        assertThat(after.epoch()).isEqualTo(before.epoch());
        assertThat(after.cluster().getSeqFloor()).isEqualTo(before.cluster().getSeqFloor());
        cluster.await(asked.admin().drain("s2", false));
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    private boolean hasBlankMetadata(String server) {
        return cluster.node(server).groups().stream()
                .anyMatch(group ->
                        group.id() == Topology.METADATA_GROUP && group.status().incomplete());
    }

    private boolean hasMetadata(String server) {
        return cluster.node(server).groups().stream().anyMatch(group -> group.id() == Topology.METADATA_GROUP);
    }
}
