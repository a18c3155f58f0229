package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A step that throws must fail its query. One that is left waiting holds its place on the server for ever. */
@Tag("fast")
class FailedStepTest {
    private final Loop inline = new Loop() {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean inLoop() {
            return true;
        }
    };

    @Test
    void aContinuationFailsItsResult() {
        CompletableFuture<String> result = new CompletableFuture<>();
        Futures.continueOn(inline, Futures.done(), result, (_, _) -> broken());
        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void sharedWorkFailsEveryoneWhoSharesItAndNobodyLater() {
        SingleFlightCache<String, String> shared =
                new SingleFlightCache<>(RealHost.CLOCK, Long.MAX_VALUE, Long.MAX_VALUE, 1 << 20, _ -> 0);
        CompletableFuture<String> work = new CompletableFuture<>();
        CompletableFuture<String> first = shared.get("key", inline, () -> work);
        CompletableFuture<String> second = shared.get("key", inline, CompletableFuture::new);
        work.completeExceptionally(new IllegalStateException("broken"));
        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();
        assertThat(shared.get("key", inline, FailedStepTest::broken)).isCompletedExceptionally();
        assertThat(shared.get("key", inline, () -> CompletableFuture.completedFuture("new")))
                .isCompletedWithValue("new");
    }

    private static <T> CompletableFuture<T> broken() {
        throw new IllegalStateException("broken");
    }
}
