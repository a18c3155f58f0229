package org.harbinger.gateway.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.SetClock;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
                .containsExactly("The oldest readings are dropped, since 200000 wait for the cluster", "from s5");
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

    private PushQueue queueTo(Uploader.Destination cluster) {
        return new PushQueue(new Uploader(cluster, clock, events::add));
    }

    private static Uploader.Entry entry(int n) {
        return new Uploader.Entry(PushedReading.of("s" + n, 1, SetClock.START_MILLIS), "Message " + n);
    }
}
