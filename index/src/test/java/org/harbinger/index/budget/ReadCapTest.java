package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.CappedSensors.CAP;
import static org.harbinger.index.CappedSensors.capOf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.CappedSensors;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Directory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the operator ends a cap. {@code ReleasedArmsTest} takes caps from real folders through moves, removals and a restore. */
class ReadCapTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldOutlastSplitsAndARescue() {
        TestCluster cluster = new TestCluster(1, 3);
        Random random = new Random(1);
        List<Sensor> sensors = IntStream.range(0, 3 * TestCluster.SHARD_SENSORS)
                .mapToObj(n -> TestCluster.sensor("d" + n, random))
                .toList();
        CappedSensors.register(cluster, sensors.subList(0, 30));
        cluster.await(cluster.registry().putAll(sensors));
        int groups = cluster.node().topology().groups().size();
        cluster.runSeconds(60);
        cluster.settle();
        assertThat(cluster.node().topology().groups()).hasSizeGreaterThan(groups);

        List.of("s1", "s2").forEach(server -> cluster.machine(server).crash());
        TestCluster next = Rescues.replace(cluster, List.of("s0"));

        assertThat(sensors.subList(0, 30)).map(one -> capOf(next, one)).containsOnly(CAP);
        assertThat(sensors.subList(30, sensors.size()))
                .map(one -> capOf(next, one))
                .containsOnlyNulls();
    }

    @Test
    void shouldGiveWayToALowerBudgetAndHoldWhenThatIsRaisedAgain() {
        TestCluster cluster = new TestCluster(1, 1);
        CappedSensors.register(cluster, List.of(DOCK));

        cluster.await(cluster.registry().put(DOCK.withDevice("", 4)));
        assertThat(readsInABusyHour(cluster)).isBetween(3, 4);

        cluster.await(cluster.registry().put(DOCK));
        assertThat(readsInABusyHour(cluster)).isBetween(10, CAP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldOutlastARemovalAndThenARestoreIntoANewCluster(boolean registeredFirst) {
        TestCluster cluster = new TestCluster(1, 1);
        CappedSensors.register(cluster, List.of(DOCK));
        cluster.await(cluster.registry().delete(DOCK.id()));

        Map<String, Integer> caps = new HashMap<>();
        String cursor = null;
        do {
            Directory.RemovedCaps page = cluster.await(cluster.admin().removedCaps(cursor));
            caps.putAll(page.caps());
            cursor = page.nextCursor();
        } while (cursor != null);

        NewCluster.create(cluster);
        if (registeredFirst) {
            cluster.await(cluster.registry().put(DOCK));
        }
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0, 1, false));
        cluster.await(cluster.admin().restoreRemovedCaps(caps));
        cluster.await(cluster.admin().markRestore(false));
        assertThat(cluster.listAll()).hasSize(registeredFirst ? 1 : 0);
        cluster.await(cluster.registry().put(DOCK));

        assertThat(capOf(cluster, DOCK)).as("its cap in the new cluster").isEqualTo(CAP);
    }

    private static int readsInABusyHour(TestCluster cluster) {
        cluster.transmissions.clear();
        for (long endMillis = cluster.sim.nowMillis() + 3_590_000; cluster.sim.nowMillis() < endMillis; ) {
            cluster.demand(DOCK);
            cluster.runSeconds(10);
        }
        return cluster.transmissions.get(DOCK.id()).size();
    }
}
