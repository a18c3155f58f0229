package org.harbinger.core.forecast.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.START;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SpikinessTest {
    private static final int ROWS = 1000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aJumpEachDayIsRememberedThroughTheStillHoursAfterIt() {
        float[] even = inputs(fitAndLearn(_ -> 0.001 * random.nextGaussian()));
        float[] jumpy = inputs(fitAndLearn(row -> row % 144 == 1 ? 0.1 : 0.001 * random.nextGaussian()));
        assertThat(jumpy[0]).isGreaterThan(even[0] + 1);
    }

    /** Also checks that readings teach what a history of them does. */
    private static Profile fitAndLearn(IntToDoubleFunction changes) {
        long[] times = LongStream.range(0, ROWS)
                .map(row -> START + row * Profile.STEP_MILLIS)
                .toArray();
        double[] values = new double[ROWS];
        SensorModel learnt = new SensorModel(Kind.RIVER_GAUGE);
        for (int row = 0; row < ROWS; row++) {
            values[row] = row == 0 ? 0 : values[row - 1] + (float) changes.applyAsDouble(row);
            learnt.learn(values[row], times[row], Rhythm.NONE);
            learnt.read(learnt.encode());
        }
        Profile fitted = new Profile(Kind.RIVER_GAUGE);
        long endMillis = times[ROWS - 1] + 1;
        fitted.fit(History.ofSamples(times, values), Rhythm.NONE, START, endMillis, endMillis);
        assertThat(inputs(learnt.profile)).containsExactly(inputs(fitted), within(0.01f));
        return fitted;
    }

    private static float[] inputs(Profile profile) {
        FloatArrayList inputs = new FloatArrayList();
        profile.spikiness.describe(profile.speed(), profile.speed(), inputs::add);
        return inputs.toFloatArray();
    }
}
