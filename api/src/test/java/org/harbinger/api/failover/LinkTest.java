package org.harbinger.api.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class LinkTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final long nowNanos = System.nanoTime();
    private final Link link = new Link(new Caller(() -> nowNanos, (delay, task) -> {}, new Random(1)), SECOND_NANOS) {
        @Override
        protected Runnable ping() {
            return () -> {};
        }
    };

    @Test
    void aServerThatComesBackGetsItsShareByDegrees() {
        link.setDown(true, nowNanos);
        link.setDown(false, nowNanos + 5 * SECOND_NANOS);

        assertThat(timesPreferred(link, nowNanos + 5 * SECOND_NANOS)).isZero();
        assertThat(timesPreferred(link, nowNanos + 15 * SECOND_NANOS)).isBetween(350L, 650L);
        assertThat(timesPreferred(link, nowNanos + 25 * SECOND_NANOS)).isEqualTo(1_000);
    }

    @Test
    void aBriefSilenceDoesNotCutTheRampShort() {
        link.setDown(true, nowNanos);
        link.setDown(false, nowNanos + 5 * SECOND_NANOS);
        link.setDown(true, nowNanos + 6 * SECOND_NANOS);
        link.setDown(false, nowNanos + 6 * SECOND_NANOS + 1);

        assertThat(timesPreferred(link, nowNanos + 8 * SECOND_NANOS)).isLessThan(200);
    }

    @Test
    void aLinkWithLongPatienceStillFindsASilentServerDown() {
        Link patient = new Link(new Caller(() -> nowNanos, (delay, task) -> {}, new Random(1)), 5 * SECOND_NANOS) {
            @Override
            protected Runnable ping() {
                return () -> {};
            }
        };
        for (long nanos = nowNanos; nanos < nowNanos + 6 * SECOND_NANOS; nanos += SECOND_NANOS / 10) {
            patient.expectLife(nowNanos, 0, nanos);
            patient.tick(nanos, nanos);
        }

        assertThat(patient.isDown()).isTrue();
    }

    private static long timesPreferred(Link link, long nowNanos) {
        return IntStream.range(0, 1_000)
                .filter(trial -> link.isPreferred(nowNanos))
                .count();
    }
}
