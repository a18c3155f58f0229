package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone server's clock goes wrong, most often ten minutes ahead, around the only read of a dock. */
class MisdatedEvidenceTest {
    private static final int AHEAD_SECONDS = 600;

    private final TestCluster cluster = new TestCluster(1, 1);
    private final Sensor dock = cluster.register(1).getFirst();

    @Test
    void shouldNotTakeARestoredReadingForNewWhenItsDateComes() {
        readWhileAhead();
        List<BackedUp> backup = cluster.listAll().stream()
                .map(one -> new BackedUp(
                        one.sensor(), one.reading(), one.misses(), one.answeredOutOfService(), one.model()))
                .toList();
        TestCluster next = new TestCluster(2, 1);
        next.gateway(dock.gateway()).crash();
        next.await(next.admin().markRestore(true));
        next.await(next.admin().beginRestore(1_000));
        next.await(next.admin().restoreSensors(backup));
        next.await(next.admin().endRestore(BackupMark.NONE));

        next.runSeconds(AHEAD_SECONDS + 60);

        assertNoYoungerThan(AHEAD_SECONDS, next);
    }

    @Test
    void shouldKeepAReadingButNotItsDateThroughRestarts() {
        readWhileAhead();
        restart(-AHEAD_SECONDS);
        cluster.machine("s0").crash();
        cluster.runSeconds(AHEAD_SECONDS);
        restart(0);

        assertNoYoungerThan(AHEAD_SECONDS, cluster);
        assertThat(cluster.await(cluster.registry().get(dock.id())).reading().value())
                .isEqualTo(7);
    }

    @Test
    void shouldNotTakeAnOutOfServiceForNewWhenItsDateComes() {
        cluster.reply = Reply.outOfService(0);
        readWhileAhead();
        restart(-AHEAD_SECONDS);
        cluster.runSeconds(AHEAD_SECONDS);

        assertNoYoungerThan(AHEAD_SECONDS, cluster);
    }

