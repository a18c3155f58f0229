package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Jobs of many parts and steps, as wide searches are, on a model loop whose clock moves only as steps work or the loop idles. */
@Tag("fast")
class WideJobsTest implements Loop, Clock {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final ByteBudget budget = ByteBudget.ofHeap(600 << 20);
    private final List<Search> searches = new ArrayList<>();
    private long nowNanos = 1;
    private final FairQueue queue = new FairQueue(this, this, Uplink.ENDLESS, budget);

    /** What the parts that have begun keep in memory, until they end or are dropped. */
    private long liveBytes;

    private final class Search {
        final long sentNanos = nowNanos;
        final long workNanos;
        final FairQueue.Job job;
        int partsLeft;
        long tookNanos = -1;
        boolean answered;

        Search(String app, boolean large, int parts, int steps, long stepNanos) {
            this(queue.admit(app, large), parts, steps, stepNanos);
        }

        Search(FairQueue.Job job, int parts, int steps, long stepNanos) {
            this.job = job;
            workNanos = stepNanos * parts * steps;
            partsLeft = parts;
            searches.add(this);
            if (job == null) {
                tookNanos = 0;
                return;
            }
            for (int part = 0; part < parts; part++) {
                job.queue(new Part(steps, stepNanos));
            }
        }

        void end(boolean whole) {
            if (tookNanos < 0) {
                tookNanos = nowNanos - sentNanos;
                answered = whole;
                job.close();
            }
        }

        private final class Part implements FairQueue.Step {
            private final long stepNanos;
            private int stepsLeft;
            private long heldBytes;

            Part(int steps, long stepNanos) {
                this.stepsLeft = steps;
                this.stepNanos = stepNanos;
            }

            @Override
            public void run() {
                mostUnchargedBytes = Math.max(mostUnchargedBytes, liveBytes - budget.heldBytes());
                nowNanos += stepNanos;
                if (--stepsLeft == 0) {
                    liveBytes -= heldBytes;
                    job.release(heldBytes);
                    if (--partsLeft == 0) {
                        end(true);
                    }
                } else if (heldBytes > 0 || job.hold(partBytes)) {
                    liveBytes += partBytes - heldBytes;
                    heldBytes = partBytes;
                    job.queue(this);
                } else {
                    end(false);
                }
            }

            @Override
            public void drop() {
                liveBytes -= heldBytes;
                end(false);
            }
        }
    }

    private long mostUnchargedBytes;
    private long partBytes = 400_000;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyJobEndsOrIsRefusedInTimeAndHoldsOnlyWhatItIsCharged(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int mostParts = 1 << random.nextInt(6);
        int mostSteps = 2 << random.nextInt(4);
        long mostStepNanos = 50_000L << random.nextInt(7);
        int burst = 1 << random.nextInt(11);
        partBytes <<= random.nextInt(7);
        Supplier<Search> send = () -> {
            if (!searches.isEmpty() && random.nextInt(10) == 0) {
                searches.get(searches.size() - 1 - random.nextInt(Math.min(8, searches.size())))
                        .end(false);
            }
            return new Search(
                    "app" + random.nextInt(2),
                    random.nextInt(4) > 0,
                    1 + random.nextInt(mostParts),
                    1 + random.nextInt(mostSteps),
                    1 + random.nextLong(mostStepNanos));
        };
        for (int i = 0; i < burst; i++) {
            var _ = send.get();
        }
        run(10, 1 << random.nextInt(11), send);

        assertThat(mostUnchargedBytes).isZero();
        assertThat(liveBytes + budget.heldBytes()).isZero();
        // Beside the three other lines a job has a quarter of the loop, and its line's second takes a quarter of that.
        assertThat(searches)
                .allMatch(search -> search.tookNanos >= 0 && search.tookNanos < 4 * SECOND + 6 * search.workNanos)
                .anyMatch(search -> search.answered);
    }

