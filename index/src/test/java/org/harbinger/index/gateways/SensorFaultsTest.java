package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.metadata.Settings;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of sensors, gateways and clocks that similar systems have had, as an app and the sensor see them. */
class SensorFaultsTest {
    private static final int HOUR_SECONDS = 3_600;

    private final TestCluster cluster = new TestCluster(11, 3);
    private final Sensor dock = cluster.register(1).getFirst();

    @Test
    void shouldNumberReadingsUpwardsThroughAVeryLateReplyAndAGatewaysReboot() {
        cluster.replyDelay = Duration.ofSeconds(200);
        cluster.settle();
        demand();
        cluster.replyDelay = Duration.ofMillis(100);
        cluster.reply = Reply.fresh(9);
        cluster.runSeconds(140);
        assertThat(demand().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(heard())
                .as("no read can overtake one that the radio still holds")
                .hasSize(1);
        cluster.runSeconds(140);
        Rows before = demand();
        assertThat(before.value(0)).isEqualTo(9);
        assertThat(before.seq(0)).isGreaterThan(heard().getFirst().seq());

        cluster.gateway(dock.gateway()).crash();
        cluster.startGateway(dock.gateway());
        cluster.reply = Reply.fresh(12);
        cluster.runSeconds(140);
        Rows after = demand();

        assertThat(after.label(0)).isEqualTo(Label.VERIFIED_MATCH);
        assertThat(after.value(0)).isEqualTo(12);
        assertThat(after.seq(0)).isGreaterThan(before.seq(0));
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 24 * 24 * HOUR_SECONDS})
    void shouldNeverVerifyAnOldValueThatComesAtOnce(long ageSeconds) {
        cluster.reply = Reply.aged(7, ageSeconds * 1000);
        cluster.settle();
        for (int i = 0; i < 5; i++) {
            assertThat(demand().label(0)).isEqualTo(Label.UNCHECKED);
            cluster.runSeconds(1);
        }
        assertThat(heard()).isNotEmpty();
    }

    @Test
    void shouldNotMatchAFaultCode() {
        cluster.reply = Reply.fresh(-999);
        cluster.settle();
        demand();

        assertThat(heard()).isNotEmpty();
        assertThat(cluster.await(cluster.registry().get(dock.id())).reading()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "air-monitor, -1, false, false",
        "air-monitor, 9999, false, false",
        "air-monitor, 0, true, false",
        "air-monitor, -0.5, false, true",
        "river-gauge, -99, false, false",
        "bike-dock, 255, false, false",
        "bike-dock, 99, false, false",
        "bike-dock, 24, false, true",
        "parking-bay, 0, true, true"
    })
    void shouldTellAFaultCodeFromAReading(String kind, double value, boolean isBoolean, boolean real) {
        Sensor sensor = new Sensor("s", kind, "north", 1, 1, "", 20, 30, false);
        cluster.await(cluster.registry().put(sensor));
        cluster.reply = isBoolean ? Reply.fresh(value).asBoolean() : Reply.fresh(value);
        cluster.settle();
        Query any = Query.of(kind, new Area.Circle(1, 1, 1), new Range(-100, 10_000), Mode.RELIABLE);

        assertThat(cluster.search("s0", any.withThresholds(1, 0)).rows().label(0))
                .isEqualTo(real ? Label.VERIFIED_MATCH : Label.UNCHECKED);
        assertThat(cluster.transmissions).containsKey("s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDropAValueThatTheOperatorRulesOutByRangeOrByCode(boolean byRange) {
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        Kind docks =
                new Kind(dock.kind(), "bikes", Family.COUNT, 0, byRange ? 6 : 50, null, byRange ? null : List.of(7.0));
        cluster.await(cluster.admin().putKind(docks));
        cluster.runSeconds(10);
        int before = heard().size();

        Rows rows = demand();
        assertThat(heard()).hasSizeGreaterThan(before);
        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.seq(0)).isZero();
    }

