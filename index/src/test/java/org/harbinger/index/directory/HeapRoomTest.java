package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HeapRoomTest {
    private static final Home ON_A =
            Home.newBuilder().setKind("dock").setCell(5).build();
    private static final Home ON_B =
            Home.newBuilder().setKind("dock").setCell(15).build();

    @Test
    void shouldRefuseOnlyTheSensorsOfShardsThatAFullServerHolds() {
        Topology metadata = metadataWithFull("a");

        assertThatThrownBy(() -> HeapRoom.LASTING.require(metadata, "id", ON_A)).hasMessageContaining("heap of a");
        assertThatCode(() -> HeapRoom.LASTING.require(metadata, "id", ON_B)).doesNotThrowAnyException();
    }

    @Test
    void shouldRefuseASensorWhoseIdWouldGoToAFullServer() {
        assertThatThrownBy(() -> HeapRoom.LASTING.require(metadataWithFull("c"), "id", ON_B))
                .hasMessageContaining("heap of c");
    }

    private static Topology metadataWithFull(String server) {
        ShardEntry.Builder shard = ShardEntry.newBuilder().setKind("dock");
        return Topology.EMPTY.with(Delta.newBuilder()
                .setVersion(1)
                .addEntries(Entries.of(Entries.withSettings(
                        ClusterEntry.newBuilder().addFullServers(server).build(), Settings.DEFAULT)))
                .addEntries(Entries.of(group(2, "a").setShard(shard.setToCell(10))))
                .addEntries(
                        Entries.of(group(3, "b").setShard(shard.setFromCell(10).setToCell(20))))
                .addEntries(Entries.of(group(4, "c").setDirectoryPartition(0)))
                .build());
    }

    private static GroupEntry.Builder group(long id, String server) {
        return GroupEntry.newBuilder().setId(id).addMembers(server).addWanted(server);
    }
}