    @Test
    void inAnOverloadOfWideJobsTheLoopAnswersAsManyAsItCanAndRefusesTheRestAtOnce() {
        run(30, 10, () -> new Search("map", true, 12, 6, 14 * MILLI));

        assertThat(searches).allMatch(search -> search.tookNanos < 4 * SECOND);
        assertThat(searches).filteredOn(search -> search.answered).hasSizeGreaterThan(25);
        assertThat(searches.subList(50, searches.size()))
                .allMatch(search -> search.tookNanos < (search.answered ? 2 * SECOND : 100 * MILLI));
    }

    @Test
    void anOverloadOfJobsThatAreEachTooSlowIsNotAnsweredLateAfterItsEnd() {
        run(3, 10, () -> new Search("map", true, 50, 6, 50 * MILLI));

        assertThat(searches).allMatch(search -> search.tookNanos < 8.5 * SECOND);
    }

    @Test
    void aHugeBurstIsRefusedLongBeforeItsJobsWouldHaveTimedOut() {
        IntStream.range(0, 500).forEach(_ -> new Search("map", true, 56, 6, 10 * MILLI));
        drain();

        assertThat(searches).filteredOn(search -> search.tookNanos < 2 * SECOND).hasSizeGreaterThan(490);
        assertThat(searches.getFirst().answered).isTrue();
    }

    @Test
    void aBurstThatFitsInTheTimeAllowedIsAnswered() {
        IntStream.range(0, 60).forEach(_ -> new Search("app", true, 12, 4, MILLI));
        drain();

        assertThat(searches).allMatch(search -> search.answered);
    }

    @Test
    void aVeryLongJobIsAnsweredAndDoesNotStopItsAppsOthers() {
        Search giant = new Search("app", true, 56, 6, 16 * MILLI);
        run(5, 2, () -> new Search("app", true, 4, 6, 2 * MILLI));

        assertThat(searches).allMatch(search -> search.answered);
        assertThat(searches).allMatch(search -> search.equals(giant) || search.tookNanos < SECOND / 2);
    }

    @Test
    void smallJobsThatProveLongDoNotHoldUpTheSameAppsOthers() {
        List<Search> quick = new ArrayList<>();
        run(10, 20, () -> {
            quick.add(new Search("app", false, 1, 1, MILLI / 10));
            return new Search("app", false, 12, 6, 2 * MILLI);
        });

        assertThat(quick).allMatch(search -> search.answered && search.tookNanos < 30 * MILLI);
    }

    @Test
    void aWatchTakesTurnsWithAnOverloadAndIsNeverShed() {
        List<Search> watches = new ArrayList<>();
        run(10, 20, () -> {
            if (searches.size() % 10 == 0) {
                watches.add(new Search(queue.readmit("app"), 12, 2, MILLI));
            }
            return new Search("app", true, 12, 6, 5 * MILLI);
        });

        assertThat(watches).allMatch(watch -> watch.answered && watch.tookNanos < SECOND / 2);
    }

    @Test
    void aLongPauseShedsNoLongJob() {
        IntStream.range(0, 5).forEach(_ -> new Search("app", true, 12, 4, MILLI));
        while (nowNanos < 80 * MILLI) {
            tasks.remove().run();
        }
        nowNanos += 10 * SECOND;
        drain();

        assertThat(searches).allMatch(search -> search.answered);
    }

    /** Requests are read between the loop's tasks. */
    private void run(int seconds, int perSecond, Supplier<Search> send) {
        long nextNanos = nowNanos;
        for (long endNanos = nowNanos + seconds * SECOND; nowNanos < endNanos; ) {
            for (; nextNanos <= nowNanos; nextNanos += SECOND / perSecond) {
                var _ = send.get();
            }
            if (tasks.isEmpty()) {
                nowNanos = nextNanos;
            } else {
                tasks.remove().run();
            }
        }
        drain();
    }

    private void drain() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        tasks.add(task);
        return () -> {};
    }

    @Override
    public boolean inLoop() {
        return true;
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
