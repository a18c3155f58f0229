package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway whose clock was wrong from its start has only the servers to tell it so. */
@Tag("fast")
class ServersTimeTest implements Clock {
    private volatile long passedMillis;

    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final SampleClock clock = new SampleClock(this, loops);

    @AfterEach
    void close() {
        clock.close();
        loops.shutdownGracefully();
    }

    @ParameterizedTest
    @CsvSource({"60000, 60000", "1900, 0", "-60000, 0"})
    void samplesAreAgedByTheServersTimeOnlyIfThatIsClearlyLater(long serversAheadMillis, long aheadMillis) {
        clock.noteServersTime(wallMillis() + serversAheadMillis);
        passedMillis = 10_000;

        assertThat(clock.wallMillis() - wallMillis()).isEqualTo(aheadMillis);
    }

    @Test
    void aRequestThatWasHeldUpSetsNothingBack() {
        clock.noteServersTime(wallMillis() + 60_000);
        clock.noteServersTime(wallMillis() + 20_000);

        assertThat(clock.wallMillis() - wallMillis()).isEqualTo(60_000);
    }

    @Test
    void aServerThatHasBeenPutRightIsForgotten() {
        clock.noteServersTime(wallMillis() + 60_000);
        passedMillis = 20_000;
        clock.noteServersTime(wallMillis());
        passedMillis = 30_000;

        assertThat(clock.wallMillis()).isEqualTo(wallMillis());
    }

    @Override
    public long monotonicNanos() {
        return passedMillis * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return 1_800_000_000_000L + passedMillis;
    }
}
