package org.harbinger.index.devices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Coverage;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate.Silence;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A source is unheard once it has brought no message for its kind's {@code max_age_s}, and no sooner. */
class QuietSourceTest {
    private static final String SOURCE = "bridge";

    private final TestCluster cluster = new TestCluster(7, 1);
    private final long sinceMillis = cluster.sim.nowMillis();

    @Test
    void silenceCountsWhileMessagesAreJustUnderThatFarApart() {
        cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(10)));
        for (String id : List.of("silent", "busy")) {
            Sensor dock = new Sensor(id, TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false);
            cluster.await(cluster.registry().put(dock.withHeartbeatSeconds(3_600)));
        }
        cluster.settle();
        push("silent");
        silenceAfterASecond();

        for (int second = 0; second < 100; second++) {
            if (second % 8 == 0) {
                push("busy");
            }
            assertThat(silenceAfterASecond()).as("at %d s", second).isEqualTo(Silence.COUNTS);
        }
        for (int second = 0; second < 7; second++) {
            silenceAfterASecond();
        }
        assertThat(silenceAfterASecond()).isEqualTo(Silence.SOURCE_UNHEARD);
    }

    private Silence silenceAfterASecond() {
        cluster.node("s0").sources().state("north", SOURCE, new Coverage(sinceMillis, cluster.sim.nowMillis()));
        cluster.runSeconds(1);
        return cluster.await(cluster.registry().estimate("silent", Range.atLeast(5), null))
                .silence();
    }

    private void push(String id) {
        cluster.await(cluster.registry().push(List.of(PushedReading.of(id, 8, cluster.sim.nowMillis())), "", SOURCE));
    }
}
