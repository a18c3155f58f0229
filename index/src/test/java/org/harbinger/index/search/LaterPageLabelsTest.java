package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Later pages list the first page's sensors with current labels, also after a change of attributes. */
@Tag("fast")
class LaterPageLabelsTest {
    @Test
    void aSensorWhoseAttributesChangedIsNotPredictedFromAReadingThatHasBeenOvertaken() {
        TestCluster cluster = new TestCluster(4, 3);
        List<Sensor> sensors = cluster.register(2);
        cluster.runSeconds(30);
        sensors.forEach(cluster::demand);
        cluster.runSeconds(7);
        Query query = everything().withLimit(1).withThresholds(0.8, 0.1);
        Answer first = cluster.search("s0", query);
        Sensor other = sensors.stream()
                .filter(sensor -> !ids(first).contains(sensor.id()))
                .findFirst()
                .orElseThrow();

        cluster.await(cluster.registry().put(other.withAttributes(Map.of("painted", "red"))));
        cluster.reply = Reply.fresh(0);
        assertThat(cluster.demand(other).rows().value(0)).isZero();
        Answer second = cluster.search("s0", query.withCursor(first.nextCursor()));

        assertThat(ids(second)).containsExactly(other.id());
        assertThat(second.rows().label(0))
                .as(
                        "a dock that has just been found empty, with probability %s",
                        second.rows().probability(0))
                .isNotEqualTo(Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "0.00003, false", "-0.00003, true"})
    void sensorsThatChangedButStayedInPlaceHaveTheirCurrentLabels(double stepDegrees, boolean splits) {
        TestCluster cluster = new TestCluster(4, 3);
        List<Sensor> sensors = cluster.register(12);
        Query query = everything()
                .withLimit(2)
                .withThresholds(0.8, 0)
                .withProjection(Projection.USUAL.withFields(Field.values()));
        Answer page = cluster.search("s0", query);
        for (String tariff : List.of("day", "night")) {
            cluster.await(cluster.registry()
                    .putAll(sensors.stream()
                            .map(sensor -> northOf(sensor, stepDegrees).withAttributes(Map.of("tariff", tariff)))
                            .toList()));
        }
        if (splits) {
            cluster.await(cluster.registry()
                    .putAll(IntStream.range(0, 60)
                            .mapToObj(n -> Sensor.of("far" + n, TestCluster.KIND, "north", 40, n))
                            .toList()));
            cluster.runSeconds(30);
        }
        pushToAll(cluster, sensors);

        List<String> listed = new ArrayList<>(ids(page));
        while (page.nextCursor() != null) {
            page = cluster.search("s1", query.withCursor(page.nextCursor()));
            listed.addAll(ids(page));
            Rows rows = page.rows();
            assertThat(rows.counts().predictedMatch()).isEqualTo(2);
            assertThat(rows.value(0)).isEqualTo(15);
            assertThat(rows.attributes(0)).isEmpty();
            assertThat(sensors).anyMatch(sensor -> sensor.id().equals(rows.id(0)) && sensor.lat() == rows.lat(0));
        }
        assertThat(listed).hasSize(12).doesNotHaveDuplicates();
    }

    @Test
    void aReadingFromANewPlaceIsNotShownAtTheOldOne() {
        TestCluster cluster = new TestCluster(4, 1);
        List<Sensor> sensors = cluster.register(2);
        Query query = everything().withLimit(1);
        String next = cluster.search("s0", query).nextCursor();
        sensors.forEach(sensor -> cluster.await(cluster.registry().put(northOf(sensor, 0.001))));
        pushToAll(cluster, sensors);

        Rows rows = cluster.search("s0", query.withCursor(next)).rows();

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.value(0)).isNotEqualTo(15);
    }

    private static Sensor northOf(Sensor sensor, double degrees) {
        return Sensor.of(sensor.id(), sensor.kind(), sensor.gateway(), sensor.lat() + degrees, sensor.lon())
                .withDevice("", 0);
    }

    private static void pushToAll(TestCluster cluster, List<Sensor> sensors) {
        cluster.runSeconds(20);
        cluster.await(cluster.registry()
                .push(
                        sensors.stream()
                                .map(sensor -> PushedReading.of(sensor.id(), 15, cluster.sim.nowMillis()))
                                .toList(),
                        ""));
    }
}
