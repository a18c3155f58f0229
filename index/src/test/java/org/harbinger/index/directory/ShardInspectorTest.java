package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Where a shard is cut. */
@Tag("fast")
class ShardInspectorTest {
    private static final long CROWDED = 1_000_000;

    @Test
    void shouldCutInTheMiddle() {
        assertThat(ShardInspector.cut(new long[] {40, 10, 30, 20})).isEqualTo(30);
    }

    @Test
    void shouldLeaveACrowdInTheParent() {
        assertThat(ShardInspector.cut(aroundACrowd(2, 2))).isEqualTo(CROWDED + 1);
    }

    @Test
    void shouldMoveACrowdOnlyToRelieveManySensorsBelowIt() {
        assertThat(ShardInspector.cut(aroundACrowd(0, 0))).isZero();
        assertThat(ShardInspector.cut(aroundACrowd(2, 0))).isZero();
        assertThat(ShardInspector.cut(aroundACrowd(30_000, 0))).isEqualTo(CROWDED);
    }

    private static long[] aroundACrowd(int below, int above) {
        return LongStream.concat(
                        LongStream.rangeClosed(CROWDED - below, CROWDED + above),
                        LongStream.generate(() -> CROWDED).limit(200_000))
                .toArray();
    }
}
