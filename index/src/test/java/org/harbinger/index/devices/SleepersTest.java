package org.harbinger.index.devices;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reach;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dock that can be reached for ten seconds in every two minutes. */
class SleepersTest implements Radio {
    private static final Sensor DOCK =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReach(Reach.ON_WAKE);

    private final TestCluster cluster = new TestCluster(9, 3);
    private final List<Long> contactMillis = new ArrayList<>();
    private Listener listener;
    private long awakeUntilMillis;
    private long staysAwakeMillis = 10_000;
    private int probesInVain;

    @BeforeEach
    void start() {
        cluster.radios = _ -> this;
        cluster.restartGateway("north");
        put(DOCK);
        cluster.settle();
    }

    @Test
    void shouldNeitherWaitForNorChargeNorCallSilentASensorThatSleeps() {
        for (int step = 0; step < 60; step++) {
            long askedMillis = cluster.sim.nowMillis();
            Rows rows = cluster.search("s0", TestCluster.verifying(DOCK).withWaitMillis(4_000))
                    .rows();
            assertThat(cluster.sim.nowMillis() - askedMillis).isLessThan(30);
            assertThat(rows.reason(0)).isEqualTo(Reason.ASLEEP);
            cluster.runSeconds(30);
        }

        assertThat(probesInVain).isZero();
        assertThat(cluster.await(cluster.registry().get("d")).readsLeft()).isEqualTo(3);
        assertThat(cluster.await(cluster.registry().get("d")).misses()).isZero();
    }

    @Test
    void shouldListTheNearestMatchesThoughTheySleepAndReadNoneInTheirStead() {
        List<Sensor> docks = IntStream.range(0, 5)
                .mapToObj(n -> Sensor.of("line" + n, TestCluster.KIND, "north", 51.6 + 0.0001 * n, -0.12)
                        .withReach(n < 2 ? Reach.ON_WAKE : Reach.ALWAYS))
                .toList();
        docks.forEach(this::put);
        cluster.await(cluster.registry()
                .push(
                        docks.stream()
                                .map(dock -> PushedReading.of(dock.id(), 20, cluster.sim.nowMillis()))
                                .toList(),
                        ""));
        cluster.runSeconds(10);
        awakeUntilMillis = Long.MAX_VALUE;
        Query nearest = Query.of(TestCluster.KIND, new Area.Circle(51.6, -0.12, 500), Range.atLeast(1), Mode.TOP)
                .withLimit(2)
                .withThresholds(1, 0.1);

        for (String server : cluster.running()) {
            Rows rows = cluster.search(server, nearest).rows();
            assertThat(IntStream.range(0, rows.size()).mapToObj(rows::id)).containsExactly("line0", "line1");
            assertThat(rows.reason(0)).isEqualTo(Reason.ASLEEP);
        }
        assertThat(contactMillis).isEmpty();
    }

    @Test
    void shouldKeepAListedSensorsEvidenceCurrentWithFewOfItsWakeUps() {
        wakeEveryTwoMinutes();
        listFor(10);
        assertThat(contactMillis).isNotEmpty();

        for (int minute = 0; minute < 240; minute++) {
            assertThat(listFor(1).label(0)).as("minute %d", minute).isIn(Label.PREDICTED_MATCH, Label.VERIFIED_MATCH);
        }
        assertThat(contactMillis).hasSizeBetween(4, 60);
        assertThat(probesInVain).isZero();
    }

    @Test
    void shouldKeepASensorCurrentBetweenSearchesThatAreHoursApart() {
        wakeEveryTwoMinutes();
        listFor(10);
        cluster.runSeconds(5 * 3_600);

        assertThat(cluster.sim.nowMillis() - contactMillis.getLast()).isLessThan(3_600_000);
    }

    @Test
    void shouldKeepASensorCurrentAfterAnEdit() {
        assertStaysCurrentAfter(() -> put(DOCK.withAttributes(Map.of("bank", "north"))));
    }

