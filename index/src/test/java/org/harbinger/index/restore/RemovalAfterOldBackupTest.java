package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of 0.3.0 does not say whether a model ends in a history or in what its sensor said. */
class RemovalAfterOldBackupTest {
    private static final Sensor DOCK =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withDevice("", 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPushFromBeforeTheBackupsReadingStaysRuledOut(boolean registeredFirst) {
        TestCluster old = new TestCluster(5, 1);
        old.await(old.registry().put(DOCK));
        old.runSeconds(60);
        long takenMillis = old.sim.nowMillis();
        old.await(old.registry().push(List.of(PushedReading.of("d", 3, takenMillis)), ""));
        Backup backup = Backup.of(old);
        BackedUp line = BackedUp.of(backup.sensors().getFirst());
        TestCluster next = SuccessiveClustersTest.successorOf(old);
        if (registeredFirst) {
            next.await(next.registry().put(DOCK));
        }
        next.await(next.admin().markRestore(true));
        next.await(next.admin().beginRestore(line.reading().seq(), 1, false));
        BackedUp withoutOrder = new BackedUp(DOCK, line.reading(), 0, false, line.model());
        next.await(next.admin().restoreSensors(List.of(withoutOrder), false));
        next.await(next.admin().endRestore(backup.mark()));
        next.await(next.registry().delete("d"));
        next.await(next.registry().put(DOCK));

        next.await(next.registry().push(List.of(PushedReading.of("d", 12, takenMillis - 30_000)), ""));

        next.runSeconds(10);
        assertThat(next.await(next.registry().get("d")).reading()).isNull();
    }
}
