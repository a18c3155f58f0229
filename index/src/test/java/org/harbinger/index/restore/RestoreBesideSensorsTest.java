package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Entries;
import org.junit.jupiter.api.Test;

/** A cluster restores its own backup, and knows more of a sensor than that does. */
class RestoreBesideSensorsTest {
    private static final double LAT = 51.5;
    private static final double SIX_METERS = 6 / 111_195.0;

    private final TestCluster cluster = new TestCluster(5, 3);

    @Test
    void shouldKeepTheReadingOfASensorWhosePlaceOnlyWobbled() {
        put(TestCluster.KIND, LAT);
        put(TestCluster.KIND, LAT + SIX_METERS);
        Backup backup = Backup.of(cluster);
        put(TestCluster.KIND, LAT);
        put(TestCluster.KIND, LAT - SIX_METERS);
        push(12, cluster.sim.nowMillis());

        backup.restoreInto(cluster);

        assertThat(stored().reading()).isNotNull();
    }

    @Test
    void shouldKeepWhatTheSurvivorOfARecoveryHasLearnt() {
        put(TestCluster.KIND, LAT);
        push(3, cluster.sim.nowMillis());
        Backup backup = Backup.of(cluster);
        push(12, cluster.sim.nowMillis());
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        backup.restoreInto(cluster);

        assertThat(stored().modelVersion()).as("uploads").isZero();
    }

    /** Such a cluster has no id, and no date for the moves that it made under that release. */
    @Test
    void shouldKeepTheReadingOfASensorThatTheFirstReleaseMoved() {
        cluster.await(ShardReplicas.metadata(cluster, "s0")
                .edit(seen -> List.of(Entries.of(seen.cluster().toBuilder().clearId()))));
        TestCluster earlier = new TestCluster(6, 3);
        earlier.await(earlier.registry().put(Sensor.of("d", TestCluster.KIND, "north", LAT, -0.12)));
        Backup backup = new Backup(cluster, BackupMark.NONE, earlier.listAll());
        put(TestCluster.KIND, LAT + 0.05);
        push(12, cluster.sim.nowMillis());

        backup.restoreInto(cluster);

        assertThat(stored().reading()).isNotNull();
    }

    /** A backup saves what this gives, and a restore replaces every shard's model if it is empty. */
    @Test
    void shouldFindWhatAKindHasLearntBeyondItsFirstShard() {
        List<Sensor> sensors = cluster.register(4 * TestCluster.SHARD_SENSORS);
        cluster.runSeconds(40);
        long fromCell =
                cluster.node().topology().shardsOf(TestCluster.KIND).getLast().fromCell();
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        assertThat(fromCell).isPositive();
        assertThat(cluster.await(cluster.registry().kindModel(TestCluster.KIND)))
                .isEmpty();
        for (int round = 0; round < 12; round++) {
            double bikes = 3 + round % 2;
            cluster.await(cluster.registry()
                    .push(
                            sensors.stream()
                                    .filter(sensor -> Cells.of(sensor.lat(), sensor.lon()) >= fromCell)
                                    .map(sensor -> PushedReading.of(sensor.id(), bikes, cluster.sim.nowMillis()))
                                    .toList(),
                            ""));
            cluster.runSeconds(60);
        }

        assertThat(cluster.await(cluster.registry().kindModel(TestCluster.KIND)))
                .isNotEmpty();
    }

    private void put(String kind, double lat) {
        cluster.await(
                cluster.registry().put(Sensor.of("d", kind, "north", lat, -0.12).withDevice("", 0)));
        cluster.runSeconds(10);
    }

    private void push(double value, long atMillis) {
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", value, atMillis)), ""));
        cluster.runSeconds(10);
    }

    private Registered stored() {
        return cluster.await(cluster.registry().get("d"));
    }
}
