package org.harbinger.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class NarrowListTest {
    @Test
    void agreesWithAPlainListAsItsValuesWiden() {
        SplittableRandom random = new SplittableRandom(1);
        IntList narrow = new NarrowList();
        IntList plain = new IntArrayList();
        for (int step = 1; step < 600; step++) {
            int value = random.nextInt(step * step);
            narrow.add(value);
            plain.add(value);
            if (step % 3 == 0) {
                int any = plain.getInt(random.nextInt(plain.size()));
                assertThat(narrow.rem(any)).isEqualTo(plain.rem(any));
            }
        }
        assertThat(narrow.toIntArray()).isEqualTo(plain.toIntArray());
    }
}
