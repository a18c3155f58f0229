package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.gateway.mqtt.BrokerQueue.State;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A made-up broker with a window and a queue gets bursts, while its subscriber stalls now and then. Each step is a tenth of a second. */
@Tag("fast")
class BrokerQueueTest {
    @ParameterizedTest
    @CsvSource({"1, false", "20, false", "50, true", "20000, false", "20000, true"})
    void noDropGoesUnnoticedAndCalmTrafficIsWhole(int window, boolean limitCountsUnacknowledged) {
        SplittableRandom random = new SplittableRandom(window);
        BrokerQueue seen = new BrokerQueue();
        int queued = 0;
        int open = 0;
        int stalledSteps = 0;
        boolean hasDropped = false;
        int drops = 0;
        int whole = 0;
        for (int step = 0; step < 200_000; step++) {
            stalledSteps = random.nextInt(5_000) == 0 ? random.nextInt(400) : Math.max(0, stalledSteps - 1);
            for (; stalledSteps == 0 && open > 0; open--) {
                seen.noteAcknowledged();
            }
            int published = random.nextInt(5_000) == 0
                    ? random.nextInt(25_000)
                    : random.nextInt(2 + window / 1_000) / (window == 1 ? 1 + step % 2 : 1);
            for (int left = published; left > 0 || (queued > 0 && open < window); ) {
                if (queued > 0 && open < window) {
                    queued--;
                    open++;
                    seen.received(true);
                } else {
                    left--;
                    boolean isFull = queued + (limitCountsUnacknowledged ? open : 0) >= BrokerQueue.LEAST_MESSAGES;
                    hasDropped |= isFull;
                    queued += isFull ? 0 : 1;
                }
            }
            State state = step % 10 == 0 ? seen.answered(seen.acknowledged()) : State.MAY_HOLD_MORE;
            if (state == State.EMPTY) {
                assertThat(hasDropped || queued > 0).as("step %d", step).isFalse();
                whole++;
            } else if (state == State.EMPTY_AFTER_OVERFLOW) {
                drops += hasDropped ? 1 : 0;
                hasDropped = false;
            }
        }
        assertThat(drops).isPositive();
        assertThat(whole).isGreaterThan(5_000);
    }
}
