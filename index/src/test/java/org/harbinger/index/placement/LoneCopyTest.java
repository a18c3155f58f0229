package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of three servers still write their logs, but have no room for a snapshot, and so for no new replica. */
class LoneCopyTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private List<Sensor> sensors = List.of();

    @BeforeEach
    void fillTwoDisks() {
        sensors = cluster.register(100);
        cluster.settle();
        cluster.machine("s1").disk().setFullFor("snapshot-");
        cluster.machine("s2").disk().setFullFor("snapshot-");
        cluster.runSeconds(900); // Until each has tried to write one.
    }

    @Test
    void shouldLoseNoSensorToASplitAndTheLossOfTheThirdDisk() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(20)));
        cluster.runSeconds(60);

        replaceTheThirdDiskAndMakeRoom();

        cluster.assertHolds(sensors);
        assertThat(cluster.status().groups()).allMatch(group -> group.sensors() <= 28);
    }

    @Test
    void shouldCreateANewKindOnlyOnceThereIsRoomForASecondCopy() {
        var _ = cluster.admin().putKind(new Kind("noise", "dB", Family.CONTINUOUS, 0, 1));
        cluster.runSeconds(60);
        assertThat(cluster.status().groups()).allMatch(group -> group.members().size() > 1);

        replaceTheThirdDiskAndMakeRoom();

        assertThat(cluster.status().groups()).anyMatch(group -> group.holds().equals("noise") && group.copies() == 3);
    }

    private void replaceTheThirdDiskAndMakeRoom() {
        cluster.machine("s0").losePower();
        cluster.machine("s0").disk().wipe();
        cluster.machine("s1").disk().setFull(false);
        cluster.machine("s2").disk().setFull(false);
        cluster.start("s0");
        cluster.runSeconds(120);
        cluster.settle();
    }
}
