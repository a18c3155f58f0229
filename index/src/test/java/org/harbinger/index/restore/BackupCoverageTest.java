package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

/** A recovery loses shards and the directory rows that name their sensors. Only some backups make up for that. */
class BackupCoverageTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(5, 9);
    private final List<Sensor> sensors = cluster.register(300);

    private record Backup(long mark, List<BackedUp> sensors) {}

    @Test
    void shouldMakeAnswersCompleteIfNoSensorWasAddedSinceTheBackup() {
        Backup backup = backUp();
        cluster.await(cluster.registry().delete(sensors.getFirst().id()));
        cluster.await(cluster.registry().putAll(sensors.subList(1, sensors.size())));
        backUp();
        loseUnnamedSensors();

        assertThat(restore(backup)).isEmpty();

        assertThat(isComplete()).isTrue();
    }

    @Test
    void shouldKeepAnswersIncompleteUntilABackupFromAfterTheLastRegistration() {
        Backup stale = backUp();
        Backup later = addAndBackUp();
        loseUnnamedSensors();

        assertThat(restore(stale)).anyMatch(line -> line.contains("missing"));
        assertThat(cluster.node().topology().cluster().getRepairs().getLoss().getUnnamed())
                .isTrue();
        assertThat(isComplete()).isFalse();

        assertThat(restore(later)).isEmpty();
        assertThat(isComplete()).isTrue();
    }

    /** A write to a sensor that the recovery has just found missing counts as an addition. */
    @Test
    void shouldMakeAnswersCompleteIfLostSensorsWereWrittenAsTheRecoveryEnded() {
        Backup backup = backUp();
        List<String> lost = LostShard.servers(cluster, true);
        lost.forEach(server -> cluster.machine(server).crash());

        CompletableFuture<?> recovery = cluster.admin().forceRecoveryOfCopies(lost);
        for (int n = 0; n < 6_000 && !recovery.isDone(); n++) {
            cluster.registry().put(sensors.get(n % (sensors.size() / 2)));
            cluster.sim.runFor(Duration.ofMillis(20));
        }
        assertThat(recovery).isCompleted();
        Topology after = cluster.await(cluster.admin().currentTopology());
        assertThat(after.cluster().getRepairs().getLoss().getUnnamed()).isTrue();
        assertThat(BackupMark.in(after)).as("the mark for any later loss").isEqualTo(BackupMark.NONE);

        assertThat(restore(backup)).isEmpty();

        cluster.assertHolds(sensors);
        assertThat(isComplete()).isTrue();
    }

    /** A survivor cannot tell whether the others died when it last heard of them, or went on. */
    @Test
    void shouldNotTrustTheMarkInMetadataThatWasForced() {
        Backup backup = backUp();
        loseTheMetadataToo(survivor -> {
            cluster.machine(survivor).crash();
            cluster.await(cluster.registry().put(TestCluster.sensor("late", new Random(1))));
        });

        assertThat(restore(backup)).anyMatch(line -> line.contains("Sensors may still be missing"));

        assertThat(isComplete()).isFalse();
    }

    @Test
    void shouldNotWaitForSensorsThatMovedIntoTheLostShardAndWereRemoved() {
        for (Sensor dock : sensors) {
            String id = "gone-" + dock.id();
            for (String kind : List.of("air-monitor", "river-gauge", "parking-bay", dock.kind())) {
                cluster.await(cluster.registry().put(Sensor.of(id, kind, "north", dock.lat(), dock.lon())));
            }
            cluster.await(cluster.registry().delete(id));
        }
        Backup backup = backUp();
        loseUnnamedSensors();

        assertThat(restore(backup)).isEmpty();

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldTakeABackupWithoutAMarkToCoverNothing() {
        Backup unmarked = new Backup(BackupMark.NONE, listed());
        loseUnnamedSensors();

        assertThat(restore(unmarked)).anyMatch(line -> line.contains("Sensors may still be missing"));

        assertThat(isComplete()).isFalse();
    }

    @Test
    void shouldEitherListASensorThatIsAddedAsItBeginsOrLoseItsMark() {
        int keptMarks = 0;
        for (int offset = 0; offset < 30; offset++) {
            Sensor added = TestCluster.sensor("added" + offset, new Random(offset));
            CompletableFuture<?> put = cluster.node("s3").registry().put(added);
            cluster.sim.runFor(Duration.ofNanos(offset * 200_000L));
            Backup backup = backUp();
            cluster.await(put);

            if (BackupMark.in(cluster.await(cluster.admin().currentTopology())) == backup.mark) {
                keptMarks++;
                assertThat(backup.sensors).extracting(BackedUp::sensor).contains(added);
            }
        }
        assertThat(keptMarks).isStrictlyBetween(0, 30);
    }

    private Backup addAndBackUp() {
        Random random = new Random(9);
        for (int n = 0; n < 20; n++) {
            cluster.await(cluster.registry().put(TestCluster.sensor("late" + n, random)));
        }
        return backUp();
    }

    private Backup backUp() {
        long mark = cluster.await(cluster.admin().beginBackup());
        assertThat(mark).isNotEqualTo(BackupMark.NONE);
        return new Backup(mark, listed());
    }

    private List<BackedUp> listed() {
        return cluster.listAll().stream().map(BackedUp::of).toList();
    }

    /** The three servers of a shard are lost, which strands a partition of the directory but not the metadata. */
    private void loseUnnamedSensors() {
        lose(LostShard.servers(cluster, true));
    }

    /** All servers are lost but one of the metadata's, which lacks some shards. */
    private void loseTheMetadataToo(Consumer<String> beforehand) {
        cluster.settle();
        String survivor =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
        cluster.await(cluster.admin().drain(survivor, true));
        List<String> lost = cluster.running().stream()
                .filter(server -> !server.equals(survivor))
                .toList();
        beforehand.accept(survivor);
        lost.forEach(server -> cluster.machine(server).pause());
        cluster.start(survivor);
        lose(lost);
    }

    private void lose(List<String> lost) {
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        assertThat(cluster.node().topology().cluster().getRepairs().getLoss().getUnnamed())
                .isTrue();
    }

    private List<String> restore(Backup backup) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(backup.sensors));
        return cluster.await(cluster.admin().endRestore(backup.mark));
    }

    private boolean isComplete() {
        return cluster.search(cluster.running().getFirst(), TestCluster.everything())
                .complete();
    }
}
