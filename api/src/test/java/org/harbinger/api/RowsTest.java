package org.harbinger.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
    void idsOfAnyLengthComeFromASharedTile() {
        Rows rows = rowsOf(tileOf("z", "eight-ch", "much-longer-than-a-word", "a"));
        rows.add("last".getBytes(UTF_8), Label.REJECTED, 0);

        assertThat(ids(rows)).containsExactly("z", "eight-ch", "much-longer-than-a-word", "a", "last");
    }

    @Test
    void changingARowLeavesItsTileAndOtherAnswersAlone() {
        RowTile tile = tileOf("a", "b");
        Rows changed = rowsOf(tile);

        changed.setReading(1, Double.NaN, 0, 0);

        assertThat(changed.hasReading(1)).isFalse();
        assertThat(changed.tile(1).isShared()).isFalse();
        assertThat(changed.lat(1)).isEqualTo(1);
        assertThat(ids(changed)).containsExactly("a", "b");
        assertThat(rowsOf(tile).seq(1)).isEqualTo(7);
    }

    @Test
    void mergedRowsShareTheirTilesUnlessFewAreLeft() {
        Rows merged = rowsOf(tileOf("a", "b", "c", "d", "e", "f"));
        merged.addAll(rowsOf(tileOf("g", "h", "i", "j", "k", "l")));
        Rows few = merged.select(new int[] {11, 0});

        assertThat(String.join("", ids(merged))).isEqualTo("abcdefghijkl");
        assertThat(merged.sharedTiles()).hasSize(2);
        assertThat(ids(few)).containsExactly("l", "a");
        assertThat(few.sharedTiles()).isEmpty();
    }

    private static RowTile tileOf(String... ids) {
        RowTile tile = RowTile.toShare(ids.length, 0, () -> {});
        for (String id : ids) {
            int index = tile.add(id.getBytes(UTF_8), 0, id.length());
            tile.setPlace(index, index, 0);
            tile.setReading(index, 3, 7, 9);
        }
        return tile;
    }

    private static Rows rowsOf(RowTile tile) {
        int size = tile.size();
        int[] positions = IntStream.range(0, size).map(n -> Rows.position(0, n)).toArray();
        Rows rows = new Rows(0);
        rows.share(new RowTile[] {tile});
        rows.addShared(0, size, positions, new byte[size], new float[size], new int[size], new double[size]);
        return rows;
    }

    private static List<String> ids(Rows rows) {
        return IntStream.range(0, rows.size()).mapToObj(rows::id).toList();
    }
}
