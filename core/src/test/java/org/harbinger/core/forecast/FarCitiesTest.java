package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two cities have too few gauges between them to be divided by number. */
@Tag("fast")
class FarCitiesTest {
    private static final int DRY = 20;
    private static final int GAUGES = 160;
    private static final int ROUNDS = 40;
    private static final long END = Town.START + ROUNDS * 10 * MINUTE;

    /** The district is drawn by the new rules, or by the old ones before an upgrade, or the upgrade never comes. */
    @ParameterizedTest
    @CsvSource({"0, false", "30, false", "-1, true"})
    void aFloodInOneLeavesTheOtherDry(int upgradeRound, boolean spreads) {
        SplittableRandom random = new SplittableRandom(1);
        SensorTable table = new SensorTable(GAUGES);
        Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);
        for (int slot = 0; slot < GAUGES; slot++) {
            double lat = (slot < DRY ? 42 : 51) + random.nextDouble(0.05);
            table.add(
                    new Sensor("s" + slot, "river-gauge", "g", lat, 7 + random.nextDouble(0.05), "", 0, 30, false), 1);
            forecaster.add(slot);
        }
        table.publish();
        forecaster.learnBy(LearningRules.CREDULOUS);
        long now = Town.START;
        for (int round = 0; round <= ROUNDS; round++) {
            if (round == upgradeRound) {
                forecaster.learnBy(LearningRules.CURRENT);
            }
            now += 10 * MINUTE;
            for (int slot = 0; slot < GAUGES; slot++) {
                double level = round == ROUNDS && slot >= DRY ? 2 : 1;
                forecaster.learn(slot, random.nextGaussian(level, 0.01), slot < DRY ? now - 2 * MINUTE : now);
            }
        }

        assertThat(forecaster.probability(DRY, Range.atLeast(1.3), now + MINUTE))
                .isGreaterThan(0.5f);
        assertThat(forecaster.probability(0, Range.atLeast(1.3), now + MINUTE) > 0.05)
                .isEqualTo(spreads);
    }

    /** Half of them have pushed since the flood, and the rest have yet to. */
    @ParameterizedTest
    @CsvSource({"20, 6", "60, 6", "150, 6", "100, 15", "40, 15"})
    void gaugesThatAreScatteredOverACountryShareItsFlood(int gauges, double degrees) {
        int rejected = 0;
        for (int seed = 0; seed < 5; seed++) {
            Forecaster forecaster = flooded(seed, gauges, 0, degrees);
            for (int slot = 0; slot < gauges; slot++) {
                rejected += forecaster.probability(slot, Range.atLeast(1.6), END) < 0.1f ? 1 : 0;
            }
        }

        assertThat(rejected).isZero();
    }

    /** No reading tells whether the small town has flooded too. */
    @ParameterizedTest
    @CsvSource({"3, 40", "20, 40", "20, 100", "60, 150"})
    void aFloodInOneTownLeavesTheNextInDoubt(int unread, double apartKilometers) {
        SplittableRandom random = new SplittableRandom(1);
        SensorTable table = new SensorTable(GAUGES);
        Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);
        for (int slot = 0; slot < GAUGES; slot++) {
            double lat = 48 + (slot < unread ? apartKilometers / 111 : 0) + random.nextDouble(0.05);
            table.add(
                    new Sensor("s" + slot, "river-gauge", "g", lat, 7 + random.nextDouble(0.05), "", 0, 30, false), 1);
            forecaster.add(slot);
        }
        table.publish();
        push(forecaster, GAUGES, GAUGES - unread, random);

        float stated = forecaster.probability(0, Range.atLeast(1.6), END);
        assertThat(stated).isBetween(0.1f, 0.6f);
        forecaster.importShared(forecaster.exportShared());
        assertThat(forecaster.probability(0, Range.atLeast(1.6), END)).isEqualTo(stated);
    }

    /** The flooded town lies across the meridian, and the unread one 100 km to its west. */
    @ParameterizedTest
    @ValueSource(doubles = {7, 180})
    void onAnyMeridian(double meridian) {
        int unread = 20;
        SplittableRandom random = new SplittableRandom(1);
        SensorTable table = new SensorTable(GAUGES);
        Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);
        for (int slot = 0; slot < GAUGES; slot++) {
            double lon =
                    Math.IEEEremainder(meridian - (slot < unread ? 0.94 : 0) + random.nextDouble(-0.03, 0.03), 360);
            table.add(
                    new Sensor("s" + slot, "river-gauge", "g", -17 + random.nextDouble(0.05), lon, "", 0, 30, false),
                    1);
            forecaster.add(slot);
        }
        table.publish();
        push(forecaster, GAUGES, GAUGES - unread, random);

        for (int slot = 0; slot < unread; slot++) {
            assertThat(forecaster.probability(slot, Range.atLeast(1.6), END)).isBetween(0.1f, 0.6f);
        }
    }

    @ParameterizedTest
    @CsvSource({"10, 8", "30, 20", "30, 135"})
    void butNotTheFloodOfATownFarFromThem(int scattered, int inTown) {
        Forecaster forecaster = flooded(1, scattered, inTown, 6);

        assertThat(forecaster.probability(0, Range.atLeast(1.6), END)).isLessThan(0.5f);
    }

    /** The first gauge is in one corner, and the town in the other. The flood is the town's, if there is one. */
    private static Forecaster flooded(int seed, int scattered, int inTown, double degrees) {
        SplittableRandom random = new SplittableRandom(seed);
        int gauges = scattered + inTown;
        SensorTable table = new SensorTable(gauges);
        Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);
        for (int slot = 0; slot < gauges; slot++) {
            double span = slot < scattered ? degrees : 0.05;
            double north = slot == 0 ? span : random.nextDouble(span);
            double east = slot == 0 ? span : random.nextDouble(span);
            table.add(new Sensor("s" + slot, "river-gauge", "g", 48 + north, 1.4 * east, "", 0, 30, false), 1);
            forecaster.add(slot);
        }
        table.publish();
        push(forecaster, gauges, inTown > 0 ? inTown : gauges / 2, random);
        return forecaster;
    }

    /** The gauges push in turn until {@link #END}, and the last few pushes show a flood. */
    private static void push(Forecaster forecaster, int gauges, int flooded, SplittableRandom random) {
        int firstFlooded = ROUNDS * gauges - flooded;
        for (int push = 0; push < ROUNDS * gauges; push++) {
            double level = random.nextGaussian(push < firstFlooded ? 1 : 2, 0.01);
            forecaster.learn(push % gauges, level, Town.START + 10 * MINUTE * push / gauges);
        }
    }
}
