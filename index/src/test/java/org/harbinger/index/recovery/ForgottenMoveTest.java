package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gauge sampled at one place must be no reading at another. It answers with its one sample throughout. */
class ForgottenMoveTest implements Radio {
    private static final Sensor BEFORE = at(51.5);
    private static final Sensor MOVED = at(52.5);
    private static final int QUIET_SECONDS = 150;

    private final TestCluster cluster = withGauge(new TestCluster(5, 3));
    private long sampledMillis;
    private TestCluster asked = cluster;
    private int answers;
    private long answeredMillis;

    @BeforeEach
    void sample() {
        cluster.await(cluster.registry().put(BEFORE));
        cluster.settle();
        sampledMillis = cluster.sim.nowMillis();
        assertThat(read(BEFORE).reading()).isNotNull();
    }

    @Test
    void shouldForgetAReadingThatSmallMovesHaveCarriedFar() {
        // Steps of 8.9 m, and 445 m in all.
        for (int step = 1; step <= 50; step++) {
            cluster.await(cluster.registry().put(at(BEFORE.lat() + step * 8e-5)));
        }

        assertThat(cluster.await(cluster.registry().get(BEFORE.id())).reading()).isNull();
    }

    @Test
    void shouldKeepAReadingWhileItsPlaceOnlyJitters() {
        for (int step = 1; step <= 20; step++) {
            cluster.await(cluster.registry().put(at(BEFORE.lat() + step % 2 * 8e-5)));
        }

        assertThat(cluster.await(cluster.registry().get(BEFORE.id())).reading()).isNotNull();
    }

    @Test
    void shouldMeasureSmallMovesFromWhereTheReadingWasTaken() {
        Sensor nudged = at(BEFORE.lat() + 8e-5);
        cluster.await(cluster.registry().put(nudged));
        sampledMillis = cluster.sim.nowMillis() + 60_000;
        read(nudged);

        cluster.await(cluster.registry().put(at(BEFORE.lat() + 16e-5)));
        assertThat(cluster.await(cluster.registry().get(BEFORE.id())).reading()).isNotNull();

        Sensor strayed = at(BEFORE.lat() + 24e-5);
        cluster.await(cluster.registry().put(strayed));
        assertThat(read(strayed).reading()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"river-gauge, 51.5, true", "river-gauge, 52.5, false", "air-monitor, 51.5, false"})
    void shouldTakeItAfterARemovalOnlyAsTheSameSensor(String kind, double lat, boolean taken) {
        cluster.await(cluster.registry().delete(BEFORE.id()));
        Sensor again = Sensor.of(BEFORE.id(), kind, "north", lat, -0.12);
        cluster.await(cluster.registry().put(again));

        assertThat(read(again).reading() != null).isEqualTo(taken);

        sampledMillis = cluster.sim.nowMillis();
        assertThat(read(again).reading()).isNotNull();
    }

    @Test
    void shouldTakeNoSampleFromBeforeAMoveAfterARestore() {
        cluster.await(cluster.registry().put(MOVED));

        restoreIntoANewCluster();

        assertThat(read(MOVED).reading()).isNull();
    }

    @Test
    void shouldTakeNoSampleFromBeforeAMoveAfterAForcedRecovery() {
        cluster.await(cluster.registry().put(MOVED));
        cluster.settle();

        List<String> lost = List.of("s0", "s1");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        assertThat(read(MOVED).reading()).isNull();
    }

    @Test
    void shouldAddUpSmallMovesAcrossARestore() {
        cluster.await(cluster.registry().put(at(BEFORE.lat() + 8e-5)));
        restoreIntoANewCluster();

        asked.await(asked.registry().put(at(BEFORE.lat() + 16e-5)));

        assertThat(asked.await(asked.registry().get(BEFORE.id())).reading()).isNull();
    }

    @Test
    void shouldTakeNoSampleFromBeforeARemovalAfterARestore() {
        cluster.await(cluster.registry().delete(BEFORE.id()));
        restoreIntoANewCluster();

        asked.await(asked.registry().put(MOVED));

        assertThat(read(MOVED).reading()).isNull();
    }

    /** No backup can hold a life that began after it. */
    @Test
    void shouldTakeOnlySamplesFromAfterARestoreOfAnIdThatTheBackupNeverKnew() {
        restoreIntoANewCluster(List.of());

        asked.await(asked.registry().put(MOVED));
        assertThat(read(MOVED).reading()).isNull();

        asked.runSeconds(600); // Its budget counts as spent.
        sampledMillis = asked.sim.nowMillis();
        assertThat(read(MOVED).reading()).isNotNull();
    }

