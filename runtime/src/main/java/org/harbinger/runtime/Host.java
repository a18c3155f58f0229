package org.harbinger.runtime;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything a process may use of the world outside it. Code that uses nothing else runs unchanged on real machines and
 * in a simulation. Any thread may call any method.
 */
public interface Host {
    Clock clock();

    /** Empty where the system does not tell. */
    default Optional<Uptime> uptime() {
        return Optional.empty();
    }

    default CpuTimes cpuTimes() {
        return CpuTimes.NONE;
    }

    /** For this long, uses as much idle CPU as brings the process up to {@code cores}, so that a limit below that shows in {@link #cpuTimes}. */
    default void exercise(double cores, long nanos) {}

    /** The event loops that own the process's state: at least one, and always the same. */
    List<Loop> loops();

    /** The loops for queries, which a real server keeps apart so that neither kind of work waits for the other. */
    default List<Loop> queryLoops() {
        return loops();
    }

    /** The loop for tiny tasks that only send and receive frames. Most connections are on it, and nothing slow is. */
    default Loop networkLoop() {
        return loops().getFirst();
    }

    /** Runs long work that touches no file, in no set order. An exception that escapes a task halts the process. */
    Executor background();

    /**
     * Like {@link #background}, for work that reads or writes files. A disk that hangs blocks these threads for good, so give a
     * deadline to whatever waits for them, and queue no task again before its last run has ended.
     */
    default Executor fileWork() {
        return background();
    }

    /** Like {@link #background}, for work that a query waits for. It has the priority of the query loops, so a busy machine does not starve it. */
    default Executor longQueries() {
        return background();
    }

    /**
     * Like {@link #fileWork}, for brief writes to the disk, which then wait behind no long work. A sync that one of
     * them begins may block it, and so need no other thread.
     */
    default Executor diskWriter() {
        return background();
    }

    /** The most that the process's heap may hold. */
    long heapBytes();

    /** A new generator, for use by one thread at a time. */
    RandomGenerator newRandom();

    Network network();

    Disk disk();

    /** Ends the process at once, as a crash would, because carrying on could give a wrong answer. Does not return. */
    void halt(String why, Throwable cause);
}
