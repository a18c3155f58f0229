package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_BEFORE_MOVE;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_CONTRADICTS;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_IMPOSSIBLE;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_KNOWN;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_NEWEST;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_NOT_HERE;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_OTHER_GATEWAY;

import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.api.ClusterVersion;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One dock's pushes, among its probes and reports. */
@Tag("fast")
class PushesTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final double OUT = Double.NaN;

    private ShardState state = opened();
    private long nowMillis = START_MILLIS;

    @BeforeEach
    void register() {
        place(row(1));
        nowMillis += 600_000;
    }

    @Test
    void isNumberedAndShownButCostsNothingAndNeverVerifies() {
        assertThat(push(4, -1_000)).isEqualTo(PUSH_FATE_NEWEST);

        assertShown(4, 1);
        assertThat(table().takenAtMillis(slot())).isEqualTo(nowMillis - 1_000);
        assertThat(table().sentTickMillis(slot())).isZero();
        assertThat(table().fullAtMillis(slot())).isZero();
    }

    @Test
    void aRepeatOrALateOneChangesNothing() {
        push(4, -1_000);
        Carried before = carried();

        assertThat(push(4, -1_000)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(push(9, -1_001)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(push(OUT, -1_002)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(push(9, -1_000)).isEqualTo(PUSH_FATE_CONTRADICTS);
        assertThat(push(OUT, -1_001)).isEqualTo(PUSH_FATE_CONTRADICTS);

        assertThat(carried().getRecentPushes().getValuesList()).containsExactly(4f, 9f, Float.NaN);
        assertThat(carried().toBuilder()
                        .setRecentPushes(before.getRecentPushes())
                        .build())
                .isEqualTo(before);
    }

    @Test
    void oneFromBeforeAProbeDoesNotReplaceItsReading() {
        answer(charge(), 7);

        assertThat(push(4, -5_000)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(push(OUT, -4_000)).isEqualTo(PUSH_FATE_KNOWN);

        assertShown(7, 1);
    }

    @Test
    void thoseOfAClockThatIsAheadAreDatedByTheirArrivalAndKeepTheirOrder() {
        push(4, 3_000);
        assertThat(table().takenAtMillis(slot())).isEqualTo(nowMillis);
        assertThat(push(5, 4_000)).isEqualTo(PUSH_FATE_NEWEST);

        nowMillis += 1_000;
        assertThat(push(4, 2_000)).isEqualTo(PUSH_FATE_KNOWN);

        assertShown(5, 2);
    }

    @Test
    void aDateFromAServerWhoseClockWasAheadBlocksNothing() {
        push(4, 0);
        nowMillis -= 300_000;

        assertThat(push(5, 0)).isEqualTo(PUSH_FATE_NEWEST);

        assertShown(5, 2);
    }

    @Test
    void valuesAndOutOfServiceCountInTheOrderOfTheirTimes() {
        push(4, -3_000);
        push(OUT, -2_000);
        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isTrue();
        assertThat(table().misses(slot())).isZero();

        push(5, -1_000);

        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isFalse();
        assertShown(5, 2);
    }

    @Test
    void aProbeThatIsOutKeepsItsNumberAndVerifies() {
        long seq = charge();

        assertThat(push(4, -1_000)).isEqualTo(PUSH_FATE_NEWEST);
        assertThat(forecaster().lastValue(slot())).isEqualTo(4);
        answer(seq, 7);

        assertShown(7, seq);
        assertThat(table().sentTickMillis(slot())).isPositive();
        assertThat(showDueAfter(60_000)).isEmpty();
    }

    @Test
    void oneFromAfterTheAnswerWasHeardKeepsThatFromVerifyingAndIsShownAtOnce() {
        long seq = charge();
        Close.Builder answer = close(seq, 7).setHeardAtMs(nowMillis + 50);
        nowMillis += 100;
        push(4, 0);

        contacts(Contacts.newBuilder().addCloses(answer));

        assertShown(4, seq + 1);
        assertThat(table().sentTickMillis(slot())).isZero();
        assertThat(forecaster().lastValue(slot())).isEqualTo(4);
        assertThat(evidenceMillis()).isEqualTo(nowMillis);
        assertThat(showDueAfter(5_000)).isEmpty();
    }

    @Test
    void aProbeDoesNotUndoALaterOutOfService() {
        long seq = charge();
        nowMillis += 100;
        push(OUT, 0);

        answer(seq, 7);

        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isTrue();
    }

    @Test
    void itIsShownAsSoonAsTheProbeProvesLost() {
        long seq = charge();
        push(4, -1_000);

        contacts(Contacts.newBuilder().addCloses(close(seq, 0).setEnding(Ending.ENDING_NO_REPLY)));

        assertShown(4, seq + 1);
    }

    @Test
    void aChargeThatStaysOpenHoldsItBackOnlyForSecondsAndALaterAnswerStillCounts() {
        long seq = charge();
        push(4, -1_000);
        showDueAfter(15_000);
        assertShown(4, seq + 1);

        answer(seq, 7);

        assertShown(7, seq + 2);
        assertThat(table().sentTickMillis(slot())).isZero();
        assertThat(charge()).isEqualTo(seq + 3);
    }

    @Test
    void anAnswerThatWasHeldUpReplacesNoLaterPush() {
        long seq = charge();
        nowMillis += 120_000;
        push(4, 0);

        answer(seq, 7);

        assertShown(4, seq + 1);
        assertThat(forecaster().lastValue(slot())).isEqualTo(4);
    }

    @Test
    void oneFromJustBeforeAReportDoesNotReplaceIt() {
        report(arm() + 1, 20);

        assertThat(push(4, -2_000)).isEqualTo(PUSH_FATE_KNOWN);

        assertThat(forecaster().lastValue(slot())).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatMayBeBeforeOrAfterAReportOfAnotherValueLeavesNoEvidence(boolean arrivesFirst) {
        long seq = arm();
        if (arrivesFirst) {
            push(4, -1_000);
        }
        report(close(seq + 1, 20).setDoubtMs(30_000));
        push(4, -1_000);
        assertThat(evidenceMillis()).isEqualTo(Long.MIN_VALUE);

        nowMillis += 1_000;
        push(5, 0);

        assertThat(evidenceMillis()).isEqualTo(nowMillis);
    }

    /** With the old reading's tick and the push's age, the planner would take the budget for spent for ever. */
    @Test
    void oneThatWaitsBehindAnArmTakesTheOldReadingsTickAndHoldsTheForecast() {
        arm();

        push(7, 0);

        assertThat(table().sentTickMillis(slot())).isZero();
        assertThat(table().has(slot(), SensorTable.PUSH_WAITING)).isTrue();
    }

    @Test
    void onlyAnotherValueEndsAVerification() {
        long seq = charge();
        answer(seq, 7);
        nowMillis += 1_000;

        push(7, 0);
        assertThat(table().sentTickMillis(slot())).isPositive();

        nowMillis += 1_000;
        push(4, 0);
        assertThat(table().sentTickMillis(slot())).isZero();
        assertShown(4, seq + 1);
    }

    @Test
    void anArmKeepsItsNumbers() {
        long seq = arm();
        push(4, 0);
        assertThat(showDueAfter(60_000)).isEmpty();

        report(seq + 1, 20);

        assertShown(20, seq + 1);
        assertThat(state.pushNumbers.isWaiting(slot())).isFalse();
    }

    @Test
    void aLaterReportOfAnArmThatWasGivenUpStillCounts() {
        long seq = arm();
        state.distrustArm(slot());
        push(4, 0);
        assertShown(4, seq + 64);
        nowMillis += 60_000;

        report(seq + 1, 20);
        report(seq + 1, 20);

        assertShown(20, seq + 65);
    }

    @Test
    void aReportOfAnArmThatWasGivenUpOutlastsAPushFromJustBeforeIt() {
        long seq = arm();
        state.distrustArm(slot());
        push(4, 0);
        nowMillis += 60_000;
        report(seq + 1, 20);

        push(5, -6_000);

        assertShown(20, seq + 65);
    }

    @Test
    void aReportOfAnArmThatIsNotOnRecordOutlastsAnEarlierPushAcrossASnapshot() {
        long seq = passedArm();
        state.arms.set(slot(), null);
        report(seq + 1, 20);
        Carried before = carried();
        state = ShardImage.capture(state).get().toState(new SplittableRandom(1), 0);
        assertThat(carried()).isEqualTo(before);

        assertThat(push(5, -6_000)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(push(OUT, -5_000)).isEqualTo(PUSH_FATE_KNOWN);
        assertShown(20, seq + 65);

        nowMillis += 1;
        push(6, 0);
        assertShown(6, seq + 66);
    }

    @Test
    void aPassedReportThatMayBeBeforeOrAfterAPushLeavesNoEvidenceEvenIfItIsRepeated() {
        long seq = passedArm();
        report(close(seq + 1, 20).setDoubtMs(30_000));

        push(5, -6_000);
        nowMillis += 50;
        report(close(seq + 1, 20).setDoubtMs(30_000));

        assertThat(evidenceMillis()).isEqualTo(Long.MIN_VALUE);
        push(6, 0);
        assertThat(evidenceMillis()).isEqualTo(nowMillis);
    }

    @Test
    void aPushThatDisputesAReportLeavesALaterReadAlone() {
        report(close(passedArm() + 1, 20).setDoubtMs(30_000));
        nowMillis += 600_000;
        answer(charge(), 9);

        assertThat(push(5, -606_000)).isEqualTo(PUSH_FATE_KNOWN);

        assertThat(evidenceMillis()).isEqualTo(nowMillis);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 30000", "true, 0", "true, 30000"})
    void aReportedOutOfServiceOutlastsAPushFromJustBeforeIt(boolean passed, int doubtMillis) {
        push(3, -1_000);
        long seq = passed ? passedArm() : arm();
        cross(close(seq + 1, 0).setEnding(Ending.ENDING_OUT_OF_SERVICE).setDoubtMs(doubtMillis));
        push(5, -11_000);
        assertThat(table().outOfServiceTime(slot()).isDated()).isEqualTo(doubtMillis == 0);

        // The report may have spent over 6 s on the radio.
        push(5, -6_000);

        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isTrue();
        assertThat(table().outOfServiceTime(slot()).isDated()).isFalse();
        nowMillis += 1;
        push(6, 0);
        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isFalse();
    }

    @Test
    void aReportedOutOfServiceOutlastsTheSensorsFirstPushFromJustBeforeIt() {
        cross(close(arm() + 1, 0).setEnding(Ending.ENDING_OUT_OF_SERVICE));

        push(5, -6_000);

        assertThat(table().has(slot(), SensorTable.ANSWERED_OUT)).isTrue();
    }

    @Test
    void aPassedReportFromAClockThatWasAheadBlocksNothing() {
        long seq = passedArm();
        report(seq + 1, 20);
        nowMillis -= 300_000;

        push(5, 0);

        assertShown(5, seq + 66);
    }

    @Test
    void aMoveKeepsItsNumbersAndTakesNoSampleFromTheOldPlace() {
        push(4, -1_000);
        Leaver leaver = Leaver.newBuilder().setId("s").setVersion(2).build();
        Carried carried = new Registrar(state, 0)
                .freeze(Freeze.newBuilder().addRows(leaver).build())
                .getFirst()
                .getCarried();
        assertThat(push(5, -500)).isEqualTo(PUSH_FATE_NOT_HERE);
        state = opened();
        place(row(2).setLat(1).setCarried(carried));
        nowMillis += 1_000;

        assertThat(push(5, -1_500)).isEqualTo(PUSH_FATE_BEFORE_MOVE);
        assertThat(push(OUT, -1_400)).isEqualTo(PUSH_FATE_BEFORE_MOVE);
        assertThat(push(6, 0)).isEqualTo(PUSH_FATE_NEWEST);

        assertShown(6, 2);
    }

    @Test
    void anImpossibleValueOrAnotherGatewayIsRefused() {
        assertThat(push(101, 0)).isEqualTo(PUSH_FATE_IMPOSSIBLE);
        assertThat(push(1.5, 0)).isEqualTo(PUSH_FATE_IMPOSSIBLE);
        assertThat(apply(pushOf(4, 0).setGateway("other"))).isEqualTo(PUSH_FATE_OTHER_GATEWAY);

        assertThat(apply(pushOf(4, 0).setGateway("g"))).isEqualTo(PUSH_FATE_NEWEST);
    }

    @Test
    void aSensorWithNoBudgetIsNeverCharged() {
        place(row(2).setReadsPerHour(0));

        assertThat(charge()).isZero();
    }

    @Test
    void onlyPushesOnAScheduleTrainTheKindsForecasts() {
        SplittableRandom random = new SplittableRandom(1);
        for (int change = 0; change < 100; change++) {
            nowMillis += random.nextInt(1_000, 3_600_000);
            push(change % 2, 0);
        }
        assertThat(forecaster().exportLearnt()).isNull();

        for (int sample = 0; sample < 100; sample++) {
            nowMillis += 900_000;
            push(random.nextInt(3), 0);
        }
        assertThat(forecaster().exportLearnt()).isNotNull();
    }

    static ShardState opened() {
        return opened(ClusterVersion.NEWEST);
    }

    static ShardState opened(ClusterVersion rules) {
        ShardState opened = ShardStateTest.opened();
        opened.takeRules(rules);
        return opened;
    }

    private static Registration.Builder row(long version) {
        return Registration.newBuilder()
                .setId("s")
                .setVersion(version)
                .setGateway("g")
                .setReports(true)
                .setReadsPerHour(30);
    }

    private void place(Registration.Builder row) {
        Place.Builder place = Place.newBuilder().addRows(row).setAtMs(nowMillis).setNotesStays(true);
        new Registrar(state, 0).place(place.build());
    }

    private PushFate push(double value, long afterMillis) {
        return apply(pushOf(value, afterMillis));
    }

    private Push.Builder pushOf(double value, long afterMillis) {
        Push.Builder push = Push.newBuilder()
                .setId("s")
                .setTakenAtMs(nowMillis + afterMillis)
                .setAheadMs((int) Math.max(0, afterMillis));
        return Double.isNaN(value) ? push : push.setValue(value);
    }

    private PushFate apply(Push.Builder push) {
        return Pushes.apply(
                        state,
                        Observe.newBuilder().setAtMs(nowMillis).addPushes(push).build())
                .getFirst();
    }

    private List<String> showDueAfter(long millis) {
        nowMillis += millis;
        List<String> due = Pushes.due(state, nowMillis);
        Pushes.apply(state, Observe.newBuilder().addAllDue(due).build());
        return due;
    }

    private long charge() {
        return charge(OpenCharge.newBuilder());
    }

    private long charge(OpenCharge.Builder open) {
        Charge.Builder charge =
                Charge.newBuilder().setId("s").setCharge(open.setGateway("g").setChargedAtMs(nowMillis));
        return contacts(Contacts.newBuilder().addCharges(charge)).getFirst();
    }

    /** Starts again under the last rules that had arms. */
    private long arm() {
        state = opened(ClusterVersion.SAFER_RULES);
        register();
        long seq = charge(OpenCharge.newBuilder()
                .setBudget(30)
                .setArm(ArmTerms.newBuilder()
                        .addEdges(15)
                        .setMostReports(8)
                        .setGapMs(SharedBudget.leastGapMillis(30))
                        .setBurst(2)
                        .setPeriodMs(60_000)));
        contacts(Contacts.newBuilder().addCloses(close(seq, 7).setHeld(Held.HELD_ARMED)));
        nowMillis += 60_000;
        return seq;
    }

    /** An arm that was given up, and whose numbers a push passed a minute ago. */
    private long passedArm() {
        long seq = arm();
        state.distrustArm(slot());
        push(4, 0);
        nowMillis += 60_000;
        return seq;
    }

    private long evidenceMillis() {
        return state.contents.search().evidence().atMillis(slot());
    }

    private void answer(long seq, double value) {
        contacts(Contacts.newBuilder().addCloses(close(seq, value)));
    }

    private void report(long seq, double value) {
        report(close(seq, value));
    }

    private void report(Close.Builder report) {
        cross(report.setEnding(Ending.ENDING_STALE_READING));
    }

    private void cross(Close.Builder report) {
        contacts(Contacts.newBuilder()
                .addCrossings(Crossing.newBuilder()
                        .setReport(report.setAgeMs(0).setHeld(Held.HELD_ARMED))
                        .setGateway("g")
                        .setCell(table().cell(slot()))
                        .setHeardAtMs(nowMillis)));
    }

    private static Close.Builder close(long seq, double value) {
        return Close.newBuilder()
                .setId("s")
                .setSeq(seq)
                .setRules(Readings.RULES)
                .setEnding(Ending.ENDING_READING)
                .setValue(value);
    }

    private List<Long> contacts(Contacts.Builder entry) {
        entry.setTerm(1).setAtMs(nowMillis).setTickMs(nowMillis - START_MILLIS).setSeenChange(table().change());
        return Accounts.apply(state, entry.build(), (_, _) -> {});
    }

    private void assertShown(double value, long seq) {
        assertThat(List.<Number>of(table().value(slot()), table().seq(slot()))).containsExactly(value, seq);
    }

    private Carried carried() {
        return state.rows().registration(slot(), true).getCarried();
    }

    private SensorTable table() {
        return state.table;
    }

    private Forecaster forecaster() {
        return state.contents.forecaster();
    }

    private int slot() {
        return state.table.slotOf("s");
    }
}
