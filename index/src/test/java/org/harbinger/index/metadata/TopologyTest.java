package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Gateway;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.wire.Change;
import org.harbinger.index.metadata.wire.ChangeResult;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

class TopologyTest {
    @Property(tries = 50, seed = "3")
    void shouldBringACacheUpToDateFromDeltasThatAreSkippedOrLate(@ForAll long seed) {
        Random random = new Random(seed);
        MetadataMachine metadata = new MetadataMachine(_ -> {}, () -> {});
        Topology cache = Topology.EMPTY;
        Delta late = Delta.getDefaultInstance();
        for (int step = 0; step < 60; step++) {
            Entry entry = gateway("g" + random.nextInt(8), step + 1);
            write(
                    metadata,
                    random.nextBoolean() ? entry : Entries.deleted(entry),
                    metadata.topology().versionOf(entry));
            Delta fresh = metadata.topology().since(cache.version());
            cache = cache.with(random.nextBoolean() ? fresh : late);
            late = random.nextBoolean() ? fresh : late;
        }

        cache = cache.with(metadata.topology().since(cache.version()));

        assertThat(List.copyOf(cache.gateways()))
                .isEqualTo(List.copyOf(metadata.topology().gateways()));
        assertThat(cache.since(30)).isEqualTo(metadata.topology().since(30));
    }

    @Property(tries = 50, seed = "4")
    void shouldKnowTheSameGroupsFromPatchesAsFromTheWholeMap(@ForAll long seed) {
        Random random = new Random(seed);
        MetadataMachine metadata = new MetadataMachine(_ -> {}, () -> {});
        for (int step = 0; step < 60; step++) {
            int id = 2 + random.nextInt(12);
            GroupEntry.Builder group = GroupEntry.newBuilder().setId(id).addMembers("s" + step);
            Entry entry = Entries.of(
                    id < 5
                            ? group.setDirectoryPartition(5 - id)
                            : group.setShard(ShardEntry.newBuilder()
                                    .setKind("kind" + id % 2)
                                    .setParent(random.nextInt(4) == 0 ? 1 : 0)
                                    .setFromCell(random.nextInt(20))));
            write(
                    metadata,
                    random.nextInt(4) > 0 ? entry : Entries.deleted(entry),
                    metadata.topology().versionOf(entry));

            Topology patched = metadata.topology();
            Topology whole = Topology.EMPTY.with(patched.since(0));
            assertThat(patched.groups()).containsExactlyElementsOf(whole.groups());
            assertThat(patched.directoryGroups()).isEqualTo(whole.directoryGroups());
            assertThat(patched.shardsOf("kind0")).isEqualTo(whole.shardsOf("kind0"));
            assertThat(patched.shardsOf("kind1")).isEqualTo(whole.shardsOf("kind1"));
        }
    }

    @Test
    void shouldSendOnlyWhatChangedAndIgnoreALateCopyOfAChange() {
        MetadataMachine metadata = new MetadataMachine(_ -> {}, () -> {});
        write(metadata, gateway("a", 1), 0);
        write(metadata, gateway("b", 1), 0);
        write(metadata, gateway("a", 2), 1);

        assertThat(write(metadata, gateway("a", 1), 0)).isFalse();

        assertThat(metadata.topology().since(2).getEntriesList())
                .singleElement()
                .extracting(entry -> entry.getGateway().getReadsPerS())
                .isEqualTo(2.0);
    }

    @Test
    void shouldLoadASavedMapAndDiscardADamagedOne() throws IOException {
        MetadataMachine metadata = new MetadataMachine(_ -> {}, () -> {});
        write(metadata, gateway("a", 1), 0);
        Simulation sim = new Simulation(1);
        Machine machine = sim.addMachine("s0", Role.SERVER, 1);
        Disk disk = machine.boot().disk();
        sim.await(new MetadataFile(disk).save(metadata.topology()), Duration.ofSeconds(1));

        assertThat(new MetadataFile(disk).load().gateway("a")).isNotNull();
        machine.disk().damage();
        assertThat(new MetadataFile(disk).load().version()).isZero();
    }

    private static Entry gateway(String id, int readsPerSecond) {
        return Entries.of(new Gateway(id, "host:1", readsPerSecond, false));
    }

    private static boolean write(MetadataMachine metadata, Entry entry, long seenVersion) {
        Change change = Change.newBuilder()
                .addEntries(entry.toBuilder().setVersion(seenVersion))
                .build();
        return Futures.parse(ChangeResult.parser(), metadata.apply(0, change.toByteString()))
                .getApplied();
    }
}
