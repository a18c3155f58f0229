package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.BulkResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A minority of clocks is off by too little to be outvoted, and a sensor that only pushes is moved. */
class MoveUnderSmallErrorTest {
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, 0, -1500", "3, 0, 1500", "3, 1, -1500", "3, 1, 1500", "5, 2, -1500", "5, 2, 1500", "7, 0, 1500"})
    void shouldTakeExactlyThePushesFromAfterTheMoveThroughAnyServers(int size, int dead, int errorMillis) {
        cluster = new TestCluster(1, size);
        List<String> servers = cluster.running();
        put("s0", "first", 51.5);
        for (String wrong : servers.subList(size / 2 + 1, size)) {
            cluster.machine(wrong).losePower();
            cluster.machine(wrong).clock().jump(Duration.ofMillis(errorMillis));
            cluster.start(wrong);
            cluster.runSeconds(10);
        }
        cluster.settle();
        servers.subList(0, dead).forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(16);

        for (String mover : cluster.running()) {
            for (String taker : cluster.running()) {
                String id = mover + "-" + taker;
                put(mover, id, 51.5);
                cluster.runSeconds(5);
                long beforeMillis = cluster.sim.nowMillis() - 300;
                put(mover, id, 51.6);
                cluster.sim.runFor(Duration.ofMillis(300));

                assertThat(isTaken(taker, PushedReading.of(id, 3, beforeMillis)))
                        .as("%s, from the former place", id)
                        .isFalse();
                assertThat(isTaken(taker, PushedReading.of(id, 20, cluster.sim.nowMillis())))
                        .as("%s, from the new place", id)
                        .isTrue();
                assertThat(cluster.await(cluster.registry().get(id)).reading().value())
                        .isEqualTo(20);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"-100", "-3000", "3000"})
    void shouldNotDateAMoveByAClockThatHasJustLeapt(int stepMillis) {
        cluster = new TestCluster(1, 3);
        put("s0", "d", 51.5);
        cluster.runSeconds(5);

        cluster.machine("s0").clock().jump(Duration.ofMillis(stepMillis));
        put("s0", "d", 51.6);
        cluster.sim.runFor(Duration.ofMillis(500));

        assertThat(isTaken("s1", PushedReading.of("d", 20, cluster.sim.nowMillis())))
                .isTrue();
    }

    @Test
    void shouldNotDateAMoveAheadByTheDelayOfOthersAnswers() {
        cluster = new TestCluster(1, 3);
        cluster.machine("s2").losePower();
        cluster.machine("s2").clock().jump(Duration.ofMillis(-1_500));
        cluster.start("s2");
        cluster.runSeconds(10);
        List<String> others = List.of("s0", "s1");

        for (int turn = 0; turn < 20; turn++) {
            others.forEach(server -> cluster.machine(server).pause());
            cluster.sim.runFor(Duration.ofMillis(400));
            others.forEach(server -> cluster.machine(server).resume());
            cluster.sim.runFor(Duration.ofMillis(350));
            put("s2", "d", 51.5 + turn / 1_000.0);
            cluster.sim.runFor(Duration.ofMillis(30));

            assertThat(isTaken("s0", PushedReading.of("d", 20, cluster.sim.nowMillis())))
                    .as("turn %d", turn)
                    .isTrue();
        }
    }

    /** Neither server of a pair can tell which clock is the true one. */
    @Test
    void shouldRefuseAPushFromJustAfterAMoveThroughTheFastServerOfAPair() {
        assertRefusesAPushAfterAMoveInAPair(1_500);
    }

    /** With no majority, moves are dated by the latest time. */
    @Test
    void shouldRefuseAPushFromJustAfterAMoveWhileTheTimeIsAGuess() {
        assertRefusesAPushAfterAMoveInAPair(120_000);
    }

    private void assertRefusesAPushAfterAMoveInAPair(long aheadMillis) {
        cluster = new TestCluster(1, 2);
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s1").clock().jump(Duration.ofMillis(aheadMillis));
        servers.forEach(cluster::start);
        cluster.runSeconds(90);
        put("s1", "d", 51.5);
        put("s1", "d", 51.6);
        cluster.sim.runFor(Duration.ofMillis(300));

        PushedReading reading = PushedReading.of("d", 20, cluster.sim.nowMillis());
        assertThat(isTaken("s1", reading)).isFalse();
        assertThat(isTaken("s1", reading)).as("its repeat").isFalse();

        cluster.sim.runFor(Duration.ofMillis(aheadMillis));
        assertThat(isTaken("s1", PushedReading.of("d", 20, cluster.sim.nowMillis())))
                .isTrue();
    }

    private void put(String server, String id, double lat) {
        cluster.await(cluster.node(server)
                .registry()
                .put(new Sensor(id, TestCluster.KIND, "north", lat, -0.12, "", 0, 0, false)));
    }

    /** A push that is not taken must be refused, with the cause. */
    private boolean isTaken(String server, PushedReading reading) {
        BulkResult result = cluster.await(cluster.node(server).registry().push(List.of(reading), ""));
        assertThat(result.unchanged()).isZero();
        assertThat(result.refused())
                .allMatch(
                        row -> PushedReading.IS_BEFORE_MOVE.equals(row.refusal().getMessage()));
        return result.created() == 1;
    }
}
