package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.model.ModelInternals;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test says otherwise, a storm covers the western six tenths of the town. */
class StormTest {
    private static final int SIZE = 4000;

    record Case(Kind kind, Town.Weather weather) {}

    static final List<Named<Case>> CASES = List.of(
            Named.of("half of the bays fill", new Case(Kind.PARKING_BAY, (slot, calm) -> slot % 2 == 0 ? 0 : calm)),
            Named.of("docks empty", new Case(Kind.BIKE_DOCK, (slot, calm) -> Math.max(0, calm - 7 - slot % 3))),
            Named.of("the air thickens", new Case(Kind.AIR_MONITOR, (slot, calm) -> calm * (2 + slot % 5 * 0.1))),
            Named.of("rivers rise", new Case(Kind.RIVER_GAUGE, (slot, calm) -> calm + 6 + slot % 5 * 0.2)));

    private static boolean isHit(int slot) {
        return slot < 0.597 * SIZE;
    }

    private static boolean isFar(int slot) {
        return slot > 0.8 * SIZE;
    }

    private static Town calmTown(Kind kind) {
        return calmTown(kind, 1);
    }

    private static Town calmTown(Kind kind, int seed) {
        Town town = new Town(kind, SIZE, seed);
        town.loadHistory(1);
        town.run(30 * MINUTE, 3);
        return town;
    }

    private static void blow(Town town, Town.Weather weather) {
        town.weather = (slot, calm) -> isHit(slot) ? weather.apply(slot, calm) : calm;
    }

    private static long disturbed(Town town, IntPredicate which) {
        return IntStream.range(0, SIZE)
                .filter(which)
                .filter(slot -> town.forecaster.disturbance(slot) > 0.3)
                .count();
    }

    @ParameterizedTest
    @FieldSource("CASES")
    void aFewReadsCorrectTheRestAndTheEndIsNoticed(Case storm) {
        assertFoundAndEnded(storm, 1);
    }

    @Test
    @KnownBug(
            value = "a few dozen readings of two states leave a storm's size in doubt",
            failsWith = "close to: 0.0 by less than 0.05 but difference was 0.0[5-9]")
    void soItIsOverBaysInEveryTown() {
        IntStream.rangeClosed(2, 20)
                .forEach(seed -> assertFoundAndEnded(CASES.get(0).getPayload(), seed));
    }

    @Test
    @KnownBug(
            value = "some storms take too many sentinel reads",
            failsWith = "actual: (8|9|1[01])[0-9]{2} to be less than: 800")
    void soItIsForAirInEveryTown() {
        IntStream.rangeClosed(2, 20)
                .forEach(seed -> assertFoundAndEnded(CASES.get(2).getPayload(), seed));
    }

    /** In these towns, an end with a size of its own would spread to a calm district, fall short, or overshoot. */
    @ParameterizedTest
    @ValueSource(ints = {5, 16, 18})
    void theEndOfAStormOverBaysGivesBackWhatItTook(int seed) {
        assertFoundAndEnded(CASES.get(0).getPayload(), seed);
    }

    private static void assertFoundAndEnded(Case storm, int seed) {
        Town town = calmTown(storm.kind, seed);
        assertThat(disturbed(town, _ -> true)).isZero();
        assertThat(town.sentinelReads).isLessThan(100);

        blow(town, storm.weather);
        assertThat(Math.abs(town.mark(town.usualRange(), StormTest::isHit).bias()))
                .isGreaterThan(0.2);
        town.run(90_000, 3);
        assertThat(town.sentinelReads).isLessThan(SIZE / 5);
        assertThat(disturbed(town, StormTest::isHit)).isGreaterThan(SIZE / 2);
        assertThat(disturbed(town, StormTest::isFar)).isZero();
        assertRight(town);

        town.run(10 * MINUTE, 3);
        assertRight(town);
        town.weather = (_, calm) -> calm;
        town.run(90_000, 3);
        assertRight(town);
        town.run(10 * MINUTE, 3);
        assertThat(disturbed(town, _ -> true)).isZero();
        assertRight(town);
    }

    private static void assertRight(Town town) {
        for (IntPredicate part : List.<IntPredicate>of(StormTest::isHit, StormTest::isFar)) {
            Town.Marks marks = town.mark(town.usualRange(), part);
            assertThat(marks.bias()).isCloseTo(0, within(0.05));
            assertThat(marks.sureAndWrong()).isLessThan(0.025);
        }
    }

