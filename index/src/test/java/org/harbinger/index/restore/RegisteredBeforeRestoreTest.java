package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorWrite;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A routine import reaches a new cluster before the restore does. */
class RegisteredBeforeRestoreTest {
    private static final Sensor SAVED = new Sensor(
            "a",
            TestCluster.KIND,
            "north",
            51.5,
            -0.12,
            "Quay",
            20,
            10,
            true,
            true,
            false,
            Map.of("zone", "A", "owner", "city"),
            "post");
    private static final Sensor SIBLING = dock("b").withDevice("post", 20);

    private final TestCluster old = new TestCluster(5, 3);
    private final Backup backup = backUp(old, SAVED, SIBLING, TestCluster.named(dock("c"), "C"));
    private final TestCluster next = SuccessiveClustersTest.successorOf(old);

    @Test
    void theFieldsThatWereLeftOutComeFromTheBackup() {
        put(bare("a"), bare("b"), bare("c"));
        put(bare("a"), bare("b"), bare("c"));
        List<String> servers = next.running();
        servers.forEach(server -> next.machine(server).crash());
        servers.forEach(next::start);
        next.runSeconds(10);

        backup.restoreInto(next);
        long version = get("a").version();
        backup.restoreInto(next);

        assertThat(next.listAll())
                .map(Registered::sensor)
                .containsExactlyInAnyOrder(SAVED, SIBLING, TestCluster.named(dock("c"), "C"));
        assertThat(get("a").version()).isEqualTo(version);
    }

    @Test
    void aFieldThatWasGivenStaysEvenAtItsDefault() {
        put(
                new SensorDraft(
                        "a",
                        TestCluster.KIND,
                        "north",
                        51.5,
                        -0.12,
                        "",
                        7,
                        5,
                        null,
                        null,
                        null,
                        null,
                        Map.of("zone", "B"),
                        null),
                dock("b"));
        put(new SensorDraft("a", TestCluster.KIND, "north", 51.5, -0.12, null, null, null, false));
        next.await(next.registry().change("a", List.of("out_of_service"), same -> same));

        backup.restoreInto(next);

        assertThat(get("a").sensor())
                .isEqualTo(new Sensor(
                        "a",
                        TestCluster.KIND,
                        "north",
                        51.5,
                        -0.12,
                        "",
                        7,
                        5,
                        false,
                        false,
                        false,
                        Map.of("zone", "B", "owner", "city"),
                        "post"));
        assertThat(get("b").sensor()).isEqualTo(dock("b"));
    }

    /** The restore's request has taken its ticket, and an import with a later one gets to the sensors first. */
    @Test
    void aLaterImportKeepsOutNoFieldAndALaterRemovalStands() {
        put(bare("a"), bare("c"));
        next.await(next.admin().markRestore(true));
        next.await(next.admin().beginRestore(0, 1, false));
        String held = next.await(next.registry().tickets(1)).getFirst();
        next.runSeconds(1);
        put(bare("a"));
        next.await(next.registry().delete("c"));
        RequestArrival arrival =
                new RequestArrival(next.node().clock(), 0, null, new RequestArrival.Terms(held, 1, Precondition.NONE));

        BulkResult restored = next.await(arrival.during(() -> next.admin()
                .restoreSensors(backup.sensors().stream().map(BackedUp::of).toList())));

        assertThat(restored.refused()).isEmpty();
        assertThat(next.listAll()).map(Registered::sensor).containsExactlyInAnyOrder(SAVED, SIBLING);
    }

    @Test
    void anOlderBackupFillsInNothingThatALaterOneHadAtItsDefault() {
        Backup later = backUp(old, dock("a"));
        put(bare("a"));

        later.restoreInto(next);
        backup.restoreInto(next);

        assertThat(get("a").sensor()).isEqualTo(dock("a"));
    }

    @Test
    void aHistoryThatWasUploadedHereKeepsItsHabitsUnderTheBackupsLaterReading() {
        long nowMillis = old.sim.nowMillis();
        old.await(old.registry().push(List.of(PushedReading.of("c", 12, nowMillis - 1_001)), ""));
        Backup pushed = Backup.of(old);
        long[] times = LongStream.range(0, 300)
                .map(n -> nowMillis - 600_000 * (400 - n))
                .toArray();
        History history = History.ofSamples(
                times, IntStream.range(0, 300).mapToDouble(n -> n % 7).toArray());
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);
        put(bare("c"));
        next.await(next.registry().putModel(new Registry.ModelUpload("c", ByteString.copyFrom(model))));
        byte[] habits = Habits.alone(Kind.BIKE_DOCK, get("c").model().toByteArray());

