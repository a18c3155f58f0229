package org.harbinger.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowsTest {
    @Test
    void countsAndVerifiedRowsAgreeWithAPlainScanInReusedMemory() {
        SplittableRandom random = new SplittableRandom(1);
        Rows rows = new Rows(0);
        for (int size = 70; size >= 0; size--) {
            rows = rows.recycle();
            Counts counts = Counts.NONE;
            for (int row = 0; row < size; row++) {
                Label label = Label.values()[random.nextInt(size % 2, 4)];
                rows.add(new byte[] {'s'}, label, 0);
                rows.setReason(row, Reason.values()[random.nextInt(Reason.values().length)]);
                counts = counts.plus(label, 1);
            }

            assertThat(rows.counts()).isEqualTo(counts);
            for (int row = size, next = size; row >= 0; row--) {
                next = row < size && rows.label(row) == Label.VERIFIED_MATCH ? row : next;
                assertThat(rows.nextVerified(row)).isEqualTo(next);
            }
        }
    }

    @Test
    void idsOfAnyLengthAreAddedTogether() {
        Rows rows = new Rows(0);
        rows.add("first".getBytes(UTF_8), Label.REJECTED, 0);
        byte[] text = "a|eight-ch|much-longer-than-a-word|z".getBytes(UTF_8);

        int first = rows.addIds(text, new int[] {0, 35, 2, 11, 0}, new int[] {0, 36, 10, 34, 1}, 1, 5);

        assertThat(first).isEqualTo(1);
        assertThat(new String[] {rows.id(0), rows.id(1), rows.id(2), rows.id(3), rows.id(4)})
                .containsExactly("first", "z", "eight-ch", "much-longer-than-a-word", "a");
    }
}
