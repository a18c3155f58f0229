package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dock that said for two hours that it was out of service, and now holds 7 bikes again. */
class OutOfServiceAgeTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @BeforeEach
    void closeAndOpenAgain() {
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        cluster.demand(dock);
        cluster.reply = Reply.OUT_OF_SERVICE;
        cluster.runSeconds(10);
        cluster.demand(dock);
        cluster.runSeconds(7_200);
        int tries = cluster.transmissions.get("d").size();
        cluster.sim.runUntil(() -> cluster.transmissions.get("d").size() > tries, Duration.ofDays(1));
        cluster.reply = Reply.fresh(7);
    }

    @Test
    void shouldKeepToASearchsOwnMaxAge() {
        cluster.runSeconds(600);

        assertNotRejected(TestCluster.nearby().withWaitMillis(1_000).withMaxAgeSeconds(60));
    }

    @Test
    void shouldNotRejectADockThatNobodyHasHeardFromForADay() {
        cluster.gateway("north").crash();
        cluster.runSeconds(86_400);

        assertNotRejected(TestCluster.nearby());
    }

    private void assertNotRejected(Query query) {
        Rows rows = cluster.search("s0", query).rows();
        assertThat(rows.label(0))
                .as("at %s, on evidence %d s old", rows.probability(0), rows.ageSeconds(0))
                .isNotEqualTo(Label.REJECTED);
    }
}
