package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.runtime.Clock;
import org.harbinger.server.StallWatch.Stall;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class StallWatchTest implements Clock {
    private static final long MILLI = 1_000_000;

    private long nanos;
    private long sleptMillis;
    private final StallWatch stalls = new StallWatch(this, 1_000 * MILLI);

    @Override
    public long monotonicNanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / MILLI + sleptMillis;
    }

    @Test
    void shouldSuspectWhatIsReadUntilTheBacklogIsGone() {
        run(500);
        assertThat(stalls.around(nanos)).isEmpty();

        nanos += 5_000 * MILLI;
        assertThat(stalls.around(nanos)).as("before the next tick").isPresent();
        run(900);
        assertThat(stalls.around(nanos).orElseThrow().waitBefore(nanos)).isEqualTo(5_900 * MILLI);
        run(200);
        assertThat(stalls.around(nanos)).isEmpty();
    }

    @Test
    void shouldAddUpStallsThatLeaveNoTimeToRead() {
        nanos += 600 * MILLI;
        run(25);
        nanos += 600 * MILLI;

        assertThat(stalls.around(nanos).map(Stall::lengthNanos)).contains(1_225 * MILLI);
    }

    @Test
    void shouldNoticeASuspendByTheWallClock() {
        run(100);
        sleptMillis += 60_000;

        assertThat(stalls.around(nanos).map(Stall::lengthNanos)).contains(60_000 * MILLI);
    }

    private void run(long millis) {
        for (long endNanos = nanos + millis * MILLI; nanos < endNanos; ) {
            nanos += StallWatch.TICK_NANOS;
            stalls.tick();
        }
    }
}
