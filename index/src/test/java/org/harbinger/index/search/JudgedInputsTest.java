package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.ids;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** What {@link BruteForceTest} cannot show, since its scan is a listing too, or since it needs two requests in a row. */
class JudgedInputsTest {
    private static final Query ABOVE = Query.of(KIND, Area.EVERYWHERE, Range.UNBOUNDED, Mode.RELIABLE)
            .withOwnBounds(OwnBounds.atLeast("level"))
            .withProjection(Projection.USUAL.withFields(Field.values()))
            .withoutDemand();

    private final TestCluster cluster = new TestCluster(4, 3);

    private void edit(List<Sensor> sensors, Map<String, String> attributes) {
        cluster.await(cluster.registry()
                .putAll(sensors.stream()
                        .map(one -> one.withAttributes(attributes))
                        .toList()));
    }

    private void pushSeven(List<Sensor> sensors) {
        cluster.await(cluster.registry()
                .push(
                        sensors.stream()
                                .map(one -> PushedReading.of(one.id(), 7, cluster.sim.nowMillis()))
                                .toList(),
                        ""));
    }

    @Test
    void aSensorWithoutItsBoundKeepsItsEstimateUnlessItHasNoEvidence() {
        pushSeven(cluster.register(2).subList(0, 1));

        Answer answer = cluster.search("s0", ABOVE);

        assertThat(answer.rows().estimate(ids(answer).indexOf("d0")).expected()).isBetween(6.0, 8.0);
        assertThat(answer.rows().estimate(ids(answer).indexOf("d1"))).isNull();
    }

    @Test
    void aRowShowsTheBoundThatItsLabelGoesBy() {
        List<Sensor> sensors = cluster.register(2);
        edit(sensors, Map.of("level", "20"));
        pushSeven(sensors);
        Query query = ABOVE.withLimit(1).withThresholds(0.8, 0);
        Answer first = cluster.search("s0", query);

        edit(sensors, Map.of("level", "1"));
        Rows second = cluster.search("s0", query.withCursor(first.nextCursor())).rows();

        assertThat(second.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(second.attributes(0)).containsEntry("level", "1");
    }

    @Test
    void oneWhoseNewBoundCameWithLeavingTheFilterIsUnchecked() {
        List<Sensor> sensors = cluster.register(2);
        edit(sensors, Map.of("level", "20", "river", "Lea"));
        pushSeven(sensors);
        Query query = ABOVE.withLimit(1).withWhere(Map.of("river", "Lea"));
        Answer first = cluster.search("s0", query);

        edit(sensors, Map.of("level", "1", "river", "Brent"));
        Rows second = cluster.search("s0", query.withCursor(first.nextCursor())).rows();

        assertThat(second.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(second.attributes(0)).containsEntry("river", "Lea");
    }

    @Test
    void aSharedCountIsNeverGivenAcrossTheStartOrTheEndOfARestore() {
        cluster.register(10);
        Query count = TestCluster.everything().withMode(Mode.COUNT).withAtLeast(15);
        String server = cluster.running().getFirst();
        assertThat(cluster.search(server, count).extras().probability()).isZero();

        cluster.await(cluster.admin().markRestore(true));
        Answer during = cluster.search(server, count);
        assertThat(during.complete()).isFalse();
        assertThat(during.extras().probability()).isNaN();

        cluster.register(20);
        cluster.await(cluster.admin().markRestore(false));
        Answer after = cluster.search(server, count);
        assertThat(after.complete()).isTrue();
        assertThat(after.counts().inScope()).isEqualTo(20);
    }
}
