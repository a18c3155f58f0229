package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.metadata.Topology;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;

/** A server starts before its wall clock has been set. */
class WrongClockAtStartTest {
    /** One machine of three comes back from an outage with the time at which it stopped. */
    @Test
    void shouldNotTakeOldEvidenceForRecent() {
        TestCluster cluster = new TestCluster(1, 3);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.demand(dock);
        cluster.runSeconds(10);
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        cluster.gateway(dock.gateway()).crash();
        cluster.sim.runFor(Duration.ofHours(4));

        cluster.machine("s1").clock().jump(Duration.ofHours(-4));
        servers.forEach(cluster::start);
        cluster.runSeconds(20);

        for (String server : servers) {
            Rows rows = cluster.search(server, TestCluster.nearby().withMaxAgeSeconds(600))
                    .rows();
            assertThat(rows.label(0))
                    .as("on %s, which gives a reading of four hours ago the age %d s", server, rows.ageSeconds(0))
                    .isEqualTo(Label.UNCHECKED);
        }
    }

    /** The clock is ahead for a minute. The operator sets it and restarts the server, as the manual says. */
    @Test
    void shouldGoOnLearningFromADeviceThatAnswersWithAStoredSample() {
        assertGoesOnLearning(Machine::crash);
    }

    /** A server carries its time over a restart of its process. After a power cut it really starts a year back. */
    @Test
    void shouldGoOnLearningFromADeviceThatAnswersWithAStoredSampleAfterAPowerCut() {
        assertGoesOnLearning(Machine::losePower);
    }

    private static void assertGoesOnLearning(Consumer<Machine> stop) {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.reply = Reply.aged(7, 8_000);
        Sensor dock = cluster.register(1).getFirst();
        restart(cluster, stop, Duration.ofDays(365));
        cluster.demand(dock);
        cluster.runSeconds(60);
        restart(cluster, stop, Duration.ofDays(-365));

        cluster.reply = Reply.aged(2, 8_000);
        for (int round = 0; round < 36; round++) {
            cluster.demand(dock);
            cluster.runSeconds(600);
        }

        assertThat(cluster.transmissions.get(dock.id())).hasSizeGreaterThan(5);
        assertThat(cluster.await(cluster.registry().get(dock.id())).reading().value())
                .as("the reading, after six hours in which the dock has answered every read with 2")
                .isEqualTo(2);
    }

    /** The dock's sample is 50 minutes old, and the server comes back that far behind. */
    @Test
    void shouldGoByTheOthersTimeFromItsFirstAnswerAndInAnEstimate() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.reply = Reply.aged(7, 3_000_000);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.demand(dock);
        cluster.runSeconds(10);
        cluster.gateway(dock.gateway()).crash();