    @Test
    void aDockThatTheStormHasEmptiedStaysEmptyWhileItLasts() {
        Town town = calmTown(Kind.BIKE_DOCK);
        blow(town, (_, calm) -> Math.max(0, calm - 12));
        town.run(3 * MINUTE, 3);
        IntPredicate justEmptied = slot -> slot < SIZE / 3 && town.truth(slot) == 0;
        int[] slots = IntStream.range(0, SIZE)
                .filter(justEmptied.and(slot -> town.forecaster.lastValue(slot) >= 10))
                .toArray();
        Arrays.stream(slots).forEach(town::read);
        town.now += 10_000;

        float[] hasABike = town.probabilities(Range.atLeast(1));

        assertThat(Arrays.stream(slots)
                        .mapToDouble(slot -> hasABike[slot])
                        .average()
                        .orElseThrow())
                .isLessThan(0.05);
    }

    /** Their swings are all alike, so the scale is straight, and one distance for all leaves 9% on the wrong side. */
    @Test
    void largeSensorsMayGoFurtherThanSmallOnes() {
        Town town = calmTown(Kind.AIR_MONITOR);
        blow(town, (_, calm) -> 2 * calm);
        town.run(90_000, 3);
        assertThat(town.mark(town.usualRange(), StormTest::isHit).wrong()).isLessThan(0.04);
    }

    @Test
    void anotherShardsAlertBuysAFewReadsNearItAndMovesNoForecast() {
        Town docks = calmTown(Kind.BIKE_DOCK);
        docks.forecaster.alerts().takeUntold();
        docks.weather = (slot, calm) -> slot < SIZE / 20 ? Math.max(0, calm - 8) : calm;
        docks.run(2 * MINUTE, 10);
        Town gauges = calmTown(Kind.RIVER_GAUGE);
        gauges.now += 10_000;
        float[] chances = gauges.probabilities(gauges.usualRange());
        byte[] stored = gauges.forecaster.exportShared();
        IntPredicate worthARead = slot -> gauges.forecaster.sharedWorth(slot, gauges.now) > 4;

        docks.forecaster
                .alerts()
                .takeUntold()
                .forEach(place -> gauges.forecaster.alerts().hear(place, gauges.now));

        assertThat(IntStream.range(0, SIZE / 4).filter(worthARead)).hasSizeBetween(40, 120);
        assertThat(IntStream.range(0, SIZE).filter(StormTest::isFar).filter(worthARead))
                .isEmpty();
        assertThat(gauges.probabilities(gauges.usualRange())).isEqualTo(chances);
        assertThat(gauges.forecaster.exportShared()).isEqualTo(stored);
        IntStream.range(0, SIZE).filter(slot -> slot % 7 == 0).forEach(gauges::read);
        assertThat(IntStream.range(0, SIZE).filter(worthARead)).isEmpty();
        gauges.run(10 * MINUTE, 3);
        assertThat(IntStream.range(0, SIZE).filter(worthARead)).hasSizeLessThan(10);
    }

    @Test
    void searchesFollowATurnFromTheReadingThatConfirmsIt() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        town.now += MINUTE;
        blow(town, (_, calm) -> calm + 8);
        Range risen = Range.atLeast(town.forecaster.lastValue(9) + 4);

        for (int slot = 0; slot < 8; slot++) {
            town.now += 250;
            town.read(slot);

            assertThat(town.probabilities(risen)[9])
                    .isCloseTo(town.forecaster.probability(9, risen, town.now), within(0.3f));
        }

