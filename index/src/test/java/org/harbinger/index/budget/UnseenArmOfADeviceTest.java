package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.protocol.wire.Arm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One sensor of a shared device was armed after the backup. North speaks CoAP to the device, and south HTTP. */
class UnseenArmOfADeviceTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final LossyDock dock = new LossyDock(cluster.sim);
    private final List<Sensor> sensors = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void mostOfItIsReadOverHttp(int sharesOfOne) {
        add(sharesOfOne, "north", 1);
        add(1, "south", 30 - sharesOfOne);
        armAndRestore();

        demandFor(9_000);
        cluster.runSeconds(5_000);
        demandFor(3_300);

        assertThatAReportFits();
    }

    @Test
    @ExpectedToFail(
            value = "Only a sensor that is never read could make room: journal/unseen-arms.md",
            withExceptions = AssertionError.class)
    void everyShareIsOne() {
        add(30, "north", 1);
        armAndRestore();

        for (int step = 0; step < 1_000 && dock.contactMillis.size() < sensors.size(); step++) {
            demandFor(10);
        }

        assertThatAReportFits();
    }

    private void add(int count, String gateway, int share) {
        for (int n = 0; n < count; n++) {
            sensors.add(Sensor.of("d" + sensors.size(), TestCluster.KIND, gateway, 51.5, -0.12)
                    .withDevice("post", share));
        }
    }

    private void armAndRestore() {
        restartGateway("south", 3);
        restartGateway("north", 1);
        restartGateway("south", 0);
        cluster.await(cluster.registry().putAll(sensors));
        List<BackedUp> backup = cluster.listAll().stream().map(BackedUp::of).toList();
        Arm arm = Arm.newBuilder().addEdges(5).setGapMs(300_000).setBurst(3).build();
        dock.radio(3).transmit("d0", 1, arm, _ -> {});

        NewCluster.create(cluster);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, false))));
        NewCluster.restoreInto(cluster, backup, false);
        dock.contactMillis.clear();
    }

    private void assertThatAReportFits() {
        dock.restless = true;
        demandFor(3_900);

        assertThat(dock.reports).isEqualTo(1);
        assertThat(dock.mostInAnHour()).isBetween(25L, 30L);
    }

    private void restartGateway(String name, long endpoint) {
        cluster.radios = _ -> dock.radio(endpoint);
        cluster.gateway(name).crash();
        cluster.startGateway(name);
    }

    private void demandFor(int seconds) {
        for (long endMillis = cluster.sim.nowMillis() + 1_000L * seconds; cluster.sim.nowMillis() < endMillis; ) {
            cluster.demand(sensors.getFirst());
            cluster.runSeconds(10);
        }
    }
}
