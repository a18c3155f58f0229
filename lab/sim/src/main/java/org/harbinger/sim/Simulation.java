package org.harbinger.sim;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.jspecify.annotations.Nullable;

/**
 * A world of machines on a virtual clock. One thread runs every task of every process, each in an instant, and the
 * seed decides all that is left to chance: the same seed and the same calls give the same run.
 *
 * <p>Nothing here is thread-safe, but simulations share no state, so each thread may run its own.
 */
public final class Simulation {
    private static final Instant DEFAULT_START = Instant.parse("2027-01-05T08:00:00Z");
    private static final long MAX_EVENTS_IN_AN_INSTANT = 100_000_000;

    private final long seed;
    private final long startMillis;
    private final SplittableRandom random;
    private final SimNetwork network;
    private final SimHost observer;
    private final ArrayDeque<PendingTask> due = new ArrayDeque<>();
    private final EventHeap future = new EventHeap();

    private Consumer<Halt> onHalt = halt -> {
        throw halt;
    };
    private @Nullable SimLoop running;
    private @Nullable Halt unreportedHalt;
    private long nowNanos;
    private long events;
    private long eventsBeforeThisInstant;
    private int machines;

    public Simulation(long seed) {
        this(seed, DEFAULT_START.toEpochMilli());
    }

    /** A world whose true time starts at {@code startMillis} since 1970. */
    public Simulation(long seed, long startMillis) {
        this.seed = seed;
        this.startMillis = startMillis;
        this.random = new SplittableRandom(seed);
        this.network = new SimNetwork(this, random.split());
        this.observer = new SimHost(addMachine("observer", Role.SERVER, 1), 0);
    }

    /** Adds a machine with an empty disk and no process. Each process on it gets {@code loops} event loops. */
    public Machine addMachine(String name, Role role, int loops) {
        return new Machine(this, machines++, name, role, loops, random.split());
    }

    /** A host for tests and load, which no fault touches. Its clocks tell the true time. */
    public Host observer() {
        return observer;
    }

    public SimNetwork network() {
        return network;
    }

    public RandomGenerator newRandom() {
        return random.split();
    }

    /** True nanoseconds since the start. */
    public long nowNanos() {
        return nowNanos;
    }

    /** True milliseconds since 1970. */
    public long nowMillis() {
        return startMillis + nowNanos / 1_000_000;
    }

    /** How many tasks have run. */
    public long events() {
        return events;
    }

    /** A hash of the run so far: its length, and the time and bytes of every frame sent. */
    public long fingerprint() {
        return network.fingerprint() * 31 + events;
    }

    /** Says what to do after a process has halted itself or let an exception escape. By default the run throws. */
    public void onHalt(Consumer<Halt> handler) {
        onHalt = handler;
    }

    /** Runs {@code task} on the observer after {@code delay}. */
    public Cancellable after(Duration delay, Runnable task) {
        return observer.loops().getFirst().schedule(delay.toNanos(), task);
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs until {@code done}, which is asked before each task, or for {@code limit}. Returns whether it is done. */
    public boolean runUntil(BooleanSupplier done, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        reportHalt();
        while (!done.getAsBoolean()) {
            if (due.isEmpty() && !advance(endNanos)) {
                return done.getAsBoolean();
            }
            run(due.removeFirst());
        }
        return true;
    }

    /** Runs until {@code result} completes and joins it. Throws if that takes more than {@code limit}. */
    public <T> T await(CompletableFuture<T> result, Duration limit) {
        if (!runUntil(result::isDone, limit)) {
            throw new IllegalStateException("no result within " + limit + " (" + this + ")");
        }
        return result.join();
    }

    @Override
    public String toString() {
        return "seed " + seed + " at " + Duration.ofNanos(nowNanos);
    }

    /** Moves the clock to the next events and makes them due, or to {@code endNanos} if that comes first. */
    private boolean advance(long endNanos) {
        eventsBeforeThisInstant = events;
        if (future.nextNanos() > endNanos) {
            nowNanos = endNanos;
            return false;
        }
        nowNanos = future.nextNanos();
        do {
            due.addLast(future.remove());
        } while (future.nextNanos() == nowNanos);
        return true;
    }

    private void run(PendingTask event) {
        Runnable task = event.task;
        SimHost host = event.loop.host();
        if (task == null || !host.admit(event)) {
            return;
        }
        if (++events - eventsBeforeThisInstant > MAX_EVENTS_IN_AN_INSTANT) {
            throw new IllegalStateException(host + " spins without letting time pass (" + this + ")");
        }
        running = event.loop;
        try {
            task.run();
        } catch (RuntimeException | AssertionError failure) {
            if (host == observer) {
                throw failure;
            }
            host.fail("a task failed", failure);
        } catch (Halt halt) {
            // Only unwinds the task: the halt is already on record.
        } finally {
            running = null;
        }
        reportHalt();
    }

    private void reportHalt() {
        Halt halt = unreportedHalt;
        if (halt != null) {
            unreportedHalt = null;
            onHalt.accept(halt);
        }
    }

    void recordHalt(Halt halt) {
        unreportedHalt = halt;
    }

    void enqueue(long timeNanos, PendingTask event) {
        if (timeNanos <= nowNanos) {
            due.addLast(event);
        } else {
            future.add(timeNanos, event);
        }
    }

    /** Puts {@code overdue}, in its order, ahead of all other events. */
    void enqueueFirst(List<PendingTask> overdue) {
        overdue.reversed().forEach(due::addFirst);
    }

    /** The loop whose task runs. Another thread may see a value that is a moment old. */
    @Nullable
    SimLoop running() {
        return running;
    }

    boolean isRunning(SimLoop loop) {
        return running == loop;
    }
}
