package org.harbinger.core.forecast.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import net.jqwik.api.constraints.FloatRange;
import net.jqwik.api.constraints.IntRange;
import org.harbinger.api.Kind;

@Tag("fast")
class CurveTest {
    private static Curve randomCurve(Kind kind, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Curve curve = new Curve(kind);
        curve.unit = 1.5f;
        for (int i = 0; i < curve.parameters.length; i++) {
            curve.parameters[i] = random.nextFloat(-1, 1);
        }
        return curve;
    }

    @Property(seed = "1", tries = 200)
    void whatIsLearntIsWhatIsServed(
            @ForAll long seed, @ForAll @IntRange(max = 8) int value, @ForAll @IntRange(max = 4_000_000) int ageMillis) {
        Curve curve = randomCurve(Kind.BIKE_DOCK, seed);
        float served = curve.atLeast(3, value, ageMillis) - curve.atLeast(3, value + 1, ageMillis);
        assertThat(curve.likelihood(3, value, ageMillis, new float[curve.parameters.length]))
                .isCloseTo(served, within(1e-4f));
    }

    @Property(seed = "2", tries = 100)
    void slopesAreThoseOfTheLogLoss(
            @ForAll long seed, @ForAll @IntRange(max = 2) int family, @ForAll @IntRange(max = 1) int value) {
        Curve curve = randomCurve(Kind.BUILT_IN.get(family), seed);
        float[] slopes = new float[curve.parameters.length];
        curve.likelihood(1, value, 300_000, slopes);
        for (int i = 0; i < slopes.length; i++) {
            curve.parameters[i] += 0.02f;
            double above = -Math.log(curve.likelihood(1, value, 300_000, slopes.clone()));
            curve.parameters[i] -= 0.04f;
            double below = -Math.log(curve.likelihood(1, value, 300_000, slopes.clone()));
            curve.parameters[i] += 0.02f;
            assertThat((double) slopes[i]).isCloseTo((above - below) / 0.04, within(0.005));
        }
    }

    @Property(seed = "3")
    void ourExpAndLogMatchTheLibrarys(@ForAll @FloatRange(min = -80, max = 80) float x) {
        assertThat((double) Maths.exp(x)).isCloseTo(Math.exp(x), withinPercentage(1e-3));
        assertThat(Maths.log((float) Math.exp(x))).isCloseTo(x, within(1e-5f));
    }
}
