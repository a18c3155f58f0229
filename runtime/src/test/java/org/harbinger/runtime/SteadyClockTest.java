package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class SteadyClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private long elapsedMillis;
    private long wallErrorMillis;
    private final SteadyClock steady = new SteadyClock(new Clock() {
        @Override
        public long monotonicNanos() {
            return elapsedMillis * 1_000_000 - 5;
        }

        @Override
        public long wallMillis() {
            return START_MILLIS + elapsedMillis + wallErrorMillis;
        }
    });

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void aJumpOfAnHourMovesItByAMillisecondASecond(long jumpMillis) {
        wallErrorMillis = jumpMillis;

        assertThat(errorAfter(60_000)).isBetween(-60L, 60L);
    }

    @Test
    void aLastingCorrectionIsAdopted() {
        wallErrorMillis = -200;

        assertThat(errorAfter(300_000)).isBetween(-201L, -199L);
    }

    @Test
    void aClockThatIsSetAfterTheStartIsAdoptedInAQuarterOfAnHour() {
        wallErrorMillis = 86_400_000;

        assertThat(errorAfter(14 * 60_000)).isLessThan(1_000);
        assertThat(errorAfter(16 * 60_000)).isEqualTo(wallErrorMillis);
    }

    private long errorAfter(long millis) {
        long last = steady.wallMillis();
        for (; elapsedMillis < millis; elapsedMillis += 10) {
            assertThat(steady.wallMillis()).isGreaterThanOrEqualTo(last);
            last = steady.wallMillis();
        }
        return steady.wallMillis() - (START_MILLIS + elapsedMillis);
    }
}
