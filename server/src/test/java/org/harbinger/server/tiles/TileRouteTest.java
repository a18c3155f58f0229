package org.harbinger.server.tiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Extras;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TileRouteTest {
    private static final Tile TILE = new Tile(0, 0, 0);
    private static final Query LISTING =
            Query.of("k", TILE.box(), Range.atLeast(1), Mode.RELIABLE).withLimit(TileEncoder.MOST_SENSORS);

    @ParameterizedTest
    @ValueSource(ints = {800, 801, 5_000})
    void aCountThatIsOlderThanTheListingGivesWayToIt(int sensors) {
        assertThat(tile(790, sensors)).isEqualTo(tile(sensors, sensors));
    }

    private static byte[] tile(int counted, int listed) {
        return TileRoute.encode(TILE, LISTING, query -> {
            if (query.mode() == Mode.COUNT) {
                TileGrid grid = new TileGrid(TILE).addAll(rows(0, counted));
                return new Answer(grid.counts(), 0, new Rows(0), true, List.of(), null, 0)
                        .withExtras(Extras.NONE.withGrid(grid));
            }
            int from = query.cursor() == null ? 0 : Integer.parseInt(query.cursor());
            int to = Math.min(listed, from + query.limit());
            return new Answer(
                    rows(0, listed).counts(), 0, rows(from, to), true, List.of(), to < listed ? "" + to : null, 0);
        });
    }

    private static Rows rows(int from, int to) {
        Rows rows = new Rows(0);
        for (int n = from; n < to; n++) {
            rows.add(("d" + n).getBytes(StandardCharsets.UTF_8), Label.UNCHECKED, 0.5f);
        }
        return rows;
    }
}
