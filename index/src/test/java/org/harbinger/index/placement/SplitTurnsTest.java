package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.junit.jupiter.api.Test;

class SplitTurnsTest {
    private static final List<String> SERVERS = List.of("s0", "s1", "s2");

    @Test
    void shouldNotLookForACutAgainUntilThereIsRoomForTheShardThatWasRefused() {
        Topology metadata = Topology.EMPTY.with(Delta.newBuilder()
                .setVersion(1)
                .addAllEntries(LongStream.of(3, 4)
                        .mapToObj(id -> Entries.of(GroupEntry.newBuilder()
                                .setId(id)
                                .setShard(
                                        ShardEntry.newBuilder().setKind("dock").setParent(id - 2))))
                        .toList())
                .build());
        SplitTurns turns = new SplitTurns();
        assertThat(turns.tryTake(metadata, 3, SERVERS, 12_000)).isTrue();
        assertThat(turns.mayBeFree(metadata, 4, SERVERS)).isTrue();
        assertThat(turns.tryTake(metadata, 4, SERVERS, 12_000)).isFalse();

        assertThat(turns.mayBeFree(metadata, 4, SERVERS)).isFalse();
        turns.giveUp(3);
        assertThat(turns.mayBeFree(metadata, 4, SERVERS)).isTrue();
    }
}
