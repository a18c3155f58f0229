package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.OneDock.OUT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Range;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed's statements, mixed with what the sensor itself says. */
class RestatementOrdersTest {
    private static final int STORIES = 1_000;

    /** The sensor's own pushes have an {@code asOfMillis} of 0. */
    private record Line(double value, long takenMillis, long asOfMillis) {
        void sendTo(OneDock dock) {
            Push.Builder push =
                    Push.newBuilder().setId("s").setTakenAtMs(takenMillis).setAsOfMs(asOfMillis);
            if (!Double.isNaN(value)) {
                push.setValue(value).setReopens(asOfMillis != 0);
            }
            Pushes.apply(
                    dock.state,
                    Observe.newBuilder().setAtMs(dock.nowMillis).addPushes(push).build());
        }
    }

    @Test
    void afterAnyOrderOfArrivalTheFeedsNextCopyLeavesTheLatestWordOrDoubt() {
        Random random = new Random(1);
        int sure = 0;
        for (int story = 0; story < STORIES; story++) {
            OneDock dock = new OneDock();
            long millis = dock.nowMillis / 1_000 * 1_000 - 100_000;
            long reportedMillis = millis;
            Line stated = new Line(1, millis, millis);
            Line own = new Line(OUT, 0, 0);
            List<Line> lines = new ArrayList<>(List.of(stated));
            for (int step = 0; step < 6; step++) {
                if (random.nextInt(4) == 0) {
                    own = new Line(
                            random.nextBoolean() ? OUT : random.nextInt(4),
                            millis + (random.nextBoolean() ? 800 : 1_800),
                            0);
                    lines.add(own);
                }
                millis += 10_000;
                reportedMillis = random.nextInt(3) == 0 ? millis - 1_000L * random.nextInt(2) : reportedMillis;
                stated = random.nextInt(3) == 0
                        ? new Line(OUT, millis, millis)
                        : new Line(random.nextInt(4), reportedMillis, millis);
                lines.add(stated);
            }
            Collections.shuffle(lines, random);
            lines.add(new Line(stated.value, stated.takenMillis, dock.nowMillis));
            lines.forEach(line -> line.sendTo(dock));

            Line latest = own.takenMillis > stated.takenMillis ? own : stated;
            assertThat(dock.evidence()).as("%s", lines).isIn(OneDock.named(latest.value), "unchecked");
            sure += dock.evidence().equals("unchecked") ? 0 : 1;
        }
        assertThat(sure).isGreaterThan(STORIES / 2);
    }

