package org.harbinger.server.tiles;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;

/** What a tile holds. It has no reading and no verified label, since a map keeps it for an unknown time. */
final class TileEncoder {
    /** With the longest ids, and each in a cell of its own, so many stay under 200 kB. */
    static final int MOST_SENSORS = 800;

    private static final List<String> CELL_KEYS =
            List.of("in_scope", "predicted_match", "unchecked", "rejected", "expected_matches", "probability");
    private static final List<String> SENSOR_KEYS = List.of("id", "label", "probability");
    private static final int CELL_SIDE = Layer.EXTENT / TileGrid.SIDE;

    private TileEncoder() {}

    /** {@code sensors} has all of the tile's, or none. */
    static byte[] encode(Tile tile, Query query, TileGrid grid, Rows sensors) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            cellsOf(query, grid).appendTo(out);
            sensorsOf(tile, query, sensors).appendTo(out);
            out.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    private static Layer cellsOf(Query query, TileGrid grid) throws IOException {
        Layer layer = new Layer("cells", CELL_KEYS);
        for (int cell : grid.filled()) {
            Counts counts = grid.counts(cell);
            layer.addSquare(
                    cell % TileGrid.SIDE * CELL_SIDE,
                    cell / TileGrid.SIDE * CELL_SIDE,
                    CELL_SIDE,
                    counts.inScope(),
                    counts.predictedMatch(),
                    counts.unchecked(),
                    counts.rejected(),
                    shown(grid.expectedMatches(cell)),
                    shownChance(query, grid.meanProbability(cell), counts));
        }
        return layer;
    }

    private static Layer sensorsOf(Tile tile, Query query, Rows rows) throws IOException {
        Layer layer = new Layer("sensors", SENSOR_KEYS);
        double side = 1 << tile.zoom();
        for (int row = 0; row < rows.size(); row++) {
            layer.addPoint(
                    placeAt((rows.lon(row) + 180) / 360 * side - tile.x()),
                    placeAt(Tile.downOf(rows.lat(row)) * side - tile.y()),
                    rows.id(row),
                    WireNames.of(rows.label(row)),
                    shownChance(query, rows.probability(row), Counts.NONE.plus(rows.label(row), 1)));
        }
        return layer;
    }

    /** Renderers leave a point on the far edge to the next tile, which does not have it. */
    private static int placeAt(double share) {
        return Math.clamp((long) (share * Layer.EXTENT), 0, Layer.EXTENT - 1);
    }

    /**
     * A map goes by the probability alone. So one that reads as a sure "yes" or "no" is left out unless at least half of its sensors have
     * that label, which a stuck or silent sensor never has, nor one whose evidence is too old.
     */
    private static @Nullable Double shownChance(Query query, double chance, Counts labels) {
        Label sure = query.labelFor((float) chance);
        return sure == Label.UNCHECKED || 2 * labels.of(sure) >= labels.inScope() ? shown(chance) : null;
    }

    private static @Nullable Double shown(double number) {
        return Double.isNaN(number) ? null : Math.rint(number * 10_000) / 10_000;
    }
}
