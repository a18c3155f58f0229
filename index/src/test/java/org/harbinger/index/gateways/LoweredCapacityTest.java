package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dock reads 40, its capacity is then corrected to 10, and one server restarts from a snapshot. */
class LoweredCapacityTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @BeforeEach
    void lowerTheCapacityAndRestart() {
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        cluster.reply = Reply.fresh(40);
        cluster.demand(dock);
        cluster.await(cluster.registry().put(new Sensor("d", dock.kind(), "north", 51.5, -0.12, "", 10, 30, false)));
        Sensor far = Sensor.of("far", TestCluster.KIND, "south", 10, 10);
        for (int change = 0; change < 500; change++) {
            cluster.await(cluster.registry().put(TestCluster.named(far, "n" + change % 2)));
        }
        String leader = cluster.status().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .leader();
        String follower = leader.equals("s2") ? "s1" : "s2";
        cluster.machine(follower).crash();
        cluster.start(follower);
        cluster.settle();
    }

    @Test
    void shouldGiveTheSameAnswerFromEveryReplica() {
        assertThat(cluster.running().stream()
                        .map(this::look)
                        .map(rows -> rows.label(0) + " " + rows.reading(0))
                        .distinct())
                .hasSize(1);
    }

    /** The gateway answers from its cache, with a value that is older than the last reading. */
    @Test
    void shouldNotTurnTheNumberBackFromOneServerToTheNext() {
        cluster.runSeconds(10);
        cluster.reply = Reply.aged(8, 600_000);
        cluster.demand(dock);

        List<Long> numbers = List.of("s0", "s1", "s2", "s0", "s1", "s2").stream()
                .map(server -> look(server).seq(0))
                .filter(seq -> seq != 0)
                .toList();

        assertThat(numbers).isSorted();
    }

    private Rows look(String server) {
        return cluster.search(server, TestCluster.nearby().withThresholds(0.9, 0))
                .rows();
    }
}
