package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushes with an {@code as_of}. */
class RestatedReadingsTest {
    private static final double CLOSED = Double.NaN;

    private final TestCluster cluster = new TestCluster(1, 3);
    private final long startMillis;

    RestatedReadingsTest() {
        place("d", 51.5);
        startMillis = cluster.sim.nowMillis() / 1000 * 1000 - 1_000_000;
    }

    @Test
    void aReopenedSensorHasItsOldValueWithItsOldDate() {
        push(said("d", CLOSED, 990, 990), said("d", 20, 900, 995));

        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(cluster.await(cluster.registry().get("d")).reading().takenAtMillis())
                .isEqualTo(startMillis + 900_000);
    }

    @Test
    void anOlderValueReplacesNoLaterOneButPutsItInDoubtUntilThatIsStatedAgain() {
        push(said("d", 20, 990, 990), said("d", 0, 700, 992));

        assertThat(label()).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.await(cluster.registry().get("d")).reading().value()).isEqualTo(20);
        push(said("d", 20, 990, 994));
        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void aSensorThatReopensWithAValueFromItsFormerPlaceIsUnchecked() {
        push(said("d", 20, 990, 990));
        place("d", 51.501);
        cluster.runSeconds(30);

        push(said("d", CLOSED, 1020, 1020));
        assertThat(cluster.await(cluster.registry().push(List.of(said("d", 20, 990, 1025)), ""))
                        .refused())
                .extracting(row -> row.refusal().getMessage())
                .containsExactly(PushedReading.IS_BEFORE_MOVE);

        assertThat(label()).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.await(cluster.registry().get("d")).reading()).isNull();
    }

    @Test
    void aFeedDoesNotTakeBackALaterPushOfAnotherSource() {
        push(said("d", 0, 900, 950), said("d", 20, 980, 980).asOf(0), said("d", 0, 900, 985), said("d", 0, 900, 986));
        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);

        push(
                said("d", 9, 987, 987),
                said("d", CLOSED, 990, 990).asOf(0),
                said("d", 9, 987, 995),
                said("d", 9, 987, 996));
        assertThat(cluster.await(cluster.registry().get("d")).answeredOutOfService())
                .isTrue();
    }

    @Test
    void theLastStatementWinsInAnyOrderOfArrivalAndThroughAnEdit() {
        Random random = new Random(1);
        for (int story = 0; story < 60; story++) {
            String id = "s" + story;
            place(id, 51.5);
            List<PushedReading> statements = new ArrayList<>();
            int reported = 1;
            for (int copy = 100; copy <= 500; copy += 100) {
                reported = random.nextBoolean() ? reported : random.nextInt(reported, copy + 1);
                statements.add(
                        random.nextInt(3) == 0
                                ? said(id, CLOSED, copy, copy)
                                : said(id, random.nextInt(3), reported, copy));
            }
            PushedReading last = statements.getLast();
            for (int round = 1; round <= 2; round++) {
                Collections.shuffle(statements, random);
                push(statements.toArray(PushedReading[]::new));

                var held = cluster.await(cluster.registry().get(id));
                assertThat(held.answeredOutOfService()).as("%s", statements).isEqualTo(last.isOutOfService());
                if (!last.isOutOfService()) {
                    assertThat(held.reading().value()).as("%s", statements).isEqualTo(last.value());
                    assertThat(held.reading().takenAtMillis())
                            .as("%s", statements)
                            .isEqualTo(last.takenAtMillis());
                }
                place(id, 51.5 + round * 1e-5);
            }
        }
    }

    @Test
    void aRepeatUndoesNoCorrectionFromAClockThatIsAhead() {
        PushedReading first = said("d", 20, 900, 1_003);
        push(first, said("d", 0, 900, 1_004));
        push(first);

        assertThat(cluster.await(cluster.registry().get("d")).reading().value()).isZero();
    }

    @Test
    void aLaterPushSettlesADisputeBetweenAWillAndAWholeSecond() {
        long secondMillis = startMillis + 990_000;
        push(PushedReading.outOfService("d", secondMillis + 200), PushedReading.of("d", 20, secondMillis));
        assertThat(label()).isEqualTo(Label.UNCHECKED);

        push(PushedReading.of("d", 20, secondMillis + 201).asOf(secondMillis + 201));
        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void aReopeningDoesNotTakeBackAPlainPushThatArrivedAfterTheClosure() {
        push(said("d", 20, 900, 910), said("d", CLOSED, 930, 930));
        push(said("d", 0, 920, 920).asOf(0));
        assertThat(label()).isEqualTo(Label.REJECTED);

        push(said("d", CLOSED, 940, 940), said("d", 20, 900, 950));
        assertThat(label()).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void aReopeningWithNoValueTakesBackOnlyItsSourcesEarlierClosure() {
        push(said("d", 20, 900, 910), said("d", CLOSED, 930, 930));
        push(PushedReading.reopened("d", startMillis + 920_000));
        assertThat(label()).isEqualTo(Label.REJECTED);

        push(PushedReading.reopened("d", startMillis + 940_000), said("d", CLOSED, 930, 930));
        assertThat(label()).isEqualTo(Label.UNCHECKED);

        push(said("d", CLOSED, 950, 950).asOf(0), PushedReading.reopened("d", startMillis + 960_000));
        assertThat(label()).isEqualTo(Label.REJECTED);
    }

    @Test
    void anEarlierValueThatDoesNotReopenOnlyPutsAClosureInDoubt() {
        push(said("d", CLOSED, 930, 930));
        for (long asOfMillis : new long[] {940_000, 950_000}) {
            push(PushedReading.of("d", 20, startMillis + 920_000).asOf(startMillis + asOfMillis));
            assertThat(label()).isEqualTo(Label.UNCHECKED);
        }
    }

    @Test
    void anAsOfThatIsFarAheadSavesNothing() {
        assertThat(cluster.await(cluster.registry().push(List.of(said("d", 20, 900, 1_010)), ""))
                        .refused())
                .singleElement()
                .satisfies(row -> assertThat(row.refusal()).hasMessageContainingAll("as_of", PushedReading.IS_AHEAD));

        assertThat(cluster.await(cluster.registry().get("d")).reading()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReopeningDoesNotTakeBackTheSensorsOwnFault(boolean faultIsLate) {
        push(said("d", 20, 900, 910));
        var between = List.of(said("d", CLOSED, 920, 920).asOf(0), said("d", CLOSED, 930, 930));
        (faultIsLate ? between.reversed() : between).forEach(this::push);

        push(said("d", CLOSED, 940, 940), said("d", 20, 900, 950), said("d", 20, 900, 960));
        assertThat(label()).isEqualTo(Label.UNCHECKED);

        push(said("d", 20, 970, 970));
        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void aCorrectionIsNoJump() {
        push(said("d", 0, 940, 950));
        push(said("d", 20, 940, 960));

        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
    }

    private void place(String id, double lat) {
        cluster.await(cluster.registry().put(new Sensor(id, TestCluster.KIND, "north", lat, -0.12, "", 0, 0, false)));
    }

    private PushedReading said(String id, double value, int takenSeconds, int asOfSeconds) {
        return new PushedReading(id, value, startMillis + 1000L * takenSeconds)
                .asOf(startMillis + 1000L * asOfSeconds)
                .reopening();
    }

    private void push(PushedReading... readings) {
        assertThat(cluster.await(cluster.registry().push(List.of(readings), "")).refused())
                .isEmpty();
    }

    private Label label() {
        return cluster.search("s1", TestCluster.everything()).rows().label(0);
    }
}
