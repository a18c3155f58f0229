package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The client on a model of its thread, in which sending and reading take time. As in Netty, the thread reads its
 * sockets, and then runs its tasks and the timers that are due. The servers answer in a millisecond unless they stall.
 */
class SlowClientTest implements Transport {
    private static final long MICRO = 1_000;
    private static final long MILLI = 1_000 * MICRO;
    private static final long SECOND = 1_000 * MILLI;
    private static final long SENDING_NANOS = 10 * MICRO;
    private static final long USUAL_READING_NANOS = 100 * MICRO;
    private static final int PER_SECOND = 2_000;
    private static final byte[] ANSWER =
            "{\"candidates\":[],\"counts\":{},\"complete\":true}".getBytes(StandardCharsets.US_ASCII);
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);

    private record Timed(long atNanos, Runnable work) {}

    /** What became of the searches that the app made in some stretch of time. */
    private static final class Tally {
        int answered;
        int failed;
        long slowestAnswerNanos;
        long slowestFailureNanos;
    }

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final PriorityQueue<Timed> timers = new PriorityQueue<>(Comparator.comparingLong(Timed::atNanos));
    private final List<Deque<Timed>> sockets = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowNanos;
    private long nextSearchNanos;
    private long readingNanos = USUAL_READING_NANOS;
    private long serversWakeNanos;
    private int searchesSent;
    private final HarbingerClient client = HarbingerClient.to("http://a", "http://b", "http://c")
            .format(Format.JSON)
            .buildOn(() -> this);

    @Test
    void aThreadThatCannotKeepUpAnswersWhatItCanAndRecoversAtOnce() {
        offer(1);
        readingNanos = 2 * MILLI;
        offer(4);
        List<Tally> seconds = Stream.generate(() -> offer(1)).limit(10).toList();
        readingNanos = USUAL_READING_NANOS;
        offer(0.2);

        assertCalm(offer(2));
        for (Tally second : seconds) {
            assertThat(second.answered).isGreaterThan(400); // It could read 500.
            assertThat(Math.max(second.slowestAnswerNanos, second.slowestFailureNanos))
                    .isLessThan(500 * MILLI);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1, 2, 4})
    void aSlowSpellDelaysNoSearchThatComesAfterIt(double seconds) {
        offer(1);
        readingNanos = 2 * MILLI;
        offer(seconds);
        readingNanos = USUAL_READING_NANOS;
        offer(0.1);
        assertCalm(offer(2));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 2, 3.5})
    void aStallOfTheThreadOrOfEveryServerLosesNothingAndEndsWithinASecond(double seconds) {
        offer(1);
        serversWakeNanos = nowNanos + (long) (seconds * SECOND);
        Tally duringServersStall = offer(seconds + 1);
        assertCalm(offer(1));

        tasks.add(() -> nowNanos += (long) (Math.min(seconds, 2) * SECOND));
        Tally duringOwnStall = offer(seconds + 1);
        assertCalm(offer(1));

        assertThat(duringServersStall.failed + duringOwnStall.failed).isZero();
    }

    @Test
    void aHerdBesideTheUsualTrafficIsAnswered() {
        offer(1);
        Tally herd = new Tally();
        for (int i = 0; i < 15_000; i++) {
            search(nowNanos, herd);
        }
        Tally usual = offer(3);

        assertThat(herd.answered).isEqualTo(15_000);
        assertCalm(usual);
    }

    @Test
    void aServerIsNotBlamedForTheTimeInWhichTheThreadWasNotListening() {
        nextSearchNanos = Long.MAX_VALUE;
        serversWakeNanos = 265 * MILLI;
        CompletableFuture<Answer> search = client.search(QUERY.withWaitMillis(4_000));
        // By now the server has been pinged. The thread looks at its sockets once more, and stalls before its next
        // tick.
        schedule(245 * MILLI, () -> nowNanos += 15 * MILLI);
        schedule(246 * MILLI, () -> nowNanos += SECOND);
        offer(2);

        assertThat(search).isCompleted();
        assertThat(searchesSent).isOne();
    }

    @Test
    void aServerIsNotBlamedForTheTimeInWhichTheThreadReadAnothersAnswers() {
        serversWakeNanos = 55 * MILLI;
        for (int i = 0; i < 900; i++) {
            search(nowNanos, new Tally());
        }
        nextSearchNanos = Long.MAX_VALUE;
        readingNanos = MILLI;
        offer(2);

        // Reading one server's answers takes five times the patience with another. Only hedges may be added.
        assertThat(searchesSent).isLessThan(1_000);
    }

    @Test
    void closingFailsTheSearchesThatAreHeld() {
        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        for (int i = 0; i < 1_000; i++) {
            searches.add(client.search(QUERY));
        }
        client.close();
        runTasks();

        assertThat(searches).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private static void assertCalm(Tally tally) {
        assertThat(tally.failed).isZero();
        assertThat(tally.answered).isGreaterThan(PER_SECOND * 9 / 10);
        assertThat(tally.slowestAnswerNanos).isLessThan(50 * MILLI);
    }

    /** The app's own thread makes searches at a steady rate, whatever the client's is doing. */
    private Tally offer(double seconds) {
        Tally tally = new Tally();
        for (long endNanos = nowNanos + (long) (seconds * SECOND); nowNanos < endNanos; ) {
            readSockets();
            for (; nextSearchNanos <= nowNanos; nextSearchNanos += SECOND / PER_SECOND) {
                search(nextSearchNanos, tally);
            }
            runTasks();
            nowNanos += 50 * MICRO;
        }
        return tally;
    }

    private void search(long askedNanos, Tally tally) {
        client.newSession().search(QUERY).whenComplete((_, failure) -> {
            if (failure == null) {
                tally.answered++;
                tally.slowestAnswerNanos = Math.max(tally.slowestAnswerNanos, nowNanos - askedNanos);
            } else {
                tally.failed++;
                tally.slowestFailureNanos = Math.max(tally.slowestFailureNanos, nowNanos - askedNanos);
            }
        });
    }

    private void readSockets() {
        long lookNanos = nowNanos;
        for (Deque<Timed> socket : sockets) {
            while (!socket.isEmpty() && socket.getFirst().atNanos <= lookNanos) {
                socket.removeFirst().work.run();
            }
        }
    }

    private void runTasks() {
        while (!timers.isEmpty() && timers.element().atNanos <= nowNanos) {
            tasks.add(timers.remove().work);
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public Line lineTo(URI server, Runnable onHeard) {
        Deque<Timed> socket = new ArrayDeque<>();
        sockets.add(socket);
        return (message, listener) -> {
            boolean search = message.target().startsWith("/v1/search");
            searchesSent += search ? 1 : 0;
            nowNanos += SENDING_NANOS;
            boolean[] wanted = {true};
            socket.add(new Timed(Math.max(nowNanos + MILLI, serversWakeNanos), () -> {
                onHeard.run();
                if (wanted[0]) {
                    nowNanos += search ? readingNanos : 0;
                    listener.replied(new Line.Response(200, Line.Headers.NONE, ANSWER, ANSWER.length, ANSWER.length));
                }
            }));
            return () -> wanted[0] = false;
        };
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return nowNanos / MILLI;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(new Timed(nowNanos + delayNanos, task));
    }

    @Override
    public void close() {}
}
