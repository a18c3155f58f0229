package org.harbinger.index;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Which of a removal and a registration were acknowledged, when one was started shortly after the other. */
public record RemovalRace(boolean deleted, boolean saved) {
    /** Either has time to finish, or to pass the point of no return, with this many steps' start. */
    public static final int STEPS = 40;

    private static final long STEP_NANOS = 500_000;

    /** The removal has a start of {@code step} half-milliseconds. If that is negative, the registration has. */
    public static RemovalRace run(
            TestCluster cluster,
            int step,
            Supplier<CompletableFuture<?>> removal,
            Supplier<CompletableFuture<?>> registration) {
        CompletableFuture<Boolean> first = succeeds(step < 0 ? registration : removal);
        cluster.sim.runFor(Duration.ofNanos(Math.abs(step) * STEP_NANOS));
        CompletableFuture<Boolean> second = succeeds(step < 0 ? removal : registration);
        return new RemovalRace(cluster.await(step < 0 ? second : first), cluster.await(step < 0 ? first : second));
    }

    private static CompletableFuture<Boolean> succeeds(Supplier<CompletableFuture<?>> write) {
        return write.get().handle((_, failure) -> failure == null);
    }
}