    /** A stored sample has no tick, and when the server at last takes its wall clock's time, the sample's date is past. */
    @Test
    void shouldNotLetAnAgeShrinkWhenTheServersTimeStepsBack() {
        cluster.reply = Reply.aged(7, 8_000);
        restart(AHEAD_SECONDS);
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-AHEAD_SECONDS));
        cluster.runSeconds(10);
        readOnce();
        cluster.runSeconds(1_000);

        assertNoYoungerThan(1_000, cluster);
    }

    @Test
    void shouldGiveNoAgeAfterAStepBackThatMayHaveHiddenASuspend() {
        readOnce();
        cluster.machine("s0").suspend();
        cluster.machine("s0").clock().jump(Duration.ofHours(-1));
        cluster.runSeconds(120);
        cluster.machine("s0").resume();

        for (int look = 0; look < 100; look++) {
            assertNoYoungerThan(120, cluster);
            cluster.sim.runFor(Duration.ofMillis(100));
        }
    }

    /** The sample's date is before the one that the server gave it at first, which has passed. */
    @Test
    void shouldDateTheSameStoredSampleAgain() {
        cluster.reply = Reply.aged(7, 8_000);
        readWhileAhead();
        restart(-AHEAD_SECONDS);
        cluster.runSeconds(AHEAD_SECONDS);
        cluster.reply = Reply.aged(7, 620_000);
        cluster.startGateway(dock.gateway());
        cluster.runSeconds(10);
        cluster.demand(dock);
        cluster.runSeconds(2);

        assertThat(cluster.search("s0", TestCluster.nearby()).rows().ageSeconds(0))
                .isBetween(620, 640);
    }

    @Test
    void shouldLeaveAnUploadedModelAsItIs() {
        Sensor other = cluster.register(2).getLast();
        readOnce();
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        upload(other, AHEAD_SECONDS + 1);

        restart(-AHEAD_SECONDS);
        restart(AHEAD_SECONDS);

        assertThat(ageSeconds(dock)).isNull();
        assertThat(ageSeconds(other)).isBetween(AHEAD_SECONDS + 20L, AHEAD_SECONDS + 30L);
    }

    /** The server sees just what it would if its clock had been ahead at the upload, and it had then been stopped for as long. */
    @Test
    void shouldKeepAModelThatSeemedToEndInTheFutureButNotTrustIt() {
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        upload(dock, 1);
        ByteString uploaded = cluster.listAll().getFirst().model();

        restart(-AHEAD_SECONDS);
        restart(AHEAD_SECONDS);

        assertThat(cluster.listAll().getFirst().model()).isEqualTo(uploaded);
        assertThat(ageSeconds(dock)).isNull();
        upload(dock, 1);
        assertThat(ageSeconds(dock)).isBetween(0L, 3L);
    }

    @Test
    void shouldLetOnlyALaterHistoryReplaceAReadingThatHasLostItsDate() {
        cluster.reply = Reply.fresh(0);
        readOnce();
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-3));
        cluster.runSeconds(20);

        upload(dock, 300);
        assertThat(cluster.search("s0", TestCluster.nearby()).rows().ageSeconds(0))
                .isEqualTo(Rows.NO_AGE);

        upload(dock, 10);
        assertThat(cluster.search("s0", TestCluster.nearby()).rows().ageSeconds(0))
                .isBetween(9, 12);
    }

    @Test
    void shouldNotTakeAModelFromTheFutureForNewWhenItsDateComes() {
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        restart(AHEAD_SECONDS);
        upload(dock, -AHEAD_SECONDS);
        restart(-AHEAD_SECONDS);

        cluster.runSeconds(AHEAD_SECONDS);

        assertNoYoungerThan(AHEAD_SECONDS, cluster);
    }

    @Test
    void shouldNotTakeItForNewWhenItsDateComesWhileTheServerIsStopped() {
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        restart(AHEAD_SECONDS);
        upload(dock, -AHEAD_SECONDS);
        restart(-AHEAD_SECONDS);

        cluster.machine("s0").crash();
        cluster.runSeconds(AHEAD_SECONDS);
        restart(0);

        assertNoYoungerThan(AHEAD_SECONDS, cluster);
    }

    @Test
    void shouldNotLetAnAgeShrinkWhenTheClockIsSetBackDuringAStop() {
        readOnce();
        cluster.machine("s0").crash();
        cluster.runSeconds(120);
        cluster.machine("s0").clock().jump(Duration.ofMinutes(-1));
        MetadataWaits.startAfter(cluster, List.of("s0"), 0);

        assertNoYoungerThan(120, cluster);
    }

    @Test
    @KnownBug(
            value = "after a reboot, a lone server cannot tell a clock that was set back from a shorter stop",
            failsWith = "to match 'none, or 120'")
    void shouldNotLetAnAgeShrinkWhenTheClockIsSetBackDuringAReboot() {
        readOnce();
        cluster.machine("s0").losePower();
        cluster.runSeconds(120);
        restart(-60);

        assertNoYoungerThan(120, cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 60})
    void shouldLearnFromAGatewayWhetherTheClockWasSetBackDuringAReboot(int backSeconds) {
        cluster.demand(dock);
        cluster.await(cluster.registry()
                .put(new Sensor(dock.id(), dock.kind(), dock.gateway(), dock.lat(), dock.lon(), "", 0, 30, true)));
        cluster.machine("s0").losePower();
        cluster.runSeconds(120);

        restart(-backSeconds);

        if (backSeconds == 0) {
            assertThat(ageSeconds(dock)).isBetween(130L, 135L);
        } else {
            assertThat(ageSeconds(dock)).isNull();
        }
    }

    private Long ageSeconds(Sensor sensor) {
        return cluster.await(cluster.registry().estimate(sensor.id(), null)).ageSeconds();
    }

    private void upload(Sensor sensor, int agoSeconds) {
        History history =
                History.ofSamples(new long[] {cluster.sim.nowMillis() - 1_000L * agoSeconds}, new double[] {7});
        ByteString model = ByteString.copyFrom(Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history));
        cluster.await(cluster.registry().putModel(new ModelUpload(sensor.id(), model)));
    }

    private void readWhileAhead() {
        restart(AHEAD_SECONDS);
        readOnce();
    }

    private void readOnce() {
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.gateway(dock.gateway()).crash();
    }

    /** With a reboot, so that the server has only its wall clock to go by. */
    private void restart(int jumpSeconds) {
        cluster.machine("s0").losePower();
        cluster.machine("s0").clock().jump(Duration.ofSeconds(jumpSeconds));
        cluster.start("s0");
        cluster.runSeconds(10);
    }

    private static void assertNoYoungerThan(int seconds, TestCluster cluster) {
        Rows rows = cluster.search("s0", TestCluster.nearby().withMaxAgeSeconds(seconds - 1))
                .rows();
        assertThat(rows.ageSeconds(0)).matches(age -> age == Rows.NO_AGE || age >= seconds, "none, or " + seconds);
        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
    }
}