    @Test
    void shouldNotMatchASensorThatSaysItIsOutOfServiceUntilItReadsAgain() {
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.reply = Reply.OUT_OF_SERVICE;
        cluster.runSeconds(10);
        demand();
        assertNoMatch();

        cluster.reply = Reply.fresh(7);
        cluster.runSeconds(600);
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldNeitherMatchNorReadASensorThatTheOperatorTookOutOfService() {
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.await(cluster.registry().put(draft(dock.lat(), dock.gateway(), null, true)));
        assertNoMatch();
        int before = heard().size();
        cluster.runSeconds(600);
        assertThat(demand().label(0)).isNotEqualTo(Label.VERIFIED_MATCH);
        assertThat(heard()).hasSize(before);

        cluster.await(cluster.registry().put(draft(dock.lat(), dock.gateway(), null, false)));
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLeaveAReadingBehindWhenItsSensorMoves(boolean stillOnItsWay) {
        cluster.settle();
        cluster.replyDelay = Duration.ofSeconds(stillOnItsWay ? 2 : 0);
        demand();
        long seq = heard().getLast().seq();
        Sensor moved = draft(dock.lat() + 3, "south", null, null).over(dock);
        cluster.await(cluster.registry().put(moved));
        cluster.runSeconds(2);

        Rows unread = cluster.search("s0", TestCluster.everything()).rows();
        assertThat(unread.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(unread.seq(0)).isZero();
        assertThat(cluster.await(cluster.registry().get(dock.id())).readsLeft()).isLessThan(Ledger.BURST);

        cluster.replyDelay = Duration.ZERO;
        cluster.runSeconds(30);
        assertThat(cluster.demand(moved).rows().seq(0)).isGreaterThan(seq);
    }

    @Test
    void shouldKeepAReadingWhenAPlaceIsOnlyCorrected() {
        cluster.settle();
        long seq = demand().seq(0);
        cluster.await(cluster.registry().put(draft(dock.lat() + 1e-5, dock.gateway(), null, null)));

        assertThat(cluster.search("s0", TestCluster.everything()).rows().seq(0)).isEqualTo(seq);
    }

    private SensorDraft draft(double lat, String gateway, Integer capacity, Boolean outOfService) {
        return new SensorDraft(
                dock.id(), dock.kind(), gateway, lat, dock.lon(), null, capacity, null, null, outOfService, null);
    }

    private void assertNoMatch() {
        assertThat(cluster.search("s0", TestCluster.nearby()).rows().label(0)).isEqualTo(Label.REJECTED);
        Query top = Query.of(dock.kind(), TestCluster.nearby().area(), Range.atLeast(5), Mode.TOP);
        assertThat(cluster.search("s0", top).rows().size()).isZero();
    }

    @Test
    void shouldNeitherRefillABudgetNorKeepAReadingFreshWhenTheClocksChange() {
        cluster.settle();
        for (int hours : new int[] {1, -1, -1, 1}) {
            demandUntilSpent();
            int spent = heard().size();
            cluster.running().forEach(server -> cluster.machine(server).clock().jump(Duration.ofHours(hours)));
            cluster.gateway(dock.gateway()).clock().jump(Duration.ofHours(hours));
            cluster.runSeconds(6);

            assertThat(demand().label(0)).isEqualTo(Label.UNCHECKED);
            assertThat(heard()).hasSize(spent);
            // A leap of every clock makes the reading an hour old, so the planner may take the next read first.
            boolean verified = false;
            for (int second = 0; second < 130 && !verified; second++) {
                cluster.runSeconds(1);
                verified = demand().label(0) == Label.VERIFIED_MATCH;
            }
            assertThat(verified).isTrue();
            assertThat(heard()).hasSize(spent + 1);
            assertThat(heard().getLast().nanos() - heard().get(spent - 3).nanos())
                    .isGreaterThan(130_000_000_000L);
        }
    }

    @Test
    void shouldReadAgainAfterAProbeWasLostInAPartition() {
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.runSeconds(140);
        int before = heard().size();

        cluster.sim.network().isolate(cluster.gateway(dock.gateway()));
        assertThat(demand().label(0)).isEqualTo(Label.UNCHECKED);
        cluster.runSeconds(60);
        assertThat(heard()).hasSize(before);
        cluster.sim.network().heal();
        cluster.runSeconds(140);

        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNameAGatewayThatStopsAndKeepNoQueryWaitingForIt(boolean killed) {
        cluster.settle();
        Machine gateway = cluster.gateway(dock.gateway());
        if (killed) {
            gateway.crash();
        } else {
            gateway.pause();
        }
        cluster.runSeconds(20);
        assertThat(cluster.status().silentGateways()).containsExactly(dock.gateway());
        assertThat(cluster.status().health()).isEqualTo(ClusterStatus.Health.DEGRADED);

        long askedNanos = cluster.sim.nowNanos();
        assertThat(demand().reason(0)).isEqualTo(Reason.NO_REPLY);
        assertThat(Duration.ofNanos(cluster.sim.nowNanos() - askedNanos)).isLessThan(Duration.ofMillis(10));

        if (killed) {
            cluster.startGateway(dock.gateway());
        } else {
            gateway.resume();
        }
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldDropAProbeThatExpiredOnItsWayAndSendANewOne() {
        cluster.settle();
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.runSeconds(140);
        int before = heard().size();
        long lastSeq = heard().getLast().seq();
        Machine gateway = cluster.gateway(dock.gateway());

        gateway.pause();
        assertThat(demand().label(0)).isEqualTo(Label.UNCHECKED);
        cluster.runSeconds(2);
        gateway.resume();
        cluster.sim.runFor(Duration.ofMillis(1));
        assertThat(heard()).hasSize(before);

        cluster.runSeconds(140);
        assertThat(demand().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        assertThat(heard().get(before).seq())
                .as("the expired probe's number is skipped")
                .isGreaterThan(lastSeq + 1);
    }

    @Test
    void shouldKeepTheBudgetOfASensorThatTakesSixSecondsToReply() {
        cluster.replyDelay = Duration.ofSeconds(6);
        cluster.settle();
        for (int second = 0; second < HOUR_SECONDS + 600; second += 10) {
            assertThat(demand().label(0)).isNotEqualTo(Label.VERIFIED_MATCH);
            cluster.runSeconds(10);
        }

        List<Transmission> heard = heard();
        assertThat(heard)
                .hasSizeGreaterThan(Sensor.MAX_READS_PER_HOUR)
                .extracting(Transmission::seq)
                .doesNotHaveDuplicates();
        for (int i = Sensor.MAX_READS_PER_HOUR; i < heard.size(); i++) {
            long spanNanos = heard.get(i).nanos()
                    - heard.get(i - Sensor.MAX_READS_PER_HOUR).nanos();
            assertThat(Duration.ofNanos(spanNanos)).isGreaterThan(Duration.ofHours(1));
        }
    }

    @Test
    void shouldReadAListedSensorInTimeAndSoonReportItsSilence() {
        cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(300)));
        cluster.await(cluster.admin().changeSettings(SensorFaultsTest::withSlowestPoll));
        cluster.reply = Reply.fresh(2);
        cluster.settle();
        Query crowded = Query.of(dock.kind(), Area.EVERYWHERE, Range.atLeast(15), Mode.RELIABLE)
                .withWaitMillis(0);
        assertThat(watch(crowded, 600).label(0)).isEqualTo(Label.REJECTED);

        cluster.reply = Reply.fresh(19);
        assertThat(watch(crowded, 300).value(0)).isEqualTo(19);

        cluster.reply = Reply.fresh(-999);
        assertThat(watch(crowded, 360).label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.await(cluster.registry().get(dock.id())).misses()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void shouldTellTheOperatorOfASensorThatHasStuck() {
        long[] times = LongStream.range(0, 5000)
                .map(i -> 1_700_000_000_000L + i * 121_000)
                .toArray();
        double[] values = IntStream.range(0, 5000)
                .mapToDouble(i -> i < 2000 ? i / 3 % 11 : 4)
                .toArray();
        History history = History.ofSamples(times, values);
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);
        assertThat(cluster.await(cluster.registry().get(dock.id())).stuck()).isFalse();

        cluster.await(cluster.registry().putModel(new ModelUpload(dock.id(), ByteString.copyFrom(model))));

        assertThat(cluster.await(cluster.registry().get(dock.id())).stuck()).isTrue();
    }

    private static Settings withSlowestPoll(Settings old) {
        return new Settings(
                old.shardSensors(),
                old.shardQueriesPerSecond(),
                86_400,
                old.anonymousQueriesPerSecond(),
                old.deadAfterSeconds(),
                old.appReadsPerHour(),
                old.replicas(),
                old.metadataReplicas());
    }

    /** Asks every ten seconds, and returns the last answer. */
    private Rows watch(Query query, int seconds) {
        for (int second = 0; second < seconds; second += 10) {
            cluster.search(cluster.running().getLast(), query);
            cluster.runSeconds(10);
        }
        return cluster.search(cluster.running().getLast(), query).rows();
    }

    private void demandUntilSpent() {
        while (cluster.await(cluster.registry().get(dock.id())).readsLeft() > 0) {
            cluster.runSeconds(6);
            demand();
        }
    }

    private Rows demand() {
        return cluster.demand(dock).rows();
    }

    private List<Transmission> heard() {
        return cluster.transmissions.getOrDefault(dock.id(), List.of());
    }
}
