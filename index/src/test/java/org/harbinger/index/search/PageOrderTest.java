package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.harbinger.index.search.wire.PagePosition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class PageOrderTest {
    /** The keys run from sorted to shuffled, and many are equal. */
    @Test
    void aPageIsWhatAWholeSortWouldGive() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3_000; round++) {
            int size = random.nextInt(1, 100);
            int disorder = 1 << random.nextInt(8);
            int step = random.nextInt(4);
            long[] keys = IntStream.range(0, size)
                    .mapToLong(i -> i * step / 2 + random.nextInt(disorder))
                    .toArray();
            IntFunction<byte[]> ids = i -> new byte[] {(byte) (i * 37)};
            List<Integer> sorted = IntStream.range(0, size)
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(i -> keys[i])
                            .thenComparing(ids::apply, Arrays::compareUnsigned))
                    .toList();
            int listed = random.nextInt(size + 1);
            PagePosition after = listed == 0
                    ? null
                    : PagePosition.newBuilder()
                            .setKey(keys[sorted.get(listed - 1)])
                            .setId(ByteString.copyFrom(ids.apply(sorted.get(listed - 1))))
                            .build();
            int limit = random.nextInt(40);
            int end = Math.min(size, listed + limit);

            PageOrder.Selection page = PageOrder.select(size, i -> keys[i], ids, after, limit);

            assertThat(Arrays.stream(page.chosen()).boxed().toList()).isEqualTo(sorted.subList(listed, end));
            assertThat(page.left()).isEqualTo(size - end);
        }
    }
}
