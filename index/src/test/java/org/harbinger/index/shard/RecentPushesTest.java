package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.RecentPushes.GENERATION_MILLIS;
import static org.harbinger.index.shard.RecentPushes.LEAST_IN_A_GENERATION;
import static org.harbinger.index.shard.RecentPushes.MOST_IN_A_GENERATION;
import static org.harbinger.index.shard.RecentPushes.MOST_OF_A_SENSOR;

import org.harbinger.index.shard.RecentPushes.Recall;
import org.harbinger.index.shard.wire.ShardTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How much a shard remembers, at least and at most. */
@Tag("fast")
class RecentPushesTest {
    private final RecentPushes recent = new RecentPushes();
    private ShardTime time = ShardTime.getDefaultInstance();
    private int pushes;

    @Test
    void aBurstIsRememberedForAGenerationInUnderTwoMegabytes() {
        for (int n = 0; n < 5 * MOST_IN_A_GENERATION; n++) {
            push(0);
            assertThat(recalls(Math.max(0, n - MOST_IN_A_GENERATION + 1))).isTrue();
            assertThat(recent.heapBytes()).isLessThan(2 << 20);
        }
    }

    @Test
    void aSteadyShardKeepsTwoMinutesAndNoMoreThanFour() {
        int inAGeneration = 2 * LEAST_IN_A_GENERATION;
        for (int n = 0; n < 5 * inAGeneration; n++) {
            push(n * GENERATION_MILLIS / inAGeneration);
            assertThat(recalls(Math.max(0, n - inAGeneration + 1))).isTrue();
            assertThat(n < 2 * inAGeneration + 2 || !recalls(n - 2 * inAGeneration - 2))
                    .isTrue();
        }
    }

    @Test
    void aQuietShardKeepsItsPushesHoweverOldTheyAre() {
        for (int n = 0; n <= LEAST_IN_A_GENERATION; n++) {
            push(n * GENERATION_MILLIS);
        }
        assertThat(recalls(0)).isTrue();
    }

    @Test
    void aCopyFromAnImageRecallsWhatTheOriginalDoesOfALongBacklog() {
        int count = MOST_IN_A_GENERATION + MOST_OF_A_SENSOR + 500;
        for (int n = 0; n < count; n++) {
            recent.add(0, n, 1);
            time = recent.count(time, 1, 0);
        }
        RecentPushes restored = new RecentPushes();
        restored.install(3, recent.stored(0), false);

        for (int n = MOST_IN_A_GENERATION - MOST_OF_A_SENSOR - 100; n < count; n += 7) {
            assertThat(restored.recall(3, n, 1)).isEqualTo(recent.recall(0, n, 1));
        }
        assertThat(restored.recall(3, count - MOST_OF_A_SENSOR, 1)).isEqualTo(Recall.SAME);
        assertThat(restored.recall(3, count - 1, 2)).isEqualTo(Recall.OTHER_VALUE);
    }

    private void push(long nowMillis) {
        recent.add(pushes % 25_000, pushes++, 1);
        time = recent.count(time, 1, nowMillis);
    }

    private boolean recalls(int push) {
        return recent.recall(push % 25_000, push, 1) != Recall.NOTHING;
    }
}
