package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** An estimate with no doubt is the forecast that a search goes by, for an armed sensor too. */
class ArmedEstimateTest {
    @Test
    void givesTheProbabilityThatASearchDoes() {
        TestCluster cluster = new TestCluster(5, 3);
        ArmedDocks radio = new ArmedDocks(cluster.sim);
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        Query query = TestCluster.nearby();
        Random random = new Random(1);
        for (int minute = 0; minute < 50; minute++) {
            for (int look = 0; look < 6; look++) {
                cluster.search("s0", query);
                cluster.runSeconds(10);
            }
            radio.dock("d").set(5 + random.nextInt(5));
        }

        double searched = cluster.search("s0", query).rows().probability(0);
        SensorEstimate estimate = cluster.await(cluster.registry().estimate("d", query.range()));

        assertThat(estimate.doubt()).isNull();
        assertThat(estimate.probability()).as("%s", estimate).isCloseTo(searched, within(0.02));
    }
}
