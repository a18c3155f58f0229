package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class MetadataFileTest {
    private final Simulation simulation = new Simulation(1);
    private final Machine machine = simulation.addMachine("a", Role.SERVER, 1);

    @Test
    void shouldWriteOnlyWhatChanged() throws IOException {
        MetadataFile file = new MetadataFile(machine.boot().disk());
        Topology metadata = changed(Topology.EMPTY, IntStream.range(0, 4_000));
        simulation.await(file.save(metadata), Duration.ofSeconds(1));
        long wholeBytes = machine.disk().usedBytes();

        metadata = changed(metadata, IntStream.of(7));
        simulation.await(file.save(metadata), Duration.ofSeconds(1));

        assertThat(machine.disk().usedBytes() - wholeBytes).isBetween(20L, 100L);
        assertThat(file.load().since(0)).isEqualTo(metadata.since(0));
    }

    @Test
    void shouldKeepEverySavedChangeThroughFullDisksAndLossesOfPower() throws IOException {
        Random random = new Random(1);
        MetadataFile file = new MetadataFile(machine.boot().disk());
        List<Topology> versions = new ArrayList<>(List.of(Topology.EMPTY));
        long savedVersion = 0;
        for (int round = 0; round < 1_000; round++) {
            versions.add(changed(versions.getLast(), random.ints(2, 0, 20).distinct()));
            machine.disk().setFull(random.nextInt(10) == 0);
            CompletableFuture<Void> saving = file.save(versions.getLast());
            boolean cut = random.nextInt(10) == 0;
            simulation.runFor(Duration.ofNanos(cut ? random.nextLong(2_000_000) : 10_000_000));
            savedVersion = saving.isDone() && !saving.isCompletedExceptionally() ? round + 1 : savedVersion;
            if (cut) {
                machine.losePower();
                file = new MetadataFile(machine.boot().disk());
                Topology found = file.load();
                assertThat(found.version()).isGreaterThanOrEqualTo(savedVersion);
                assertThat(found.gateways())
                        .containsExactlyElementsOf(
                                versions.get((int) found.version()).gateways());
            }
            assertThat(machine.disk().usedBytes()).isLessThan(3_000);
        }
    }

    private static Topology changed(Topology metadata, IntStream gateways) {
        long version = metadata.version() + 1;
        Delta.Builder delta = Delta.newBuilder().setVersion(version);
        gateways.forEach(n -> delta.addEntries(Entries.of(new Gateway("g" + n, "g:1", version, false)).toBuilder()
                .setVersion(version)));
        return metadata.with(delta.build());
    }
}
