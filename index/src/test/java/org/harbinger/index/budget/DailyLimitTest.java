package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.api.Test;

/** A dock with {@code reads_per_day}, which an app wants read all the time. */
class DailyLimitTest {
    private static final Sensor DOCK =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReadsPerDay(8);

    @Test
    void shouldKeepItThroughARemovalAMoveARestartAndARestore() {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor moved = Sensor.of("d", "air-monitor", "north", 52, 1).withReadsPerDay(8);
        List<Runnable> upsets = List.of(
                () -> cluster.await(cluster.registry().delete("d")),
                () -> cluster.await(cluster.registry().put(moved)),
                () -> {
                    cluster.machine("s0").crash();
                    cluster.start("s0");
                    cluster.settle();
                },
                () -> NewCluster.restore(
                        cluster, cluster.listAll().stream().map(BackedUp::of).toList()),
                () -> NewCluster.restoreInto(
                        cluster, cluster.listAll().stream().map(BackedUp::of).toList(), true));
        for (Runnable upset : upsets) {
            cluster.await(cluster.registry().put(DOCK));
            int reads = reads(cluster).size();
            for (int step = 0; step < 60 && reads(cluster).size() == reads; step++) {
                cluster.demand(DOCK);
                cluster.runSeconds(240);
            }
            assertThat(reads(cluster)).hasSize(reads + 1);
            upset.run();
        }
        demandFor(cluster, DOCK, 3_600);

        List<Transmission> reads = reads(cluster);
        for (int i = 1; i < reads.size(); i++) {
            assertThat(Duration.ofNanos(reads.get(i).nanos() - reads.get(i - 1).nanos()))
                    .isGreaterThan(Duration.ofMinutes(175));
        }
    }

    @Test
    void shouldReadAgainWithinTheHourOnceItIsLifted() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.await(cluster.registry().put(DOCK.withReadsPerDay(1)));
        demandFor(cluster, DOCK, 3_600);
        assertThat(reads(cluster)).hasSize(1);

        cluster.await(cluster.registry().put(DOCK.withReadsPerDay(0)));
        demandFor(cluster, DOCK, 4_200);

        assertThat(reads(cluster)).hasSizeGreaterThan(2);
    }

    @Test
    void shouldComeFromTheBackupForASensorThatWasImportedBeforeTheRestore() {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor whole = DOCK.withHeartbeatSeconds(600).withReach(Reach.ON_WAKE);
        cluster.await(cluster.registry().put(whole));

        List<BackedUp> backup = cluster.listAll().stream().map(BackedUp::of).toList();
        NewCluster.create(cluster);
        cluster.await(cluster.registry()
                .put(new SensorDraft("d", DOCK.kind(), "north", DOCK.lat(), DOCK.lon(), "", 0, 30, false)));
        NewCluster.restoreInto(cluster, backup, false);

        assertThat(cluster.await(cluster.registry().get("d")).sensor()).isEqualTo(whole);
    }

    @Test
    void shouldRefuseItAndTheOtherNewFieldsUntilTheUpgradeIsFinalized() {
        TestCluster cluster = TestCluster.upgradedFrom(9, 1, 1);
        Sensor plain = DOCK.withReadsPerDay(0);
        cluster.await(cluster.registry().put(plain));
        List<Sensor> newer = List.of(DOCK, plain.withHeartbeatSeconds(600), plain.withReach(Reach.ON_WAKE));

        assertThat(newer.stream()
                        .map(sensor -> cluster.refusal(cluster.registry().put(sensor))))
                .allMatch(refusal -> refusal.getMessage().contains("harbinger upgrade finalize"))
                .map(refusal -> refusal.parameter())
                .containsExactly("reads_per_day", "heartbeat_s", "reach");

        cluster.await(cluster.node().upgrade().finalizeUpgrade());
        for (Sensor sensor : newer) {
            cluster.await(cluster.registry().put(sensor));
            assertThat(cluster.await(cluster.registry().get("d")).sensor()).isEqualTo(sensor);
        }
    }

    private static void demandFor(TestCluster cluster, Sensor sensor, int seconds) {
        for (int second = 0; second < seconds; second += 60) {
            cluster.demand(sensor);
            cluster.runSeconds(60);
        }
    }

    private static List<Transmission> reads(TestCluster cluster) {
        return cluster.transmissions.getOrDefault("d", List.of());
    }
}
