package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Settings;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers share one list of seeds, of which two have never been started. */
class UnusedSeedsTest {
    private static final List<String> SERVERS = List.of("s0", "s1", "s2");
    private static final List<String> SEEDS = List.of("s0", "s1", "s2", "s3", "s4");

    private final TestCluster cluster = new TestCluster(1, 1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldGoOnAfterARestartOfAll(boolean reboots) {
        List<Sensor> sensors = cluster.register(20);
        cluster.letGrow();
        List.of("s1", "s2").forEach(server -> cluster.start(server, SEEDS));
        cluster.runSeconds(15);
        cluster.settle();

        Consumer<Machine> stop = reboots ? Machine::losePower : Machine::crash;
        SERVERS.stream().map(cluster::machine).forEach(stop);
        SERVERS.forEach(server -> cluster.start(server, SEEDS));
        cluster.runSeconds(10);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldBeCreatedByAFounderThatDoesNotNameThem() {
        cluster.machine("s0").crash();
        cluster.machine("s0").disk().wipe();
        cluster.start("s0", SERVERS);
        List.of("s1", "s2").forEach(server -> cluster.start(server, SEEDS));

        cluster.await(cluster.node("s0").createCluster(new Founding("hash", Settings.DEFAULT, 2)));

        assertThat(cluster.settle().servers()).hasSize(3);
    }
}
