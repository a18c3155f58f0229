package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.stream.IntStream;
import org.harbinger.client.transport.HttpTransport;
import org.junit.jupiter.api.Test;

class ServerLinkTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void aServerThatComesBackGetsItsShareByDegrees() {
        ServerLink link =
                new ServerLink(URI.create("http://127.0.0.1:1"), new HttpTransport(true, null, 1), SECOND_NANOS);
        long nowNanos = System.nanoTime();
        link.setDown(true, nowNanos);
        link.setDown(false, nowNanos + 5 * SECOND_NANOS);

        assertThat(timesPreferred(link, nowNanos + 5 * SECOND_NANOS)).isZero();
        assertThat(timesPreferred(link, nowNanos + 15 * SECOND_NANOS)).isBetween(350L, 650L);
        assertThat(timesPreferred(link, nowNanos + 25 * SECOND_NANOS)).isEqualTo(1_000);
    }

    @Test
    void aBriefSilenceDoesNotCutTheRampShort() {
        ServerLink link =
                new ServerLink(URI.create("http://127.0.0.1:1"), new HttpTransport(true, null, 1), SECOND_NANOS);
        long nowNanos = System.nanoTime();
        link.setDown(true, nowNanos);
        link.setDown(false, nowNanos + 5 * SECOND_NANOS);
        link.setDown(true, nowNanos + 6 * SECOND_NANOS);
        link.setDown(false, nowNanos + 6 * SECOND_NANOS + 1);

        assertThat(timesPreferred(link, nowNanos + 8 * SECOND_NANOS)).isLessThan(200);
    }

    private static long timesPreferred(ServerLink link, long nowNanos) {
        return IntStream.range(0, 1_000).filter(_ -> link.isPreferred(nowNanos)).count();
    }
}
