package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.OneDock.OUT;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_BEFORE_MOVE;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_CONTRADICTS;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_KNOWN;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_NEWEST;

import org.harbinger.api.ClusterVersion;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Carried;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small cases of the order of readings. {@link TrueOrderTest} has random ones. */
@Tag("fast")
class ReadingOrderTest {
    private final OneDock dock = new OneDock();

    @ParameterizedTest
    @CsvSource({"12, 0, true", "NaN, 12, true", "12, NaN, true", "12, 0, false", "NaN, 12, false", "12, NaN, false"})
    void aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue(
            double pushed, double answered, boolean pushArrivesFirst) {
        long seq = dock.charge(false);
        dock.run(500);
        long takenMillis = dock.nowMillis;
        if (pushArrivesFirst) {
            dock.push(pushed, takenMillis);
        }
        dock.run(1_500);
        dock.answer(seq, answered);
        dock.push(pushed, takenMillis);

        assertThat(dock.mayVerify()).isFalse();
        dock.run(20_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");
        dock.push(3, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200})
    void aLeaderThatIsAheadDropsNoPushFromJustAfterASample(long ageMillis) {
        long aheadMillis = 1_900;
        long seq = dock.charge(false);
        long heardMillis = dock.nowMillis + 100;
        dock.run(500);
        long takenMillis = dock.nowMillis - aheadMillis;
        dock.answer(seq, 12, ageMillis, heardMillis);
        dock.push(0, takenMillis);

        assertThat(dock.mayVerify()).isFalse();
        dock.run(20_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @CsvSource({"0, 2001", "12, 500"})
    void aPushThatAgreesOrIsEarlierByAnyClockLeavesAReadVerified(double value, long earlierMillis) {
        dock.answer(dock.charge(false), 12);

        dock.push(value, dock.nowMillis - earlierMillis);

        assertThat(dock.mayVerify()).isTrue();
        assertThat(dock.evidence()).isEqualTo("12");
    }

    @Test
    void aPushFromDuringAReadThatAgreesLetsItVerify() {
        long seq = dock.charge(false);
        dock.run(500);
        dock.push(12, dock.nowMillis);
        dock.run(500);

        dock.answer(seq, 12);

        assertThat(dock.mayVerify()).isTrue();
    }

    @Test
    void aReadReplacesWhatWasKnownBeforeItThoughTheLeadersClockIsBehind() {
        dock.push(12, dock.nowMillis);
        dock.nowMillis -= 1_500;

        dock.answer(dock.charge(false), 0);

        assertThat(dock.evidence()).isEqualTo("0");
        assertThat(dock.mayVerify()).isTrue();
    }

    @Test
    void aTimeInWholeSecondsMayBeLaterThanAReadInThatSecond() {
        dock.answer(dock.charge(false), 12);
        dock.run(800);

        dock.push(0, dock.nowMillis / 1_000 * 1_000);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aPassedReportFromJustAfterAPushIsNotDroppedInSilence() {
        OneDock dock = new OneDock(ClusterVersion.SAFER_RULES);
        long seq = dock.charge(true);
        dock.answer(seq, 7);
        dock.run(60_000);
        dock.state.distrustArm(dock.slot());
        dock.push(4, dock.nowMillis);
        dock.run(3_000);

        dock.report(seq + 1, 20, dock.nowMillis);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aFaultCodeLeavesALaterOutOfServiceItsTime() {
        dock.push(77, dock.nowMillis - 600_000);
        dock.push(OUT, dock.nowMillis - 300_000);

        dock.declareFaultCode(77);

        assertThat(dock.evidence()).isEqualTo("out of service");
        assertThat(dock.push(12, dock.nowMillis - 1_000)).isEqualTo(PUSH_FATE_NEWEST);
        assertThat(dock.evidence()).isEqualTo("12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fault code", "capacity", "small move"})
    void aWaitingPushOutlastsAReadingThatTurnsImpossible(String change) {
        dock.answer(dock.charge(false), 77);
        dock.run(60_000);
        dock.charge(false);
        dock.push(8, dock.nowMillis);

        switch (change) {
            case "fault code" -> dock.declareFaultCode(77);
            case "capacity" -> dock.setCapacity(10);
            default -> dock.moveToAnotherShard(0.00001, 10);
        }
        dock.run(16_000);

        assertThat(dock.reading()).isEqualTo(8);
        assertThat(dock.evidence()).isEqualTo("8");
    }

    /** A false storm does this to each sensor of its district. */
    @Test
    void aReadingWhoseModelIsClearedIsNotReplacedByAnOlderPush() {
        dock.answer(dock.charge(false), 10);
        dock.state.keepOnlyHabits(dock.slot());

        assertThat(dock.push(90, dock.nowMillis - 300_000)).isEqualTo(PUSH_FATE_KNOWN);

        assertThat(dock.reading()).isEqualTo(10);
    }

    @Test
    void afterARemovalOnlyTheNewestPushComesBack() {
        dock.push(12, dock.nowMillis - 2_000);
        dock.push(0, dock.nowMillis - 1_000);
        dock.removeAndRegisterAgain();

        dock.push(12, dock.nowMillis - 2_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        dock.push(0, dock.nowMillis - 1_000);
        assertThat(dock.evidence()).isEqualTo("0");
        assertThat(dock.reading()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, out of service", "false, unchecked"})
    void aLateValueFollowsAnOutOfServiceAcrossARestoreOrRecovery(boolean restores, String meanwhile) {
        dock.push(OUT, dock.nowMillis - 60_000);
        dock.distrust(restores);
        dock.push(3, dock.nowMillis - 70_000);
        assertThat(dock.evidence()).isEqualTo(meanwhile);

        dock.push(12, dock.nowMillis - 50_000);

        assertThat(dock.evidence()).isEqualTo("12");
    }

    @Test
    void aStepOfTheClockLetsNoOlderPushReplaceARead() {
        dock.answer(dock.charge(false), 0);
        dock.stepClockBack(3_000);

        dock.push(12, dock.nowMillis - 600_000);
        dock.push(13, dock.nowMillis - 500_000);

        assertThat(dock.reading()).isZero();
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @CsvSource({"600000, 3000", "0, 120000"})
    void aStepOfTheClockLosesNoPushAfterAnOutOfService(long ageMillis, long stepMillis) {
        dock.push(OUT, dock.nowMillis - ageMillis);
        dock.stepClockBack(stepMillis);
        dock.run(115_000);

        dock.push(12, dock.nowMillis - 100);

        assertThat(dock.evidence()).isEqualTo("12");
    }

    private void aStepOfTheClockTakesTheDateOfASensorThatIsLeaving(String stage, boolean pushWaits) {
        dock.answer(dock.charge(pushWaits), 12);
        dock.run(60_000);
        dock.push(13, dock.nowMillis);
        dock.run(600_000);
        long seq = dock.state.table.seq(dock.slot());
        Carried carried = stage.equals("sealed") ? null : dock.freeze();
        if (stage.equals("sealed")) {
            dock.state.writableToCell = dock.state.table.cell(dock.slot());
        } else if (stage.equals("on its way")) {
            dock.state = PushesTest.opened();
        }

        dock.stepClockBack(120_000);

        if (stage.equals("on its way")) {
            dock.place(carried);
        } else {
            assertThat(dock.state.table.seq(dock.slot()))
                    .as("what its next owner has a copy of")
                    .isEqualTo(seq);
        }
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aStepUndatesAFrozenReading() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("frozen", false);
    }

    @Test
    void aStepUndatesAFrozenWaitingPush() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("frozen", true);
    }

    @Test
    void aStepUndatesASealedReading() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("sealed", false);
    }

    @Test
    void aStepUndatesASealedWaitingPush() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("sealed", true);
    }

    @Test
    void aStepUndatesAMovingReading() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("on its way", false);
    }

    @Test
    void aStepUndatesAMovingWaitingPush() {
        aStepOfTheClockTakesTheDateOfASensorThatIsLeaving("on its way", true);
    }

    /** The doubt is about the two dates, so it does not matter when the second push arrives. */
    @ParameterizedTest
    @CsvSource({"nothing, unchecked", "a push, 3", "a read, 3"})
    void aPushFromAroundASmallStepCastsDoubtOnlyUntilSomethingLaterIsKnown(String later, String evidence) {
        long takenMillis = dock.nowMillis;
        dock.push(12, takenMillis);
        dock.stepClockBackALittle(4_000);
        dock.run(3_600_000);
        if (later.equals("a push")) {
            dock.push(3, dock.nowMillis);
        } else if (later.equals("a read")) {
            dock.answer(dock.charge(false), 3);
        }

        dock.push(0, takenMillis - 2_000);

        assertThat(dock.evidence()).isEqualTo(evidence);
    }

    @Test
    void aSmallStepThatIsFoundLongAfterItStillCastsDoubtOnAPushFromAroundIt() {
        long takenMillis = dock.nowMillis;
        dock.push(12, takenMillis);
        dock.run(60_000);
        dock.stepClockBackALittle(4_000);

        dock.push(0, takenMillis - 2_500);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aHistoryLeavesNoRecordOfItsOrderUnderTheRulesOfTheLastRelease() {
        dock.state = ShardStateTest.opened();
        dock.place(null);

        dock.uploadHistory(8, dock.nowMillis - 1_000);
        dock.restart();

        assertThat(dock.freeze().hasNewest()).isFalse();
    }

    @Test
    void aStepOfTheClockLosesNoWaitingPush() {
        dock.charge(false);
        dock.push(12, dock.nowMillis);

        dock.stepClockBack(3_000);

        assertThat(dock.reading()).isEqualTo(12);
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void anOutOfServiceFromBeforeAMoveIsNoEvidence() {
        dock.moveToAnotherShard(0.5, 0);
        dock.run(1_000);

        dock.answer(dock.charge(false), OUT, 600_000, dock.nowMillis);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void nothingFollowsASensorThatStepsOutAndBackPastItsStart() {
        dock.moveToAnotherShard(9 / 111_195.0, 0);
        dock.run(1_000);
        dock.push(OUT, dock.nowMillis);
        dock.run(1_000);
        dock.moveToAnotherShard(0, 0);
        assertThat(dock.evidence()).isEqualTo("out of service");

        dock.moveToAnotherShard(-9 / 111_195.0, 0);
        dock.push(12, dock.nowMillis - 500);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aRecoveryLetsNoOlderOutOfServiceUndoARead() {
        dock.answer(dock.charge(false), 12);
        dock.distrust(false);

        dock.push(OUT, dock.nowMillis - 120_000);

        assertThat(dock.evidence()).isEqualTo("12");
    }

    @Test
    void aSensorThatMayHaveMovedUnrecordedTakesOnlySamplesFromAfterTheUpgrade() {
        dock.setCapacity(50);
        dock.state.takeSaferRules();
        assertThat(dock.state.needsTick()).isTrue();
        dock.charge(false);
        dock.run(20_000);

        assertThat(dock.push(9, dock.nowMillis - 30_000)).isEqualTo(PUSH_FATE_KNOWN);
        assertThat(dock.push(9, dock.nowMillis - 10_000)).isEqualTo(PUSH_FATE_NEWEST);
    }

    @Test
    void anIdWhoseTombstoneHasNoPlaceTakesNoEarlierSample() {
        dock.state = PushesTest.opened();
        dock.place(Carried.newBuilder().setLastSeq(3).build());

        assertThat(dock.push(9, dock.nowMillis - 1_000)).isEqualTo(PUSH_FATE_BEFORE_MOVE);
    }

    @Test
    void onlyALaterHistoryReopensAStation() {
        dock.push(OUT, dock.nowMillis - 1_200_000);

        dock.uploadHistory(8, dock.nowMillis - 1_500_000);
        assertThat(dock.evidence()).isEqualTo("out of service");

        dock.uploadHistory(9, dock.nowMillis - 100_000);
        assertThat(dock.evidence()).isEqualTo("9");
    }

    @Test
    void aHistoryThatWasRemovedWithItsSensorGivesWayToACorrectedOne() {
        long endMillis = dock.nowMillis - 100_000;
        dock.uploadHistory(8, endMillis);
        dock.removeAndRegisterAgain();

        dock.uploadHistory(9, endMillis);

        assertThat(dock.evidence()).isEqualTo("9");
    }

    @ParameterizedTest
    @CsvSource({"nothing, 12", "a value, unchecked", "out of service, unchecked"})
    void aRemovedHistoryRulesOutAnEarlierPushOnlyIfItCoversWhatTheSensorSaid(String said, String evidence) {
        long pushedMillis = dock.nowMillis - 60_000;
        if (!said.equals("nothing")) {
            dock.answer(dock.charge(false), said.equals("a value") ? 3 : OUT);
        }
        dock.run(100_000);
        dock.uploadHistory(1, dock.nowMillis - 2_000);
        dock.uploadHistory(0, dock.nowMillis - 1_000);
        dock.restart();
        dock.removeAndRegisterAgain();

        dock.push(12, pushedMillis);

        assertThat(dock.evidence()).isEqualTo(evidence);
    }

    @Test
    void aSecondValueForOneTimeIsRefusedThoughItsClockIsAhead() {
        long takenMillis = dock.nowMillis + 2_000;
        dock.push(12, takenMillis);
        dock.run(100);

        assertThat(dock.push(0, takenMillis)).isEqualTo(PUSH_FATE_CONTRADICTS);
        assertThat(dock.push(12, takenMillis)).isEqualTo(PUSH_FATE_KNOWN);
    }

    @Test
    void aHistoryGivesWayToItsCorrectionButALaterPushDoesNot() {
        long endMillis = dock.nowMillis - 100_000;
        dock.uploadHistory(8, endMillis);
        dock.uploadHistory(9, endMillis);
        assertThat(dock.evidence()).isEqualTo("9");

        dock.push(3, endMillis + 1);
        dock.uploadHistory(10, endMillis);
        assertThat(dock.evidence()).isEqualTo("3");
    }

    @ParameterizedTest
    @CsvSource({"12, 12, false", "NaN, out of service, false", "12, 12, true"})
    void aTimeInWholeSecondsDisputesTheFinerOnesOfItsSecondAndItsRepeatNoLaterOne(
            double value, String evidence, boolean afterAWill) {
        long secondMillis = dock.nowMillis / 1_000 * 1_000 + 1_000;
        dock.run(5_000);

        for (int time = 0; time < 2; time++) {
            if (afterAWill) {
                dock.push(OUT, secondMillis + 100);
            }
            dock.push(0, secondMillis);
            dock.push(3, secondMillis + 200);
            dock.push(value, secondMillis + 400);
            assertThat(dock.evidence()).isEqualTo(time == 0 ? "unchecked" : evidence);
            dock.push(value, secondMillis + 1_100);
            assertThat(dock.evidence()).isEqualTo(evidence);
        }

        dock.push(OUT, secondMillis + 1_200);
        dock.push(0, secondMillis + 1_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @CsvSource({"12, 0, unchecked", "NaN, 0, out of service", "12, 1000, out of service"})
    void aTimeInWholeSecondsMayBeLaterThanAPushInThatSecond(double value, long earlierMillis, String evidence) {
        dock.push(OUT, dock.nowMillis);
        dock.run(200);

        dock.push(value, dock.nowMillis / 1_000 * 1_000 - earlierMillis);
        assertThat(dock.evidence()).isEqualTo(evidence);

        dock.run(1_000);
        dock.push(3, dock.nowMillis / 1_000 * 1_000);
        assertThat(dock.evidence()).isEqualTo("3");
    }

    @ParameterizedTest
    @CsvSource({"12, 120000, 12", "NaN, 120000, out of service", "12, 30000, unchecked"})
    void aRepeatGivesAPushItsDateBackUnlessThatWasInTheFutureAfterTheStep(
            double value, long ageMillis, String evidence) {
        long takenMillis = dock.nowMillis - ageMillis;
        dock.push(5, takenMillis - 2_000);
        dock.push(value, takenMillis);
        dock.stepClockBack(38_000);
        dock.run(60_000);

        dock.push(5, takenMillis - 2_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        dock.push(value, takenMillis);
        assertThat(dock.evidence()).isEqualTo(evidence);
    }

    @Test
    void aLateAnswerDoesNotBackdateASmallMove() {
        long seq = dock.charge(false);
        long heardMillis = dock.nowMillis + 100;
        dock.run(9_000);
        dock.moveToAnotherShard(8 / 111_195.0, 0);
        long movedMillis = dock.nowMillis;

        dock.answer(seq, 12, 0, heardMillis);

        assertThat(dock.reading()).isEqualTo(12);
        assertThat(dock.state.locationEpochs.get(dock.slot()).getNudgedAtMs()).isEqualTo(movedMillis);
    }

    @ParameterizedTest
    @CsvSource({
        "1.234, 1.23, ALIKE",
        "1.2, 1.234, ALIKE",
        "1.234, 1.24, DISPUTED",
        "1.2, 1.3, DISPUTED",
        "10, 12, DISPUTED"
    })
    void aStoredSampleAgreesWithAPushOfWhichItIsARoundedCopy(double pushed, double stored, ReadingOrder.Order order) {
        long atMillis = dock.nowMillis;
        TimeInterval when = TimeInterval.at(atMillis);
        ReadingOrder.admit(dock.state, dock.slot(), new Observation(Source.PUSHED, pushed, when, atMillis, atMillis));

        assertThat(ReadingOrder.admit(
                        dock.state, dock.slot(), new Observation(Source.STORED, stored, when, atMillis, atMillis)))
                .isEqualTo(order);
    }
}
