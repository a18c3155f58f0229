package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard whose count of changes passes 2^31, as it does after seven years of ten writes a second. */
@Tag("fast")
class OldShardTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = new ArrayList<>();

    @BeforeEach
    void age() throws ReflectiveOperationException {
        sensors.addAll(cluster.register(10));
        cluster.settle();
        Field replicas = cluster.node("s0").getClass().getDeclaredField("replicas");
        replicas.setAccessible(true);
        for (String server : cluster.running()) {
            for (Group group : ((Replicas) replicas.get(cluster.node(server))).groups()) {
                if (group.machine() instanceof ShardMachine shard) {
                    shard.contents().table().publish(Integer.MAX_VALUE - 4);
                }
            }
        }
        cluster.await(cluster.registry().delete(sensors.removeLast().id()));
        cluster.assertHolds(sensors);
        for (int n = 0; n < 8; n++) {
            sensors.set(n, TestCluster.named(sensors.get(n), "changed"));
            cluster.await(cluster.registry().put(sensors.get(n)));
        }
        cluster.runSeconds(20);
    }

    @Test
    void shouldNotListARemovedSensorAgain() {
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldStillGiveASecondPage() {
        Query query = TestCluster.everything().withLimit(6);
        Answer first = cluster.search("s0", query);

        assertThat(TestCluster.ids(cluster.search("s0", query.withCursor(first.nextCursor()))))
                .hasSize(3);
    }
}
