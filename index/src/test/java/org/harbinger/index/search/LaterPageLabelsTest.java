package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
}
