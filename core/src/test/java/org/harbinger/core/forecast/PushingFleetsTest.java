package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.PushingGauges.Push;
import org.harbinger.core.forecast.model.Envelope;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random fleets of gauges with no history, which push through a flood. The rules of 0.3.0 show that each trial can fail. */
@Tag("fast")
class PushingFleetsTest {
    private static final int FLEETS = 20;

    @Test
    void aRiseThatHasEndedIsNotCarriedOn() {
        assertThat(worst(seed -> rejectedAfterARise(seed, LearningRules.CURRENT)))
                .isLessThan(0.05);
        assertThat(worst(seed -> rejectedAfterARise(seed, LearningRules.CREDULOUS)))
                .isGreaterThan(0.4);
    }

    @Test
    void fewAreRejectedInThePeriodAfterARise() {
        assertThat(IntStream.range(0, 2 * FLEETS)
                        .mapToDouble(PushingFleetsTest::rejectedAsARiseEnds)
                        .average()
                        .orElseThrow())
                .isLessThan(0.03);
    }

    @Test
    void norInManyOtherFleets() {
        assertThat(IntStream.range(1000, 1000 + 5 * FLEETS)
                        .mapToDouble(PushingFleetsTest::rejectedAsARiseEnds)
                        .average()
                        .orElseThrow())
                .isLessThan(0.02);
    }

    @Test
    void noneIsThenRejectedForTheLevelThatItLastGave() {
        assertThat(IntStream.range(1000, 1000 + 5 * FLEETS)
                        .mapToDouble(seed -> rejectedAsARiseEnds(seed, true))
                        .max()
                        .orElseThrow())
                .isZero();
    }

    @Test
    void oneWildReadingLeavesTheOthersExpectedAtTheirOwnLevel() {
        assertThat(worst(PushingFleetsTest::expectedErrorAfterASpike)).isLessThan(0.5);
    }

    @Test
    void aFloodThatHalfShowAtOneMomentIsNotCarriedOnAsASteepRise() {
        assertThat(worst(PushingFleetsTest::highestExpectedAfterAPartialFlood)).isLessThan(3);
    }

    @Test
    void lateReadingsEraseNoFlood() {
        assertThat(worst(seed -> rejectedByABacklog(seed, LearningRules.CURRENT)))
                .isLessThan(0.05);
        assertThat(worst(seed -> rejectedByABacklog(seed, LearningRules.CREDULOUS)))
                .isGreaterThan(0.5);
    }

    @Test
    void pushesInBatchesEraseNoFlood() {
        assertThat(worst(seed -> rejectedInBatches(seed, LearningRules.CURRENT)))
                .isLessThan(0.05);
    }

    @Test
    void aCopyGivesTheSameChancesAtAnyMomentOfAFlood() {
        assertThat(worst(seed -> changeByACopy(seed, LearningRules.CURRENT))).isZero();
    }

    @Test
    void aCopyInTheFormatOfTheLastReleaseKeepsItsDoubt() {
        assertThat(worst(seed -> changeByACopy(seed, LearningRules.CREDULOUS))).isLessThan(0.1);
    }

    @Test
    void aReplicaThatRestartedBeforeTheNewRulesStoresWhatTheOthersDo() {
        SplittableRandom random = new SplittableRandom(1);
        PushingGauges gauges = fleet(random, START + 3 * HOUR, 5 * MINUTE, 2, LearningRules.CREDULOUS);
        gauges.pushes(10 * MINUTE, 0.01, START + 3 * HOUR + 4 * MINUTE).forEach(gauges::deliver);
        assertThat(Envelope.versionOf(gauges.town.forecaster.exportShared())).isEqualTo(5);
        Forecaster restarted = gauges.town.restored();
        restarted.learnBy(LearningRules.CREDULOUS);

        restarted.learnBy(LearningRules.CURRENT);
        gauges.town.forecaster.learnBy(LearningRules.CURRENT);

        assertThat(restarted.exportShared()).isEqualTo(gauges.town.forecaster.exportShared());
    }

