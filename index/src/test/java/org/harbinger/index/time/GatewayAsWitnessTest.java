package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No server that answers has the true time, so only a gateway's clocks can show the error. Reads find 7. */
@Tag("fast")
class GatewayAsWitnessTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private static final Sensor UNREAD = new Sensor("u", TestCluster.KIND, "south", 51.51, -0.12, "", 0, 0, false);

    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({"1, 0"})
    void shouldLetNoEarlierPushReplaceAReadUnderClocksThatAreBehind(int servers, int behindMillis) {
        start(servers, -behindMillis);

        assertReadOutlastsEarlierPush();
    }

    @Test
    void shouldKeepAReadOnAServerThatIsALittleBehind() {
        shouldLetNoEarlierPushReplaceAReadUnderClocksThatAreBehind(1, 900);
    }

    @Test
    void shouldKeepAReadOnAServerThatIsBehind() {
        shouldLetNoEarlierPushReplaceAReadUnderClocksThatAreBehind(1, 1_900);
    }

    @Test
    void shouldKeepAReadOnThreeThatAreBehind() {
        shouldLetNoEarlierPushReplaceAReadUnderClocksThatAreBehind(3, 1_900);
    }

    @Test
    @KnownBug(
            value = "with every clock of the cluster behind alike, it sees what a later push shows under true ones",
            failsWith = "expected: 7.0 but was: 0.0")
    void shouldLetNoEarlierPushReplaceAReadIfTheGatewayIsAsFarBehind() {
        start(1, -1_900);
        rebootGateway("north", -1_900);
        cluster.runSeconds(15);

        assertReadOutlastsEarlierPush();
    }

    @ParameterizedTest
    @CsvSource({"1, 0"})
    void shouldNotVerifyAgainstAPushFromDuringTheReadUnderClocksThatAreAhead(int servers, int aheadMillis) {
        start(servers, aheadMillis);
        cluster.replyDelay = Duration.ofMillis(350);
        var _ = cluster.startSearch("s0", TestCluster.verifying(DOCK));
        cluster.sim.runFor(Duration.ofMillis(200));
        assertThat(cluster.transmissions.get(DOCK.id())).hasSize(1);

        push(DOCK, 0, cluster.sim.nowMillis());
        cluster.runSeconds(1);

        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldDoubtARacedReadOnAServerThatIsAhead() {
        shouldNotVerifyAgainstAPushFromDuringTheReadUnderClocksThatAreAhead(1, 1_900);
    }

    @Test
    void shouldDoubtARacedReadOnThreeThatAreAhead() {
        shouldNotVerifyAgainstAPushFromDuringTheReadUnderClocksThatAreAhead(3, 1_900);
    }

    private void shouldNotMatchAgainstAPushFromAfterTheReadUnderAClockThatIsAhead(int aheadMillis) {
        start(1, aheadMillis);
        read();

        push(DOCK, 0, cluster.sim.nowMillis());

        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldHeedAPushAfterAReadThatIsDatedSecondsAhead() {
        shouldNotMatchAgainstAPushFromAfterTheReadUnderAClockThatIsAhead(4_000);
    }

    @Test
    void shouldHeedAPushAfterAReadThatIsDatedMinutesAhead() {
        shouldNotMatchAgainstAPushFromAfterTheReadUnderAClockThatIsAhead(120_000);
    }

    private void shouldKeepAReadThroughAStepForwardThoughItsGatewayStoppedToo(boolean gatewayReturns) {
        start(1, -120_000);
        long takenMillis = cluster.sim.nowMillis() - 30_000;
        read();
        cluster.runSeconds(2);
        cluster.gateway("north").losePower();
        if (gatewayReturns) {
            cluster.startGateway("north");
        }
        reboot(0, 120_000);

        push(DOCK, 0, takenMillis);

        assertThat(value()).isEqualTo(7);
    }

    @Test
    void shouldKeepAReadThroughAStepForwardIfItsGatewayIsDead() {
        shouldKeepAReadThroughAStepForwardThoughItsGatewayStoppedToo(false);
    }

    @Test
    void shouldKeepAReadThroughAStepForwardIfItsGatewayRebooted() {
        shouldKeepAReadThroughAStepForwardThoughItsGatewayStoppedToo(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3_600_000, 3_600_000})
    void shouldTakeAPromptPushBesideAGatewayWhoseClockIsFarOff(int aheadMillis) {
        start(3, 0);
        rebootGateway("north", aheadMillis);
        cluster.runSeconds(15);
        read();
        cluster.runSeconds(1);

        push(DOCK, 20, cluster.sim.nowMillis());

        assertThat(value()).isEqualTo(20);
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    /** Nothing is ever read through the gateway that stays up. */
    @ParameterizedTest
    @CsvSource({"1, 0, true, true"})
    void shouldLearnOfAStepBackFromAnyGatewayThatStayedUp(
            int servers, int backSeconds, boolean readHasAge, boolean pushHasAge) {
        startWithAReadAndAPush(servers);

        reboot(120, -1_000L * backSeconds);

        assertThat(List.of(hasAge(DOCK), hasAge(UNREAD))).containsExactly(readHasAge, pushHasAge);
    }

    @Test
    void shouldLearnOfASmallStepFromAnotherGateway() {
        shouldLearnOfAStepBackFromAnyGatewayThatStayedUp(1, 4, false, true);
    }

    @Test
    void shouldLearnOfAGreatStepFromAnotherGateway() {
        shouldLearnOfAStepBackFromAnyGatewayThatStayedUp(1, 60, false, false);
    }

    @Test
    void shouldLearnOfThreeServersStepFromAnotherGateway() {
        shouldLearnOfAStepBackFromAnyGatewayThatStayedUp(3, 60, false, false);
    }

    /** In the last case the gateway's clock is the wrong one, and three servers outvote it. */
    @ParameterizedTest
    @CsvSource({"1, 0, 0, true", "3, 0, 60, true"})
    void shouldLearnOfAStepBackFromTheWallClockOfAGatewayThatRebootedToo(
            int servers, int backSeconds, int gatewayAheadSeconds, boolean hasAge) {
        startWithAReadAndAPush(servers);
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        rebootGateway("south", 1_000L * gatewayAheadSeconds);

        boot(all, 120, -1_000L * backSeconds);

        assertThat(hasAge(DOCK)).isEqualTo(hasAge);
    }

    @Test
    void shouldLearnOfALoneServersStepFromAWallClock() {
        shouldLearnOfAStepBackFromTheWallClockOfAGatewayThatRebootedToo(1, 60, 0, false);
    }

    @ParameterizedTest
    @CsvSource({"0"})
    void shouldLearnThatAStepBackHidPartOfASuspend(int backSeconds) {
        startWithAReadAndAPush(1);
        cluster.machine("s0").suspend();
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-backSeconds));
        cluster.runSeconds(120);
        cluster.machine("s0").resume();

        cluster.runSeconds(3);

        assertThat(hasAge(DOCK)).isEqualTo(backSeconds == 0);
    }

    @Test
    void shouldGiveNoAgeIfHalfOfASuspendWasHidden() {
        shouldLearnThatAStepBackHidPartOfASuspend(60);
    }

    /** A delayed push is surely earlier than the read, and a prompt one surely later. */
    @ParameterizedTest
    @CsvSource({
        "3, -3600000, true",
        "3, -4000, true",
        "3, 4000, true",
        "3, 8000, true",
        "3, -3600000, false",
        "3, 4000, false",
        "1, -3600000, true",
        "1, 4000, true",
        "1, 4000, false",
        "1, -4000, false",
        "1, 8000, false",
        "1, -86400000, false"
    })
    void shouldLetNoSingleGatewayCastDoubt(int servers, int aheadMillis, boolean anotherAnswers) {
        start(servers, 0);
        rebootGateway("north", aheadMillis);
        if (!anotherAnswers) {
            cluster.gateway("south").crash();
        }
        cluster.runSeconds(15);
        long beforeMillis = cluster.sim.nowMillis();
        read();

        push(DOCK, 0, beforeMillis - 3_000);
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.VERIFIED_MATCH);

        cluster.runSeconds(aheadMillis > 5_000 ? 5 : 1);
        push(DOCK, 20, cluster.sim.nowMillis());
        assertThat(value()).isEqualTo(20);
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @CsvSource({"1, 60", "1, -60", "3, 60", "3, -60"})
    void shouldKeepDatesThroughARebootDuringWhichOneGatewaysWallClockSteps(int servers, int seconds) {
        startWithAReadAndAPush(servers);
        cluster.startGateway("north");
        cluster.runSeconds(70);
        cluster.gateway("south").clock().jump(Duration.ofSeconds(seconds));

        reboot(60, 0);

        assertThat(List.of(hasAge(DOCK), hasAge(UNREAD))).containsOnly(true);
    }

    @Test
    void shouldKeepDatesThroughARebootBesideAGatewayThatWasAlwaysAhead() {
        cluster = new TestCluster(1, 1);
        cluster.gateway("south").crash();
        rebootGateway("north", 60_000);
        cluster.await(cluster.registry().put(DOCK));
        cluster.runSeconds(5);
        read();
        rebootGateway("north", 0);

        reboot(60, 0);

        assertThat(hasAge(DOCK)).isTrue();
    }

    @Test
    void shouldTakeSteadyPushesThoughAllGatewaysAreAhead() {
        startWithAllGatewaysOff(13_000);
        read();

        for (int value = 20; value < 23; value++) {
            cluster.runSeconds(10);
            push(DOCK, value, cluster.sim.nowMillis());
        }

        assertThat(value()).isEqualTo(22);
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    /** It follows the push by either time, or the gateways are too far off to be believed. */
    @ParameterizedTest
    @CsvSource({"-300000, 310000", "-86400000, 120000"})
    void shouldTakeAStoredSampleAfterAPushThoughAllGatewaysAreBehind(int aheadMillis, int pushAgeMillis) {
        startWithAllGatewaysOff(aheadMillis);
        push(DOCK, 0, cluster.sim.nowMillis() - pushAgeMillis);
        cluster.reply = Reply.aged(12, 1_000);

        cluster.demand(DOCK);

        assertThat(value()).isEqualTo(12);
    }

    @Test
    void shouldDisputeOneThatFollowsThePushOnlyByTheServersTime() {
        startWithAllGatewaysOff(-300_000);
        push(DOCK, 0, cluster.sim.nowMillis() - 120_000);
        cluster.reply = Reply.aged(12, 1_000);

        cluster.demand(DOCK);

        assertThat(rowOf(DOCK).probability(0)).isNaN();
    }

    /** Those of 0.3.0 give none. */
    @Test
    void shouldForgetALeadOnceTheGatewaysGiveNoTime() {
        startWithAllGatewaysOff(-300_000);
        TestCluster.GATEWAYS.forEach(id -> rebootGateway(id, -2 * cluster.sim.nowMillis()));
        cluster.runSeconds(15);
        long beforeMillis = cluster.sim.nowMillis();
        read();

        push(DOCK, 0, beforeMillis - 3_000);

        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    @KnownBug(value = "true servers see the same beside one wrong gateway", failsWith = "expected: 7.0 but was: 0.0")
    void shouldLetNoEarlierPushReplaceAReadIfOnlyOneGatewayShowsTheError() {
        cluster = new TestCluster(1, 1);
        cluster.gateway("south").crash();
        reboot(0, -1_900);
        cluster.await(cluster.registry().put(DOCK));

        assertReadOutlastsEarlierPush();
    }

    @Test
    void shouldLetNoEarlierPushReplaceAReadSoonAfterItUnderAClockThatIsFarBehind() {
        start(1, -120_000);
        long takenMillis = cluster.sim.nowMillis() - 60_000;
        read();
        cluster.runSeconds(61);

        for (int i = 0; i < 3; i++) {
            push(DOCK, 20, takenMillis + 1_000L * i);

            assertThat(value()).isEqualTo(7);
            assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.UNCHECKED);
        }
    }

    @Test
    void shouldLetNoEarlierPushInBehindOneThatAgreesWithTheRead() {
        start(1, -120_000);
        long takenMillis = cluster.sim.nowMillis() - 60_000;
        read();
        cluster.runSeconds(62);

        push(DOCK, 7, takenMillis);
        push(DOCK, 20, takenMillis + 1_000);

        assertThat(value()).isEqualTo(7);
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.UNCHECKED);
    }

    /** The sample is the earlier, but the servers date it two minutes late. */
    @Test
    void shouldLetNoEarlierStoredSampleReplaceAPushUnderAClockThatIsFarAhead() {
        start(1, 120_000);
        push(DOCK, 0, cluster.sim.nowMillis());
        cluster.reply = Reply.aged(12, 30_000);

        cluster.demand(DOCK);

        assertThat(value()).isZero();
        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.UNCHECKED);
    }

    private void startWithAllGatewaysOff(int aheadMillis) {
        start(1, 0);
        TestCluster.GATEWAYS.forEach(id -> rebootGateway(id, aheadMillis));
        cluster.runSeconds(15);
    }

    /** Requests and reports wait in sockets meanwhile. Every clock is true. */
    @ParameterizedTest
    @CsvSource({"gateways, false", "gateways, true", "server, false", "server, true"})
    void shouldTakeNoDelayForAnError(String held, boolean suspended) {
        startWithAReadAndAPush(1);
        cluster.startGateway("north");
        List<Machine> machines = held.equals("server")
                ? List.of(cluster.machine("s0"))
                : List.of(cluster.gateway("north"), cluster.gateway("south"));
        for (int seconds : List.of(3, 12, 40)) {
            cluster.runSeconds(11);
            machines.forEach(suspended ? Machine::suspend : Machine::pause);
            cluster.runSeconds(seconds);
            machines.forEach(Machine::resume);
        }
        cluster.runSeconds(6);
        assertThat(List.of(hasAge(DOCK), hasAge(UNREAD))).containsOnly(true);

        read();
        cluster.sim.runFor(Duration.ofMillis(20));
        push(DOCK, 20, cluster.sim.nowMillis());

        assertThat(rowOf(DOCK).label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "60, true", "0, false", "60, false"})
    void shouldGiveNoAgeByAGuessThatGatewaysContradict(int backSeconds, boolean gatewayStaysUp) {
        startWithAReadAndAPush(3);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        if (!gatewayStaysUp) {
            rebootGateway("south", 0);
        }

        guessTime(backSeconds);

        assertThat(hasAge(DOCK)).isEqualTo(backSeconds == 0);
    }

    @Test
    @KnownBug(value = "the servers see what a shorter power cut shows", failsWith = "has an age by the guess")
    void shouldGiveNoAgeByAGuessThatIsBehindWhileNoGatewayAnswers() {
        startWithAReadAndAPush(3);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.gateway("south").losePower();

        guessTime(60);

        assertThat(hasAge(DOCK)).as("has an age by the guess").isFalse();
    }

    /** The servers return from a power cut with three times, so none has a majority, and go by the latest. */
    private void guessTime(int backSeconds) {
        cluster.machine("s1").clock().jump(Duration.ofSeconds(-30));
        cluster.machine("s2").clock().jump(Duration.ofSeconds(-45));
        boot(List.of("s0", "s1", "s2"), 120, -1_000L * backSeconds);
        cluster.runSeconds(65);
    }

    private void assertReadOutlastsEarlierPush() {
        long takenMillis = cluster.sim.nowMillis() - 1;
        read();
        cluster.runSeconds(3);

        push(DOCK, 0, takenMillis);

        assertThat(value()).isEqualTo(7);
    }

    private void start(int servers, long aheadMillis) {
        cluster = new TestCluster(1, servers);
        reboot(0, aheadMillis);
        cluster.await(cluster.registry().put(DOCK));
    }

    private void startWithAReadAndAPush(int servers) {
        cluster = new TestCluster(1, servers);
        cluster.await(cluster.registry().putAll(List.of(DOCK, UNREAD)));
        cluster.settle();
        read();
        push(UNREAD, 25, cluster.sim.nowMillis());
        cluster.runSeconds(2);
        cluster.gateway("north").crash();
    }

    private void reboot(int offSeconds, long stepMillis) {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        boot(servers, offSeconds, stepMillis);
    }

    private void boot(List<String> servers, int offSeconds, long stepMillis) {
        cluster.runSeconds(offSeconds);
        servers.forEach(server -> cluster.machine(server).clock().jump(Duration.ofMillis(stepMillis)));
        servers.forEach(cluster::start);
        cluster.runSeconds(20);
    }

    private void rebootGateway(String id, long stepMillis) {
        cluster.gateway(id).losePower();
        cluster.gateway(id).clock().jump(Duration.ofMillis(stepMillis));
        cluster.startGateway(id);
    }

    private void read() {
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    private void push(Sensor sensor, double value, long takenMillis) {
        assertThat(cluster.await(
                                cluster.registry().push(List.of(PushedReading.of(sensor.id(), value, takenMillis)), ""))
                        .refused())
                .isEmpty();
    }

    private double value() {
        return cluster.await(cluster.registry().get(DOCK.id())).reading().value();
    }

    private boolean hasAge(Sensor sensor) {
        return rowOf(sensor).ageSeconds(0) != Rows.NO_AGE;
    }

    private Rows rowOf(Sensor sensor) {
        Rows rows = cluster.search(
                        "s0",
                        TestCluster.verifying(sensor).withThresholds(0.9, 0).withWaitMillis(0))
                .rows();
        assertThat(rows.size()).isOne();
        return rows;
    }
}