        for (String server : cluster.running()) {
            cluster.machine(server).losePower();
            cluster.machine(server).clock().jump(Duration.ofMinutes(-50));
            cluster.start(server);
            for (int look = 0; look < 100; look++) {
                Rows rows = cluster.search(server, TestCluster.nearby().withMaxAgeSeconds(600))
                        .rows();
                if (rows.size() > 0) {
                    assertThat(rows.label(0)).as("look %d on %s", look, server).isEqualTo(Label.UNCHECKED);
                }
                cluster.sim.runFor(Duration.ofMillis(10));
            }
            assertThat(cluster.await(cluster.node(server).registry().estimate(dock.id(), null))
                            .ageSeconds())
                    .isGreaterThan(3_000);
            cluster.machine(server).crash();
            cluster.machine(server).clock().jump(Duration.ofMinutes(50));
            cluster.start(server);
            cluster.runSeconds(10);
        }
    }

    /** Burn seed 25004107. Two right clocks of four are no majority, but they remember having had one. */
    @Test
    void shouldGoByTheOthersTimeWhileTooFewAnswerForAMajority() {
        TestCluster cluster = new TestCluster(1, 4);
        cluster.runSeconds(5);
        cluster.machine("s3").crash();

        restart(cluster, Duration.ofHours(9));

        assertThat(cluster.node("s0").clock().wallMillis() - cluster.sim.nowMillis())
                .isBetween(-2_000L, 2_000L);
    }

    @Test
    void shouldGiveNoAgeByAWrongClockThatHappensToAnswerFirst() {
        TestCluster cluster = new TestCluster(1, 3);
        restart(cluster, Duration.ofHours(9));
        cluster.machine("s1").crash();
        cluster.machine("s2").pause();
        cluster.sim.after(Duration.ofMillis(100), cluster.machine("s2")::resume);

        cluster.start("s1");

        ServerClock clock = cluster.node("s1").clock();
        for (int look = 0; look < 100; look++) {
            cluster.sim.runFor(Duration.ofMillis(10));
            if (clock.givesAges()) {
                assertThat(clock.wallMillis() - cluster.sim.nowMillis()).isBetween(-2_000L, 2_000L);
            }
        }
        assertThat(clock.givesAges()).isTrue();
    }

    /** The fifth server is dead, so nothing says which two clocks the power cut has spoilt. */
    @Test
    void shouldNotMatchAgainstALaterPushWhileTheTimeIsAGuess() {
        TestCluster cluster = new TestCluster(1, 5);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        List.of("s1", "s2").forEach(server -> cluster.machine(server).clock().jump(Duration.ofMinutes(2)));
        List.of("s0", "s1", "s2", "s3").forEach(cluster::start);
        cluster.runSeconds(70);
        cluster.runSeconds(5);
        assertThat(cluster.demand(dock).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.runSeconds(3);

        cluster.await(cluster.registry().push(List.of(PushedReading.of(dock.id(), 0, cluster.sim.nowMillis())), ""));

        assertThat(cluster.demand(dock).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldRefuseAModelFromTheFutureOnAServerWhoseClockIsAhead() {
        TestCluster cluster = new TestCluster(1, 3);
        Sensor dock = cluster.register(1).getFirst();
        restart(cluster, Duration.ofHours(2));
        History history = History.ofSamples(new long[] {cluster.sim.nowMillis() + 3_600_000}, new double[] {7});
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);

        assertThat(cluster.refusal(cluster.node("s0")
                                .registry()
                                .putModel(new ModelUpload(dock.id(), ByteString.copyFrom(model))))
                        .code())
                .isEqualTo(Refusal.Code.INVALID);
    }

    /** A later cluster knows nothing of this one's numbers, and goes above them only by its own time. */
    @Test
    void shouldNumberARestoreByTheOthersTimeOnAServerWhoseClockIsAhead() {
        TestCluster cluster = new TestCluster(1, 3);
        restart(cluster, Duration.ofDays(30));

        cluster.await(cluster.node("s0").admin().beginRestore(0));

        assertThat(cluster.await(cluster.admin().currentTopology()).cluster().getSeqFloor())
                .isLessThan((cluster.sim.nowMillis() + 2_000) * 1_000);
    }

    /** Without a majority the metadata is forced by an entry of its own, and the other groups after it. */
    @Test
    void shouldNumberARecoveryByTheOthersTimeOnAServerWhoseClockIsAhead() {
        TestCluster cluster = new TestCluster(1, 3);
        restart(cluster, Duration.ofDays(30));
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> cluster.machine(server).crash());

        cluster.await(cluster.node("s0").admin().forceRecoveryOfCopies(lost));

        Topology after = cluster.await(cluster.admin().currentTopology());
        long nowSeconds = cluster.sim.nowMillis() / 1_000;
        assertThat(after.epoch()).isBetween(nowSeconds - 120, nowSeconds + 2);
        assertThat(after.cluster().getSeqFloor() / 1_000_000).isBetween(nowSeconds - 120, nowSeconds + 20);
    }

    private static void restart(TestCluster cluster, Duration jump) {
        restart(cluster, Machine::crash, jump);
    }

    private static void restart(TestCluster cluster, Consumer<Machine> stop, Duration jump) {
        stop.accept(cluster.machine("s0"));
        cluster.machine("s0").clock().jump(jump);
        cluster.start("s0");
        cluster.runSeconds(10);
    }
}
