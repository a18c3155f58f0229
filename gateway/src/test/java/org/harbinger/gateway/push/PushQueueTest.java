package org.harbinger.gateway.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.SetClock;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class PushQueueTest {
    private final SetClock clock = new SetClock();
    private final List<String> events = new ArrayList<>();

    @Test
    void aSourceIsConfirmedOnlyAfterTheTryThatSucceeds() throws InterruptedException {
        PushQueue queue = queueTo(readings -> {
            events.add("push of " + readings.size());
            return events.size() == 1
                    ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no leader"))
                    : CompletableFuture.completedFuture(new BulkReport(
                            1, 0, 0, List.of(new BulkReport.RefusedLine(2, "s2", "id", "no sensor has this id"))));
        });
        queue.add(List.of(entry(1)), () -> events.add("confirmed 1"));
        queue.add(List.of(entry(2)), () -> events.add("confirmed 2"));

        queue.saveNext();

        assertThat(events)
                .containsExactly(
                        "push of 2",
                        "push of 2",
                        "Message 2 was refused for sensor s2: no sensor has this id",
                        "confirmed 1",
                        "confirmed 2");
    }

    @Test
    void aCoverageIsStatedOnlyOnceAllBeforeItIsSavedAndNeverAcrossReadingsThatWereDropped()
            throws InterruptedException {
        List<Coverage> stated = new ArrayList<>();
        Uploader.Destination cluster =
                readings -> CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
        PushQueue queue = new PushQueue(new Uploader(cluster, clock, _ -> {}), stated::add);
        for (int n = 0; n <= Uploader.BATCH_READINGS; n++) {
            queue.add(entry(n));
        }
        queue.cover(new Coverage(1, 1_000));
        queue.cover(new Coverage(1, 2_000));

        queue.saveNext();
        assertThat(stated).isEmpty();
        queue.saveNext();
        assertThat(stated).containsExactly(new Coverage(1, 1_000));

        queue.cover(new Coverage(1, 3_000));
        for (int n = 0; n <= PushQueue.MOST_UNCONFIRMED; n++) {
            queue.add(entry(n));
        }
        queue.cover(new Coverage(1, 4_000));
        queue.cover(new Coverage(1, 60_000));
        for (int n = 0; n < PushQueue.MOST_UNCONFIRMED; n += Uploader.BATCH_READINGS) {
            queue.saveNext();
        }
        assertThat(stated).hasSize(2).last().isEqualTo(new Coverage(9_000, 60_000));
    }

    @Test
    void aRevokedKeyConfirmsNothing() {
        PushQueue queue =
                queueTo(_ -> CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAUTHORIZED, "no such key")));
        queue.add(List.of(entry(1)), () -> events.add("confirmed"));

        assertThatThrownBy(queue::saveNext).hasMessage("no such key");
        assertThat(events).isEmpty();
    }

    @Test
    void aFullQueueDropsItsOldestAndSaysSoOnce() throws InterruptedException {
        PushQueue queue = queueTo(readings -> {
            events.add("from " + readings.getFirst().id());
            return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
        });
        IntStream.range(0, PushQueue.MOST_UNCONFIRMED + 5).forEach(n -> queue.add(entry(n)));

        queue.saveNext();

        assertThat(events)
                .containsExactly(
                        "The oldest readings are dropped, since 200000 wait for the cluster", "from s5", "from s105");
    }

    @Test
    void aFloodOfProblemsLeavesAFewLinesEachMinute() {
        ProblemLog log = new ProblemLog(clock, events::add);
        for (int minute = 0; minute < 2; minute++) {
            IntStream.range(0, 1000).forEach(n -> log.add("Station\n" + n, "is bad"));
            clock.advance(60_000);
        }

        assertThat(events)
                .hasSize(2 * (ProblemLog.MOST_A_MINUTE + 1))
                .containsOnlyOnce("Station?0 is bad", "Station?119 is bad");
    }

    @ParameterizedTest
    @ValueSource(ints = {2200, 7000, 12_000})
    void batchesGrowWhereASmallOneIsNoQuicker(int delayMillis) throws InterruptedException {
        List<Integer> sizes = new ArrayList<>();
        PushQueue queue = queueTo(readings -> {
            clock.advance(delayMillis);
            sizes.add(readings.size());
            return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
        });
        IntStream.range(0, 5000).forEach(n -> queue.add(entry(n)));

        queue.saveNext();

        assertThat(sizes).isSorted().hasSize(6);
    }

    @Test
    void batchesShrinkToWhatAThinLinkCarries() throws InterruptedException {
        List<Integer> sizes = new ArrayList<>();
        PushQueue queue = queueTo(readings -> {
            clock.advance(sizes.isEmpty() ? 0 : 10L * readings.size());
            sizes.add(readings.size());
            return sizes.size() == 2
                    ? CompletableFuture.failedFuture(
                            new Refusal(Refusal.Code.UNAVAILABLE, "no server answered in time"))
                    : CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
        });
        IntStream.range(0, 5000).forEach(n -> queue.add(entry(n)));

        queue.saveNext();

        assertThat(sizes).startsWith(100, 4900, 200, 200).hasSize(27);
    }

    @ParameterizedTest
    @ValueSource(strings = {PushedReading.CLUSTER_IS_EMPTY, "sensor s1 is missing since a recovery; see status"})
    void aClusterThatAwaitsItsRestoreConfirmsNothing(String detail) throws InterruptedException {
        var empty = new BulkReport.RefusedLine(1, "s1", "id", detail);
        PushQueue queue = queueTo(_ -> {
            events.add("push");
            return CompletableFuture.completedFuture(
                    events.size() == 1 ? new BulkReport(0, 0, 0, List.of(empty)) : new BulkReport(1, 0, 0, List.of()));
        });
        queue.add(List.of(entry(1)), () -> events.add("confirmed"));

        queue.saveNext();

        assertThat(events).containsExactly("push", "push", "confirmed");
    }

    @Test
    void aFullQueueHoldsItsSourceBackUntilItDrainsOrTheSourceStartsAgain() throws InterruptedException {
        PushQueue queue = queueTo(
                readings -> CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of())));
        IntStream.range(0, PushQueue.MOST_CONFIRMED / 2).forEach(n -> queue.add(List.of(entry(n)), () -> {}));
        assertThat(queue.hasRoom()).isFalse();
        queue.saveNext();
        assertThat(queue.hasRoom()).isTrue();

        IntStream.range(0, Uploader.BATCH_READINGS).forEach(n -> queue.add(List.of(entry(n)), () -> {}));
        assertThat(queue.hasRoom()).isFalse();
        queue.makeRoomForRepeats();
        assertThat(queue.hasRoom()).isTrue();
    }

    @Test
    void aClockThatIsAheadOfTheClustersMakesNoReadingFresher() {
        List<PushedReading> pushed = new ArrayList<>();
        ClusterDates dates = new ClusterDates(
                readings -> {
                    pushed.addAll(readings);
                    return CompletableFuture.completedFuture(new BulkReport(1, 0, 0, List.of()));
                },
                () -> CompletableFuture.completedFuture(OptionalLong.of(SetClock.START_MILLIS)),
                clock::wallMillis);

        for (long stepMillis : List.of(400, 600_000)) {
            clock.advance(stepMillis);
            dates.push(List.of(PushedReading.of("s", 1, clock.wallMillis() - 610_000)))
                    .join();
        }

        assertThat(pushed)
                .map(reading -> SetClock.START_MILLIS - reading.takenAtMillis())
                .containsExactly(609_600L, 610_000L);
    }

    private PushQueue queueTo(Uploader.Destination cluster) {
        return new PushQueue(new Uploader(cluster, clock, events::add));
    }

    private static Uploader.Entry entry(int n) {
        return new Uploader.Entry(PushedReading.of("s" + n, 1, SetClock.START_MILLIS), "Message " + n);
    }
}
