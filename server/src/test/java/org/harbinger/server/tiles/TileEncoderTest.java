package org.harbinger.server.tiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tile is largest when no two of its values are alike. */
@Tag("fast")
class TileEncoderTest {
    private static final Tile TILE = new Tile(14, 8_192, 8_191);
    /** No chance is sure by its thresholds, so none is left out. */
    private static final Query QUERY =
            Query.of("k", TILE.box(), Range.atLeast(1), Mode.RELIABLE).withThresholds(1, 0);

    @ParameterizedTest
    @CsvSource({
        "0.0001, UNCHECKED, false",
        "0.9999, UNCHECKED, false",
        "0.6, UNCHECKED, true",
        "0.0001, REJECTED, true",
        "0.9999, PREDICTED_MATCH, true"
    })
    void aSureChanceIsShownOnlyBesideItsLabel(float chance, Label label, boolean isShown) {
        Rows rows = new Rows(1);
        rows.setPlace(
                rows.add(new byte[] {'a'}, label, chance),
                TILE.box().north(),
                TILE.box().west(),
                0);
        TileGrid grid = new TileGrid(TILE).addAll(rows);

        for (Rows points : List.of(rows, new Rows(0))) {
            byte[] judged = TileEncoder.encode(TILE, QUERY.withThresholds(0.9, 0.1), grid, points);

            assertThat(Arrays.equals(judged, TileEncoder.encode(TILE, QUERY, grid, points)))
                    .isEqualTo(isShown);
        }
    }

    @Test
    void theLongestIdsStayUnder200Kilobytes() {
        Area.Box box = TILE.box();
        double step = (box.east() - box.west()) / TileGrid.SIDE;
        Rows rows = new Rows(TileEncoder.MOST_SENSORS);
        for (int n = 0; n < TileEncoder.MOST_SENSORS; n++) {
            rows.add("%0128d".formatted(n).getBytes(StandardCharsets.UTF_8), Label.UNCHECKED, n / 1_000f);
            int row = n / TileGrid.SIDE;
            rows.setPlace(
                    n, box.south() + (row + 0.5) * step, box.west() + (n % TileGrid.SIDE + 0.5) * step, Double.NaN);
        }

        assertThat(TileEncoder.encode(TILE, QUERY, new TileGrid(TILE).addAll(rows), rows).length)
                .isBetween(150_000, 200_000);
    }

    @Test
    void soDoCellsWithABillionSensors() {
        ByteBuffer cells = ByteBuffer.allocate(100_000);
        for (int cell = 0; cell < TileGrid.SIDE * TileGrid.SIDE; cell++) {
            int many = 300_000 + 3 * cell;
            cells.putShort((short) cell)
                    .putDouble(900.5 * cell)
                    .putInt(0)
                    .putInt(many)
                    .putInt(many + 1)
                    .putInt(many + 2)
                    .putInt(3 * many);
        }

        assertThat(TileEncoder.encode(TILE, QUERY, new TileGrid(TILE).addPacked(cells.flip()), new Rows(0)).length)
                .isBetween(80_000, 200_000);
    }
}
