package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.shard.SavedOrders;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup keeps what a source has stated, whether or not the sensor is registered again before the restore. */
class StatementsThroughBackupTest {
    private static final Sensor DOCK = new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 10, 0, false);

    private TestCluster cluster = new TestCluster(5, 1);
    private final long startMillis = cluster.sim.nowMillis() - 60_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClosureDoesNotFollowTheReopeningThatWasTheSensorsOnlyLine(boolean registeredFirst) {
        restoreAfter(registeredFirst, PushedReading.reopened("d", startMillis + 30_000));

        push(PushedReading.outOfService("d", startMillis).asOf(startMillis));
        assertThat(row().label(0)).isEqualTo(Label.UNCHECKED);

        push(PushedReading.outOfService("d", startMillis + 40_000).asOf(startMillis + 40_000));
        assertThat(row().label(0)).isEqualTo(Label.REJECTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noValueFromBeforeAnUnusableOneIsSure(boolean registeredFirst) {
        restoreAfter(
                registeredFirst,
                PushedReading.of("d", 12, startMillis),
                PushedReading.unknown("d", startMillis + 30_000));

        push(PushedReading.of("d", 12, startMillis + 20_000));
        assertThat(row().probability(0)).isNaN();

        push(PushedReading.of("d", 12, startMillis + 30_000));
        assertThat(row().label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverfullStationStillMatches(boolean registeredFirst) {
        restoreAfter(
                registeredFirst,
                PushedReading.of("d", 40, startMillis).asOf(startMillis).reopening());

        assertThat(row().label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    private void restoreAfter(boolean registeredFirst, PushedReading... lines) {
        cluster.await(cluster.registry().put(DOCK));
        push(lines);
        Backup backup = Backup.of(cluster);
        BackedUp line = BackedUp.of(backup.sensors().getFirst());
        assertThat(SavedOrders.parse(line.order().toByteArray())).isEqualTo(line.order());
        cluster = SuccessiveClustersTest.successorOf(cluster);
        if (registeredFirst) {
            cluster.await(cluster.registry().put(DOCK));
        }
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1, 1, false));
        cluster.await(cluster.admin().restoreSensors(List.of(line), false));
        cluster.await(cluster.admin().endRestore(backup.mark()));
        cluster.runSeconds(10);
    }

    private void push(PushedReading... lines) {
        assertThat(cluster.await(cluster.registry().push(List.of(lines), "")).refused())
                .isEmpty();
    }

    private Rows row() {
        Query query = Query.of(TestCluster.KIND, TestCluster.everything().area(), Range.atLeast(5), Mode.RELIABLE);
        return cluster.search("s0", query.withWaitMillis(0)).rows();
    }
}
