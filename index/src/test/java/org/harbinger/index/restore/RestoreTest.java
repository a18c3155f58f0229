package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore from backup, on a simulated cluster. */
class RestoreTest {
    private static final Settings PATIENT = new Settings(25_000, 5_000, 121, 1_000, 600, 12, 5, 5);

    @Test
    void shouldGiveNoCompleteAnswerUntilTheRestoreEndsEvenAcrossARestart() {
        TestCluster cluster = new TestCluster(1, 3);
        Random random = new Random(1);
        List<BackedUp> backup = IntStream.range(0, 20)
                .mapToObj(n -> new BackedUp(TestCluster.sensor("s" + n, random), null, 0, false, ByteString.EMPTY))
                .toList();
        assertThat(cluster.refusal(cluster.admin().restoreSensors(backup)).code())
                .isEqualTo(Refusal.Code.CONFLICT);

        assertThat(cluster.await(cluster.admin().markRestore(true))).isFalse();
        assertEveryAnswer(cluster, false);
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(backup.subList(0, 10)));
        assertEveryAnswer(cluster, false);

        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(cluster::start);
        cluster.runSeconds(20);
        assertEveryAnswer(cluster, false);
        assertThat(cluster.status().health()).isEqualTo(Health.IMPAIRED);

        assertThat(cluster.await(cluster.admin().restoreSensors(backup)).created())
                .isEqualTo(10);
        assertThat(cluster.await(cluster.admin().markRestore(false))).isTrue();
        assertEveryAnswer(cluster, true);
        cluster.assertHolds(backup.stream().map(BackedUp::sensor).toList());
    }

    @Test
    void shouldGiveNoCompleteAnswerFromAServerThatMissedTheRestoresStart() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 5);
        cluster.settle();
        cluster.runSeconds(2);
        List<String> holders =
                cluster.node().topology().shardsOf(TestCluster.KIND).getFirst().members();
        String absent = cluster.running().stream()
                .filter(server -> !holders.contains(server))
                .findFirst()
                .orElseThrow();
        cluster.machine(absent).losePower();
        cluster.runSeconds(60);
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));

        cluster.start(absent);

        assertThat(cluster.node(absent).topology().cluster().getRestoring()).isFalse();
        assertThat(cluster.search(absent, TestCluster.everything()).complete()).isFalse();
    }

    @Test
    void shouldFinishBesideASilentServerThatIsNotYetTakenForDead() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.await(cluster.admin().changeSettings(_ -> PATIENT));
        cluster.machine("s2").crash();
        cluster.runSeconds(5);
        Sensor dock = TestCluster.sensor("s", new Random(1));

        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(List.of(new BackedUp(dock, null, 0, false, ByteString.EMPTY))));
        assertThat(cluster.await(cluster.admin().endRestore(BackupMark.NONE))).isEmpty();

        cluster.assertHolds(List.of(dock));
    }

    @Test
    void shouldGiveNoCompleteAnswerFromAServerThatTheRestoresStartDidNotWaitFor() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.await(cluster.admin().changeSettings(_ -> PATIENT));
        cluster.settle();
        cluster.machine("s2").pause();
        cluster.await(cluster.admin().markRestore(true));

        CompletableFuture<Answer> waiting = cluster.startSearch("s2", TestCluster.nearby());
        cluster.machine("s2").resume();

        assertThat(cluster.await(waiting).complete()).isFalse();
    }

    @Test
    void shouldBeginOnAServerThatIsCutOffFromOneShardsLeader() {
        TestCluster cluster = new TestCluster(5, 3);
        String asked = cutOffFromAShardsLeader(cluster);

        assertThat(cluster.await(cluster.node(asked).admin().markRestore(true))).isFalse();
        cluster.await(cluster.node(asked).admin().beginRestore(0));
    }

    /** There are too many shards to wait for that leader once for each. */
    @Test
    void shouldFinishOnAServerThatIsCutOffFromTheLeaderOfManyShards() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(10)));
        List<Sensor> sensors = new ArrayList<>(cluster.register(800));
        cluster.runSeconds(60);
        Admin admin = cluster.node(cutOffFromAShardsLeader(cluster)).admin();
        Random random = new Random(1);
        List<BackedUp> backup = IntStream.range(0, 20)
                .mapToObj(n -> new BackedUp(TestCluster.sensor("lost" + n, random), null, 0, false, ByteString.EMPTY))
                .toList();

        cluster.await(admin.markRestore(true));
        cluster.await(admin.beginRestore(0));
        assertThat(cluster.await(admin.restoreSensors(backup)).created()).isEqualTo(20);
        assertThat(cluster.await(admin.endRestore(BackupMark.NONE))).isEmpty();

        backup.forEach(one -> sensors.add(one.sensor()));
        assertThat(cluster.listAll()).extracting(Registered::sensor).containsExactlyInAnyOrderElementsOf(sensors);
    }

    /** Gives the metadata leader, which has lost only its link to that other server. */
    private static String cutOffFromAShardsLeader(TestCluster cluster) {
        cluster.await(cluster.admin().changeSettings(_ -> PATIENT));
        var groups = cluster.settle().groups();
        String asked = groups.getFirst().leader();
        String other = groups.stream()
                .filter(group -> cluster.node().topology().kind(group.holds()) != null
                        && !group.leader().equals(asked))
                .findFirst()
                .orElseThrow()
                .leader();
        cluster.sim.network().cut(cluster.machine(asked), cluster.machine(other));
        cluster.sim.network().cut(cluster.machine(other), cluster.machine(asked));
        cluster.runSeconds(5);
        return asked;
    }

    @Test
    void shouldKeepReadingsAndMissesUnderNewNumbers() {
        TestCluster old = new TestCluster(2, 3);
        List<Sensor> sensors = old.register(3);
        sensors.forEach(old::demand);
        List<Registered> saved =
                old.await(old.registry().getAll(sensors.stream().map(Sensor::id).toList(), true));

        TestCluster cluster = new TestCluster(3, 3);
        cluster.await(cluster.registry().put(sensors.getLast()));
        cluster.demand(sensors.getLast());
        Reading own =
                cluster.await(cluster.registry().get(sensors.getLast().id())).reading();
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1));
        cluster.await(cluster.admin()
                .restoreSensors(saved.stream()
                        .map(one -> new BackedUp(one.sensor(), one.reading(), 4, false, one.model()))
                        .toList()));
        cluster.await(cluster.admin().markRestore(false));

        for (Registered before : saved) {
            boolean lacked = !before.equals(saved.getLast());
            Reading kept = lacked ? before.reading() : own;
            Registered now =
                    cluster.await(cluster.registry().get(before.sensor().id()));
            assertThat(now.reading())
                    .usingRecursiveComparison()
                    .ignoringFields("seq")
                    .isEqualTo(kept);
            assertThat(now.reading().seq()).isGreaterThan(kept.seq() + 1_000_000);
            assertThat(now.misses()).isEqualTo(lacked ? 4 : 0);
            assertThat(now.readsLeft()).isZero();
            Answer answer = cluster.demand(before.sensor());
            assertThat(answer.rows().label(0)).isEqualTo(Label.UNCHECKED);
        }
    }

    /** Some leave their shard before it has spent its budgets, and reach the next one after that has. */
    @Test
    void shouldSpendTheBudgetsOfSensorsThatMoveMeanwhile() {
        TestCluster cluster = new TestCluster(7, 3);
        List<Sensor> docks = cluster.register(60);
        cluster.settle();

        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (Sensor dock : docks) {
            calls.add(cluster.registry()
                    .put(Sensor.of(dock.id(), "parking-bay", dock.gateway(), dock.lat(), dock.lon())));
            if (calls.size() == 30) {
                calls.add(cluster.admin().beginRestore(0));
            }
            cluster.sim.runFor(Duration.ofMillis(1));
        }
        calls.forEach(cluster::await);

        assertThat(cluster.listAll())
                .extracting(Registered::readsLeft)
                .hasSize(60)
                .containsOnly(0);
    }

    @Test
    void shouldKeepADevicesWordThatItIsOutOfService() {
        TestCluster cluster = new TestCluster(6, 1);
        Sensor dock = TestCluster.sensor("s", new Random(1));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(List.of(new BackedUp(dock, null, 1, true, ByteString.EMPTY))));
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.await(cluster.registry().get("s")).answeredOutOfService())
                .isTrue();
        // A backup does not say when that was, so it rejects nothing.
        Answer answer = cluster.search("s0", TestCluster.everything());
        assertThat(answer.rows().probability(0)).isZero();
        assertThat(answer.rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    @ParameterizedTest
    @CsvSource({"0, false, PREDICTED_MATCH", "2, false, UNCHECKED", "0, true, UNCHECKED"})
    void shouldNotVouchForAnImportedSensorThatHadStoppedAnswering(int misses, boolean outOfService, Label label) {
        TestCluster old = new TestCluster(2, 1);
        Sensor dock = old.register(1).getFirst();
        old.demand(dock);
        Registered saved = old.listAll().getFirst();
        TestCluster cluster = new TestCluster(3, 1);
        cluster.runSeconds(10);
        cluster.await(cluster.registry().put(dock));

        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1));
        cluster.await(cluster.admin()
                .restoreSensors(List.of(new BackedUp(dock, saved.reading(), misses, outOfService, saved.model()))));
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.await(cluster.registry().get(dock.id())).modelVersion())
                .isOne();
        assertThat(cluster.search("s0", TestCluster.nearby()).rows().label(0)).isEqualTo(label);
    }

    @Test
    void shouldGiveAModelBackToASensorThatDiffersInWhatNoModelDependsOn() {
        TestCluster old = new TestCluster(2, 1);
        List<Sensor> docks = old.register(4);
        docks.forEach(old::demand);
        TestCluster cluster = new TestCluster(3, 1);
        cluster.runSeconds(10);
        Sensor moved = docks.get(2);
        Sensor resized = docks.get(3);
        cluster.await(cluster.registry().put(docks.get(0).withAttributes(Map.of("ward", "7"))));
        cluster.await(cluster.registry().put(TestCluster.named(docks.get(1), "changed")));
        cluster.await(cluster.registry().put(changed(moved, moved.lat() + 0.01, moved.capacity())));
        cluster.await(cluster.registry().put(changed(resized, resized.lat(), resized.capacity() + 50)));

        restore(cluster, old);

        assertThat(docks)
                .extracting(
                        dock -> cluster.await(cluster.registry().get(dock.id())).modelVersion())
                .containsExactly(1L, 1L, 0L, 0L);
    }

    @Test
    void shouldGiveAModelToASensorThatAnEarlierBackupBroughtBeforeItHadLearnt() {
        TestCluster old = new TestCluster(2, 1);
        Sensor dock = old.register(1).getFirst();
        TestCluster cluster = new TestCluster(3, 1);
        cluster.runSeconds(10);
        restore(cluster, old);
        restore(cluster, old);
        old.demand(dock);

        restore(cluster, old);

        assertThat(cluster.search("s0", TestCluster.nearby()).rows().label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    private static Sensor changed(Sensor dock, double lat, int capacity) {
        return new Sensor(
                dock.id(),
                dock.kind(),
                dock.gateway(),
                lat,
                dock.lon(),
                dock.name(),
                capacity,
                dock.readsPerHour(),
                false);
    }

    private static void restore(TestCluster cluster, TestCluster from) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1));
        cluster.await(cluster.admin()
                .restoreSensors(from.listAll().stream()
                        .map(one -> new BackedUp(one.sensor(), one.reading(), 0, false, one.model()))
                        .toList()));
        cluster.await(cluster.admin().markRestore(false));
    }

    @Test
    void shouldRefuseADamagedModelBeforeAShardSeesIt() {
        TestCluster cluster = new TestCluster(4, 1);
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        BackedUp damaged =
                new BackedUp(TestCluster.sensor("s", new Random(1)), null, 0, false, ByteString.copyFromUtf8("x"));
        assertThat(cluster.await(cluster.admin().restoreSensors(List.of(damaged)))
                        .refused())
                .hasSize(1);
    }

    private static void assertEveryAnswer(TestCluster cluster, boolean complete) {
        for (String server : cluster.running()) {
            for (Mode mode : Mode.values()) {
                for (Area area : List.of(Area.EVERYWHERE, TestCluster.nearby().area())) {
                    Answer answer = cluster.search(
                            server,
                            Query.of(TestCluster.KIND, area, Range.atLeast(5), mode)
                                    .withWaitMillis(0));
                    assertThat(answer.complete()).as("%s on %s", mode, server).isEqualTo(complete);
                    assertThat(answer.missing().isEmpty()).isEqualTo(complete);
                }
            }
        }
    }
}
