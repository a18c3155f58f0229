package org.harbinger.index.devices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Coverage;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorEstimate.Silence;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dock that sends every change and is never read, behind a source that states its coverage. Its heartbeat is longer than the hour after
 * which a dock's evidence expires. A busy dock beside it shows that the source hears.
 */
class HeartbeatTest {
    private static final int HEARTBEAT_SECONDS = 7_200;
    private static final String SOURCE = "bridge";
    private static final Sensor DOCK = dock("d", HEARTBEAT_SECONDS);

    private final TestCluster cluster = new TestCluster(7, 3);
    private long sinceMillis = cluster.sim.nowMillis();
    private boolean sourceIsUp = true;
    private boolean sourceHears = true;
    private long sourceLagMillis;
    private double countedLoss;

    @BeforeEach
    void start() {
        stateCoverage();
        put(DOCK);
        put(dock("neighbour", 86_400));
        cluster.settle();
        hearNeighbour();
        push("d", 8);
    }

    @Test
    void shouldStaySureWhereAnotherDockFadesAndNeverVerify() {
        put(dock("plain", 0));
        push("plain", 8);
        cluster.runSeconds(3_000);

        assertThat(1 - estimate("d").probability())
                .isLessThan(0.5 * (1 - estimate("plain").probability()));
        assertThat(estimate("d").silence()).isEqualTo(Silence.COUNTS);
        assertThat(estimate("plain").silence()).isNull();

        cluster.runSeconds(1_000);
        for (String server : cluster.running()) {
            Rows rows = cluster.search(server, lenient()).rows();
            assertThat(rows.label(rowOf("d", rows))).isEqualTo(Label.PREDICTED_MATCH);
            assertThat(rows.ageSeconds(rowOf("d", rows))).isGreaterThanOrEqualTo(4_000);
            assertThat(rows.label(rowOf("plain", rows))).isEqualTo(Label.UNCHECKED);
        }
        assertThat(label(lenient().withThresholds(1, 0).withWaitMillis(500))).isEqualTo(Label.UNCHECKED);
        assertThat(label(lenient().withMaxAgeSeconds(3_600)))
                .as("a search's own limit")
                .isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldSayNothingOfWhatIsStillToCome() {
        put(dock("plain", 0));
        cluster.runSeconds(6_000);
        push("plain", 8);

        LaterTime later = LaterTime.in(Duration.ofHours(1));
        double silent = cluster.await(cluster.registry().estimate("d", Range.atLeast(5), later))
                .probability();
        double fresh = cluster.await(cluster.registry().estimate("plain", Range.atLeast(5), later))
                .probability();

        assertThat(1 - silent)
                .isGreaterThan(0.8 * (1 - fresh))
                .isGreaterThan(1 - estimate("d").probability());
    }

    @Test
    void shouldStopCountingOnceTheHeartbeatIsOverdue() {
        cluster.runSeconds(HEARTBEAT_SECONDS + 700);
        assertThat(label(lenient())).isEqualTo(Label.PREDICTED_MATCH);

        cluster.runSeconds(30);
        assertDoesNotCount(Silence.HEARTBEAT_OVERDUE);

        push("d", 8);
        assertThat(estimate("d").silence()).isEqualTo(Silence.COUNTS);
    }

    @Test
    void shouldStopCountingWhileTheSourceIsDownAndUntilTheNextPushIfItMayHaveMissedOne() {
        cluster.runSeconds(4_000);
        sourceIsUp = false;
        cluster.runSeconds(31);
        assertDoesNotCount(Silence.SOURCE_UNHEARD);

        sourceIsUp = true;
        sinceMillis = cluster.sim.nowMillis();
        cluster.runSeconds(10);
        assertDoesNotCount(Silence.AWAITS_PUSH);

        cluster.node().sources().state("north", SOURCE, new Coverage(1, sinceMillis - 1));
        cluster.runSeconds(2);
        assertDoesNotCount(Silence.AWAITS_PUSH);

        push("d", 8);
        assertThat(estimate("d").silence()).isEqualTo(Silence.COUNTS);
    }

    @Test
    void shouldStopCountingWhileTheSourceIsBehind() {
        cluster.runSeconds(4_000);
        sourceLagMillis = 40_000;
        cluster.runSeconds(31);
        assertDoesNotCount(Silence.SOURCE_UNHEARD);

        sourceLagMillis = 0;
        cluster.runSeconds(8);
        assertThat(label(lenient())).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void shouldStopCountingForASourceThatSaysItIsUpButBringsNoHeartbeats() {
        List<String> others = IntStream.range(0, 12).mapToObj(n -> "o" + n).toList();
        others.forEach(id -> put(dock(id, 600)));
        sourceHears = false;
        for (int round = 0; round < 7; round++) {
            cluster.runSeconds(590);
            others.forEach(id -> push(id, 8));
        }
        cluster.runSeconds(600);
        assertThat(label(lenient())).isEqualTo(Label.PREDICTED_MATCH);

        cluster.runSeconds(40);
        assertDoesNotCount(Silence.AWAITS_PUSH);

        others.forEach(id -> push(id, 8));
        restartAll();
        assertDoesNotCount(Silence.AWAITS_PUSH);
    }

    /** No heartbeat falls due here, so nothing but the lack of messages shows it. */
    @Test
    void shouldFadeFromTheLastMessageOfASourceThatIsConnectedButDeaf() {
        put(dock("plain", 0));
        cluster.runSeconds(2_000);
        double heard = 1 - estimate("d").probability();
        push("plain", 8);
        sourceHears = false;

        cluster.runSeconds(1_800);
        assertThat(1 - estimate("d").probability())
                .isGreaterThan(2 * heard)
                .isGreaterThan(0.9 * (1 - estimate("plain").probability()));

        cluster.runSeconds(1_810);
        assertDoesNotCount(Silence.SOURCE_UNHEARD);
    }

    /** A bike-share feed states a closure anew in each copy, even while its back end has stalled. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNotTakeAClosureOrADoubtForASignThatTheSourceHears(boolean closes) {
        cluster.runSeconds(100);
        sourceHears = false;

        for (int copy = 0; copy < 7; copy++) {
            cluster.runSeconds(600);
            long nowMillis = cluster.sim.nowMillis();
            PushedReading said = closes
                    ? PushedReading.outOfService("neighbour", nowMillis)
                    : PushedReading.unknown("neighbour", nowMillis);
            cluster.await(cluster.registry().push(List.of(said), "", SOURCE));
        }
        cluster.runSeconds(30);

        assertDoesNotCount(Silence.SOURCE_UNHEARD);
    }

    @Test
    void shouldNotLetOneProgramVouchForTheSensorsOfAnother() {
        put(dock("other", HEARTBEAT_SECONDS));
        put(dock("nameless", HEARTBEAT_SECONDS));
        long nowMillis = cluster.sim.nowMillis();
        cluster.await(cluster.registry().push(List.of(PushedReading.of("other", 8, nowMillis)), "", "second"));
        cluster.await(cluster.registry().push(List.of(PushedReading.of("nameless", 8, nowMillis)), ""));
        cluster.runSeconds(7);
        cluster.node().sources().state("north", "second", new Coverage(1, cluster.sim.nowMillis()));
        cluster.runSeconds(3);
        assertThat(estimate("other").silence()).isEqualTo(Silence.COUNTS);

        cluster.runSeconds(30);
        restartAll();
        assertThat(estimate("d").silence()).isEqualTo(Silence.COUNTS);
        assertThat(estimate("other").silence()).isEqualTo(Silence.SOURCE_UNHEARD);
        assertThat(estimate("nameless").silence()).isEqualTo(Silence.AWAITS_PUSH);
    }

    @Test
    void shouldTakeTheLossThatFrameCountersShow() {
        cluster.runSeconds(2_000);
        assertThat(estimate("d").messageLoss()).isLessThan(0.1);

        countedLoss = 0.4;
        cluster.runSeconds(10);
        assertThat(estimate("d").messageLoss()).isBetween(0.39, 0.41);
    }

    @Test
    void shouldCountOnThroughSplitsAnEditAndARestartOfAllButNotWithoutItsSource() {
        cluster.register(3 * TestCluster.SHARD_SENSORS);
        put(DOCK.withAttributes(Map.of("zone", "a")));
        cluster.runSeconds(4_000);
        restartAll();
        assertThat(label(lenient())).isEqualTo(Label.PREDICTED_MATCH);

        sourceIsUp = false;
        restartAll();
        assertDoesNotCount(Silence.SOURCE_UNHEARD);
    }

    /** A restore may have lost pushes that the source was told were saved. */
    @Test
    void shouldAwaitAPushAfterARestoreAndNotTakeARepeatForOne() {
        cluster.runSeconds(4_000);
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().markRestore(false));
        cluster.runSeconds(10);
        assertDoesNotCount(Silence.AWAITS_PUSH);

        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of("d", 9, cluster.sim.nowMillis() - 3_700_000)), "", SOURCE));
        assertDoesNotCount(Silence.AWAITS_PUSH);

        push("d", 8);
        assertThat(estimate("d").silence()).isEqualTo(Silence.COUNTS);
    }

    @Test
    void shouldAwaitAPushAfterAChangeOfGateway() {
        cluster.runSeconds(4_000);
        put(new Sensor("d", TestCluster.KIND, "south", DOCK.lat(), DOCK.lon(), "", 0, 0, false)
                .withHeartbeatSeconds(HEARTBEAT_SECONDS));
        put(DOCK);
        cluster.runSeconds(10);

        assertDoesNotCount(Silence.AWAITS_PUSH);
    }

    @Test
    void shouldNotTakeTheRepeatThatFollowsALostChangeForAHeartbeat() {
        sourceHears = false;
        put(dock("busy", 86_400));
        for (int push = 0; push < 100; push++) {
            cluster.runSeconds(20 + push * push % 97);
            cluster.await(cluster.registry()
                    .push(List.of(PushedReading.of("busy", push / 2 % 2 * 8, cluster.sim.nowMillis())), "", SOURCE));
        }

        assertThat(estimate("busy").messageLoss()).isGreaterThan(0.1);
    }

    @Test
    void shouldMeasureEachSensorsLossAndSeeThroughOneThatSendsNoChanges() {
        List<String> sound = IntStream.range(0, 20).mapToObj(n -> "s" + n).toList();
        sound.forEach(id -> put(dock(id, 60)));
        put(dock("lossy", 60));
        put(new Sensor("sampler", TestCluster.KIND, "south", 51.5, -0.12, "", 0, 0, false).withHeartbeatSeconds(60));
        long startMillis = cluster.sim.nowMillis();
        for (int beat = 0; beat < 100; beat++) {
            long millis = startMillis + 60_000L * beat;
            cluster.sim.runFor(Duration.ofMillis(millis - cluster.sim.nowMillis()));
            List<PushedReading> sent = new ArrayList<>(List.of(PushedReading.of("sampler", beat % 2 * 8, millis)));
            sound.forEach(id -> sent.add(PushedReading.of(id, 8, millis)));
            if (beat % 3 > 0) {
                sent.add(PushedReading.of("lossy", 8, millis));
            }
            cluster.await(cluster.registry().push(sent, "", SOURCE));
        }
        restartAll();

        assertThat(estimate("s0").messageLoss()).isLessThan(0.03);
        assertThat(estimate("lossy").messageLoss()).isBetween(0.3, 0.5);
        assertThat(estimate("sampler").messageLoss()).isGreaterThan(0.9);
    }

    @Test
    void shouldReadAListedSensorOnlyWhenItsHeartbeatIsLate() {
        put(Sensor.of("r", TestCluster.KIND, "north", 51.5, -0.1201).withHeartbeatSeconds(HEARTBEAT_SECONDS));
        cluster.reply = Reply.fresh(40);
        push("r", 40);
        Query certain = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE)
                .withWaitMillis(0);
        for (int minute = 0; minute < 140; minute++) {
            cluster.runSeconds(60);
            Rows rows = cluster.search("s0", certain).rows();
            assertThat(rows.label(rowOf("r", rows))).as("minute %d", minute).isNotEqualTo(Label.UNCHECKED);
            assertThat(cluster.transmissions.getOrDefault("r", List.of()))
                    .as("minute %d", minute)
                    .hasSizeBetween(minute > 128 ? 1 : 0, minute < 120 ? 0 : 1);
        }
    }

    @Test
    void shouldRefuseACoverageThatCannotBeTrue() {
        long nowMillis = cluster.sim.nowMillis();
        assertThatThrownBy(() -> cluster.node().sources().state("north", SOURCE, new Coverage(1, nowMillis + 6_000)))
                .hasMessageContaining("future");
        assertThat(cluster.node().sources().state("north", SOURCE, new Coverage(1, nowMillis - 31_000)))
                .isFalse();
    }

    private void assertDoesNotCount(Silence why) {
        assertThat(estimate("d").silence()).isEqualTo(why);
        for (String server : cluster.running()) {
            Rows rows = cluster.search(server, lenient()).rows();
            assertThat(rows.label(rowOf("d", rows))).as(server).isEqualTo(Label.UNCHECKED);
        }
    }

    private void stateCoverage() {
        long throughMillis = cluster.sim.nowMillis() - sourceLagMillis;
        if (sourceIsUp && sinceMillis <= throughMillis) {
            cluster.node("s1")
                    .sources()
                    .state("north", SOURCE, new Coverage(sinceMillis, throughMillis).withLoss(countedLoss));
        }
        cluster.sim.after(Duration.ofMillis(Coverage.PERIOD_MILLIS), this::stateCoverage);
    }

    private void hearNeighbour() {
        if (sourceIsUp && sourceHears) {
            var _ = cluster.node("s1")
                    .registry()
                    .push(List.of(PushedReading.of("neighbour", 8, cluster.sim.nowMillis())), "", SOURCE);
        }
        cluster.sim.after(Duration.ofSeconds(20), this::hearNeighbour);
    }

    private void restartAll() {
        boolean wasUp = sourceIsUp;
        sourceIsUp = false;
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(cluster::start);
        cluster.runSeconds(15);
        sourceIsUp = wasUp;
        cluster.runSeconds(8);
    }

    private static Query lenient() {
        return TestCluster.everything().withThresholds(0.6, 0);
    }

    private Label label(Query query) {
        Rows rows = cluster.search("s0", query).rows();
        return rows.label(rowOf("d", rows));
    }

    private static int rowOf(String id, Rows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.id(row).equals(id))
                .findAny()
                .orElseThrow();
    }

    private SensorEstimate estimate(String id) {
        return cluster.await(cluster.registry().estimate(id, Range.atLeast(5), null));
    }

    private void push(String id, double value) {
        cluster.await(
                cluster.registry().push(List.of(PushedReading.of(id, value, cluster.sim.nowMillis())), "", SOURCE));
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    private static Sensor dock(String id, int heartbeatSeconds) {
        return new Sensor(id, TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false)
                .withHeartbeatSeconds(heartbeatSeconds);
    }
}
