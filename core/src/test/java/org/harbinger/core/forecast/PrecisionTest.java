package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.api.Precision;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class PrecisionTest {
    @Test
    void aDecimalComesBackFromAFloatAndIsOtherwiseLeftAlone() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            double written = random.nextInt(-999_999, 1_000_000) / Math.pow(10, random.nextInt(7));
            assertThat(Precision.asWritten((float) written)).isEqualTo(written);
            double exact = random.nextLong(-999_999_999_999L, 1_000_000_000_000L) / Math.pow(10, random.nextInt(13));
            assertThat(Precision.asWritten(exact)).isEqualTo(exact);
        }
        assertThat(Precision.asWritten(123_456.125)).isEqualTo(123_456.125);
        assertThat(Precision.asWritten(0x1p50)).isEqualTo(0x1p50);
        assertThat(Precision.asWritten(Double.NaN)).isNaN();
    }
}
