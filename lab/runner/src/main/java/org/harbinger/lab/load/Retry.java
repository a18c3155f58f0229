package org.harbinger.lab.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Ticket;

/** Repeats an operator's call while the cluster is unavailable or its ticket is refused, as the operator would. */
public final class Retry {
    private static final long PAUSE_NANOS = 250_000_000L;

    private Retry() {}

    /** The result completes on the cluster's loop: with the first success, another failure, or when patience ends. */
    public static <T> CompletableFuture<T> untilDone(
            ClusterUnderTest cluster, Supplier<? extends CompletableFuture<? extends T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long deadlineNanos = cluster.clock().monotonicNanos() + cluster.timeoutNanos();
        cluster.loop().execute(() -> attempt(cluster, call, deadlineNanos, result));
        return result;
    }

    private static <T> void attempt(
            ClusterUnderTest cluster,
            Supplier<? extends CompletableFuture<? extends T>> call,
            long deadlineNanos,
            CompletableFuture<T> result) {
        call.get()
                .whenComplete((value, failure) -> cluster.loop().execute(() -> {
                    if (failure == null) {
                        result.complete(value);
                    } else if (isPassing(failure) && cluster.clock().monotonicNanos() - deadlineNanos < 0) {
                        cluster.loop().schedule(PAUSE_NANOS, () -> attempt(cluster, call, deadlineNanos, result));
                    } else {
                        result.completeExceptionally(failure);
                    }
                }));
    }

    private static boolean isPassing(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof Refusal refusal
                && (refusal.code() == Refusal.Code.UNAVAILABLE
                        || refusal.code() == Refusal.Code.OVER_QUOTA
                        || Ticket.HEADER.equals(refusal.parameter()));
    }
}
