package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard whose sensors all wait for their budgets has nothing to commit. Its leaders come and go meanwhile. */
@Tag("fast")
class IdleShardTimeTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void shouldCountTheWaitUnderEarlierLeaders() {
        Sensor sensor = cluster.register(1).getFirst();
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().markRestore(false));
        cluster.transmissions.clear();

        for (int restart = 0; restart < 4; restart++) {
            assertThat(cluster.transmissions).as("reads within the rest").isEmpty();
            cluster.runSeconds(80);
            cluster.machine("s0").crash();
            cluster.start("s0");
        }
        cluster.settle();
        cluster.demand(sensor);

        assertThat(cluster.transmissions)
                .as("reads after 320 s of a rest of 260 s")
                .containsKey(sensor.id());
    }
}
