package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard's first readings settle its scale, and here they are a storm's. */
@Tag("fast")
class YoungShardStormTest {
    private static final int MONITORS = 150;

    @Test
    void noReadingMakesTheShardForgetWhatTheOthersHaveShown() {
        List<String> forgotten = new ArrayList<>();
        Town town = new Town(Kind.AIR_MONITOR, MONITORS);
        Random noise = new Random(1);
        double[] levels = noise.doubles(MONITORS, 16, 24).toArray();
        double[] drifts = new double[MONITORS];
        town.weather = (slot, _) -> {
            drifts[slot] = 0.98 * drifts[slot] + 0.018 * noise.nextGaussian();
            return levels[slot] + 20 * drifts[slot];
        };
        town.loadHistory(1);
        Forecaster loaded = town.forecaster;
        town.weather = (slot, _) -> 7.5 * levels[slot] * Math.exp(0.03 * noise.nextGaussian());
        long stormMillis = town.now + Town.MINUTE;

        for (int seed = 0; seed < 20; seed++) {
            town.now = stormMillis;
            town.forecaster = loaded;
            town.forecaster = town.restored();
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, MONITORS).boxed().toList());
            Collections.shuffle(order, new Random(seed));
            for (int read = 0; read < 100; read++) {
                town.now += 100;
                town.read(order.get(read % 50));
                if (read >= 20 && town.mark(Range.atLeast(75)).wrong() > 0.2) {
                    forgotten.add("seed " + seed + " after " + read);
                }
            }
        }

        assertThat(forgotten).isEmpty();
    }
}
