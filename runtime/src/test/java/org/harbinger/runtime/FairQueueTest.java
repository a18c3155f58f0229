package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue on a model loop, whose clock moves only as steps work or the loop idles. */
@Tag("fast")
class FairQueueTest implements Loop, Clock {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<App> apps = new ArrayList<>();
    private long nowNanos = 1;
    private boolean networkFull;
    private final Uplink uplink = new Uplink() {
        @Override
        public long queuedBytes() {
            nowNanos += networkFull ? MILLI : 0; // Timers take no time here.
            return networkFull ? Long.MAX_VALUE : 0;
        }

        @Override
        public void count(long bytes) {}
    };
    private final FairQueue queue = new FairQueue(this, this, uplink, new ByteBudget(1_000_000));

    private final class App {
        final String name;
        final boolean large;
        long costNanos;
        boolean begunElsewhere;
        boolean givesWay;
        long gapNanos;
        long nextNanos = nowNanos;
        /** Its further requests wait, unseen by the queue, until one of these is free. */
        int connections = Integer.MAX_VALUE;

        int served;
        int refused;
        long longestNanos;

        App(String name, boolean large, long costNanos, int perSecond) {
            this.name = name;
            this.large = large;
            this.costNanos = costNanos;
            this.gapNanos = SECOND / perSecond;
            apps.add(this);
        }

        void send(long sentNanos) {
            FairQueue.Job job =
                    !begunElsewhere && queue.turnsAway(name) ? null : queue.admit(name, large, begunElsewhere);
            if (job == null) {
                refused++;
                return;
            }
            connections--;
            job.setGivesWay(givesWay);
            job.queue(step(() -> end(job, sentNanos, true), () -> end(job, sentNanos, false)));
        }

        void end(FairQueue.Job job, long sentNanos, boolean whole) {
            nowNanos += whole ? costNanos : 0;
            connections++;
            served += whole ? 1 : 0;
            refused += whole ? 0 : 1;
            longestNanos = Math.max(longestNanos, nowNanos - sentNanos);
            job.close();
        }
    }

