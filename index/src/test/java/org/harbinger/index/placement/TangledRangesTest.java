package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A recovery by an older release could split a shard at a cell beyond its end. */
@Tag("fast")
class TangledRangesTest {
    @Test
    void shouldMakeSuchRangesTileAgain() {
        Topology tangled = with(Topology.EMPTY, List.of(shard(5, 0, 70), shard(6, 50, Cells.END), shard(7, 70, 50)));
        PlacementDraft layout = new PlacementDraft(tangled, Map.of(), _ -> true);

        layout.untangleRanges();

        assertThat(with(tangled, layout.changes()).shardsOf("dock"))
                .extracting(ShardRange::group, ShardRange::fromCell, ShardRange::toCell)
                .containsExactly(tuple(5L, 0L, 50L), tuple(6L, 50L, Cells.END));
    }

    private static Topology with(Topology metadata, List<Entry> entries) {
        return metadata.with(Delta.newBuilder()
                .setVersion(metadata.version() + 1)
                .addAllEntries(entries)
                .build());
    }

    private static Entry shard(long id, long fromCell, long toCell) {
        return Entries.of(GroupEntry.newBuilder()
                .setId(id)
                .setCreated(true)
                .setShard(ShardEntry.newBuilder()
                        .setKind("dock")
                        .setFromCell(fromCell)
                        .setToCell(toCell)));
    }
}
