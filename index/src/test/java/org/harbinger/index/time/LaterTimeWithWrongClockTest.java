package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.SensorEstimate;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server is asked about a later time before any other has told it that its clock is wrong. */
class LaterTimeWithWrongClockTest {
    private static final String RIGHT = "s0";
    private static final String WRONG = "s1";
    private static final Duration LEAD = Duration.ofMinutes(10);
    private static final Query FIRST_PAGE =
            TestCluster.nearby().withLater(LaterTime.in(LEAD)).withLimit(1);

    private final TestCluster cluster = new TestCluster(1, 3);

    LaterTimeWithWrongClockTest() {
        var docks = cluster.register(2);
        cluster.settle();
        docks.forEach(cluster::demand);
        cluster.runSeconds(10);
    }

    @Test
    void shouldNameNoWrongTimeJustAfterAStartWithAWrongClock() {
        reboot(43);

        assertNamesTheRightTimeOrIsUnavailable();
    }

    @Test
    void shouldNameNoWrongTimeWhileCutOffSinceThatStart() {
        cluster.sim.network().isolate(cluster.machine(WRONG));
        reboot(43);
        cluster.runSeconds(3);

        assertNamesTheRightTimeOrIsUnavailable();
    }

    @Test
    void shouldNameNoWrongTimeAfterItsClockHasJumped() {
        cluster.sim.network().isolate(cluster.machine(WRONG));
        cluster.machine(WRONG).clock().jump(Duration.ofHours(43));

        assertNamesTheRightTimeOrIsUnavailable();
    }

    @Test
    void shouldGiveNoCursorThatMakesAnotherServerForecastForAWrongTime() {
        reboot(43);

        CompletableFuture<Answer> first = cluster.startSearch(WRONG, FIRST_PAGE);

        if (isAnswered(first)) {
            assertThat(nextProbability(first.join()))
                    .isCloseTo(nextProbability(cluster.search(RIGHT, FIRST_PAGE)), within(0.01));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {43, -43})
    void shouldRefuseADateAsUnavailable(int hours) {
        reboot(hours);
        LaterTime date =
                LaterTime.at(Instant.ofEpochMilli(cluster.sim.nowMillis()).plus(LEAD));

        assertUnavailable(cluster.startSearch(WRONG, FIRST_PAGE.withLater(date)));
    }

    @ParameterizedTest
    @ValueSource(ints = {43, -43})
    void shouldWaitForTheOthersTimeBeforeAnEstimate(int hours) {
        reboot(hours);
        long askedMillis = cluster.sim.nowMillis();

        SensorEstimate estimate =
                cluster.await(cluster.node(WRONG).registry().estimate("d0", null, LaterTime.in(LEAD)));

        assertCountsFrom(askedMillis, estimate.forecastFor().toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(ints = {43, -43})
    void shouldNameTheRightTimeOnceItHasHeardTheOthers(int hours) {
        reboot(hours);
        cluster.runSeconds(1);
        long askedMillis = cluster.sim.nowMillis();

        assertCountsFrom(
                askedMillis,
                cluster.search(WRONG, FIRST_PAGE).forecastForMillis().orElseThrow());
    }

    private void reboot(int hoursAhead) {
        cluster.machine(WRONG).losePower();
        cluster.machine(WRONG).clock().jump(Duration.ofHours(hoursAhead));
        cluster.start(WRONG);
    }

    private void assertNamesTheRightTimeOrIsUnavailable() {
        long askedMillis = cluster.sim.nowMillis();
        CompletableFuture<Answer> search = cluster.startSearch(WRONG, FIRST_PAGE);
        if (isAnswered(search)) {
            assertCountsFrom(askedMillis, search.join().forecastForMillis().orElseThrow());
        }
    }

    /** Waits for the search, which may fail only as unavailable. */
    private boolean isAnswered(CompletableFuture<Answer> search) {
        boolean answered = cluster.await(search.handle((_, failure) -> failure == null));
        if (!answered) {
            assertUnavailable(search);
        }
        return answered;
    }

    private double nextProbability(Answer first) {
        return cluster.search(RIGHT, FIRST_PAGE.withCursor(first.nextCursor()))
                .rows()
                .probability(0);
    }

    private void assertUnavailable(CompletableFuture<?> call) {
        assertThat(cluster.refusal(call).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    private static void assertCountsFrom(long askedMillis, long forecastForMillis) {
        assertThat(forecastForMillis).isCloseTo(askedMillis + LEAD.toMillis(), within(Agreement.APART_MILLIS));
    }
}
