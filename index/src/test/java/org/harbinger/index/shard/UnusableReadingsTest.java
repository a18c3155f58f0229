package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.OneDock.OUT;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_IMPOSSIBLE;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_KNOWN;
import static org.harbinger.index.shard.wire.PushFate.PUSH_FATE_NEWEST;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Range;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sensor said before is no longer sure once it has said something that gives no value. */
class UnusableReadingsTest {
    private static final double FAULT = 255;

    /** Stands for a reopening with no value. */
    private static final double BARE = -2;

    private OneDock dock = new OneDock();

    private record Line(double value, long takenMillis, long asOfMillis) {
        void sendTo(OneDock dock) {
            Push.Builder push = Push.newBuilder()
                    .setId("s")
                    .setTakenAtMs(takenMillis)
                    .setAsOfMs(asOfMillis)
                    .setReopens(asOfMillis != 0 && !Double.isNaN(value));
            if (value >= 0) {
                push.setValue(value);
            }
            Pushes.apply(
                    dock.state,
                    Observe.newBuilder().setAtMs(dock.nowMillis).addPushes(push).build());
        }

        String evidence() {
            return value == FAULT || value == BARE ? "unchecked" : OneDock.named(value);
        }
    }

    @Test
    void aLateCorrectionIsNotRefusedWhileTheSensorIsInDoubt() {
        long takenMillis = dock.nowMillis - 60_001;
        new Line(12, takenMillis, takenMillis).sendTo(dock);
        dock.push(FAULT, dock.nowMillis - 1_001);
        Push.Builder correction = Push.newBuilder()
                .setId("s")
                .setValue(5)
                .setTakenAtMs(takenMillis)
                .setAsOfMs(dock.nowMillis);

        assertThat(Pushes.apply(
                        dock.state,
                        Observe.newBuilder()
                                .setAtMs(dock.nowMillis)
                                .addPushes(correction)
                                .build()))
                .containsExactly(PushFate.PUSH_FATE_KNOWN);
    }

    @Test
    void aSecondValueForOneTimeIsStillRefusedWhileTheSensorIsInDoubt() {
        long takenMillis = dock.nowMillis - 60_001;
        dock.push(12, takenMillis);
        dock.push(FAULT, dock.nowMillis);

        assertThat(dock.push(5, takenMillis)).isEqualTo(PushFate.PUSH_FATE_CONTRADICTS);
        assertThat(dock.push(12, takenMillis)).isEqualTo(PushFate.PUSH_FATE_KNOWN);
        assertThat(probability()).isNaN();
    }

    @ParameterizedTest
    @ValueSource(doubles = {12, OUT})
    void aRefusedValueLeavesNoProbabilityUntilItsLineIsMended(double before) {
        dock.push(before, dock.nowMillis - 60_000);

        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(dock.push(FAULT, dock.nowMillis)).isEqualTo(PUSH_FATE_IMPOSSIBLE);
            dock.restart();
            assertThat(probability()).isNaN();
        }

        assertThat(dock.push(3, dock.nowMillis)).isEqualTo(PUSH_FATE_NEWEST);
        dock.push(FAULT, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("3");
        assertThat(dock.state.table.takenAtMillis(dock.slot())).isEqualTo(dock.nowMillis);
    }

