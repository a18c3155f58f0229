package org.harbinger.gateway.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.SetClock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class OwnReadsFirstTest {
    private static final PushedReading VALUE = PushedReading.of("air", 5, SetClock.START_MILLIS);

    private final SetClock clock = new SetClock();
    private final List<PushedReading> pushed = new ArrayList<>();
    private final Queue<Runnable> paused = new ArrayDeque<>();
    private final OwnReadsFirst siblings = new OwnReadsFirst(pushed::add, clock, paused::add);

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void aValueWaitsForItsSensorsOwnReadAndGoesOnlyIfThatFails(boolean answered, int pushes) {
        siblings.offer(VALUE, 0);
        siblings.reading("air");
        pass(3_000);
        siblings.read("air", answered);
        pass(1_000);

        assertThat(pushed).hasSize(pushes);
        assertThat(paused).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "100, 1"})
    void aValueThatWasAskedForAfterItsSensorsOwnAnswerGoes(long tookMillis, int pushes) {
        siblings.read("air", true);
        clock.advance(1_000);
        siblings.offer(VALUE, 1_000_000 * tookMillis);
        pass(250);

        assertThat(pushed).hasSize(pushes);
    }

    @Test
    void aProbeThatIsNeverSentHoldsNoValueForGood() {
        siblings.reading("air");
        siblings.offer(VALUE, 0);
        pass(21_000);

        assertThat(pushed).containsExactly(VALUE);
    }

    private void pass(long millis) {
        for (long passed = 0; passed < millis && !paused.isEmpty(); passed += 250) {
            clock.advance(250);
            paused.remove().run();
        }
    }
}
