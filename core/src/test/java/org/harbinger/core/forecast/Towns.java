package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.table.SensorTable;

/** Towns in a row from south to north, whose sensors have pushed calm readings every ten minutes for some hours. */
final class Towns {
    /** How far a storm moves a sensor: a metre of water, or twelve bikes. */
    final double storm;

    final Forecaster forecaster;
    long now = Town.START;

    private final Kind kind;
    private final SplittableRandom random;
    private final SensorTable table;
    private final int[] townOf;
    private final double[] calm;

    Towns(Kind kind, LearningRules rules, int seed, double apartKilometers, int... sizes) {
        this.kind = kind;
        random = new SplittableRandom(seed);
        storm = kind.family() == Family.COUNT ? 12 : 1;
        townOf = IntStream.range(0, sizes.length)
                .flatMap(town -> IntStream.range(0, sizes[town]).map(_ -> town))
                .toArray();
        calm = random.doubles(townOf.length, storm, 1.1 * storm).toArray();
        table = new SensorTable(townOf.length);
        forecaster = new Forecaster(kind, table);
        forecaster.learnBy(rules);
        for (int slot = 0; slot < townOf.length; slot++) {
            double lat = 48 + townOf[slot] * apartKilometers / 111 + random.nextDouble(0.03);
            table.add(new Sensor("s" + slot, kind.name(), "g", lat, 7 + random.nextDouble(0.03), "", 0, 30, false), 1);
            forecaster.add(slot);
        }
        table.publish();
        pushRounds(30, 0);
    }

    /** A replica that has only what a snapshot holds. */
    Forecaster restarted(LearningRules rules) {
        Forecaster copy = new Forecaster(kind, table.frozenCopy());
        copy.importShared(forecaster.exportShared());
        copy.learnBy(rules);
        for (int slot = townOf.length - 1; slot >= 0; slot--) {
            copy.add(slot);
            copy.importModel(slot, forecaster.exportModel(slot));
        }
        copy.finishImport();
        return copy;
    }

    int[] slotsOf(int town) {
        return IntStream.range(0, townOf.length)
                .filter(slot -> townOf[slot] == town)
                .toArray();
    }

    /** All push, so many storms above calm, for some rounds. It ends two minutes after the last. */
    void pushRounds(int rounds, double storms) {
        for (int round = 0; round < rounds; round++) {
            now += 8 * MINUTE;
            push(IntStream.range(0, townOf.length).toArray(), storms);
            now += 2 * MINUTE;
        }
    }

    void push(int[] slots, double storms) {
        for (int slot : slots) {
            double value = random.nextGaussian(level(slot, storms), storm / 100);
            forecaster.learn(slot, kind.family() == Family.COUNT ? Math.rint(value) : value, now, now);
        }
    }

    private double level(int slot, double storms) {
        return calm[slot] + storms * storm;
    }

    /** The chance that a sensor is at least so many storms above calm. */
    double chanceAbove(int slot, double storms) {
        return forecaster.probability(slot, Range.atLeast(level(slot, storms)), now);
    }

    /** In storms above calm. */
    double expected(int slot) {
        Estimate estimate = Objects.requireNonNull(forecaster.estimate(slot, ForecastTime.now(now)));
        return (estimate.expected() - calm[slot]) / storm;
    }
}