    @Test
    void aRefusedValueEndsAVerificationOnlyIfItMayBeTheLater() {
        dock.answer(dock.charge(false), 12);

        dock.push(FAULT, dock.nowMillis - 60_000);
        assertThat(dock.mayVerify()).isTrue();

        dock.run(1_000);
        dock.push(FAULT, dock.nowMillis);
        assertThat(dock.mayVerify()).isFalse();
        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @CsvSource({
        "SAFER_RULES, false, 12",
        "SAFER_RULES, true, 12",
        "RELEASE_0_5, false, unchecked",
        "RELEASE_0_5, true, unchecked"
    })
    void soDoesAFaultCodeThatIsReadOrReported(ClusterVersion rules, boolean reported, String evidence) {
        dock = new OneDock(rules);
        long seq = dock.charge(reported);
        dock.answer(seq, 12);
        dock.run(60_000);

        if (reported) {
            dock.report(seq + 1, FAULT, dock.nowMillis);
        } else {
            dock.answer(dock.charge(false), FAULT);
        }
        assertThat(dock.evidence()).isEqualTo(evidence);

        dock.run(60_000);
        dock.answer(dock.charge(false), 3);
        assertThat(dock.evidence()).isEqualTo("3");
        assertThat(dock.mayVerify()).isTrue();
    }

    @Test
    void inAnyOrderASensorsOwnLastLineDecides() {
        Random random = new Random(1);
        for (int story = 0; story < 1_000; story++) {
            dock = new OneDock();
            List<Line> lines = new ArrayList<>();
            for (int i = 0; i < 5; i++) {
                double value = List.of(FAULT, OUT, 3.0, 12.0).get(random.nextInt(4));
                lines.add(new Line(
                        value, dock.nowMillis / 1_000 * 1_000 - 60_000 + 5_000L * i + 500L * random.nextInt(2), 0));
            }
            Line last = lines.getLast();

            sendTwiceInAnyOrder(lines, random);

            assertThat(dock.evidence()).as("%s", lines).isEqualTo(last.evidence());
        }
    }

    @Test
    void inNoOrderIsAFeedsEarlierLineSure() {
        Random random = new Random(1);
        for (int story = 0; story < 3_000; story++) {
            dock = new OneDock();
            long millis = dock.nowMillis / 1_000 * 1_000 - 100_000;
            long reportedMillis = millis;
            List<Line> lines = new ArrayList<>();
            for (int i = 0; i < 5; i++) {
                millis += 10_000;
                reportedMillis = random.nextInt(3) == 0 ? millis - 1_000 : reportedMillis;
                double value = List.of(FAULT, BARE, OUT, 3.0, 12.0).get(random.nextInt(5));
                lines.add(new Line(value, value >= 0 ? reportedMillis : millis, millis));
            }
            Line last = lines.getLast();

            sendTwiceInAnyOrder(lines, random);
            assertThat(dock.evidence()).as("%s", lines).isIn(last.evidence(), "unchecked");
            if (dock.evidence().equals("unchecked")) {
                assertThat(probability()).as("%s", lines).isNaN();
            }

            new Line(7, millis + 5_000, millis + 5_000).sendTo(dock);
            assertThat(dock.evidence()).as("%s", lines).isEqualTo("7");
        }
    }

    @Test
    void aReopeningWithNoValueOutlastsARemoval() {
        new Line(BARE, dock.nowMillis, dock.nowMillis).sendTo(dock);
        dock.removeAndRegisterAgain();

        new Line(OUT, dock.nowMillis - 30_000, dock.nowMillis - 30_000).sendTo(dock);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aReopeningWithNoValueCountsAfterAClosureThatAnotherSourceBegan() {
        long millis = dock.nowMillis - 60_000;
        dock.push(OUT, millis);
        new Line(OUT, millis + 10_000, millis + 10_000).sendTo(dock);
        new Line(BARE, millis + 30_000, millis + 30_000).sendTo(dock);

        new Line(OUT, millis + 20_000, millis + 20_000).sendTo(dock);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClosureThatAReadDisputesHasNoProbability(boolean beforeTheUpgrade) {
        dock = new OneDock(beforeTheUpgrade ? ClusterVersion.SAFER_RULES : ClusterVersion.RELEASE_0_5);
        long seq = dock.charge(false);
        dock.run(300);
        dock.push(OUT, dock.nowMillis);
        dock.run(700);
        dock.answer(seq, 12);
        if (beforeTheUpgrade) {
            assertThat(probability()).isZero();
            dock.state.takeRules(ClusterVersion.RELEASE_0_5);
        }
        assertThat(probability()).isNaN();

        dock.run(5_000);
        dock.push(OUT, dock.nowMillis);
        assertThat(probability()).isZero();
    }

    @Test
    void aFeedsCountMayBeFarOverTheCapacity() {
        dock.setCapacity(10);
        assertThat(dock.push(40, dock.nowMillis - 2_000)).isEqualTo(PUSH_FATE_IMPOSSIBLE);

        // A LoRaWAN uplink has an as_of too, and does not say that the sensor is in service.
        assertThat(dock.push(40, dock.nowMillis - 1_500, dock.nowMillis - 1_500))
                .isEqualTo(PUSH_FATE_IMPOSSIBLE);

        new Line(40, dock.nowMillis - 1_000, dock.nowMillis).sendTo(dock);
        assertThat(dock.reading()).isEqualTo(40);
        dock.restart();
        dock.setCapacity(8);
        dock.moveToAnotherShard(0, 9);

        assertThat(dock.reading()).isEqualTo(40);
        assertThat(probability()).isGreaterThan(0.9f);
    }

    @Test
    void entriesOfRelease040AreAppliedAsThen() {
        dock = new OneDock(ClusterVersion.SAFER_RULES);
        dock.setCapacity(10);
        dock.push(12, dock.nowMillis - 60_000);

        assertThat(dock.push(FAULT, dock.nowMillis)).isEqualTo(PUSH_FATE_IMPOSSIBLE);
        assertThat(dock.push(40, dock.nowMillis, dock.nowMillis)).isEqualTo(PUSH_FATE_IMPOSSIBLE);
        assertThat(dock.evidence()).isEqualTo("12");

        dock.state.locationEpochs.set(dock.slot(), LocationEpochs.since(dock.nowMillis));
        assertThat(dock.push(3, dock.nowMillis - 1_000)).isEqualTo(PUSH_FATE_KNOWN);
    }

    private void sendTwiceInAnyOrder(List<Line> lines, Random random) {
        List<Line> some = lines.stream().filter(_ -> random.nextBoolean()).toList();
        lines.addAll(some);
        Collections.shuffle(lines, random);
        int restartAt = random.nextInt(5 * lines.size());
        for (int i = 0; i < lines.size(); i++) {
            lines.get(i).sendTo(dock);
            if (i == restartAt) {
                dock.restart();
            }
        }
    }

    private float probability() {
        return dock.state.contents.search().probability(dock.slot(), Range.atLeast(5), dock.nowMillis);
    }
}
