package org.harbinger.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class ProbabilitiesTest {
    /** Tries the floats around every shown value, against a threshold on that value and against ones with more places. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 1e-12, -1e-12, 0.00005, -0.00005})
    void aLabelAgreesWithTheProbabilityAsItIsShown(double offset) {
        for (int step = 1; step < 10_000; step++) {
            double threshold = step / 1e4 + offset;
            Query query = Query.of("k", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE)
                    .withThresholds(threshold, threshold);
            for (int floats = -8; floats <= 8; floats++) {
                float probability = Float.intBitsToFloat(Float.floatToIntBits((float) threshold) + floats);
                double shown = Probabilities.tenThousandths(probability) / 1e4;
                assertThat(query.labelFor(probability))
                        .isEqualTo(shown >= threshold ? Label.PREDICTED_MATCH : Label.REJECTED);
            }
            assertThat(Probabilities.tenThousandths(step / 1e4f)).isEqualTo(step);
        }
    }
}
