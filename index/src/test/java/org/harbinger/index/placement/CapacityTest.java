package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A dock's capacity bounds its forecasts. */
@Tag("fast")
class CapacityTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void theNextSearchGoesByANewCapacity() {
        setCapacity(10);
        for (int earlier = 30; earlier > 0; earlier--) {
            int bikes = earlier % 2 == 1 ? 10 : 5 + earlier % 5;
            long takenMillis = cluster.sim.nowMillis() - (earlier + 5) * 500_000L;
            cluster.await(cluster.registry().push(List.of(PushedReading.of("d", bikes, takenMillis)), ""));
        }
        assertThat(labelForElevenBikes()).isEqualTo(Label.REJECTED);

        setCapacity(40);
        assertThat(labelForElevenBikes()).isEqualTo(Label.UNCHECKED);

        setCapacity(10);
        assertThat(labelForElevenBikes()).isEqualTo(Label.REJECTED);
    }

    private void setCapacity(int capacity) {
        cluster.await(
                cluster.registry().put(new Sensor("d", TestCluster.KIND, "", 51.5, -0.12, "", capacity, 0, false)));
    }

    private Label labelForElevenBikes() {
        Query query = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(11), Mode.RELIABLE);
        return cluster.search("s0", query.withWaitMillis(0)).rows().label(0);
    }
}
