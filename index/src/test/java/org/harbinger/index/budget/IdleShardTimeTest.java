package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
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

    @Test
    void shouldCountTheTimeWithoutALeaderThatAReplicaHasSeenPass() {
        assertThatAnOutageEarnsReads(
                (three, server) -> three.sim.network().isolate(three.machine(server)),
                (three, server) -> three.sim.network().rejoin(three.machine(server)));
    }

    @Test
    @KnownBug(
            value = "Only wall clocks saw it pass: journal/bugs/ledgers-stand-still.md",
            failsWith = "two more reads are earned.* but was: 3")
    void shouldCountTheTimeOfAPowerCut() {
        assertThatAnOutageEarnsReads((three, server) -> three.machine(server).losePower(), TestCluster::start);
    }

    private static void assertThatAnOutageEarnsReads(
            BiConsumer<TestCluster, String> begin, BiConsumer<TestCluster, String> end) {
        TestCluster three = new TestCluster(1, 3);
        Sensor sensor = three.register(1).getFirst();
        three.settle();
        for (int read = 0; read < 4; read++) {
            three.demand(sensor);
            three.runSeconds(7);
        }
        assertThat(three.transmissions.get(sensor.id())).hasSize(3);

        List<String> servers = three.running();
        servers.forEach(server -> begin.accept(three, server));
        three.runSeconds(240);
        servers.forEach(server -> end.accept(three, server));
        three.settle();
        for (int read = 0; read < 4; read++) {
            three.demand(sensor);
            three.runSeconds(7);
        }

        assertThat(three.transmissions.get(sensor.id()))
                .as("two more reads are earned in 260 s, and a third in 390 s")
                .hasSize(5);
    }
}
