package org.harbinger.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;

@Tag("fast")
class NarrowColumnTest {
    @Property(seed = "1", tries = 50)
    void keepsEveryValueAsItWidensAndCopiesStayAsTheyWere(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        NarrowColumn column = new NarrowColumn(random.nextInt(10));
        Map<Integer, Long> expected = new HashMap<>();
        for (int bits = 1; bits <= Long.SIZE; bits++) {
            NarrowColumn copy = column.copy();
            Map<Integer, Long> before = Map.copyOf(expected);
            for (int write = 0; write < 5; write++) {
                int row = random.nextInt(8 * bits);
                long value = random.nextLong() >>> (Long.SIZE - bits);
                column.set(row, value);
                expected.put(row, value);
            }
            expected.forEach((row, value) -> assertThat(column.get(row)).isEqualTo(value));
            before.forEach((row, value) -> assertThat(copy.get(row)).isEqualTo(value));
        }
    }
}