    @Test
    void aReplicaKeepsItsCalibrationWhenItRebuildsItsState() {
        Town town = new Town(Kind.PARKING_BAY, 300);
        Range free = town.usualRange();
        for (int minute = 0; minute < 120; minute++) {
            town.probabilities(free);
            town.run(MINUTE, 6);
        }
        town.read(0);
        long later = town.now + 10 * MINUTE;
        float stated = town.forecaster.probability(0, free, later);
        Forecaster rebuilt = town.restored();
        assertThat(rebuilt.probability(0, free, later)).isNotEqualTo(stated);

        rebuilt.inheritCalibration(town.forecaster);

        assertThat(rebuilt.probability(0, free, later)).isEqualTo(stated);
    }

    /** The share of gauges that are rejected for the level which each has pushed at least three times in a row. */
    static double rejectedAfterARise(int seed, LearningRules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        long period = MINUTE * random.nextInt(5, 31);
        long from = START + MINUTE * random.nextInt(120, 400);
        long length = MINUTE * random.nextInt(10, 120);
        double height = random.nextDouble(1, 6);
        PushingGauges gauges = fleet(random, from, length, height, rules);
        gauges.pushes(period, random.nextDouble(0.003, 0.02), from + length + period * random.nextInt(3, 9))
                .forEach(gauges::deliver);
        return rejected(gauges, height / 10);
    }

    /** The share of gauges that are rejected for their true level, at a random moment of the period after a rise. */
    static double rejectedAsARiseEnds(int seed) {
        return rejectedAsARiseEnds(seed, false);
    }

    /** The same, or only of those that have pushed since the rise. */
    private static double rejectedAsARiseEnds(int seed, boolean pushedSince) {
        SplittableRandom random = new SplittableRandom(seed);
        long period = MINUTE * random.nextInt(10, 31);
        long from = START + MINUTE * random.nextInt(120, 400);
        long length = MINUTE * random.nextInt(20, 60);
        double height = random.nextDouble(1, 6);
        PushingGauges gauges = fleet(random, from, length, height, LearningRules.CURRENT);
        gauges.pushes(period, 0.01, from + length + random.nextLong(period)).forEach(gauges::deliver);
        double[] chances = gauges.chancesOfTruth(height / 10);
        return IntStream.range(0, chances.length)
                .filter(slot -> !pushedSince || gauges.town.forecaster.lastReadMillis(slot) >= from + length)
                .mapToDouble(slot -> chances[slot] < 0.1 ? 1 : 0)
                .average()
                .orElse(0);
    }

