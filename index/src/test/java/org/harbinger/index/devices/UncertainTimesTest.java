package org.harbinger.index.devices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pushes that state both ends of their time. A dock matches with 9 bikes, and not with 0. Times count from a minute ago. */
class UncertainTimesTest {
    private final TestCluster cluster = new TestCluster(7, 3);
    private long startMillis;

    @BeforeEach
    void start() {
        cluster.await(cluster.registry().put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false)));
        cluster.settle();
        cluster.runSeconds(120);
        startMillis = cluster.sim.nowMillis() / 1000 * 1000 - 60_000;
    }

    @ParameterizedTest
    @CsvSource({"99, false", "101, ", "900, ", "901, true"})
    void anExactPushInsideASpanLeavesADoubtWhicheverComesFirst(long exact, @Nullable Boolean matches) {
        push(span(0, 100, 900));
        restartAll();
        push(exact(9, exact));
        assertThat(matches()).isEqualTo(matches);

        startMillis += 10_000;
        push(exact(9, exact), span(0, 100, 900));
        assertThat(matches()).isEqualTo(matches);

        push(span(0, 100, 900), exact(9, exact));
        assertThat(matches()).as("after repeats").isEqualTo(matches);

        push(exact(9, 902));
        assertThat(matches()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"200, 300, ", "200, 1100, ", "801, 1100, false"})
    void aSpanEndsThatDoubtOnlyIfItBeginsAfterTheExactPush(long from, long until, @Nullable Boolean matches) {
        push(span(0, 100, 900), exact(9, 800));
        restartAll();
        push(span(0, from, until));

        assertThat(matches()).isEqualTo(matches);
    }

    @Test
    void aSpanThatAgreedWithOneExactPushIsStillComparedWithTheNext() {
        push(exact(0, 400), span(0, 100, 900), exact(9, 800));

        assertThat(matches()).isNull();
    }

    @Test
    void noRepeatOrCorrectionOfTheExactPushEndsTheDoubt() {
        push(span(0, 100, 900), exact(9, 800).asOf(startMillis + 850));
        push(exact(9, 800).asOf(startMillis + 850));
        assertThat(matches()).isNull();

        push(exact(8, 800).asOf(startMillis + 5_000), exact(8, 700).asOf(startMillis + 6_000));
        assertThat(matches()).isNull();

        push(exact(9, 7_001).asOf(startMillis + 7_050));
        assertThat(matches()).isTrue();
    }

    /** Spans come from one source in order, and exact pushes from another. Any may come again. */
    @Test
    void noSureLabelGoesAgainstAPushThatMayBeTheLatest() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++, startMillis += 1_000) {
            cluster.runSeconds(1);
            List<PushedReading> sent = new ArrayList<>();
            long from = 1;
            long until = 1;
            long exact = 1;
            for (int n = 0; n < 5; n++) {
                double value = 9 * random.nextInt(2);
                if (random.nextBoolean()) {
                    from += 2 + 2 * random.nextInt(10);
                    until = Math.max(from, until) + 2 + 2L * random.nextInt(12);
                    sent.add(span(value, from, until));
                } else {
                    exact += 2 + 2 * random.nextInt(20);
                    sent.add(exact(value, exact + 1));
                }
                push(sent.getLast(), sent.get(random.nextInt(sent.size())));
                Boolean matches = matches();

                long latestStart = sent.stream()
                        .mapToLong(PushedReading::takenAtMillis)
                        .max()
                        .orElseThrow();
                long lastSpanStart = startMillis + from;
                assertThat(sent)
                        .as("%s after %s", matches, sent)
                        .filteredOn(one -> one.takenUntilMillis() == 0
                                ? one.takenAtMillis() == latestStart
                                : one.takenAtMillis() == lastSpanStart && one.takenUntilMillis() >= latestStart)
                        .allMatch(one -> matches == null || matches == one.value() > 5);
            }
        }
    }

    @Test
    void spansThatOverlapKeepTheirOrderThroughRepeats() {
        push(span(0, 100, 400), span(9, 101, 700), span(0, 100, 400), span(9, 101, 700));

        assertThat(matches()).isTrue();
    }

    @Test
    void aValueBehindADoubtInABacklogEndsItAndOneBeforeItDoesNot() {
        push(exact(0, 1_100), doubt(-86_400_000, 50_000), exact(0, 1_200));
        assertThat(matches()).isNull();

        push(span(9, 2_100, 2_100));
        assertThat(matches()).isTrue();

        push(doubt(2_101, 50_000), span(9, 2_100, 2_100));
        assertThat(matches()).isNull();

        push(span(0, 3_100, 3_100));
        assertThat(matches()).isFalse();
    }

    @Test
    void aDoubtFromABacklogLeavesALaterValueAlone() {
        push(span(9, 50_001, 50_500), doubt(-86_400_000, 50_000));

        assertThat(matches()).isTrue();
    }

    private PushedReading exact(double value, long millis) {
        return PushedReading.of("d", value, startMillis + millis);
    }

    private PushedReading span(double value, long fromMillis, long untilMillis) {
        return exact(value, fromMillis).takenUntil(startMillis + untilMillis);
    }

    private PushedReading doubt(long fromMillis, long untilMillis) {
        return PushedReading.unknown("d", startMillis + fromMillis).takenUntil(startMillis + untilMillis);
    }

    private void push(PushedReading... readings) {
        cluster.await(cluster.registry().push(List.of(readings), ""));
    }

    /** Null if it is unchecked. */
    private @Nullable Boolean matches() {
        Double chance = cluster.await(cluster.registry().estimate("d", Range.atLeast(5), null))
                .probability();
        return chance == null ? null : Boolean.valueOf(chance > 0.5);
    }

    private void restartAll() {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(cluster::start);
        cluster.runSeconds(15);
    }
}
