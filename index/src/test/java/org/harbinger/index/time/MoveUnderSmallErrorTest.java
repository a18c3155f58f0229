package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A minority of clocks is off by too little to be outvoted, and a sensor that only pushes is moved. */
class MoveUnderSmallErrorTest {
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, 0, -1500", "3, 0, 1500", "3, 1, -1500", "3, 1, 1500", "5, 2, -1500", "5, 2, 1500", "7, 0, 1500"})
    void shouldTakeExactlyThePushesFromAfterTheMoveThroughAnyServers(int size, int dead, int errorMillis) {
        cluster = new TestCluster(1, size);
        List<String> servers = cluster.running();
        put("s0", "first", 51.5);
        for (String wrong : servers.subList(size / 2 + 1, size)) {
            cluster.machine(wrong).losePower();
            cluster.machine(wrong).clock().jump(Duration.ofMillis(errorMillis));
            cluster.start(wrong);
            cluster.runSeconds(10);
        }
        cluster.settle();
        servers.subList(0, dead).forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(16);

        for (String mover : cluster.running()) {
            for (String taker : cluster.running()) {
                String id = mover + "-" + taker;
                put(mover, id, 51.5);
                cluster.runSeconds(5);
                long beforeMillis = cluster.sim.nowMillis() - 300;
                put(mover, id, 51.6);
                cluster.sim.runFor(Duration.ofMillis(300));

                assertThat(isTaken(taker, PushedReading.of(id, 3, beforeMillis)))
                        .as("%s, from the former place", id)
                        .isFalse();
                assertThat(isTaken(taker, PushedReading.of(id, 20, cluster.sim.nowMillis())))
                        .as("%s, from the new place", id)
                        .isTrue();
                assertThat(cluster.await(cluster.registry().get(id)).reading().value())
                        .isEqualTo(20);
            }
        }
    }

    private void put(String server, String id, double lat) {
        cluster.await(cluster.node(server)
                .registry()
                .put(new Sensor(id, TestCluster.KIND, "north", lat, -0.12, "", 0, 0, false)));
    }

    private boolean isTaken(String server, PushedReading reading) {
        return cluster.await(cluster.node(server).registry().push(List.of(reading), ""))
                        .created()
                == 1;
    }
}
