package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Lost servers start on their folders. The survivor has a new disk, and the servers that took their places are away. */
class WipedSurvivorTest {
    private static final List<String> LOST = List.of("s0", "s1");
    private static final List<String> SUCCESSORS = List.of("s3", "s4");

    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    @ExpectedToFail("to those three, this is a power cut that cost one disk")
    void shouldAcknowledgeNothingThatIsThenSetAside() {
        cluster.register(20);
        cluster.settle();
        cluster.runSeconds(15);
        LOST.forEach(server -> cluster.machine(server).losePower());
        cluster.await(cluster.admin().forceRecovery(LOST));
        SUCCESSORS.forEach(cluster::start);
        cluster.runSeconds(40);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s2").disk().wipe();

        List.of("s0", "s1", "s2").forEach(cluster::start);
        cluster.runSeconds(20);
        Sensor late = TestCluster.sensor("late", new Random(3));
        boolean acknowledged = cluster.await(cluster.registry().put(late).handle((_, failure) -> failure == null));
        SUCCESSORS.forEach(cluster::start);
        cluster.runSeconds(60);

        assertThat(cluster.await(cluster.node("s3").registry().getAll(List.of(late.id()), false)))
                .hasSize(acknowledged ? 1 : 0);
    }
}
