package org.harbinger.index.calls;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterException;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One request's deadline. Until then, its steps are repeated whenever the cluster is not ready for them. Repeats run
 * in the background, one after another.
 */
public final class RetryDeadline {
    /** Outlasts a failover and a split together. */
    public static final long USUAL_NANOS = 30_000_000_000L;

    private static final long FIRST_PAUSE_NANOS = 10_000_000;
    private static final long LONGEST_PAUSE_NANOS = 500_000_000;

    private final Clock clock;
    private final Loop loop;
    private final Loop network;
    private final Executor background;
    private final long deadlineNanos;
    private final RequestArrival arrival;
    private boolean forCaller;
    private boolean forSharedStep;
    private volatile boolean cancelled;

    public RetryDeadline(Host host, long nanos) {
        this.clock = host.clock();
        this.loop = host.loops().getFirst();
        this.network = host.networkLoop();
        this.background = host.background();
        this.deadlineNanos = clock.monotonicNanos() + nanos;
        this.arrival = RequestArrival.current(clock);
    }

    /**
     * For a step that several callers' requests share. If a group has lost its majority, it fails with that {@link ClusterException},
     * for each request's own deadline to judge.
     */
    public static RetryDeadline ofSharedStep(Host host, long nanos) {
        RetryDeadline deadline = new RetryDeadline(host, nanos);
        deadline.forSharedStep = true;
        return deadline;
    }

    /** How the request reached this server. */
    public RequestArrival arrival() {
        return arrival;
    }

    /**
     * Runs a caller's {@code request} in the background. It does not wait for a group that has lost its majority, and
     * its other steps stop once it has failed or been cancelled.
     */
    public static <T> CompletableFuture<T> run(
            Host host, long nanos, Function<RetryDeadline, CompletableFuture<T>> request) {
        RetryDeadline deadline = new RetryDeadline(host, nanos);
        deadline.forCaller = true;
        CompletableFuture<T> result = Futures.done().thenComposeAsync(_ -> request.apply(deadline), host.background());
        result.whenComplete((_, failure) -> deadline.cancelled = failure != null);
        return result;
    }

    /**
     * Refuses a write that nobody is waiting for any more. Its sender may have repeated it elsewhere and written
     * again since, while this server was paused. Call it after the read on which the write is conditional: a write
     * that passes here cannot undo anything that came after that read.
     */
    public void requireStillWanted() {
        if (isOver()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the request was given up before it could be saved");
        }
    }

    private boolean isOver() {
        return cancelled || clock.monotonicNanos() - deadlineNanos >= 0;
    }

    /** The failure of a step that should simply be tried again. */
    public static ClusterException notYet(String why) {
        return new ClusterException(ClusterException.Reason.UNAVAILABLE, why);
    }

    /**
     * Repeats {@code step}, with growing pauses, while it fails with a {@link ClusterException} that may pass. At the
     * deadline it fails with an {@code UNAVAILABLE} {@link Refusal} that names the last cause.
     */
    public <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attempt(step, FIRST_PAUSE_NANOS, result, new AtomicReference<>());
        return result;
    }

    /**
     * Repeats {@code round} for the items that it leaves without a result, until each has one, as {@link #retry} does.
     *
     * @param why what it means for an item to be left
     */
    public <T, R> CompletableFuture<List<R>> untilAll(
            List<T> items, String why, Function<List<T>, CompletableFuture<List<Optional<R>>>> round) {
        List<Optional<R>> results = new ArrayList<>(Collections.nCopies(items.size(), Optional.empty()));
        return retry(() -> {
            int[] open = IntStream.range(0, items.size())
                    .filter(i -> results.get(i).isEmpty())
                    .toArray();
            return round.apply(Arrays.stream(open).mapToObj(items::get).toList())
                    .thenApply(found -> {
                        for (int i = 0; i < open.length; i++) {
                            results.set(open[i], found.get(i));
                        }
                        return results.stream()
                                .map(result -> result.orElseThrow(() -> notYet(why)))
                                .toList();
                    });
        });
    }

    /** The next try may end much later, on a server whose other threads get little CPU. */
    private void refuseAtDeadline(CompletableFuture<?> result, AtomicReference<@Nullable ClusterException> lastCause) {
        Cancellable timer = network.schedule(
                Math.max(0, deadlineNanos - clock.monotonicNanos()),
                () -> result.completeExceptionally(refusalFor(Objects.requireNonNull(lastCause.get()))));
        var _ = result.whenComplete((_, _) -> timer.cancel());
    }

    private static Refusal refusalFor(ClusterException cause) {
        return new Refusal(
                Refusal.Code.UNAVAILABLE, "the cluster cannot do this now (" + cause.getMessage() + "); see status");
    }

    private <T> void attempt(
            Supplier<CompletableFuture<T>> step,
            long pauseNanos,
            CompletableFuture<T> result,
            AtomicReference<@Nullable ClusterException> lastCause) {
        Futures.attempt(step).whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (!(Futures.cause(failure) instanceof ClusterException cause)
                    || cause.reason() == ClusterException.Reason.FAILED
                    || (forSharedStep && cause.reason() == ClusterException.Reason.NO_MAJORITY)) {
                result.completeExceptionally(Futures.cause(failure));
            } else if (isOver()
                    || cause.reason() == ClusterException.Reason.DISK_FULL
                    || (forCaller && cause.reason() == ClusterException.Reason.NO_MAJORITY)) {
                result.completeExceptionally(refusalFor(cause));
            } else {
                if (lastCause.getAndSet(cause) == null && forCaller) {
                    refuseAtDeadline(result, lastCause);
                }
                long nextPauseNanos = Math.min(pauseNanos * 3 / 2, LONGEST_PAUSE_NANOS);
                loop.schedule(
                        pauseNanos, () -> background.execute(() -> attempt(step, nextPauseNanos, result, lastCause)));
            }
        });
    }
}
