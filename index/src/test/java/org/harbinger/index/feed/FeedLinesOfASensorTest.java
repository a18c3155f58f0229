package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.api.WireNames;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each thing that a sensor can say adds to the feed. */
class FeedLinesOfASensorTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final FeedCity city = new FeedCity(cluster, 1);
    private final Sensor dock = city.sensors.getFirst();
    private final FeedCity.Reader reader = city.reader(null);
    private final long startMillis = cluster.sim.nowMillis();

    @Test
    void aReadHasTheNumberAndTimeThatAnswersShow() {
        Answer answer = cluster.demand(dock);

        assertThat(lines()).containsExactly("1 7 read ok");
        assertThat(reader.readings.getFirst().takenAtMillis())
                .isEqualTo(answer.rows().takenAtMillis(0));
    }

    @Test
    void aRepeatedPushHasOneLine() {
        long at = now();
        push(value(3, at - 20), value(4, at - 10));
        push(value(3, at - 20), value(4, at - 10));

        assertThat(lines()).containsExactly("1 3 push ok", "2 4 push ok");
    }

    @Test
    void aClosureAndADoubtHaveNoNumber() {
        long at = now();
        push(value(3, at - 40), PushedReading.outOfService(dock.id(), at - 30), value(4, at - 20));
        push(PushedReading.unknown(dock.id(), at - 10));
        push(PushedReading.unknown(dock.id(), at - 10));
        push(value(5, at - 5));

        assertThat(lines())
                .containsExactly(
                        "1 3 push ok", "- - push out-of-service", "2 4 push ok", "- - push in-doubt", "3 5 push ok");
        assertThat(reader.readings)
                .extracting(reading -> at - reading.takenAtMillis())
                .containsExactly(40L, 30L, 20L, 10L, 5L);
    }

    @Test
    void aDoubtWithASpanIsDatedByItsEndThoughAReadLiesInside() {
        cluster.demand(dock);
        cluster.runSeconds(60);
        long at = now();
        push(PushedReading.unknown(dock.id(), at - 7 * 86_400_000L).takenUntil(at));

        assertThat(lines()).containsExactly("1 7 read ok", "- - push in-doubt");
        assertThat(reader.readings.getLast().takenAtMillis()).isEqualTo(at);
    }

    @Test
    void aPeakInsideTheSpanOfAnotherPushHasItsValue() {
        long at = now();
        push(value(3, at - 800).takenUntil(at));
        push(value(20, at - 400));
        push(value(20, at - 400));

        assertThat(lines()).containsExactly("1 3 push ok", "- 20 push in-doubt");
        assertThat(reader.readings.getLast().takenAtMillis()).isEqualTo(at - 400);
    }

    @Test
    void soHasOneWhoseSensorIsInDoubtAlready() {
        long at = now();
        PushedReading[] pushes = {
            value(3, at - 900).takenUntil(at - 100),
            value(4, at - 600),
            value(20, at - 400),
            value(5, at - 500).takenUntil(at)
        };
        push(pushes);
        push(pushes);

        assertThat(lines())
                .containsExactly("1 3 push ok", "- 4 push in-doubt", "- 20 push in-doubt", "- 5 push in-doubt");
    }

    @Test
    void aCorrectionSaysSo() {
        long at = now();
        push(value(3, at - 500).asOf(at - 400));
        push(value(9, at - 500).asOf(at - 300));

        assertThat(lines()).containsExactly("1 3 push ok", "2 9 push ok corrects");
    }

    @Test
    void aPeakThatIsUploadedAfterALaterReadIsLate() {
        cluster.runSeconds(30);
        long before = now() - 20_000;
        cluster.demand(dock);
        push(value(20, before));
        push(value(20, before));

        assertThat(lines()).containsExactly("1 7 read ok", "- 20 push ok late");
    }

    @Test
    void aPeakThatComesAndGoesDuringAReadIsKept() {
        cluster.replyDelay = Duration.ofSeconds(3);
        cluster.reply = Reply.NONE;
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        cluster.runSeconds(1);
        push(value(20, now() - 20), value(2, now() - 10));
        cluster.runSeconds(20);

        assertThat(lines()).containsExactly("- 20 push ok", "2 2 push ok");
    }

    @Test
    void soIsAWaitingPushOfASensorThatIsRemoved() {
        cluster.replyDelay = Duration.ofSeconds(3);
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        cluster.runSeconds(1);
        push(value(20, now() - 20));
        cluster.await(cluster.registry().delete(dock.id()));

        assertThat(lines()).containsExactly("2 20 push ok");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatASmallerCapacityOrANewFaultCodeRulesOut(boolean byCapacity) {
        cluster.replyDelay = Duration.ofSeconds(8);
        cluster.reply = Reply.NONE;
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        cluster.runSeconds(1);
        push(value(99, now() - 20));
        if (byCapacity) {
            cluster.await(cluster.registry()
                    .put(new Sensor(dock.id(), dock.kind(), dock.gateway(), dock.lat(), dock.lon(), "", 5, 30, false)));
        } else {
            Kind kind = Kind.BIKE_DOCK;
            cluster.await(cluster.admin()
                    .putKind(new Kind(
                            kind.name(), kind.unit(), kind.family(), kind.min(), kind.max(), null, List.of(99.0))));
        }
        cluster.runSeconds(20);

        assertThat(lines()).containsExactly("- 99 push ok");
    }

    @Test
    void anAnswerThatDisputesAPushIsGivenAsInDoubt() {
        cluster.replyDelay = Duration.ofSeconds(3);
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        cluster.runSeconds(1);
        push(value(20, now() - 20));
        cluster.runSeconds(5);

        assertThat(lines()).containsExactly("- 7 read in-doubt", "2 20 push in-doubt");
    }

    @Test
    void aStoredSampleAndAnAnswerOfOutOfServiceNameTheirSources() {
        cluster.reply = Reply.aged(6, 2_000);
        cluster.demand(dock);
        cluster.runSeconds(130);
        cluster.reply = Reply.OUT_OF_SERVICE;
        cluster.demand(dock);

        assertThat(lines()).startsWith("1 6 stored ok").endsWith("- - read out-of-service");
    }

    @Test
    void aStoredSampleThatIsReadAgainHasOneLine() {
        for (int read = 0; read < 3; read++) {
            // Its date is a little later each time, as when a read is slower.
            cluster.reply = Reply.aged(6, 60_000 + (int) (cluster.sim.nowMillis() - startMillis) - 300 * read);
            cluster.demand(dock);
            cluster.runSeconds(130);
        }

        assertThat(lines()).containsExactly("1 6 stored ok");
    }

    @Test
    void aStoredSampleThatBringsARemovedReadingBackIsLate() {
        cluster.reply = Reply.aged(6, 60_000);
        cluster.demand(dock);
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.await(cluster.registry().put(dock));
        cluster.runSeconds(6);
        cluster.reply = Reply.aged(6, 60_000 + (int) (cluster.sim.nowMillis() - startMillis));
        cluster.demand(dock);

        assertThat(lines()).containsExactly("1 6 stored ok", "2 6 stored ok late");
    }

    @Test
    void pushesThatAreListedNewestFirstAreLate() {
        long at = now();
        PushedReading[] pushes = {
            value(4, at - 10), value(20, at - 20), PushedReading.outOfService(dock.id(), at - 30), value(4, at - 40)
        };
        push(pushes);
        push(pushes);

        assertThat(lines()).containsExactly("1 4 push ok", "- 20 push ok late", "- - push ok late", "- 4 push ok late");
    }

    @Test
    void aClosureThatALaterStatementHasOvertakenHasOneLine() {
        long at = now();
        push(value(3, at - 900), PushedReading.reopened(dock.id(), at - 700), value(4, at - 800));
        push(PushedReading.unknown(dock.id(), at - 2_000).asOf(at - 100));
        PushedReading closure = PushedReading.outOfService(dock.id(), at - 500).asOf(at - 500);
        push(closure, closure, closure);

        assertThat(reader.catchUp().readings)
                .filteredOn(line -> line.takenAtMillis() == at - 500)
                .hasSize(1);
    }

    @Test
    void aRepeatThatBringsARemovedReadingBackIsLate() {
        PushedReading peak = value(20, now() - 10);
        push(peak);
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.await(cluster.registry().put(dock));
        push(peak);

        assertThat(lines()).containsExactly("1 20 push ok", "2 20 push ok late");
    }

    @Test
    void soItIsIfItWaitsForARead() {
        PushedReading peak = value(20, now() - 10);
        push(peak);
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.await(cluster.registry().put(dock));
        cluster.replyDelay = Duration.ofSeconds(3);
        cluster.reply = Reply.NONE;
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        cluster.runSeconds(1);
        push(peak);
        cluster.runSeconds(20);

        assertThat(lines()).containsExactly("1 20 push ok", "3 20 push ok late");
    }

    @Test
    void aPushInWholeSecondsHasOneLineThoughAFaultComesBetweenItsTries() {
        cluster.runSeconds(2);
        long second = now() / 1_000 * 1_000 - 1_000;
        push(value(3, second), PushedReading.unknown(dock.id(), second + 400), value(3, second));

        assertThat(lines()).containsExactly("1 3 push ok", "- - push in-doubt");
    }

    @Test
    void soHasOneFromAClockThatIsAhead() {
        long second = now() / 1_000 * 1_000 + 3_000;
        PushedReading[] pushes = {value(20, second), value(3, second + 500)};
        push(pushes);
        cluster.runSeconds(4);
        push(pushes);

        assertThat(lines()).containsExactly("1 20 push ok", "- 3 push in-doubt");
    }

    @Test
    void aRefusedValueHasNoLineIfItsSensorIsInDoubtAlready() {
        long second = now() / 1_000 * 1_000 - 2_000;
        push(value(3, second), PushedReading.unknown(dock.id(), second + 400));

        assertThat(cluster.await(cluster.registry().push(List.of(value(20, second)), ""))
                        .refused())
                .hasSize(1);
        assertThat(lines()).containsExactly("1 3 push ok", "- - push in-doubt");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatThatBringsARemovedClosureBackIsLateAndKeepsItsDate(boolean isStated) {
        long at = now() - 10;
        PushedReading closure = PushedReading.outOfService(dock.id(), at).asOf(isStated ? at : 0);
        push(closure);
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.await(cluster.registry().put(dock));
        push(closure);

        assertThat(lines()).containsExactly("- - push out-of-service", "- - push out-of-service late");
        assertThat(reader.readings).extracting(FeedReading::takenAtMillis).containsOnly(at);
    }

    @Test
    @KnownBug(
            value = "each forgotten push crowds out the next: journal/bugs/forgotten-repeats-get-late-lines.md",
            failsWith = "second lines of the backlog")
    void aRetriedBacklogHasSecondLinesOnlyForWhatExceedsTheMemory() {
        long first = now() - 2_001 * 60_000L;
        PushedReading[] backlog = IntStream.range(0, 2_001)
                .mapToObj(n -> value(3, first + n * 60_000L))
                .toArray(PushedReading[]::new);
        push(backlog);
        push(backlog);

        List<FeedReading> given = reader.catchUp().readings;
        assertThat(given.stream().filter(line -> !line.late()).count()).isEqualTo(backlog.length);
        assertThat(given.size() - backlog.length)
                .as("second lines of the backlog")
                .isLessThanOrEqualTo(1);
    }

    @Test
    @KnownBug(
            value = "a removal keeps only the latest push: journal/bugs/forgotten-repeats-get-late-lines.md",
            failsWith = "- 3 push ok late")
    void anEarlierPushIsRememberedThroughARemoval() {
        PushedReading[] pushes = {value(3, now() - 20), value(20, now() - 10)};
        push(pushes);
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.await(cluster.registry().put(dock));
        push(pushes);

        assertThat(lines()).containsExactly("1 3 push ok", "2 20 push ok", "3 20 push ok late");
    }

    /** The request fills several entries, and each round moves the sensor a little at another moment among them. */
    @Test
    void aLongRequestStaysInOrderThoughItsSensorMovesMeanwhile() {
        for (int round = 0; round < 40; round++) {
            cluster.runSeconds(5);
            long first = now() - 4_000;
            List<PushedReading> request = IntStream.range(0, 2_000)
                    .mapToObj(n -> value(n % 20, first + 2L * n))
                    .toList();
            Sensor moved = Sensor.of(dock.id(), dock.kind(), dock.gateway(), dock.lat() + round % 2 * 1e-5, dock.lon());
            var pushed = cluster.registry().push(request, "");
            cluster.sim.runFor(Duration.ofNanos(round * 250_000L));
            cluster.await(cluster.registry().put(moved));
            assertThat(cluster.await(pushed).refused()).isEmpty();
        }

        assertThat(lines().size()).isEqualTo(40 * 2_000);
        assertThat(reader.readings.stream().filter(FeedReading::late).count()).isZero();
    }

    @Test
    void aPushFromBeforeAMoveHasNoLine() {
        push(value(3, now() - 10));
        cluster.runSeconds(10);
        cluster.await(cluster.registry().put(Sensor.of(dock.id(), dock.kind(), dock.gateway(), 48.8, 2.3)));
        push(value(4, now() - 5_000));

        assertThat(lines()).containsExactly("1 3 push ok");
    }

    /** Never a whole second, which would stand for all of it. */
    private long now() {
        return cluster.sim.nowMillis() / 10 * 10 - 3;
    }

    private PushedReading value(double value, long atMillis) {
        return PushedReading.of(dock.id(), value, atMillis);
    }

    private void push(PushedReading... readings) {
        cluster.await(cluster.registry().push(List.of(readings), ""));
    }

    private List<String> lines() {
        return reader.catchUp().readings.stream()
                .map(FeedLinesOfASensorTest::describe)
                .toList();
    }

    private static String describe(FeedReading reading) {
        return (reading.seq().isPresent() ? reading.seq().getAsLong() : "-") + " "
                + (reading.value().isPresent() ? (int) reading.value().getAsDouble() : "-") + " "
                + WireNames.of(reading.source()) + " " + WireNames.of(reading.status())
                + (reading.late() ? " late" : "") + (reading.corrects() ? " corrects" : "");
    }
}
