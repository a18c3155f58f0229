package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A model of a loop that serves 2,500 requests a second: what it admits delays its next tick. */
class AdmissionTest {
    private static final long COST_NANOS = 400_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private record Outcome(long served, long refused, long worstTickNanos) {}

    private final Admission admission = new Admission(0);
    private long nowNanos;
    private long sinceLastTickNanos = Admission.TICK_NANOS;

    @Test
    void refusesNothingNearCapacityEvenAfterAPause() {
        assertThat(run(1500, 5).refused()).isZero();
        nowNanos += 3 * SECOND_NANOS;
        admission.tick(nowNanos);
        assertThat(run(2400, 10).refused()).isZero();
    }

    @Test
    void atThreeTimesCapacityKeepsItsThroughputAndAShortQueueAndRecoversAtOnce() {
        run(7500, 10);
        Outcome overloaded = run(7500, 20);
        assertThat(overloaded.served()).isGreaterThan(2450 * 20);
        assertThat(overloaded.worstTickNanos()).isLessThan(150_000_000);
        run(1500, 1);
        assertThat(run(1500, 5).refused()).isZero();
    }

    @Test
    void boundsTheRequestsUnderWay() {
        int entered = 0;
        for (int i = 0; i < 2 * Admission.MAX_UNDER_WAY; i++) {
            admission.tick(nowNanos += Admission.TICK_NANOS);
            entered += admission.tryEnter() ? 1 : 0;
        }
        assertThat(entered).isEqualTo(Admission.MAX_UNDER_WAY);
    }

    private Outcome run(int perSecond, int seconds) {
        long served = 0;
        long refused = 0;
        long worstTickNanos = 0;
        for (long endNanos = nowNanos + seconds * SECOND_NANOS; nowNanos < endNanos; ) {
            long arrived = sinceLastTickNanos * perSecond / SECOND_NANOS;
            long admitted = 0;
            for (; admitted < arrived && admission.tryEnter(); admitted++) {
                admission.leave();
            }
            served += admitted;
            refused += arrived - admitted;
            sinceLastTickNanos = Math.max(Admission.TICK_NANOS, admitted * COST_NANOS);
            worstTickNanos = Math.max(worstTickNanos, sinceLastTickNanos);
            admission.tick(nowNanos += sinceLastTickNanos);
        }
        return new Outcome(served, refused, worstTickNanos);
    }
}
