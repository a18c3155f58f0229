package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a quantity that is measured in hundredths, such as ozone in parts per million, a twentieth is no rounding. */
class RoundedCopiesTest {
    @ParameterizedTest
    @CsvSource({"0, 0.04, DISPUTED", "0.1, 0.06, DISPUTED", "0.07, 0.1, DISPUTED", "0.0712, 0.071, ALIKE"})
    void smallValuesThatDifferMuchAreTwoSamples(double pushed, double stored, ReadingOrder.Order order) {
        OneDock dock = new OneDock();
        long atMillis = dock.nowMillis;
        TimeInterval when = TimeInterval.at(atMillis);
        ReadingOrder.admit(dock.state, dock.slot(), new Observation(Source.PUSHED, pushed, when, atMillis, atMillis));

        assertThat(ReadingOrder.admit(
                        dock.state, dock.slot(), new Observation(Source.STORED, stored, when, atMillis, atMillis)))
                .isEqualTo(order);
    }
}
