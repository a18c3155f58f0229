package org.harbinger.api.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Calls to made-up servers, on a virtual clock. */
@Tag("fast")
class CallTest {
    private static final long MILLI = 1_000_000;

    private record Task(long atNanos, long order, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::order));
    private long nowNanos;
    private long order;
    private final Caller caller = new Caller(() -> nowNanos, this::schedule, new Random(1));
    private final List<Server> servers = new ArrayList<>(List.of(new Server(), new Server(), new Server()));
    private final Latency latency = new Latency(40 * MILLI);
    private long waitMillis;
    private final List<Long> tookMillis = new ArrayList<>();

    @Test
    void serversThatAreAllSlowGetLittleMoreThanTheirOwnLoad() {
        servers.forEach(server -> server.replyMillis = 300);

        offer(10_000);

        assertThat(tookMillis).hasSize(10_000);
        assertThat(servers.stream().mapToInt(server -> server.asked).sum()).isBetween(10_000, 10_600);
        assertThat(servers).noneMatch(Link::isDown);
    }

    @Test
    void aSlowNetworkIsSoonTakenForNormal() {
        servers.forEach(server -> server.replyMillis = 300);
        offer(1_000);
        servers.forEach(server -> server.asked = 0);

        offer(5_000);

        assertThat(servers.stream().mapToInt(server -> server.asked).sum()).isEqualTo(5_000);
    }

    @Test
    void aServerThatAnswersOnlyPingsIsLeftUntilItWinsAgain() {
        Server cutOff = servers.get(0);
        offer(5_000);
        cutOff.replyMillis = 60_000;
        cutOff.asked = 0;

        offer(6_000);
        assertThat(tookMillis).hasSize(11_000).allMatch(millis -> millis <= 16);
        assertThat(cutOff.asked).isLessThan(60);

        cutOff.replyMillis = 1;
        offer(6_000);
        assertThat(cutOff.asked).isGreaterThan(1_500);
    }

    @Test
    void aCallThatMayWaitLeavesWithTheOthers() {
        offer(5_000);
        servers.get(0).replyMillis = 60_000;
        waitMillis = 1_000;
        new Asking(0).start(null);
        waitMillis = 0;

        offer(100);

        assertThat(tookMillis).hasSize(5_101).allMatch(millis -> millis <= 30);
    }

    @Test
    void aCallThatWaitsForSensorsPingsSeldomAndStillLeavesASilentServer() {
        Server first = servers.get(0);
        first.replyMillis = 900;
        waitMillis = 1_000;
        offer(1);
        assertThat(first.pinged).isBetween(3, 5);

        first.silent = true;
        offer(1);
        assertThat(tookMillis.getLast()).isLessThan(300);
    }

    @Test
    void aSilentServerIsLeftUntilItIsHeardAgain() {
        Server paused = servers.get(0);
        offer(5_000);
        paused.silent = true;
        offer(200);
        assertThat(tookMillis).hasSize(5_200).allMatch(millis -> millis <= 16);

        paused.asked = 0;
        offer(20_000);
        assertThat(paused.asked).isZero();
        assertThat(paused.isDown()).isTrue();

        paused.silent = false;
        offer(10_000);
        assertThat(paused.asked).isPositive();
    }

    @Test
    void aServerWithWorseAnswersIsAskedLastUntilTimeHasPassed() {
        Server cutOff = servers.get(0);
        cutOff.whole = false;
        offer(10);
        assertThat(cutOff.isPreferred(nowNanos - 900 * MILLI)).isFalse();
        assertThat(cutOff.isPreferred(nowNanos)).isTrue();
        assertThat(tookMillis).hasSize(10);
    }

    /** As the Java client calls. */
    @Test
    void whenEveryServerIsStuckMostCallsAreSentOnlyOnce() {
        servers.add(new Server());
        servers.forEach(server -> server.replyMillis = 60_000);
        List<Refusal.Code> refusals = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            new Asking(i % servers.size(), new Call.Terms(Call.Repeats.ROUNDS, 0, latency, 5_000 * MILLI)) {
                @Override
                protected void failed(Refusal refusal) {
                    refusals.add(refusal.code());
                }
            }.start(null);
        }
        runFor(6_000);

        assertThat(refusals).hasSize(200).containsOnly(Refusal.Code.UNAVAILABLE);
        assertThat(servers.stream().mapToInt(server -> server.asked).sum()).isBetween(200, 299);
    }

    @Test
    void shouldGoBackToServersThatHadNothingWhileItWaitsForASilentOne() {
        servers.getLast().silent = true;
        long readyNanos = nowNanos + 300 * MILLI;
        new Asking(0) {
            @Override
            protected Runnable transmit(Attempt attempt) {
                if (nowNanos >= readyNanos) {
                    return super.transmit(attempt);
                }
                attempt.link().asked++;
                attempt.link().answerIn(1, () -> attempt.lacked("not yet"));
                return () -> {};
            }
        }.start(null);
        runFor(6_000);

        assertThat(tookMillis).singleElement().matches(millis -> millis < 1_300);
        assertThat(servers.getFirst().asked).isLessThanOrEqualTo(4);
    }

    private void schedule(long delayNanos, Runnable work) {
        tasks.add(new Task(nowNanos + delayNanos, order++, work));
    }

    /** One a millisecond, and then a second's calm. */
    private void offer(int calls) {
        for (int i = 0; i < calls; i++) {
            int first = i % servers.size();
            schedule(i * MILLI, () -> new Asking(first).start(null));
        }
        runFor(calls + 1_000);
    }

    private void runFor(int millis) {
        long endNanos = nowNanos + millis * MILLI;
        while (!tasks.isEmpty() && tasks.peek().atNanos <= endNanos) {
            Task next = tasks.remove();
            nowNanos = next.atNanos;
            next.work.run();
        }
        nowNanos = endNanos;
    }

    private final class Server extends Link {
        long replyMillis = 1;
        boolean silent;
        boolean whole = true;
        int asked;
        int pinged;

        Server() {
            super(caller, USUAL_TIMEOUT_NANOS);
        }

        void answerIn(long millis, Runnable reply) {
            if (!silent) {
                schedule(millis * MILLI, () -> {
                    heard();
                    reply.run();
                });
            }
        }

        @Override
        protected Runnable ping() {
            pinged++;
            answerIn(1, () -> pingEnded(true));
            return () -> {};
        }
    }

    private class Asking extends Call<Boolean, Server> {
        private final int first;
        private final long startNanos = nowNanos;

        Asking(int first) {
            this(first, new Terms(Repeats.ONE_ROUND, waitMillis * MILLI, latency, 4_000 * MILLI));
        }

        Asking(int first, Terms terms) {
            super(caller, terms);
            this.first = first;
        }

        @Override
        protected @Nullable Server pick(List<Server> excluded, long atNanos) {
            return Link.best(servers, first, excluded, atNanos);
        }

        @Override
        protected Runnable transmit(Attempt attempt) {
            Server server = attempt.link();
            server.asked++;
            server.answerIn(server.replyMillis, () -> attempt.answered(server.whole));
            return () -> {};
        }

        @Override
        protected boolean isWhole(Boolean whole) {
            return whole;
        }

        @Override
        protected void succeeded(Boolean whole) {
            assertThat(whole).isTrue();
            tookMillis.add((nowNanos - startNanos) / MILLI);
        }

        @Override
        protected void failed(Refusal refusal) {
            throw refusal;
        }
    }
}