    @Test
    void workGetsItsShareOfALoopThatNeverGetsToTheEndOfItsSockets() {
        int[] answered = {0};
        for (int look = 0; look < 20; look++) {
            // A second of requests, at 20 microseconds each. An answer takes ten times that.
            for (int request = 0; request < 50_000; request++) {
                queue.catchUp();
                nowNanos += MILLI / 50;
                FairQueue.Job job = queue.turnsAway("flood") ? null : queue.admit("flood", false);
                if (job != null) {
                    Runnable answer = () -> {
                        nowNanos += MILLI / 5;
                        answered[0]++;
                        job.close();
                    };
                    job.queue(step(answer, job::close));
                }
            }
            if (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        assertThat(answered[0] * MILLI / 5).isGreaterThan(nowNanos / 4);
    }

    @Test
    void socketsGetTheirShareOfALoopThatTakesInOnlySomeOfThemAtEachLook() {
        App flood = new App("flood", false, MILLI / 5, 1);
        long socketNanos = 0;
        while (nowNanos < 5 * SECOND) {
            for (int request = 0; request < NettyTransport.SOCKETS_A_LOOK; request++) {
                queue.catchUp();
                nowNanos += MILLI / 125;
                socketNanos += MILLI / 125;
                flood.send(nowNanos);
            }
            if (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        assertThat((double) socketNanos / nowNanos).isBetween(0.6, 0.7);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1", "35000, 2", "15000, 3"})
    void theFasterAFloodFillsItsPoolOfConnectionsTheSoonerItIsRefused(int perSecond, int seconds) {
        App flood = new App("app", false, MILLI / 10, 5_000);
        flood.connections = 1_024;
        run(1);
        flood.gapNanos = SECOND / perSecond;
        run(seconds);
        assertThat(flood.refused).isPositive();
        run(1);
        assertThat(flood.served).isGreaterThan(9_500);
        assertThat(flood.longestNanos).isLessThan(55 * MILLI);
    }

    @Test
    void aHerdThatFillsItsPoolOfConnectionsIsAnswered() {
        App herd = new App("app", false, MILLI / 10, 2_000);
        herd.connections = 1_024;
        run(1);
        herd.gapNanos = SECOND / 20_000;
        run(2); // It takes this long to send one second's requests.
        assertThat(herd.refused).isZero();
        herd.gapNanos = SECOND / 2_000;
        run(3);
        assertThat(herd.refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void whatPiledUpBehindAFullPoolDuringAStallIsAnswered(int seconds) {
        App app = new App("app", false, MILLI / 10, 5_000);
        app.connections = 1_024;
        run(1);
        nowNanos += seconds * SECOND;
        run(seconds + 1);
        assertThat(app.refused).isZero();
    }

    @Test
    void aBatchThatFillsASmallPoolAtOnceHasTheUsualPatience() {
        App batch = new App("app", false, MILLI, 100);
        batch.connections = 200;
        run(1);
        batch.gapNanos = 1;
        run(2);
        assertThat(batch.refused).isZero();
    }

    @Test
    void aLineIsNotShrinkingWhileItsJobsOnlyGoOnToWaitForSomethingElse() {
        App flood = new App("app", false, MILLI / 10, 20_000);
        flood.connections = 2_048;
        run(2);
        for (int i = 0; i < 1_500; i++) {
            flood.connections--;
            while (flood.connections < 0) {
                tasks.remove().run();
            }
            assertThat(queue.admit("app", false)).isNotNull();
        }
        run(1);
        assertThat(flood.refused).isPositive();
    }

    /** As searches with {@code confidence=1} do. They come at once, beside the app's usual traffic. */
    @ParameterizedTest
    @ValueSource(ints = {3_000, 5_000, 10_000})
    void aHerdWhoseJobsGoOnToWaitForSensorsIsAnswered(int size) {
        App app = new App("app", false, MILLI / 5, 200);
        run(2);
        int[] dropped = {0};
        for (int i = 0; i < size; i++) {
            queue.catchUp();
            nowNanos += MILLI / 100;
            queue.admit("app", false).queue(step(() -> nowNanos += MILLI / 5, () -> dropped[0]++));
        }
        run(3);

        assertThat(dropped[0] + app.refused).as("refused").isZero();
    }

    @Test
    void aStepThatThrowsEndsOnlyItsOwnJob() {
        List<String> ended = new ArrayList<>();
        List<FairQueue.Job> jobs = List.of(queue.admit("app", false), queue.admit("app", false));
        for (FairQueue.Job job : jobs) {
            Runnable work = () -> {
                if (ended.isEmpty()) {
                    throw new IllegalStateException("a bug");
                }
                ended.add("ran");
            };
            job.queue(step(work, () -> ended.add("dropped")));
        }
        run(1);

        assertThat(ended).containsExactly("dropped", "ran");
        assertThat(jobs).extracting(FairQueue.Job::isClosed).containsExactly(true, false);
        assertThat(queue.inStep()).isFalse();
    }

    @Test
    void aFloodKeepsTheLoopBusyAndItsWaitsShortAndCostsAnotherAppNothing() {
        App flood = new App("flood", false, MILLI / 10, 100_000);
        App modest = new App("modest", false, MILLI / 10, 2_000);
        run(2);
        assertThat(modest.refused).isZero();
        run(2);
        assertThat(modest.refused).isZero();
        assertThat(modest.longestNanos).isLessThan(5 * MILLI);
        assertThat(flood.served).isBetween(15_500, 16_500);
        assertThat(flood.longestNanos).isLessThan(55 * MILLI);

        flood.gapNanos = SECOND / 5_000;
        run(1);
        run(1);
        assertThat(flood.refused).isZero();
    }

    @Test
    void costlyJobsGetAShareOfTheTimeAndNotOfTheTurnsEvenWithinOneApp() {
        App counts = new App("app", true, 2 * MILLI, 3_000);
        App nearby = new App("app", false, MILLI / 10, 4_000);
        run(2);
        run(2);
        assertThat(nearby.refused).isZero();
        assertThat(nearby.longestNanos).isLessThan(10 * MILLI);
        assertThat(counts.served).isBetween(550, 650);
    }

    @Test
    void aColdLoopRefusesWithinASecondAndTakesMoreAsItGetsFaster() {
        queue.setCold(true);
        App app = new App("app", false, 5 * MILLI, 1_000);
        run(4);
        assertThat(app.longestNanos).isLessThan(SECOND);
        assertThat(app.served).isBetween(750, 810);

        app.costNanos = 2 * MILLI;
        run(1);
        assertThat(app.served).isBetween(475, 510);

        app.costNanos = MILLI / 2;
        run(1);
        run(1);
        assertThat(app.refused).isZero();
    }

    @Test
    void onlyALineThatKeepsStandingIsPressedAndOnlyForAWhile() {
        App flood = new App("flood", false, MILLI / 10, 3_000);
        var _ = new App("modest", false, MILLI / 10, 1_000);
        run(1);
        nowNanos += 50 * MILLI;
        run(1);
        assertThat(queue.admit("flood", false).isPressed()).isFalse();

        flood.gapNanos = SECOND / 12_000;
        run(1);
        assertThat(flood.refused).isZero();
        assertThat(queue.admit("flood", false).isPressed()).isTrue();
        assertThat(queue.admit("modest", false).isPressed()).isFalse();

        flood.gapNanos = SECOND / 3_000;
        run(2);
        assertThat(queue.admit("flood", false).isPressed()).isFalse();
    }

    @Test
    void aBurstAndALongPauseShedNothing() {
        App app = new App("app", false, MILLI / 10, 5_000);
        run(1);
        for (int i = 0; i < 2_000; i++) {
            app.send(nowNanos);
        }
        nowNanos += 6 * SECOND;
        app.nextNanos = nowNanos;
        run(2);
        assertThat(app.refused).isZero();
    }

    @Test
    void aCrowdThatGivesWayDelaysOthersByOneStepAndIsNotStarved() {
        App hasty = new App("app", false, MILLI / 10, 1_000);
        List<Long> ranNanos = new ArrayList<>();
        Runnable wakeACrowd = () -> {
            ranNanos.clear();
            long fromNanos = nowNanos;
            for (int i = 0; i < 30; i++) {
                FairQueue.Job job = queue.admit("app", false);
                job.setGivesWay(true);
                job.queue(step(() -> ranNanos.add((nowNanos += MILLI / 2) - fromNanos), () -> {}));
            }
        };
        wakeACrowd.run();
        run(1);
        assertThat(ranNanos).hasSize(30);
        assertThat(hasty.longestNanos).isLessThan(3 * MILLI);

        hasty.gapNanos = hasty.costNanos * 9 / 10;
        wakeACrowd.run();
        run(1);
        assertThat(ranNanos).hasSize(30).allMatch(nanos -> nanos < 60 * MILLI);
    }

    @Test
    void aFloodThatGivesWayIsAnOverloadLikeAnyOther() {
        App flood = new App("app", false, MILLI / 10, 50_000);
        flood.givesWay = true;
        run(4);
        run(1);
        assertThat(flood.served).isGreaterThan(9_500);
        assertThat(flood.longestNanos).isLessThan(25 * MILLI);
    }

    @Test
    void theWorkOfACallerWhoHasLeftIsDropped() {
        List<String> log = new ArrayList<>();
        FairQueue.Job job = queue.admit("app", false);
        job.queue(step(() -> log.add("ran"), () -> log.add("dropped")));
        job.close();
        run(1);
        assertThat(log).containsExactly("dropped");
    }

    @Test
    void workThatAnotherServerHasBegunGoesBeforeTheSameAppsNewWork() {
        App fresh = new App("app", false, MILLI / 10, 100_000);
        App relayed = new App("app", false, MILLI / 10, 5_000);
        relayed.begunElsewhere = true;
        run(2);
        run(2);
        assertThat(relayed.refused).isZero();
        assertThat(fresh.served).isBetween(9_500, 10_500);
    }

    @Test
    void aColdLoopCatchesUpAndOneThatStaysSlowSheds() {
        App app = new App("app", false, 4 * MILLI, 1_000);
        run(2);
        assertThat(app.refused).isZero();
        app.costNanos = MILLI / 5;
        run(5);
        assertThat(app.refused).isZero();

        app.costNanos = 4 * MILLI;
        run(3);
        assertThat(app.refused).isPositive();
    }

    @Test
    void aFullNetworkShedsAndTheOverloadThenLastsFourSeconds() {
        App app = new App("app", false, MILLI / 10, 100);
        networkFull = true;
        run(4);
        assertThat(app.served).isZero();
        assertThat(app.refused).isPositive();
        networkFull = false;

        for (boolean overloaded : List.of(true, false)) {
            run(2);
            for (int i = 0; i < 1_000; i++) {
                app.send(nowNanos);
            }
            assertThat(app.refused > 500).isEqualTo(overloaded);
            run(1);
        }
    }

    @Test
    void aHerdThatTakesFiveSecondsToServeIsServed() {
        App herd = new App("herd", false, MILLI, 2_400);
        run(2);
        assertThat(herd.refused).isZero();
        herd.gapNanos = SECOND / 20;
        run(4);
        assertThat(herd.refused).isZero();
        assertThat(herd.longestNanos).isGreaterThan(2 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 7_000, 8_500})
    void aHerdInASurgeThatIsUnderCapacityIsAnswered(int perSecond) {
        App surge = new App("app", false, MILLI / 10, perSecond);
        run(1);
        App herd = new App("app", false, MILLI / 2, 1_500);
        run(2);
        apps.remove(herd);
        int refused = surge.refused;
        run(15);
        assertThat(refused + surge.refused + herd.refused).isZero();
        run(1);
        assertThat(surge.longestNanos).isLessThan(5 * MILLI);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aStallAtHalfOfCapacityLosesNothingAndIsMadeUpAtFullSpeed(int seconds) {
        App app = new App("app", false, MILLI / 10, 5_000);
        run(1);
        nowNanos += seconds * SECOND;
        run(seconds + 1);
        assertThat(app.refused).isZero();
        run(1);
        assertThat(app.longestNanos).isLessThan(5 * MILLI);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void aStallNearCapacityIsOverInFourSeconds(int seconds) {
        App app = new App("app", false, MILLI / 10, 9_800);
        run(1);
        nowNanos += seconds * SECOND;
        for (int second = 0; second < 4; second++) {
            run(1);
            assertThat(app.served).isGreaterThan(9_500);
        }
        run(1);
        assertThat(app.refused).isZero();
        assertThat(app.longestNanos).isLessThan(50 * MILLI);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_500, 30_000, 100_000})
    void pastCapacityOnlyTheExcessIsRefusedInEverySecond(int perSecond) {
        App app = new App("app", false, MILLI / 10, perSecond);
        for (int second = 0; second < 10; second++) {
            run(1);
            assertThat(app.served).isGreaterThan(9_500);
        }
        assertThat(app.longestNanos).isLessThan(55 * MILLI);
    }

    @Test
    void oneLineHasOnlySoManyJobsUnderWay() {
        for (int job = 0; job < 16_384; job++) {
            assertThat(queue.admit("patient", false)).isNotNull();
        }

        assertThat(queue.admit("patient", false)).isNull();
        assertThat(queue.admit("patient", true)).isNotNull();
        assertThat(queue.admit("other", false)).isNotNull();
    }

    @Test
    void oneLineCannotHoldAllTheMemory() {
        FairQueue.Job greedy = queue.admit("greedy", true);
        assertThat(greedy.hold(450_000)).isTrue();
        assertThat(greedy.hold(100_000)).isFalse();
        assertThat(queue.admit("other", true).hold(200_000)).isTrue();
        greedy.close();
        assertThat(greedy.hold(100_000)).isFalse();
        assertThat(queue.admit("greedy", true).hold(400_000)).isTrue();
    }

    /** Starts the figures afresh. Requests are read between the loop's tasks. */
    private void run(int seconds) {
        for (App app : apps) {
            app.served = 0;
            app.refused = 0;
            app.longestNanos = 0;
        }
        for (long endNanos = nowNanos + seconds * SECOND; nowNanos < endNanos; ) {
            for (App app : apps) {
                for (; app.nextNanos <= nowNanos && app.connections > 0; app.nextNanos += app.gapNanos) {
                    app.send(app.nextNanos);
                }
            }
            if (tasks.isEmpty()) {
                nowNanos += MILLI / 10;
            } else {
                tasks.remove().run();
            }
        }
    }

    private static FairQueue.Step step(Runnable run, Runnable drop) {
        return new FairQueue.Step() {
            @Override
            public void run() {
                run.run();
            }

            @Override
            public void drop() {
                drop.run();
            }
        };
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
