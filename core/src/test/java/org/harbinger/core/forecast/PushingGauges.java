package org.harbinger.core.forecast;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;

/** Gauges that each push once a period, at a time of their own, while the water rises alike at all of them. */
final class PushingGauges {
    record Push(int slot, double value, long millis) {}

    final Town town;

    private final SplittableRandom random;
    private final double[] calm;
    private final LongToDoubleFunction riseAt;

    PushingGauges(Kind kind, int size, SplittableRandom random, LongToDoubleFunction riseAt) {
        this.random = random;
        this.riseAt = riseAt;
        town = new Town(kind, size);
        calm = random.doubles(size, 1, 1.3).toArray();
    }

    /** A rise at a steady pace, and no change before or after it. */
    static LongToDoubleFunction rise(long fromMillis, long lengthMillis, double height) {
        return millis -> height * Math.clamp((double) (millis - fromMillis) / lengthMillis, 0, 1);
    }

    /** All pushes from {@link Town#START} on, in order of time. */
    List<Push> pushes(long periodMillis, double noise, long untilMillis) {
        List<Push> pushes = new ArrayList<>();
        for (int slot = 0; slot < town.size; slot++) {
            for (long at = Town.START + random.nextLong(periodMillis); at < untilMillis; at += periodMillis) {
                pushes.add(new Push(slot, level(slot, at) + noise * random.nextGaussian(), at));
            }
        }
        pushes.sort(Comparator.comparingLong(Push::millis));
        return pushes;
    }

    void deliver(Push push) {
        town.now = push.millis;
        town.forecaster.learn(push.slot, push.value, push.millis);
    }

    /** Delivers a push now, whenever it was taken. */
    void deliverLate(Push push) {
        town.forecaster.learn(push.slot, push.value, push.millis, town.now);
    }

    double level(int slot, long millis) {
        return calm[slot] + riseAt.applyAsDouble(millis);
    }

    /** Each gauge's stated chance of being within a margin of its true level now. */
    double[] chancesOfTruth(double margin) {
        return IntStream.range(0, town.size)
                .mapToDouble(slot -> {
                    double level = level(slot, town.now);
                    return town.forecaster.probability(slot, new Range(level - margin, level + margin), town.now);
                })
                .toArray();
    }
}
