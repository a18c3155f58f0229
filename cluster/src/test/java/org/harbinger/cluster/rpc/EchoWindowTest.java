package org.harbinger.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A window and its queue in front of a model network: one endless queue that carries 2,000 replies a second. */
@Tag("fast")
class EchoWindowTest {
    private static final long MILLI = 1_000_000;
    private static final int REPLY_BYTES = 25_000;
    private static final long REPLY_NANOS = MILLI / 2;

    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.observer().loops().getFirst();
    private final EchoWindow window = new EchoWindow(simulation.observer().clock(), this::echo);
    private final FairQueue queue = new FairQueue(loop, simulation.observer().clock(), window, new ByteBudget(0));

    private long roundTripNanos = MILLI;
    private boolean cutOff;
    private long idleAtNanos;
    private int served;
    private int refused;
    private long longestQueueNanos;
    private long longestWaitNanos;

    @Test
    void atThreeTimesCapacityItKeepsTheNetworkFullAndItsQueueShortAndRecoversAtOnce() {
        offer(1, 2);
        offer(6, 6);
        offer(6, 10);
        assertThat(served).isBetween(19_000, 20_500);
        assertThat(longestQueueNanos).isLessThan(100 * MILLI);
        assertThat(longestWaitNanos).isLessThan(60 * MILLI);
        offer(1, 1);
        offer(1, 2);
        assertThat(longestWaitNanos).isZero();
    }

    @Test
    void aLullDoesNotMakeAnOverloadABurstAgain() {
        offer(1, 2);
        offer(6, 10);
        offer(1, 2);
        offer(6, 2);
        assertThat(longestWaitNanos).isLessThan(60 * MILLI);
    }

    @Test
    void aBurstWaitsItsTurnOutsideTheNetwork() {
        offer(1, 2);
        offer(5, 1);
        assertThat(refused).isZero();
        offer(1, 4);
        assertThat(refused).isZero();
        assertThat(longestWaitNanos).isGreaterThan(500 * MILLI);
        assertThat(longestQueueNanos).isLessThan(100 * MILLI);
    }

    /** Each herd is 5,000 requests in 2 s, on top of the steady 1,000 a second. */
    @Test
    void herdsThatTheNetworkCanCarryBetweenThemAreAllServed() {
        offer(1, 2);
        for (int herd = 0; herd < 10; herd++) {
            offer(3, 1);
            assertThat(refused).isZero();
            offer(4, 1);
            assertThat(refused).isZero();
            offer(1, 9);
            assertThat(refused).isZero();
        }
    }

    @Test
    void aLineThatNeitherGrowsNorShrinksIsAnOverload() {
        offer(1, 2);
        offer(4, 1);
        offer(2, 8);
        offer(2, 2);
        assertThat(longestWaitNanos).isLessThan(60 * MILLI);
    }

    @Test
    void distantServersAreNoCongestion() {
        roundTripNanos = 90 * MILLI;
        offer(1, 10);
        assertThat(served).isEqualTo(10_000);
        assertThat(longestWaitNanos).isZero();
    }

    @Test
    void aServerThatIsCutOffGoesOnAnswering() {
        offer(1, 2);
        cutOff = true;
        offer(1, 2);
        assertThat(refused).isZero();
        offer(1, 5);
        assertThat(longestWaitNanos).isZero();
    }

    /** Starts the figures afresh. */
    private void offer(int perMilli, int seconds) {
        served = 0;
        refused = 0;
        longestQueueNanos = 0;
        longestWaitNanos = 0;
        Cancellable arrivals = loop.repeat(MILLI, () -> {
            if (!cutOff) {
                window.heard();
            }
            for (int i = 0; i < perMilli; i++) {
                arrive(simulation.nowNanos());
            }
        });
        simulation.runFor(Duration.ofSeconds(seconds).plusNanos(MILLI / 2));
        arrivals.cancel();
    }

    private void arrive(long atNanos) {
        FairQueue.Job job = queue.admit("app", false);
        if (job == null) {
            refused++;
            return;
        }
        job.queue(new FairQueue.Step() {
            @Override
            public void run() {
                served++;
                window.count(REPLY_BYTES);
                longestQueueNanos = Math.max(longestQueueNanos, queueNanos());
                idleAtNanos = simulation.nowNanos() + queueNanos() + REPLY_NANOS;
                end();
            }

            @Override
            public void drop() {
                refused++;
                end();
            }

            private void end() {
                longestWaitNanos = Math.max(longestWaitNanos, simulation.nowNanos() - atNanos);
                job.close();
            }
        });
    }

    private long queueNanos() {
        return Math.max(0, idleAtNanos - simulation.nowNanos());
    }

    private CompletableFuture<Boolean> echo() {
        CompletableFuture<Boolean> back = new CompletableFuture<>();
        if (!cutOff) {
            loop.schedule(queueNanos() + roundTripNanos, () -> back.complete(true));
        }
        return back;
    }
}