        pushed.restoreInto(next);

        byte[] joined = get("c").model().toByteArray();
        assertThat(get("c").reading().value()).isEqualTo(12);
        assertThat(Habits.lastValue(Kind.BIKE_DOCK, joined).value()).isEqualTo(12);
        assertThat(Habits.alone(Kind.BIKE_DOCK, joined)).isEqualTo(habits);
    }

    @Test
    void aDeviceThatCannotTakeTheSensorStopsNoRestore() {
        put(bare("a"), dock("other").withDevice("post", 30));

        backup.restoreInto(next);

        assertThat(get("a").sensor()).isEqualTo(SAVED.withDevice("post", 0));
    }

    @Test
    void aClustersOwnBackupDoesNotPassOnWhatAnEarlierRestoreFilledIn() {
        put(bare("a"));
        backup.restoreInto(next);
        Backup own = Backup.of(next);
        next.await(next.registry().delete("a"));
        put(bare("a"));

        own.restoreInto(next);

        assertThat(get("a").sensor()).isEqualTo(dock("a"));
    }

    @Test
    void aClustersOwnBackupChangesNoFieldAndKeepsAnEarlySample() {
        long sampledMillis = next.sim.nowMillis() - 5_000;
        put(bare("a"), SIBLING);
        next.await(next.registry().change("a", List.of("name"), sensor -> TestCluster.named(sensor, "A")));
        Backup own = Backup.of(next);
        next.await(next.registry().change("a", List.of("name"), sensor -> TestCluster.named(sensor, "")));
        next.await(next.registry().delete("b"));
        put(bare("b"), bare("later"));
        push("later", sampledMillis);

        own.restoreInto(next);

        assertThat(next.listAll())
                .map(Registered::sensor)
                .containsExactlyInAnyOrder(dock("a"), dock("b"), dock("later"));
        assertThat(get("later").reading()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdThatTheBackupLacksTakesNoSampleFromBeforeItWasRegistered(boolean takenAlready) {
        long sampledMillis = next.sim.nowMillis() - 5_000;
        put(dock("later").withDevice("", 0));
        if (takenAlready) {
            push("later", sampledMillis);
        }

        backup.restoreInto(next);
        push("later", sampledMillis);

        assertThat(get("later").reading()).isNull();
    }

    @Test
    void samplesFromAfterTheRegistrationOrFromThePlaceInTheBackupCount() {
        long beforeMillis = next.sim.nowMillis() - 5_000;
        List<String> ids = List.of("c", "prompt", "delayed");
        ids.forEach(id -> put(dock(id).withDevice("", 0)));
        next.runSeconds(10);
        long afterMillis = next.sim.nowMillis();
        push("c", beforeMillis);
        push("prompt", afterMillis);

        backup.restoreInto(next, true);
        push("delayed", afterMillis);
        new Backup(old, 0, List.of()).restoreInto(next, true);

        assertThat(ids).allMatch(id -> get(id).reading() != null);
    }

    private static Backup backUp(TestCluster cluster, Sensor... sensors) {
        cluster.await(cluster.registry().putAll(List.of(sensors)));
        return Backup.of(cluster);
    }

    private static Sensor dock(String id) {
        return Sensor.of(id, TestCluster.KIND, "north", 51.5, -0.12);
    }

    private static SensorDraft bare(String id) {
        return new SensorDraft(id, TestCluster.KIND, "north", 51.5, -0.12, null, null, null, null);
    }

    private void put(SensorWrite... writes) {
        assertThat(next.await(next.registry().putAll(List.of(writes))).refused())
                .isEmpty();
    }

    private void push(String id, long atMillis) {
        next.await(next.registry().push(List.of(PushedReading.of(id, 12, atMillis)), ""));
        next.runSeconds(10);
    }

    private Registered get(String id) {
        return next.await(next.registry().get(id));
    }
}
