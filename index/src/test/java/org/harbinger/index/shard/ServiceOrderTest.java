package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.old.ReleasedReadings;
import org.harbinger.index.shard.old.ReportReadings;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dock gives values and words that it is out of service, 30 s apart, and some are stored ones from earlier. */
@Tag("fast")
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ServiceOrderTest {
    @Parameter
    private boolean saferRules;

    private ShardState state = ShardStateTest.opened();
    private long nowMillis = 1_800_000_000_000L;
    private long seq;
    private long radioMillis;
    private int rules = Readings.RULES;

    @BeforeEach
    void register() {
        place(row(1), nowMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyALaterSampleBringsItBack(boolean reported) {
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);

        say(reported, Ending.ENDING_STALE_READING, 600_000);
        assertThat(isOut()).isTrue();

        say(reported, Ending.ENDING_STALE_READING, 45_000);
        assertThat(isOut()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSampleFromBeforeDoesNotBringItBack(boolean wordLosesItsDate) {
        answer(Ending.ENDING_STALE_READING, 60_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        if (wordLosesItsDate) {
            state.unvouch(0);
        }

        answer(Ending.ENDING_STALE_READING, 120_000);

        assertThat(isOut()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyALaterWordTakesItOut(boolean reported) {
        answer(Ending.ENDING_READING, 0);

        say(reported, Ending.ENDING_OUT_OF_SERVICE, 600_000);
        assertThat(isOut()).isFalse();

        // It seems 2 s older than the reading, which a slow radio would explain.
        say(reported, Ending.ENDING_OUT_OF_SERVICE, 62_000);
        assertThat(isOut()).isTrue();
    }

    @Test
    void norAfterAWordOfUnknownAgeThoughItSeemsALittleLater() {
        answer(Ending.ENDING_STALE_READING, 60_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, Long.MAX_VALUE);

        answer(Ending.ENDING_STALE_READING, 119_900);

        assertThat(isOut()).isTrue();
    }

    /** Its gateway kept it while the servers were away, and its journey from there makes it seem later. */
    @Test
    void aReportFromJustBeforeTheWordDoesNotBringItBack() {
        answer(Ending.ENDING_READING, 0);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);

        say(true, Ending.ENDING_STALE_READING, 29_900);

        assertThat(isOut()).isTrue();
    }

    @Test
    void anOlderWordDoesNotAgeANewerOne() {
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        long saidMillis = nowMillis;

        answer(Ending.ENDING_OUT_OF_SERVICE, 86_400_000);

        assertThat(state.table.outOfServiceTime(0)).isEqualTo(TimeInterval.at(saidMillis));
    }

    @Test
    void aDateFromAClockThatWasAheadOverrulesNothing() {
        answer(Ending.ENDING_READING, 0);
        nowMillis -= 600_000;
        answer(Ending.ENDING_OUT_OF_SERVICE, 5_000);
        assertThat(isOut()).isTrue();

        nowMillis -= 600_000;
        answer(Ending.ENDING_STALE_READING, 5_000);
        assertThat(isOut()).isFalse();
    }

    @Test
    void oldLogEntriesAreAppliedAsOtherReplicasHaveAppliedThem() {
        rules = 3;
        answer(Ending.ENDING_READING, 0);

        answer(Ending.ENDING_OUT_OF_SERVICE, 600_000);
        assertThat(isOut()).isTrue();

        answer(Ending.ENDING_STALE_READING, 900_000);
        assertThat(isOut()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 0", "true, 0, 0.00001", "false, 5, 0", "false, 5, 0.00001"})
    void anEditLeavesTheWordItsDate(boolean marked, int capacity, double lat) {
        answer(Ending.ENDING_STALE_READING, 600_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        place(row(2).setOutOfService(marked).setCapacity(capacity).setLat(lat), nowMillis);
        place(row(3), nowMillis);

        answer(Ending.ENDING_STALE_READING, 300_000);
        assertThat(isOut()).isTrue();

        answer(Ending.ENDING_STALE_READING, 5_000);
        assertThat(isOut()).isFalse();
    }

    @Test
    void aMarkInAnOldLogStillTakesTheDate() {
        saferRules = false;
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);

        place(row(2).setOutOfService(true), 0);

        assertThat(state.table.outOfServiceTime(0)).isEqualTo(TimeInterval.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"false, -1", "false, 9223372036854775807", "false, 315619200000", "true, 315619200000"})
    void aWordOfUnknownAgeStandsAgainstSamplesFromBeforeItWasHeard(boolean reported, long ageMillis) {
        answer(Ending.ENDING_STALE_READING, 600_000);
        say(reported, Ending.ENDING_OUT_OF_SERVICE, ageMillis);

        answer(Ending.ENDING_STALE_READING, 300_000);
        assertThat(isOut()).isTrue();

        answer(Ending.ENDING_STALE_READING, 45_000);
        assertThat(isOut()).isFalse();
    }

    @Test
    void alsoBetweenOlderWordsThatHaveDates() {
        answer(Ending.ENDING_OUT_OF_SERVICE, 600_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, Long.MAX_VALUE);
        answer(Ending.ENDING_OUT_OF_SERVICE, 600_000);

        answer(Ending.ENDING_STALE_READING, 300_000);

        assertThat(isOut()).isTrue();
    }

    @Test
    void aWordStandsWhenItsSensorComesFromAnotherShard() {
        answer(Ending.ENDING_STALE_READING, 600_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        Leaver leaver = Leaver.newBuilder().setId("s").setVersion(2).build();
        Carried carried = new Registrar(state, 0)
                .freeze(Freeze.newBuilder().addRows(leaver).build())
                .getFirst()
                .getCarried();
        state = ShardStateTest.opened();
        place(row(2).setCarried(carried), nowMillis);
        assertThat(state.table.outOfServiceTime(slot())).isEqualTo(TimeInterval.at(nowMillis));

        answer(Ending.ENDING_STALE_READING, 300_000);

        assertThat(isOut()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"recovery, false", "restore, false", "restore, true", "clock, false"})
    void aWordThatHasLostItsDateStandsUntilASampleIsSurelyLater(String cause, boolean reported) {
        answer(Ending.ENDING_STALE_READING, 600_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        if (cause.equals("clock")) {
            Misdating.undate(state, false);
        } else {
            LostLedgers.distrustAll(state, 1 << 20, cause.equals("restore"), true);
        }

        say(reported, Ending.ENDING_STALE_READING, 300_000);
        say(reported, Ending.ENDING_STALE_READING, 330_000);
        assertThat(isOut()).isTrue();
        assertThat(isRejected()).isEqualTo(saferRules && cause.equals("restore"));

        say(reported, Ending.ENDING_STALE_READING, 45_000);
        assertThat(isOut()).isFalse();
    }

    /**
     * The dates are t, t + 3 s and t + 8 s. They fit a quick return. They also fit one sample at t + 8 s, an observation at t + 9 s and a
     * repeat of the sample, with radios that took 8, 6 and 0 s.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSampleSecondsAfterTheWordAndTheReadingBeforeLeavesItUnchecked(boolean reported) {
        answer(Ending.ENDING_STALE_READING, 60_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 87_000);
        assertThat(isRejected()).isTrue();

        say(reported, Ending.ENDING_STALE_READING, 112_000);
        assertThat(isOut()).isTrue();
        assertThat(isRejected()).isFalse();

        say(reported, Ending.ENDING_STALE_READING, 120_000);
        assertThat(isOut()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSampleThatIsSurelyEarlierLeavesItRejected(boolean reported) {
        answer(Ending.ENDING_STALE_READING, 60_000);
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);

        say(reported, Ending.ENDING_STALE_READING, 120_000);

        assertThat(isRejected()).isTrue();
    }

    /** An observation that took 6 s on the radio seems 4 s older than a sample from 2 s before it. */
    @Test
    void aNewSampleThatSeemsSecondsLaterThanTheWordLeavesItUnchecked() {
        radioMillis = 6_000;
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);

        answer(Ending.ENDING_STALE_READING, 26_000);

        assertThat(isOut()).isTrue();
        assertThat(isRejected()).isFalse();
    }

    @Test
    void anOldEntryStillUndoesAWordThatHasLostItsDate() {
        rules = 4;
        answer(Ending.ENDING_OUT_OF_SERVICE, 0);
        state.unvouch(0);

        answer(Ending.ENDING_STALE_READING, 300_000);

        assertThat(isOut()).isFalse();
    }

    /** The last release kept one number where there is now an interval, and has to order everything alike. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theRulesOfTheLastReleaseGiveTheSameOrder(long seed) {
        List<List<Object>> released = randomStory(seed, ReleasedReadings.LAST_RULES);
        List<List<Object>> current = randomStory(seed, Readings.RULES);

        for (int step = 0; step < released.size(); step++) {
            assertThat(current.get(step)).as("after step %s", step).isEqualTo(released.get(step));
        }
    }

    private List<List<Object>> randomStory(long seed, int storyRules) {
        SplittableRandom random = new SplittableRandom(seed);
        state = ShardStateTest.opened();
        nowMillis = 1_800_000_000_000L;
        seq = 0;
        rules = storyRules;
        saferRules = false;
        register();
        List<List<Object>> states = new ArrayList<>();
        for (int step = 0; step < 3_000; step++) {
            if (random.nextInt(30) == 0) {
                state.unvouch(0);
            }
            nowMillis -= random.nextInt(29_000);
            Ending ending = Ending.forNumber(new int[] {1, 2, 2, 2, 3, 5, 5}[random.nextInt(7)]);
            long ageMillis = random.nextInt(12) == 0 ? -1 : random.nextInt(random.nextBoolean() ? 20_000 : 200_000);
            say(ending != Ending.ENDING_READING && random.nextBoolean(), ending, ageMillis);
            SensorTable table = state.table;
            states.add(
                    List.of(isOut(), table.outOfServiceTime(0), table.seq(0), table.takenAtMillis(0), table.misses(0)));
        }
        return states;
    }

    private static Registration.Builder row(long version) {
        return Registration.newBuilder()
                .setId("s")
                .setVersion(version)
                .setGateway("g")
                .setReadsPerHour(30);
    }

    private void place(Registration.Builder row, long atMillis) {
        new Registrar(state, 0)
                .place(Place.newBuilder().addRows(row).setAtMs(atMillis).build());
    }

    private int slot() {
        return state.table.slotOf("s");
    }

    private boolean isOut() {
        return state.table.has(slot(), SensorTable.ANSWERED_OUT);
    }

    private boolean isRejected() {
        EvidenceAge evidence = state.contents.search().evidence();
        return isOut() && evidence.ageMillis(slot(), nowMillis) <= evidence.maxAgeMillis();
    }

    private void answer(Ending ending, long ageMillis) {
        say(false, ending, ageMillis);
    }

    private void say(boolean reported, Ending ending, long ageMillis) {
        if (saferRules && rules == Readings.RULES && !state.saferRules()) {
            state.takeSaferRules();
        }
        nowMillis += 30_000;
        Close close = Close.newBuilder()
                .setRules(rules)
                .setSeq(++seq)
                .setEnding(ending)
                .setValue(60)
                .setAgeMs(ageMillis)
                .setHeardAtMs(nowMillis + radioMillis)
                .build();
        if (reported) {
            ReportReadings.learnReport(state, slot(), close, nowMillis);
        } else {
            Readings.learnAnswer(
                    state,
                    slot(),
                    close,
                    OpenCharge.newBuilder().setChargedAtMs(nowMillis).build());
        }
    }
}
