package org.harbinger.core.forecast.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.DAY;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.Town;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random fleets of states and counts, whose stays may be of any length or much alike, recorded in the usual ways. */
@Tag("fast")
class RandomLogsTest {
    enum Recording {
        CHANGES,
        CHANGES_AND_A_CLOCK,
        CHANGES_AND_A_BEAT_AFTER_SILENCE,
        CHANGES_SENT_AGAIN,
        POLLS,
        POLLS_WITH_LOSSES,
        RANDOM_SAMPLES;

        boolean isLog() {
            return compareTo(POLLS) < 0;
        }
    }

    /** Stands in for the share that is misread, if the operator is asked. */
    private static final double REFUSED = Double.POSITIVE_INFINITY;

    @ParameterizedTest
    @EnumSource(mode = EXCLUDE, names = "RANDOM_SAMPLES")
    void theRowsAreReadAsTheyWereRecorded(Recording recording) {
        assertThat(IntStream.range(0, 40).filter(seed -> misread(seed, recording) > 0.1))
                .isEmpty();
    }

    @Test
    void samplesAtRandomTimesAreNeverTakenForALog() {
        assertThat(IntStream.range(0, 40).mapToDouble(seed -> misread(seed, Recording.RANDOM_SAMPLES)))
                .allMatch(share -> share <= 0.1 || share == REFUSED);
    }

    @ParameterizedTest
    @EnumSource
    void twoStatesAreNeverGuessed(Recording recording) {
        SplittableRandom random = new SplittableRandom(1);
        LongSupplier stays = () -> random.nextLong(20 * MINUTE, 120 * MINUTE);
        History rows = record(changes(Family.TWO_STATE, stays, random), recording, 10 * MINUTE, 0.5, random);
        Sampling sampling = new Sampling(Family.TWO_STATE, null);
        sampling.note(rows);

        assertThat(sampling.isAmbiguous()).isTrue();
    }

