package org.harbinger.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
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
    void idsOfAnyLengthKeepTheirRowsThroughMergingAndSelecting() {
        String longId = "much-longer-than-two-words";
        Rows merged = rowsOf("z", "sixteen-letters!", longId);
        merged.addAll(rowsOf("a", longId + "2", "left-out"), 2);
        merged.add("last".getBytes(UTF_8), Label.REJECTED, 0);
        Rows few = merged.select(new int[] {4, 0});

        assertThat(ids(merged)).containsExactly("z", "sixteen-letters!", longId, "a", longId + "2", "last");
        assertThat(ids(few)).containsExactly(longId + "2", "z");
        assertThat(few.lat(0)).isEqualTo(1);
    }

    @Test
    void changingACopyLeavesItsSourceAlone() {
        Rows source = rowsOf("a", "b");
        Rows copy = source.select(new int[] {1});
        copy.setReading(0, Double.NaN, 0, 0);

        assertThat(copy.hasReading(0)).isFalse();
        assertThat(source.seq(1)).isEqualTo(7);
    }

    private static Rows rowsOf(String... ids) {
        Rows rows = new Rows(0);
        for (String id : ids) {
            int row = rows.add(id.getBytes(UTF_8), Label.UNCHECKED, 0);
            rows.setPlace(row, row, 0, 0);
            rows.setReading(row, 3, 7, 9);
        }
        return rows;
    }

    private static List<String> ids(Rows rows) {
        return IntStream.range(0, rows.size()).mapToObj(rows::id).toList();
    }
}
