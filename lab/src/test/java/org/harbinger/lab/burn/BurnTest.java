package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BurnTest {
    /** The first seed to fail for each cause in journal/simulation.md. */
    @ParameterizedTest
    @ValueSource(longs = {3, 6, 50, 161, 193})
    void seedsThatOnceFailedPass(long seed) {
        assertThat(Burn.run(seed, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedRepeatsExactlyThroughAllItsFaults() {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();

        Burn.Result first = Burn.run(35, firstTrace::add);
        Burn.Result second = Burn.run(35, secondTrace::add);

        assertThat(first.failures()).isEmpty();
        assertThat(first.faults()).isGreaterThan(20);
        assertThat(secondTrace).isEqualTo(firstTrace);
        assertThat(second.fingerprint()).isEqualTo(first.fingerprint());
    }
}