    /** Thirty gauges push within a second, every five minutes, and half of them have just gone from 1 m to 2 m. */
    static double highestExpectedAfterAPartialFlood(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Town town = new Town(Kind.RIVER_GAUGE, 30);
        double[] calm = random.doubles(town.size, 1, 1.1).toArray();
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, town.size).boxed().toList());
        for (int left = 40; left >= 0; left--) {
            town.now += 5 * MINUTE;
            Collections.shuffle(order, random);
            for (int slot : order) {
                double level = calm[slot] + (left == 0 && slot >= town.size / 2 ? 1 : 0);
                town.forecaster.learn(
                        slot, random.nextGaussian(level, 0.01), town.now - 30L * (7 * slot % town.size), town.now);
            }
        }
        ForecastTime later = ForecastTime.now(town.now + 95_000);
        return IntStream.range(0, town.size)
                .mapToDouble(slot -> Objects.requireNonNull(town.forecaster.estimate(slot, later))
                        .expected())
                .max()
                .orElseThrow();
    }

    /** Gauges push together. The first of a round reads 400 m, and the rest have yet to come. */
    static double expectedErrorAfterASpike(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Town town = new Town(Kind.RIVER_GAUGE, random.nextInt(20, 70));
        double[] calm = random.doubles(town.size, 1, 3).toArray();
        long period = MINUTE * random.nextInt(2, 20);
        for (int round = 0; round < 40; round++, town.now += period) {
            for (int slot = 0; slot < town.size; slot++) {
                town.forecaster.learn(slot, calm[slot] * random.nextGaussian(1, 0.01), town.now);
            }
        }
        town.forecaster.learn(0, 400, town.now);
        ForecastTime later = ForecastTime.now(town.now + random.nextLong(period / 2));
        return IntStream.range(1, town.size)
                .mapToDouble(slot -> Math.abs(Objects.requireNonNull(town.forecaster.values(slot, later))
                                .expected()
                        - calm[slot]))
                .max()
                .orElseThrow();
    }

    /** How much the share of flooded gauges that are rejected grows when a few send the readings that they had stored. */
    static double rejectedByABacklog(int seed, LearningRules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        long period = MINUTE * random.nextInt(5, 21);
        long flood = START + 6 * HOUR;
        PushingGauges gauges = fleet(random, flood, 1, 2, rules);
        long cutOff = flood - MINUTE * random.nextInt(5, 240);
        int oneIn = random.nextInt(8, 100);
        List<Push> backlog = new ArrayList<>();
        for (Push push : gauges.pushes(period, 0.01, flood + period / 3)) {
            if (push.slot() % oneIn == 0 && push.millis() > cutOff) {
                backlog.add(push);
            } else {
                gauges.deliver(push);
            }
        }
        double before = rejected(gauges, 1);
        if (random.nextBoolean()) {
            backlog.sort(Comparator.comparingInt(Push::slot));
        }
        backlog.forEach(gauges::deliverLate);
        return rejected(gauges, 1) - before;
    }

    /** The share of flooded gauges that are rejected once a third have pushed, in batches that keep no order. */
    static double rejectedInBatches(int seed, LearningRules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        long flood = START + 6 * HOUR + random.nextLong(10 * MINUTE);
        PushingGauges gauges = fleet(random, flood, 1, 1, rules);
        deliverInBatches(gauges, gauges.pushes(10 * MINUTE, 0.01, flood + 200_000), random);
        return rejected(gauges, 0.5);
    }

    static void deliverInBatches(PushingGauges gauges, List<Push> pushes, SplittableRandom random) {
        TreeMap<Long, List<Push>> batches = pushes.stream()
                .collect(Collectors.groupingBy(push -> push.millis() / 100_000, TreeMap::new, Collectors.toList()));
        for (List<Push> batch : batches.values()) {
            gauges.town.now = batch.getLast().millis();
            Collections.shuffle(batch, random);
            batch.forEach(gauges::deliverLate);
        }
    }

    /** The most that any gauge's chance differs in a copy, such as a split, a compaction or a restart makes. */
    static double changeByACopy(int seed, LearningRules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        long period = MINUTE * random.nextInt(5, 21);
        long from = START + 3 * HOUR;
        PushingGauges gauges = fleet(random, from, random.nextBoolean() ? 1 : period, 2, rules);
        gauges.pushes(period, 0.01, from + random.nextLong(period / 4)).forEach(gauges::deliver);
        gauges.town.now += random.nextLong(period);
        double[] before = gauges.chancesOfTruth(0.5);
        gauges.town.forecaster = gauges.town.restored();
        double[] after = gauges.chancesOfTruth(0.5);
        return IntStream.range(0, before.length)
                .mapToDouble(slot -> Math.abs(after[slot] - before[slot]))
                .max()
                .orElseThrow();
    }

    private static PushingGauges fleet(
            SplittableRandom random, long from, long length, double height, LearningRules rules) {
        PushingGauges gauges = new PushingGauges(
                Kind.RIVER_GAUGE, random.nextInt(40, 300), random, PushingGauges.rise(from, length, height));
        gauges.town.forecaster.learnBy(rules);
        return gauges;
    }

    private static double rejected(PushingGauges gauges, double margin) {
        return Arrays.stream(gauges.chancesOfTruth(margin))
                .map(chance -> chance < 0.1 ? 1 : 0)
                .average()
                .orElseThrow();
    }

    private static double worst(IntToDoubleFunction trial) {
        return IntStream.range(0, FLEETS).mapToDouble(trial).max().orElseThrow();
    }
}
