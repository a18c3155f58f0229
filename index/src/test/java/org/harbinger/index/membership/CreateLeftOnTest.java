package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster grew from one server, whose command line still has {@code --create}, and has lost its seeds. After a power cut that
 * server has a new disk, and is up half a minute before the others. Only one disk is lost.
 */
@ParameterizedClass
@ValueSource(ints = {3, 5})
class CreateLeftOnTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private final List<Sensor> sensors = cluster.register(120);
    private final List<String> others;

    CreateLeftOnTest(int servers) {
        others = IntStream.range(1, servers).mapToObj(n -> "s" + n).toList();
    }

    @BeforeEach
    void loseTheFoundersDisk() {
        cluster.letGrow();
        others.forEach(cluster::start);
        cluster.settle();
        cluster.runSeconds(60);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s0").disk().wipe();
        cluster.start("s0", List.of());
    }

    /** A nightly import, or an operator who finds the cluster empty, writes to that server meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void shouldNeverJoinTheGroupsOfTwoClusters(int written) {
        create(2);
        Random random = new Random(4);
        List<Sensor> late = IntStream.range(0, written)
                .mapToObj(n -> TestCluster.sensor("late" + n, random))
                .toList();
        cluster.await(cluster.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 1_000, false))
                        .toList())
                .thenCompose(_ -> cluster.registry().putAll(late))
                .handle((_, _) -> true));
        cluster.runSeconds(30);

        startTheOthers();
        cluster.runSeconds(300);

        assertThat(keptOn("s1")).as("the first cluster's sensors on s1").isEqualTo(120);
        assertThat(keptOn("s0"))
                .as("on s0, which is in one cluster or the other")
                .isIn(0L, 120L);
    }

    /** The ids of the groups then mean other things in the two clusters. */
    @Test
    void shouldNotHaltWithAnotherNumberOfPartitions() {
        create(16);

        startTheOthers();
        cluster.runSeconds(60);

        assertThat(keptOn("s1")).isEqualTo(120);
    }

    /** Two cannot know that no recovery went on from the disk that is lost. */
    private void startTheOthers() {
        others.forEach(cluster::start);
        cluster.runSeconds(5);
        if (others.size() == 2) {
            MetadataWaits.assertWaitsFor(
                    cluster.await(cluster.node("s1").admin().status()), "gone on from s0");
            MetadataWaits.goOn(cluster, cluster.node("s1"));
        }
    }

    private long keptOn(String server) {
        List<String> ids = TestCluster.ids(cluster.search(server, TestCluster.everything()));
        return sensors.stream().filter(one -> ids.contains(one.id())).count();
    }

    private void create(int partitions) {
        Settings settings = Settings.DEFAULT.withShardSensors(TestCluster.SHARD_SENSORS);
        cluster.node("s0").createCluster(new Founding("hash", settings, partitions));
        cluster.runSeconds(30);
    }
}