    /** A report in whole seconds may be the later of the two. */
    @ParameterizedTest
    @CsvSource({"0, unchecked", "100, out of service"})
    void aFeedDoesNotTakeBackAFaultFromTheSecondOfItsReport(long millisOfSecond, String evidence) {
        OneDock dock = new OneDock();
        long reportedMillis = dock.nowMillis / 1_000 * 1_000 - 5_000 + millisOfSecond;
        new Line(12, reportedMillis, reportedMillis).sendTo(dock);
        dock.push(OUT, reportedMillis + 800);
        new Line(12, reportedMillis, dock.nowMillis).sendTo(dock);

        assertThat(dock.evidence()).isEqualTo(evidence);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDelayedClosureDoesNotFollowItsReopening(boolean ownPushFirst) {
        OneDock dock = new OneDock();
        long millis = dock.nowMillis - 60_000;
        new Line(12, millis, millis).sendTo(dock);
        List<Line> lines = List.of(new Line(12, millis, millis + 30_000), new Line(7, millis + 10_000, 0));
        (ownPushFirst ? lines.reversed() : lines).forEach(line -> line.sendTo(dock));
        dock.restart();

        new Line(OUT, millis + 20_000, millis + 20_000).sendTo(dock);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        new Line(OUT, millis + 40_000, millis + 40_000).sendTo(dock);
        assertThat(dock.evidence()).isEqualTo(OneDock.named(OUT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReopeningWithNoValueMayOvertakeItsClosure(boolean hadValue) {
        OneDock dock = new OneDock();
        long millis = dock.nowMillis - 60_000;
        if (hadValue) {
            new Line(12, millis, millis).sendTo(dock);
        }
        reopen(dock, Push.newBuilder(), millis + 30_000);
        dock.restart();
        new Line(OUT, millis + 20_000, millis + 20_000).sendTo(dock);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        new Line(12, millis, millis + 40_000).sendTo(dock);
        assertThat(dock.evidence()).isEqualTo("12");
    }

    @Test
    void inNoOrderDoesAReopeningHideACorrection() {
        Random random = new Random(1);
        for (int story = 0; story < 200; story++) {
            OneDock dock = new OneDock();
            long millis = dock.nowMillis - 60_000;
            List<Runnable> lines = new ArrayList<>(List.of(
                    () -> new Line(9, millis, millis).sendTo(dock),
                    () -> new Line(20, millis + 5_000, millis + 10_000).sendTo(dock),
                    () -> new Line(0, millis + 5_000, millis + 20_000).sendTo(dock),
                    () -> reopen(dock, Push.newBuilder(), millis + 30_000)));
            for (int round = 0; round < 2; round++) {
                Collections.shuffle(lines, random);
                lines.forEach(Runnable::run);
                assertThat(dock.evidence()).isIn("0", "unchecked");
            }

            new Line(0, millis + 5_000, millis + 40_000).sendTo(dock);
            assertThat(dock.evidence()).isEqualTo("0");
        }
    }

    @Test
    void aRefusedCountMayOvertakeTheClosureThatItEnds() {
        OneDock dock = new OneDock();
        long millis = dock.nowMillis - 60_000;
        new Line(12, millis, millis).sendTo(dock);
        reopen(dock, Push.newBuilder().setValue(-1), millis + 30_000);
        new Line(OUT, millis + 20_000, millis + 20_000).sendTo(dock);

        assertThat(dock.evidence()).isNotEqualTo(OneDock.named(OUT));
    }

    @ParameterizedTest
    @CsvSource({"SAFER_RULES, 12", "RELEASE_0_5, unchecked"})
    void aRefusedCountEndsAClosure(ClusterVersion rules, String afterValue) {
        OneDock dock = new OneDock(rules);
        long millis = dock.nowMillis - 60_000;
        new Line(12, millis, millis).sendTo(dock);
        reopen(dock, Push.newBuilder().setValue(-1), millis + 10_000);
        assertThat(dock.evidence()).isEqualTo(afterValue);

        new Line(OUT, millis + 20_000, millis + 20_000).sendTo(dock);
        reopen(dock, Push.newBuilder().setValue(-1), millis + 30_000);
        assertThat(dock.evidence()).isEqualTo("unchecked");
        assertThat(dock.state.contents.search().probability(dock.slot(), Range.atLeast(1), dock.nowMillis))
                .isNaN();
    }

    private static void reopen(OneDock dock, Push.Builder push, long millis) {
        push.setId("s").setTakenAtMs(millis).setAsOfMs(millis).setReopens(true);
        Pushes.apply(
                dock.state,
                Observe.newBuilder().setAtMs(dock.nowMillis).addPushes(push).build());
    }

    /** Such a backup has a reading, and does not say whether it was read or pushed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourcePutsInDoubtALaterReadingFromAnOldBackup(boolean agreesFirst) {
        OneDock dock = new OneDock();
        long savedMillis = dock.nowMillis;
        dock.push(12, savedMillis);
        Carried.Builder saved = dock.freeze().toBuilder().clearNewest().clearPushed();
        saved.setLastSeq(savedMillis * 1_000).getReadingBuilder().setSeq(savedMillis * 1_000);
        dock.state = PushesTest.opened();
        dock.place(saved.build());
        dock.run(60_000);
        dock.restart();
        if (agreesFirst) {
            dock.push(12, savedMillis - 60_000, dock.nowMillis - 1_000);
        }
        assertThat(dock.evidence()).isEqualTo("12");

        dock.push(0, savedMillis - 60_000, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        dock.push(3, dock.nowMillis, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("3");
    }

    @Test
    void butNotARead() {
        OneDock dock = new OneDock();
        dock.state.setChargeSeq(dock.slot(), dock.nowMillis * 1_000);
        dock.answer(dock.charge(false), 12);
        dock.run(60_000);

        dock.push(0, dock.nowMillis - 120_000, dock.nowMillis);

        assertThat(dock.evidence()).isEqualTo("12");
    }

    @Test
    void aCorrectionPutsInDoubtAPushThatAgreedWithARead() {
        OneDock dock = new OneDock();
        long readMillis = dock.nowMillis;
        long seq = dock.charge(false);
        dock.run(200);
        dock.answer(seq, 12);
        dock.push(12, readMillis + 100, dock.nowMillis);
        for (int copy = 0; copy < 2; copy++) {
            dock.run(1_000);
            dock.push(0, readMillis + 100, dock.nowMillis);
            assertThat(dock.evidence()).isEqualTo("unchecked");
            assertThat(dock.mayVerify()).isFalse();
        }
    }
}
