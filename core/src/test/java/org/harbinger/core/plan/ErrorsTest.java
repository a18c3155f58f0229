package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorsTest {
    private static final int DRAWS = 100_000;

    @ParameterizedTest
    @CsvSource({"0.002, 0.02", "0.05, 0.5", "0.1, 1", "7, 1"})
    void smallStakesAreSeldomAuditedAndKeepTheirExpectedValue(float stakes, double auditedShare) {
        double[] factors = IntStream.range(0, DRAWS)
                .mapToDouble(draw -> Errors.rouletteFactor(stakes, (float) draw / DRAWS))
                .filter(factor -> factor > 0)
                .toArray();

        assertThat((double) factors.length / DRAWS).isCloseTo(auditedShare, within(0.001));
        assertThat(Arrays.stream(factors).sum() / DRAWS).isCloseTo(1, within(0.001));
    }
}