    /** Resuming a gateway that the restore paused takes the same step as a second restore. */
    @Test
    void shouldTakeNoSampleFromBeforeARestoreAfterBudgetsAreSpentAgain() {
        restoreIntoANewCluster(List.of());
        asked.await(asked.registry().put(MOVED));

        asked.await(asked.admin().beginRestore(0));

        assertThat(read(MOVED).reading()).isNull();
    }

    @Test
    void shouldTakeNoSampleFromBeforeARestoreAfterAForcedRecovery() {
        cluster.await(cluster.admin().beginRestore(0));
        Sensor unknown = Sensor.of("unknown", "river-gauge", "north", 52.5, -0.12);
        cluster.await(cluster.registry().put(unknown));
        cluster.settle();

        List<String> lost = List.of("s0", "s1");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        assertThat(read(unknown).reading()).isNull();
    }

    /** The backup shows the move, or shows the sensor at the place that it has left. Its sample may be stored already. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void shouldTakeNoSampleFromElsewhereForAnIdThatWasRegisteredBeforeTheRestore(boolean backupHasMove, boolean read) {
        if (backupHasMove) {
            cluster.await(cluster.registry().put(MOVED));
        }
        startANewCluster();
        asked.await(asked.registry().put(MOVED));
        if (read) {
            assertThat(read(MOVED).reading()).isNotNull();
        }

        restore(backup());

        assertThat(asked.await(asked.registry().get(MOVED.id())).reading()).isNull();
        assertThat(afterAnAnswer(MOVED).reading()).isNull();
        sampledMillis = asked.sim.nowMillis();
        assertThat(afterAnAnswer(MOVED).reading()).isNotNull();
    }

    /** The planner may read a sensor that was asked about before it is asked about again. */
    private Registered afterAnAnswer(Sensor sensor) {
        int earlier = answers;
        asked.runSeconds(600);
        asked.demand(sensor);
        asked.runSeconds(2);
        assertThat(answers).isGreaterThan(earlier);
        return asked.await(asked.registry().get(sensor.id()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldKeepASampleFromThePresentPlaceOfAnIdThatWasRegisteredBeforeTheRestore(boolean moved) {
        Sensor sensor = moved ? MOVED : BEFORE;
        cluster.await(cluster.registry().put(sensor));
        cluster.runSeconds(60);
        sampledMillis = cluster.sim.nowMillis();
        startANewCluster();
        asked.await(asked.registry().put(sensor));
        assertThat(read(sensor).reading()).isNotNull();

        restore(backup());
        Registered restored = asked.await(asked.registry().get(sensor.id()));
        restore(backup());

        assertThat(restored.reading()).isNotNull();
        assertThat(asked.await(asked.registry().get(sensor.id())).version()).isEqualTo(restored.version());
    }

    private List<BackedUp> backup() {
        return cluster.listAll().stream().map(BackedUp::of).toList();
    }

    private void restoreIntoANewCluster() {
        restoreIntoANewCluster(backup());
    }

    private void restoreIntoANewCluster(List<BackedUp> saved) {
        startANewCluster();
        restore(saved);
    }

    private void startANewCluster() {
        asked = withGauge(new TestCluster(6, 1));
        asked.sim.runFor(Duration.ofNanos(cluster.sim.nowNanos() - asked.sim.nowNanos()));
    }

    private void restore(List<BackedUp> saved) {
        asked.await(asked.admin().markRestore(true));
        asked.await(asked.admin().beginRestore(1_000));
        asked.await(asked.admin().restoreSensors(saved));
        asked.await(asked.admin().markRestore(false));
    }

    private static Sensor at(double lat) {
        return Sensor.of("r", "river-gauge", "north", lat, -0.12);
    }

    private TestCluster withGauge(TestCluster fresh) {
        fresh.radios = _ -> this;
        fresh.gateway("north").crash();
        fresh.startGateway("north");
        return fresh;
    }

    private Registered read(Sensor sensor) {
        asked.runSeconds(300);
        awaitQuiet();
        int earlier = answers;
        asked.demand(sensor);
        asked.runSeconds(2);
        if (answers == earlier) {
            throw new IllegalStateException("the gauge was not read");
        }
        return asked.await(asked.registry().get(sensor.id()));
    }

    /** The planner reads at random a gauge that it knows nothing of, and an old sample is followed by a pause. */
    private void awaitQuiet() {
        for (int waits = 0; waits < 5 && asked.sim.nowMillis() - answeredMillis < QUIET_SECONDS * 1_000; waits++) {
            asked.runSeconds(QUIET_SECONDS);
        }
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        answers++;
        answeredMillis = asked.sim.nowMillis();
        done.accept(Reply.aged(4, asked.sim.nowMillis() - sampledMillis));
    }
}
