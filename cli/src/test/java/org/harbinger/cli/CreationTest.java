package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.runtime.Role;
import org.harbinger.server.ClusterFolder;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server without seeds whose command line keeps {@code --create}. */
class CreationTest {
    private static final NodeConfig CONFIG = new NodeConfig("s/1", "s1:1", "", "", Map.of());

    private final Simulation sim = new Simulation(1);
    private final Machine machine = sim.addMachine("s1", Role.SERVER, 1);

    @TempDir
    Path credentials;

    @Test
    void shouldCreateNoSecondClusterOnANewDiskUntilItsMarkIsDeleted() throws IOException {
        assertThat(becomesReady(credentials)).isTrue();
        assertThat(becomesReady(credentials)).isTrue();

        machine.disk().wipe();
        assertThat(becomesReady(credentials)).isFalse();

        Files.delete(ClusterFolder.creationMark(credentials, CONFIG.name()));
        assertThat(becomesReady(credentials)).isTrue();
    }

    @Test
    void shouldMarkAClusterThatAnEarlierReleaseCreated() throws IOException {
        assertThat(becomesReady(credentials)).isTrue();
        Files.delete(ClusterFolder.creationMark(credentials, CONFIG.name()));
        assertThat(becomesReady(credentials)).isTrue();

        machine.disk().wipe();

        assertThat(becomesReady(credentials)).isFalse();
    }

    @Test
    void shouldCreateNothingThatItCannotMark() {
        assertThat(becomesReady(credentials.resolve("unwritable"))).isFalse();
    }

    @Test
    void shouldJoinOnlyTheClusterThatItCreatedOnANewDisk() throws IOException {
        Machine earlier = growAndStop("earlier");
        Files.delete(ClusterFolder.creationMark(credentials, CONFIG.name()));
        Machine own = growAndStop("own");

        IndexNode node = IndexNode.start(machine.boot(), Creation.asMarked(credentials, CONFIG));
        join(earlier);
        sim.runFor(Duration.ofSeconds(10));
        assertThat(node.topology().version()).isZero();

        join(own);
        sim.runFor(Duration.ofSeconds(10));
        assertThat(node.topology().serverNames()).contains("own");
    }

    /** Creates a cluster, adds a server, stops both, and wipes the founder. */
    private Machine growAndStop(String name) {
        new Creation(credentials, CONFIG).run(IndexNode.start(machine.boot(), CONFIG), Founding.withDefaults("hash"));
        Machine added = sim.addMachine(name, Role.SERVER, 1);
        join(added);
        sim.runFor(Duration.ofSeconds(20));
        added.crash();
        machine.crash();
        machine.disk().wipe();
        return added;
    }

    private static void join(Machine added) {
        IndexNode.start(
                added.boot(),
                new NodeConfig(added.name(), added.name() + ":1", "", "", Map.of(CONFIG.name(), CONFIG.address())));
    }

    private boolean becomesReady(Path folder) {
        IndexNode node = IndexNode.start(machine.boot(), Creation.asMarked(folder, CONFIG));
        new Creation(folder, CONFIG).run(node, Founding.withDefaults("hash"));
        sim.runFor(Duration.ofSeconds(20));
        boolean ready = node.ready().isDone();
        machine.crash();
        return ready;
    }
}
