package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new dock's first answer is that it is out of service, and its second is a reading. */
class FirstReadingAfterOutOfServiceTest {
    private static final List<String> SERVERS = List.of("s0", "s1", "s2");

    private final TestCluster cluster = new TestCluster(1, 3);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private final List<String> halts = new ArrayList<>();

    @BeforeEach
    void askOnceWhileItIsOutOfService() {
        cluster.sim.onHalt(halt -> halts.add(halt.getMessage() + ": " + halt.getCause()));
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        cluster.reply = Reply.OUT_OF_SERVICE;
        cluster.demand(sensor);
        assertThat(cluster.await(cluster.registry().get("d")).answeredOutOfService())
                .isTrue();
        cluster.reply = Reply.fresh(7);
    }

    @Test
    void shouldNotHaltTheLeaderWhileAppsAsk() {
        askFor(300);

        assertThat(halts).isEmpty();
    }

    /** With hardly any demand nothing fails at once, so the planner's sums reach the followers and the snapshots. */
    @Test
    void shouldNotHaltEveryLeaderAfterEveryRestart() {
        cluster.runSeconds(600);
        assertThat(cluster.await(cluster.registry().get("d")).reading()).isNotNull();
        for (int i = 0; i < 200; i++) { // Enough log for a snapshot.
            cluster.await(cluster.registry().put(sensor.withAttributes(Map.of("note", i + "x".repeat(200)))));
        }
        assertThat(halts).isEmpty();

        for (int round = 0; round < 3; round++) {
            askFor(120);
            cluster.running().forEach(name -> cluster.machine(name).crash());
            SERVERS.forEach(cluster::start);
            cluster.runSeconds(30);
        }

        assertThat(halts).isEmpty();
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.running().forEach(name -> cluster.startSearch(name, TestCluster.nearby()));
            cluster.runSeconds(1);
        }
    }
}
