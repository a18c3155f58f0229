package org.harbinger.core.forecast.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Town;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class PackingTest {
    @Test
    void twoStatesPackedAfterEveryReadingStayCloseToOnesNeverPacked() {
        SplittableRandom random = new SplittableRandom(1);
        SensorModel exact = new SensorModel(Kind.PARKING_BAY);
        SensorModel packed = SensorModel.decode(exact.kind, exact.encode());
        assertThat(packed.track.isEmpty()).isTrue();
        for (long millis = 0; millis < 3 * Town.DAY; millis += random.nextLong(6_000, 600_000)) {
            double value = random.nextInt(4) == 0 ? 1 - exact.track.value : exact.track.value;
            exact.observe(value, millis);
            packed.observe(value, millis);
            packed.read(packed.encode());
            assertThat(packed.track.lastMillis).isEqualTo(millis);
            assertThat(packed.track.value).isEqualTo(value);
            assertThat(packed.track.anchorValue).isEqualTo(exact.track.anchorValue);
            assertThat(packed.track.steps).containsExactly(exact.track.steps);
            assertThat(packed.track.aboveMean).containsExactly(exact.track.aboveMean, within(1e-3f));
        }
    }
}
