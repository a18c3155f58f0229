package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class SampleClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private volatile long wallMillis = START_MILLIS;

    /** A gain may be a suspend, and counts, unless it only undoes a step back. */
    @ParameterizedTest
    @CsvSource({"600, -60, 600", "-60, 30, 30", "-60, 100, 100", "-60, 60, 0"})
    void itKeepsEveryGainAndNoStepBack(long firstSeconds, long secondSeconds, long aheadSeconds) {
        EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
        Clock system = new Clock() {
            @Override
            public long monotonicNanos() {
                return 0;
            }

            @Override
            public long wallMillis() {
                return wallMillis;
            }
        };
        try (SampleClock clock = new SampleClock(system, loops)) {
            step(firstSeconds);
            clock.wallMillis();
            step(secondSeconds);

            assertThat(clock.wallMillis() - START_MILLIS).isEqualTo(aheadSeconds * 1_000);
        } finally {
            loops.shutdownGracefully();
        }
    }

    private synchronized void step(long seconds) {
        wallMillis += seconds * 1_000;
    }
}
