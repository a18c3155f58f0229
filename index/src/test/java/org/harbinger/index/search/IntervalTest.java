package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Field;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** The 90% interval of an estimate or a row holds about that much of the same sensor's forecast. */
class IntervalTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void forACountOfEightDigits() {
        assertCovers(new Kind("counter", "n", Family.COUNT, 0, 1e9), back -> 12_345_678 - back);
    }

    @Test
    void forASteadyValueOfSevenDigits() {
        assertCovers(new Kind("pressure", "hPa", Family.CONTINUOUS, 0, 2_000), back -> 1013.254 - back % 2 * 0.0001);
    }

    @Test
    void forValuesNearTheTopOfTheirRange() {
        Random random = new Random(1);
        assertCovers(
                new Kind("humidity", "%", Family.CONTINUOUS, 0, 100),
                back -> random.nextInt(back == 0 ? 990 : 940, 1_000) / 10.0);
    }

    @Test
    void anIncompleteAnswerHasIntervalsToo() {
        TestCluster three = new TestCluster(1, 3);
        three.demand(three.register(1).getFirst());
        three.runSeconds(1);
        three.sim.network().isolate(three.machine("s2"));
        three.runSeconds(2);

        Answer answer = three.search(
                "s2", TestCluster.everything().withProjection(Projection.USUAL.withFields(Field.values())));

        assertThat(answer.complete()).isFalse();
        assertThat(answer.rows().hasReading(0)).isFalse();
        assertThat(answer.rows().estimate(0)).isNotNull();
    }

    private void assertCovers(Kind kind, IntToDoubleFunction valueSoManyBack) {
        cluster.await(cluster.admin().putKind(kind));
        List<Sensor> sensors = IntStream.range(0, 12)
                .mapToObj(n ->
                        Sensor.of("s" + n, kind.name(), "north", 51.5, -0.12).withDevice("", 0))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        IntStream.iterate(60, back -> back >= 0, back -> back - 1).forEach(back -> {
            long millis = cluster.sim.nowMillis() - 300_000 - 610_000L * back;
            cluster.await(cluster.registry()
                    .push(
                            sensors.stream()
                                    .map(sensor ->
                                            PushedReading.of(sensor.id(), valueSoManyBack.applyAsDouble(back), millis))
                                    .toList(),
                            ""));
        });

        Rows rows = cluster.search(
                        "s0",
                        Query.of(kind.name(), Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE)
                                .withProjection(Projection.USUAL.withFields(Field.values())))
                .rows();
        assertThat(rows.size()).isEqualTo(sensors.size());
        for (int row = 0; row < rows.size(); row++) {
            SensorEstimate own = cluster.await(cluster.registry().estimate(rows.id(row), null));
            for (Range interval : List.of(
                    new Range(own.low(), own.high()),
                    new Range(rows.estimate(row).low(), rows.estimate(row).high()))) {
                assertThat(cluster.await(cluster.registry().estimate(rows.id(row), interval))
                                .probability())
                        .as("%s", interval)
                        .isGreaterThan(0.85);
            }
        }
    }
}