    @Test
    void pollsThatSlowDownInQuietHoursAreSamplesIfPunctualAndNeverALog() {
        for (int seed = 0; seed < 20; seed++) {
            boolean punctual = seed % 3 == 0;
            assertThat(misreadNights(seed, Family.COUNT))
                    .matches(share -> share <= 0.1 || (!punctual && share == REFUSED));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CHANGES", "CHANGES_AND_A_CLOCK"})
    void aLogThatIsSentAgainAMinuteLaterIsALog(Recording recording) {
        assertThat(IntStream.range(0, 20).filter(seed -> misreadResent(seed, recording) > 0.1))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"CHANGES", "CHANGES_AND_A_CLOCK"})
    void soIsOneThatIsSentAgainMuchLater(Recording recording) {
        assertThat(IntStream.range(0, 20).filter(seed -> misreadResent(seed, recording, 2 * MINUTE, 30 * MINUTE) > 0.1))
                .isEmpty();
    }

    @Test
    void oneWhoseRepeatsComeAfterLongDelaysThatVaryIsRefused() {
        assertThat(IntStream.range(0, 20).mapToDouble(RandomLogsTest::misreadResentUnevenly))
                .containsOnly(REFUSED);
    }

    @Test
    void busySpellsOfUnevenRowsThatShowNothingElseAreAmbiguous() {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Long, Integer> rows = new TreeMap<>();
        int value = 0;
        for (long at = START; at < START + 7 * DAY; ) {
            value += random.nextDouble() < (isDay(at) ? 0.6 : 0.05) ? 1 : 0;
            rows.put(at, value);
            at += isDay(at) ? random.nextLong(2 * MINUTE, 29 * MINUTE) : 60 * MINUTE;
        }
        Sampling sampling = new Sampling(Family.COUNT, null);
        sampling.note(rowsAt(rows.navigableKeySet(), rows));
        assertThat(sampling.isAmbiguous()).isTrue();
    }

    @Test
    void samplesOfACycleThatMostlyDifferDoNotTeachThatItFlipsAtOnce() {
        SplittableRandom random = new SplittableRandom(1);
        LongSupplier stays = () -> random.nextLong(25 * MINUTE, 35 * MINUTE);
        List<History> fleet = Stream.generate(
                        () -> record(changes(Family.TWO_STATE, stays, random), Recording.POLLS, 30 * MINUTE, 0, random))
                .limit(30)
                .toList();
        Sampling sampling = new Sampling(Family.TWO_STATE, Sampling.Rows.SAMPLES);
        fleet.forEach(sampling::note);
        List<History> read = fleet.stream().map(sampling::interpret).toList();
        Fitter fitter = Fitter.train(Kind.PARKING_BAY, read, Fitter.Effort.QUICK, 1);
        Forecaster forecaster = new Town(Kind.PARKING_BAY, 1).forecaster;
        forecaster.uploadKindModel(fitter.kindModel());
        forecaster.uploadModel(0, fitter.fitSensor(read.getFirst()));

        Range same = new Range(forecaster.lastValue(0), forecaster.lastValue(0));
        assertThat(forecaster.probability(0, same, forecaster.lastReadMillis(0) + 3 * MINUTE))
                .isGreaterThan(0.5f);
    }

    /** The share of a fleet's sensors whose rows are taken for what they are not, or refused. */
    static double misread(int seed, Recording recording) {
        SplittableRandom random = new SplittableRandom(seed);
        Family family = random.nextInt(3) == 0 ? Family.COUNT : Family.TWO_STATE;
        long usualStay = MINUTE * random.nextInt(10, 180);
        double scatter = random.nextDouble(0.15, 1.3);
        LongSupplier stays = () -> 1000 + (long) (usualStay * Math.exp(scatter * random.nextGaussian()));
        long period = (long) (usualStay * Math.exp(random.nextDouble(-2.5, recording.isLog() ? 2 : -1)));
        double share = random.nextDouble();
        List<History> fleet = Stream.generate(
                        () -> record(changes(family, stays, random), recording, period, share, random))
                .limit(30)
                .toList();
        return misread(fleet, family, recording);
    }

    /** The same, for polls that are quicker by day, when values move. They are punctual, or not, or at random times. */
    static double misreadNights(int seed, Family family) {
        SplittableRandom random = new SplittableRandom(seed);
        long byDay = MINUTE * random.nextInt(10, 25);
        long byNight = byDay * random.nextInt(3, 6);
        double busy = random.nextDouble(0.02, 0.2);
        List<History> fleet = new ArrayList<>();
        while (fleet.size() < 30) {
            NavigableMap<Long, Integer> values = new TreeMap<>();
            int value = 0;
            for (long at = START; at < START + 7 * DAY; at += MINUTE) {
                if (at == START || random.nextDouble() < (isDay(at) ? busy : busy / 20)) {
                    value = next(family, value, random);
                    values.put(at, value);
                }
            }
            TreeSet<Long> times = new TreeSet<>();
            for (long at = START; at < START + 7 * DAY; ) {
                times.add(at);
                double wait =
                        seed % 3 == 0 ? 1 : seed % 3 == 1 ? random.nextDouble(0.8, 1.2) : random.nextExponential();
                at += 1 + (long) (wait * (isDay(at) ? byDay : byNight));
            }
            fleet.add(rowsAt(times, values));
        }
        return misread(fleet, family, Recording.POLLS);
    }

    /** The same, for docks that send some or all of their changes again after 35 to 90 s. */
    static double misreadResent(int seed, Recording recording) {
        return misreadResent(seed, recording, 35_000, 90_000);
    }

    private static double misreadResent(int seed, Recording recording, long leastDelay, long mostDelay) {
        SplittableRandom random = new SplittableRandom(seed);
        long delay = random.nextLong(leastDelay, mostDelay);
        double share = seed % 2 == 0 ? 1 : random.nextDouble();
        LongSupplier stays = () -> MINUTE + (long) (25 * MINUTE * Math.exp(0.9 * random.nextGaussian()));
        List<History> fleet = new ArrayList<>();
        while (fleet.size() < 30) {
            NavigableMap<Long, Integer> changes = changes(Family.COUNT, stays, random);
            History once = record(changes, recording, 60 * MINUTE, 0, random);
            TreeSet<Long> times = new TreeSet<>();
            IntStream.range(0, once.rows()).forEach(row -> times.add(once.timeMillis(row)));
            for (long at : changes.keySet()) {
                times.add(random.nextDouble() < share ? at + delay : at);
            }
            fleet.add(rowsAt(times, changes));
        }
        return misread(fleet, Family.COUNT, recording);
    }

    /** The same, for docks that send each change again after a delay of its own, of 2 to 30 minutes. */
    private static double misreadResentUnevenly(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LongSupplier stays = () -> MINUTE + (long) (25 * MINUTE * Math.exp(0.9 * random.nextGaussian()));
        List<History> fleet = new ArrayList<>();
        while (fleet.size() < 30) {
            NavigableMap<Long, Integer> changes = changes(Family.COUNT, stays, random);
            TreeSet<Long> times = new TreeSet<>(changes.keySet());
            changes.keySet().forEach(at -> times.add(at + random.nextLong(2 * MINUTE, 30 * MINUTE)));
            fleet.add(rowsAt(times, changes));
        }
        return misread(fleet, Family.COUNT, Recording.CHANGES);
    }

    private static double misread(List<History> fleet, Family family, Recording recording) {
        Sampling.Rows truth = recording.isLog() ? Sampling.Rows.CHANGES : Sampling.Rows.SAMPLES;
        Sampling sampling = new Sampling(family, family == Family.TWO_STATE ? truth : null);
        fleet.forEach(sampling::note);
        return sampling.isAmbiguous()
                ? REFUSED
                : fleet.stream()
                                .filter(rows -> sampling.interpret(rows).equals(rows) == recording.isLog())
                                .count()
                        / 30.0;
    }

    private static NavigableMap<Long, Integer> changes(Family family, LongSupplier stays, SplittableRandom random) {
        NavigableMap<Long, Integer> changes = new TreeMap<>();
        int value = random.nextInt(2);
        for (long at = START; at < START + 3 * DAY; at += stays.getAsLong()) {
            changes.put(at, value);
            value = next(family, value, random);
        }
        return changes;
    }

    private static int next(Family family, int value, SplittableRandom random) {
        return value + (value == 0 || (family == Family.COUNT && random.nextBoolean()) ? 1 : -1);
    }

    private static boolean isDay(long millis) {
        return millis % DAY < 780 * MINUTE;
    }

    private static History record(
            NavigableMap<Long, Integer> changes,
            Recording recording,
            long period,
            double share,
            SplittableRandom random) {
        TreeSet<Long> times = new TreeSet<>(recording.isLog() ? changes.keySet() : List.of());
        for (long at = START + random.nextLong(period); at < changes.lastKey(); ) {
            times.add(at);
            long change = Objects.requireNonNull(changes.higherKey(at));
            at = switch (recording) {
                case CHANGES -> change;
                case CHANGES_AND_A_CLOCK, POLLS -> at + period + random.nextLong(1000);
                case CHANGES_AND_A_BEAT_AFTER_SILENCE -> Math.min(change, at + period);
                case CHANGES_SENT_AGAIN ->
                    random.nextDouble() < 0.7 * share ? at + random.nextLong(1000, 9000) : change;
                case POLLS_WITH_LOSSES -> at + period * (random.nextDouble() < 0.15 * share ? 3 : 1);
                case RANDOM_SAMPLES -> at + 1 + (long) (period * random.nextExponential());
            };
        }
        return rowsAt(times, changes);
    }

    private static History rowsAt(NavigableSet<Long> times, NavigableMap<Long, Integer> changes) {
        return History.ofSamples(
                times.stream().mapToLong(at -> at).toArray(),
                times.stream()
                        .mapToDouble(at ->
                                Objects.requireNonNull(changes.floorEntry(at)).getValue())
                        .toArray());
    }
}
