package org.harbinger.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.harbinger.lab.baseline.Baseline.Knob;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class TunerTest {
    private static final Knob PRICE = new Knob("price", 1e-7, 0.01, 1e4);

    private static Point point(double setting, double strain) {
        return new Point(setting, 1 / Math.sqrt(setting), 0, 0, 0, strain, strain <= 1);
    }

    @Property(tries = 300, seed = "1")
    void comesWithinTwoPercentOfTheFewestContacts(
            @ForAll @DoubleRange(min = -5, max = 2) double logEdge, @ForAll @DoubleRange(max = 0.85) double floor) {
        double edge = Math.pow(10, logEdge);
        TuningCurve curve = Tuner.tune(PRICE, price -> point(price, floor + (1 - floor) * Math.sqrt(price / edge)));

        assertThat(curve.best().passes()).isTrue();
        assertThat(curve.best().contacts()).isLessThan(1.02 / Math.sqrt(edge));
    }

    @Test
    void goesToTheEndOfTheKnobIfEverythingOrNothingPasses() {
        assertThat(Tuner.tune(PRICE, price -> point(price, 0.5)).best().setting())
                .isEqualTo(PRICE.most());

        Point closest = Tuner.tune(PRICE, price -> point(price, 2 + price)).best();
        assertThat(closest.passes()).isFalse();
        assertThat(closest.setting()).isEqualTo(PRICE.least());
    }
}