    @Test
    void shouldKeepASensorCurrentAfterEveryServerHasRestarted() {
        assertStaysCurrentAfter(this::restartServers);
    }

    @Test
    void shouldLeaveASensorAloneAgainADayAfterARestart() {
        wakeEveryTwoMinutes();
        listFor(10);
        restartServers();
        cluster.runSeconds(25 * 3_600);
        contactMillis.clear();
        put(DOCK.withAttributes(Map.of("bank", "north")));
        cluster.runSeconds(3 * 3_600);

        assertThat(contactMillis).isEmpty();
    }

    private void assertStaysCurrentAfter(Runnable change) {
        wakeEveryTwoMinutes();
        listFor(10);
        cluster.runSeconds(10); // Or the planner would study the last search after the change.
        change.run();
        cluster.runSeconds(3 * 3_600);

        assertThat(cluster.sim.nowMillis() - contactMillis.getLast()).isLessThan(3_600_000);
    }

    private void restartServers() {
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.start(server);
            cluster.settle();
        }
    }

    @Test
    void shouldLeaveASensorThatNobodyAsksAboutAlone() {
        wakeEveryTwoMinutes();
        cluster.runSeconds(4 * 3_600);

        assertThat(contactMillis).hasSize(1);
    }

    @Test
    void shouldHearWakeUpsAgainAfterARestartOfTheGatewayAndOfTheServers() {
        cluster.restartGateway("north");
        restartServers();
        listFor(1);
        cluster.restartGateway("north");
        cluster.runSeconds(7);

        wake();
        cluster.runSeconds(1);

        assertThat(contactMillis).hasSize(1);
    }

    @Test
    void shouldPayNothingForAProbeThatFindsItAsleepAgain() {
        staysAwakeMillis = 0;
        wakeEveryTwoMinutes();
        listFor(20);

        assertThat(probesInVain).isBetween(5, 11);
        assertThat(cluster.await(cluster.registry().get("d")).readsLeft()).isEqualTo(3);
        assertThat(cluster.await(cluster.registry().get("d")).misses()).isZero();
    }

    @Test
    void shouldKeepTheBudgetHoweverOftenItWakes() {
        put(DOCK.withDevice("", 4));
        for (int step = 0; step < 720; step++) {
            wake();
            cluster.search("s0", TestCluster.verifying(DOCK));
            cluster.runSeconds(5);
        }

        assertThat(contactMillis).hasSizeBetween(1, 4);
    }

    @Test
    void shouldBelieveOnlyItsOwnGateway() {
        put(Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12).withReach(Reach.ON_WAKE));
        put(Sensor.of("n", TestCluster.KIND, "north", 51.5, -0.121).withReach(Reach.ON_WAKE));
        wakeEveryTwoMinutes();
        listFor(20);

        assertThat(cluster.transmissions).doesNotContainKey("d");
    }

    @Test
    void shouldNameASleeperThatIsNotRegisteredAsOne() {
        put(DOCK.withReach(Reach.ALWAYS));
        listFor(20);

        assertThat(probesInVain).isBetween(1, 10);
        assertThat(cluster.status().toString()).contains("register its sensor with reach on-wake");
    }

    private Rows listFor(int minutes) {
        for (int step = 1; step < 2 * minutes; step++) {
            cluster.search("s0", TestCluster.everything());
            cluster.runSeconds(30);
        }
        cluster.runSeconds(30);
        return cluster.search("s0", TestCluster.everything()).rows();
    }

    private void wakeEveryTwoMinutes() {
        wake();
        cluster.sim.after(Duration.ofMinutes(2), this::wakeEveryTwoMinutes);
    }

    private void wake() {
        awakeUntilMillis = cluster.sim.nowMillis() + staysAwakeMillis;
        listener.awake("d", 10_000);
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        if (cluster.sim.nowMillis() < awakeUntilMillis) {
            contactMillis.add(cluster.sim.nowMillis());
            done.accept(Reply.fresh(40));
        } else {
            probesInVain++;
            done.accept(Reply.ASLEEP);
        }
    }
}