        assertThat(town.probabilities(risen)[9]).isGreaterThan(0.7f);
    }

    @Test
    void baysIgnoreAlerts() {
        Town bays = new Town(Kind.PARKING_BAY, SIZE);
        IntStream.range(0, SIZE).forEach(bays::read);
        bays.now += 2 * MINUTE;

        bays.forecaster.alerts().hear(new Area.Circle(45, 7.5, 20_000), bays.now);

        assertThat(IntStream.range(0, SIZE)).allMatch(slot -> bays.forecaster.sharedWorth(slot, bays.now) == 0);
    }

    @Test
    void aLevelThatRisesOverMinutesIsFollowedWithoutReadingEveryGauge() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        long front = town.now;
        long back = front + 9 * MINUTE;
        blow(town, (slot, calm) -> calm + (8 + slot % 3) * (risen(town.now - front) - risen(town.now - back)));
        town.run(MINUTE, 3);
        for (int minute = 2; minute < 16; minute++) {
            town.run(MINUTE, 3);
            assertRight(town);
        }
    }

    private static double risen(long sinceMillis) {
        return Math.clamp(sinceMillis / (5.0 * MINUTE), 0, 1);
    }

    @ParameterizedTest
    @FieldSource("CASES")
    void aStormWhereNobodyAsksIsFoundByAPatrolThatCostsLittle(Case storm) {
        Town town = new Town(storm.kind, SIZE);
        town.loadHistory(1);
        town.run(MINUTE, 1);
        town.run(HOUR, 0);
        assertThat(town.sentinelReads).isBetween(SIZE / 20, SIZE / 3);

        blow(town, storm.weather);
        town.run(5 * MINUTE, 0);
        assertThat(town.mark(town.usualRange(), StormTest::isHit).sureAndWrong())
                .isLessThan(0.025);
    }

    @Test
    void aStripTooThinToMoveItsDistrictIsNotLeftSureAndWrong() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        IntPredicate strip = slot -> !isHit(slot) && slot < 0.62 * SIZE;
        town.weather = (slot, calm) -> isHit(slot) || strip.test(slot) ? calm + 8 : calm;
        town.run(8 * MINUTE, 3);
        assertThat(town.mark(town.usualRange(), strip).sureAndWrong()).isLessThan(0.025);
    }

    /** When a storm reaches a sensor, in minutes, and with which sign; NaN if never. */
    record Shape(IntToDoubleFunction minutes, IntPredicate reversed) {}

    static final List<Named<Shape>> SHAPES = List.of(
            Named.of("a front that takes ten minutes", new Shape(slot -> 10.0 * slot / SIZE, _ -> false)),
            Named.of(
                    "one that spreads from the middle", new Shape(slot -> Math.abs(8.0 * slot / SIZE - 4), _ -> false)),
            Named.of("a twentieth of the town", new Shape(slot -> slot / 200 == 9 ? 0 : Double.NaN, _ -> false)),
            Named.of("every third sensor", new Shape(slot -> slot % 3 == 0 ? 0 : Double.NaN, _ -> false)),
            Named.of("two at once, opposite ways", new Shape(slot -> slot % 2000 / 2000.0, slot -> slot >= SIZE / 2)));

    @ParameterizedTest
    @FieldSource("SHAPES")
    void aStormOfAnyShapeLeavesFewSureAndWrong(Shape shape) {
        Town town = calmTown(Kind.RIVER_GAUGE);
        long start = town.now;
        IntPredicate reached = slot -> town.now >= start + shape.minutes.applyAsDouble(slot) * MINUTE;
        town.weather =
                (slot, calm) -> calm + (reached.test(slot) ? (shape.reversed.test(slot) ? -1 : 1) * (5 + slot % 4) : 0);
        town.run(2 * MINUTE, 4);
        double sureAndWrong = 0;
        for (int minute = 0; minute < 10; minute++) {
            town.run(MINUTE, 4);
            sureAndWrong += town.mark(town.usualRange(), reached).sureAndWrong() / 10;
        }
        assertThat(sureAndWrong).isLessThan(0.025);
        assertThat(town.sentinelReads).isLessThan(SIZE / 2);
    }

    @Test
    void aLevelThatSwingsToAndFroIsFollowed() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        long start = town.now;
        blow(town, (slot, calm) -> calm + (5 + slot % 3) * Math.sin((town.now - start) / (4.0 * MINUTE)));
        town.run(MINUTE, 4);
        double sureAndWrong = 0;
        for (int minute = 0; minute < 25; minute++) {
            town.run(MINUTE, 4);
            Town.Marks marks = town.mark(town.usualRange(), StormTest::isHit);
            assertThat(marks.bias()).isCloseTo(0, within(0.05));
            sureAndWrong += marks.sureAndWrong() / 25;
        }
        assertThat(sureAndWrong).isLessThan(0.025);
    }

    @Test
    void aFreshReadingInformsTheSensorsAroundItOfADriftTooSmallToBeAStorm() {
        Town town = withHourOldHistory(Kind.BIKE_DOCK);
        town.weather = (slot, calm) -> isHit(slot) ? Math.max(0, calm - 1) : calm;
        IntPredicate unread = slot -> isHit(slot) && town.forecaster.lastReadMillis(slot) <= town.now - HOUR;
        double before = town.mark(town.usualRange(), unread).bias();
        town.run(5 * MINUTE, 4);
        assertThat(Math.abs(town.mark(town.usualRange(), unread).bias())).isLessThan(before * 0.7);
    }

    @Test
    void aReplicaRestoredInTheMiddleOfAStormCarriesOnExactly() {
        Town town = calmTown(Kind.BIKE_DOCK);
        blow(town, CASES.get(1).getPayload().weather);
        town.run(MINUTE, 3);
        Forecaster oldLeader = town.forecaster;
        town.forecaster = town.restored();
        assertRight(town);
        town.run(3 * MINUTE, 3, oldLeader);
        town.weather = (_, calm) -> calm;
        town.run(6 * MINUTE, 3, oldLeader);
        assertThat(town.forecaster.exportShared()).isEqualTo(oldLeader.exportShared());
        assertRight(town);
    }

    @Test
    void aStormStaysOutOfTheHabits() {
        Town town = calmTown(Kind.AIR_MONITOR);
        blow(town, CASES.get(2).getPayload().weather);
        town.run(MINUTE, 3);
        List<byte[]> before = habits(town);
        town.run(10 * MINUTE, 20);
        List<byte[]> after = habits(town);
        assertThat(IntStream.range(0, before.size()).filter(slot -> !Arrays.equals(before.get(slot), after.get(slot))))
                .isEmpty();
    }

    private static List<byte[]> habits(Town town) {
        return IntStream.range(0, SIZE / 3)
                .mapToObj(town.forecaster::exportModel)
                .map(model -> Arrays.copyOfRange(
                        model, model.length - 4 - ModelInternals.TEXTURED_PROFILE_BYTES, model.length - 4))
                .toList();
    }

    @Test
    void anOldLocalShiftDoesNotHideANewFront() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        IntPredicate local = slot -> slot / 402 == 2 && Math.abs(town.table.lat(slot) - 45.0225) < 0.0075;
        town.weather = (slot, calm) -> local.test(slot) ? calm - 1 : calm;
        town.run(20 * MINUTE, 10);
        assertThat(IntStream.range(0, SIZE).filter(local)).anyMatch(slot -> town.forecaster.disturbance(slot) > 0);
        blow(town, (slot, calm) -> calm + (local.test(slot) ? 7 : 8));
        town.run(90_000, 3);
        assertThat(town.mark(town.usualRange(), local).bias()).isCloseTo(0, within(0.05));
    }

    @Test
    void unrestWithNoSharedDirectionShiftsNothingAndCostsFewReads() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        town.liveliness = 10;
        for (int minute = 0; minute < 10; minute++) {
            town.run(MINUTE, 3);
            assertRight(town);
        }
        assertThat(town.sentinelReads).isLessThan(SIZE / 2);
    }

    private static Town withHourOldHistory(Kind kind) {
        Town town = new Town(kind, SIZE);
        town.loadHistory(1);
        town.now += HOUR;
        return town;
    }

    @Test
    void weatherThatHalfOfTheSensorsSharedSinceTheirHistoryEndedIsNoStorm() {
        Town town = withHourOldHistory(Kind.AIR_MONITOR);
        // One and a half standard deviations of an hour's movement.
        town.weather = (slot, calm) -> slot % 2 == 0 ? calm + 0.35 : calm;
        assertStaysCalm(town);
    }

    @Test
    void baysThatFilledALittleFasterThanUsualSinceTheirHistoryEndedAreNoStorm() {
        Town town = withHourOldHistory(Kind.PARKING_BAY);
        town.weather = (slot, calm) -> slot % 8 == 0 ? 0 : calm;
        assertStaysCalm(town);
    }

    @Test
    @KnownBug(
            value = "the first readings after an hour-old history of bays can pass for a storm",
            failsWith = "expected: 0L but was: [1-9]")
    void norAreTheyInEveryTown() {
        Town town = new Town(Kind.PARKING_BAY, SIZE, 2);
        town.loadHistory(1);
        town.now += HOUR;
        town.weather = (slot, calm) -> slot % 8 == 0 ? 0 : calm;
        for (int round = 0; round < 18; round++) {
            town.run(10_000, 20);
            assertThat(disturbed(town, _ -> true)).isZero();
        }
    }

    private static void assertStaysCalm(Town town) {
        for (int round = 0; round < 18; round++) {
            town.run(10_000, 20);
            assertThat(disturbed(town, _ -> true)).isZero();
            assertThat(IntStream.range(0, SIZE)
                            .filter(slot -> town.forecaster.disturbance(slot) > 0.02)
                            .count())
                    .isLessThan(SIZE / 10);
        }
    }

    @ParameterizedTest
    @FieldSource("CASES")
    void aStormIsFoundFromHourOldHistory(Case storm) {
        Town town = withHourOldHistory(storm.kind);
        blow(town, storm.weather);
        town.run(90_000, 3);
        assertThat(disturbed(town, StormTest::isFar)).isZero();
        assertRight(town);
    }

    @Test
    void oneWildSensorMovesNoOtherHoweverOftenItIsRead() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        long start = town.now;
        town.weather =
                (slot, calm) -> slot == 0 ? Math.min(800, calm + Math.pow(2, (town.now - start) / 30_000.0)) : calm;
        while (town.now < start + HOUR / 10) {
            town.run(10_000, 3);
            town.read(0);
            assertThat(disturbed(town, _ -> true)).isZero();
        }
    }
}
