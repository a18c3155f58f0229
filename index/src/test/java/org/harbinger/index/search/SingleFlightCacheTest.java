package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The work here takes a set time, and gives the moment at which it started. */
@Tag("fast")
class SingleFlightCacheTest {
    private static final long MILLI = 1_000_000;
    private static final long RENEWAL_NANOS = 400 * MILLI;
    private static final long LIFE_NANOS = 850 * MILLI;

    private record Call(long ageNanos, long waitedNanos) {}

    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.observer().loops().getFirst();
    private final Clock clock = simulation.observer().clock();
    private final SingleFlightCache<String, Long> shared =
            new SingleFlightCache<>(clock, RENEWAL_NANOS, LIFE_NANOS, 8 * SingleFlightCache.ENTRY_BYTES, _ -> 0);
    private final List<Call> calls = new ArrayList<>();
    private int started;

    @Test
    void workIsCalledOffOnlyWhenTheLastOfItsCallersHasLeft() {
        CompletableFuture<Long> work = new CompletableFuture<>();
        CompletableFuture<Long> first = shared.get("key", loop, () -> work);
        CompletableFuture<Long> second = shared.get("key", loop, CompletableFuture::new);

        first.cancel(false);
        simulation.runFor(Duration.ofMillis(1));
        assertThat(work).isNotDone();

        second.cancel(false);
        CompletableFuture<Long> later = shared.get("key", loop, () -> CompletableFuture.completedFuture(7L));
        simulation.runFor(Duration.ofMillis(1));
        assertThat(work).isCompletedExceptionally();
        assertThat(later).isCompletedWithValue(7L);
    }

    @Test
    void steadyCallersNeverWaitForSlowWork() {
        callAndPause(300, 350);
        calls.clear();
        for (int i = 0; i < 200; i++) {
            callAndPause(300, 50);
        }
        assertThat(calls).hasSize(200).allMatch(call -> call.waitedNanos < 10 * MILLI);
        assertThat(started).isBetween(20, 27);
    }

    @Test
    void quickWorkIsRenewedLateAndSteadyCallersStillNeverWait() {
        callAndPause(20, 50);
        calls.clear();
        for (int i = 0; i < 200; i++) {
            callAndPause(20, 50);
        }
        assertThat(calls).hasSize(200).allMatch(call -> call.waitedNanos < 10 * MILLI && call.ageNanos < LIFE_NANOS);
        assertThat(started).isBetween(13, 16);
    }

    @Test
    void nobodyGetsWorkThatHadOutlivedItsLife() {
        SplittableRandom random = new SplittableRandom(7);
        for (int i = 0; i < 2_000; i++) {
            callAndPause(random.nextInt(1_200), random.nextInt(random.nextBoolean() ? 100 : 1_200));
        }
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(calls).hasSize(2_000).allMatch(call -> call.ageNanos < LIFE_NANOS);
    }

    @Test
    void aFailureIsNotServedInPlaceOfNewWork() {
        loop.execute(() -> {
            var _ = shared.get("key", loop, () -> CompletableFuture.failedFuture(new IllegalStateException()));
        });
        simulation.runFor(Duration.ofMillis(500));
        callAndPause(100, 200);
        assertThat(calls).singleElement().matches(call -> call.waitedNanos >= 100 * MILLI);
    }

    @Test
    void largeResultsAreKeptOnlyUpToTheirBytes() {
        SingleFlightCache<Integer, Long> large =
                new SingleFlightCache<>(clock, RENEWAL_NANOS, LIFE_NANOS, 10 << 20, bytes -> bytes);
        loop.execute(() -> {
            for (int call = 0; call < 200; call++) {
                var _ = large.get(Math.min(call, 199 - call), loop, () -> {
                    started++;
                    return CompletableFuture.completedFuture(1L << 20);
                });
            }
        });
        simulation.runFor(Duration.ofMillis(10));

        assertThat(started).isBetween(190, 200);
    }

    private void callAndPause(long workMillis, long pauseMillis) {
        loop.execute(() -> {
            long askedNanos = clock.monotonicNanos();
            var _ = shared.get("key", loop, () -> {
                        started++;
                        return Futures.after(loop, workMillis * MILLI).thenApply(_ -> askedNanos);
                    })
                    .thenAccept(startedNanos ->
                            calls.add(new Call(askedNanos - startedNanos, clock.monotonicNanos() - askedNanos)));
        });
        simulation.runFor(Duration.ofMillis(pauseMillis));
    }
}
