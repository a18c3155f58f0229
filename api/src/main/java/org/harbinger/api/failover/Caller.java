package org.harbinger.api.failover;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What one thread's {@link Call}s and {@link Link}s share: a budget, and one tick as their only timer. Not thread-safe. */
public final class Caller {
    private static final long TICK_NANOS = 5_000_000;

    /** Runs a task later, on the caller's thread. */
    public interface Timer {
        void schedule(long delayNanos, Runnable task);
    }

    private final LongSupplier monotonicNanos;
    private final Timer timer;
    private final RandomGenerator random;
    private final RetryBudget budget = new RetryBudget();
    private final Set<Call<?, ?>> calls = new LinkedHashSet<>();
    /** The links that are down, or are waiting for a sign of life. */
    private final Set<Link> doubted = new LinkedHashSet<>();

    private boolean ticking;
    private long tickDueNanos;

    public Caller(LongSupplier monotonicNanos, Timer timer, RandomGenerator random) {
        this.monotonicNanos = monotonicNanos;
        this.timer = timer;
        this.random = random;
    }

    public long nowNanos() {
        return monotonicNanos.getAsLong();
    }

    public RandomGenerator random() {
        return random;
    }

    public int callsUnderWay() {
        return calls.size();
    }

    /** A copy. */
    public List<Call<?, ?>> calls() {
        return new ArrayList<>(calls);
    }

    RetryBudget budget() {
        return budget;
    }

    void began(Call<?, ?> call, long nowNanos) {
        calls.add(call);
        budget.earn(nowNanos);
        tickLater();
    }

    /** False if it had ended already. */
    boolean ended(Call<?, ?> call) {
        return calls.remove(call);
    }

    void doubt(Link link) {
        doubted.add(link);
    }

    private void tickLater() {
        if (!ticking) {
            ticking = true;
            tickDueNanos = nowNanos() + TICK_NANOS;
            timer.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long nowNanos = nowNanos();
        // A late tick means that this thread was busy or stopped, and so has not read what came since it was due.
        long listenedNanos = nowNanos - Math.max(0, nowNanos - tickDueNanos);
        for (Link link : new ArrayList<>(doubted)) {
            if (!link.tick(nowNanos, listenedNanos)) {
                doubted.remove(link);
            }
        }
        calls().forEach(call -> call.tick(nowNanos));
        if (!calls.isEmpty() || doubted.stream().anyMatch(link -> !link.isDown())) {
            tickLater();
        }
    }
}
