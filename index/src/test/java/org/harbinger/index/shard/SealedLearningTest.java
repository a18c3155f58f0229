package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.ShardInfo;
import org.junit.jupiter.api.Test;

/** A replica builds what a split's parent keeps at the seal, unless it replays the log or loads a snapshot from after that. */
class SealedLearningTest {
    private static final int SENSORS = 300;
    private static final long START_MILLIS = 1_800_000_000_000L;

    @Test
    void shouldLearnWhileSealedWhatTheRemainderLearns() {
        ShardState parent = PushesTest.opened();
        parent.takeRules(ClusterVersion.RELEASE_0_5);
        Random random = new Random(1);
        Place.Builder place = Place.newBuilder();
        IntStream.range(0, SENSORS)
                .forEach(n -> place.addRowsBuilder()
                        .setId("d" + n)
                        .setVersion(1)
                        .setGateway("g")
                        .setLat(51.4 + random.nextDouble(0.1))
                        .setLon(random.nextDouble(0.1)));
        new Registrar(parent, 0).place(place.build());
        IntStream.range(0, 3).forEach(round -> readWritable(parent, round));
        long cut = parent.table.cell(parent.table.slotsInCellOrder()[SENSORS / 2]);

        parent.setWritableToCell(cut);
        ShardInfo below = parent.info().toBuilder().setToCell(cut).build();
        ShardState remainder = ShardImage.capture(parent, below, 0).get().toState(new SplittableRandom(1), 0);
        ShardState restored = ShardImage.capture(parent).get().toState(new SplittableRandom(1), 0);
        for (ShardState state : new ShardState[] {parent, remainder, restored}) {
            IntStream.range(3, 6).forEach(round -> readWritable(state, round));
        }

        assertThat(parent.contents.forecaster().exportShared())
                .isEqualTo(remainder.contents.forecaster().exportShared())
                .isEqualTo(restored.contents.forecaster().exportShared());
    }

    private static void readWritable(ShardState state, int round) {
        for (int n = 0; n < SENSORS; n++) {
            int slot = state.table.slotOf("d" + n);
            if (state.owns(slot)) {
                state.contents.forecaster().learn(slot, (n + round * round) % 9, START_MILLIS + 300_000L * round + n);
            }
        }
    }
}
