package org.harbinger.core.search;

import java.util.Arrays;
import org.harbinger.api.RowTile;
import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;
import org.jspecify.annotations.Nullable;

/** Gives the current {@link SensorTile}s of one table, and builds those that are not in the cache. Any thread. */
final class Tiles {
    private final SensorTable table;
    private final ShardSearch.Odds odds;
    private final TileVersions versions;
    private final TileCache.Shelf shelf;

    Tiles(SensorTable table, ShardSearch.Odds odds, TileCache cache) {
        this.table = table;
        this.odds = odds;
        this.versions = table.tileVersions();
        this.shelf = cache.newShelf();
    }

    /**
     * A tile that shows every write which any search had seen before this call.
     *
     * @param slots how many of the table's slots are published
     */
    SensorTile current(int number, int slots) {
        long version = versions.of(number);
        int size = Math.min(SensorTile.SIZE, slots - number * SensorTile.SIZE);
        SensorTile kept = shelf.get(number);
        if (kept == null || kept.version != version || kept.rows.size() < size) {
            return build(number, size, version, kept);
        }
        if (!kept.used) {
            kept.used = true; // Only once, since a store would take the line away from the other cores.
        }
        return kept;
    }

    /** Starts loading a tile from memory, so that the waits for many overlap. The result is only there to be used. */
    long prefetch(int number) {
        SensorTile kept = shelf.get(number);
        return kept == null ? 0 : kept.prefetch();
    }

    private SensorTile build(int number, int size, long version, @Nullable SensorTile stale) {
        int[] slots = new int[size];
        Arrays.setAll(slots, n -> number * SensorTile.SIZE + n);
        RowReader lines = table.read(slots[0], size);
        long[] readMillis = new long[size];
        boolean[] stuck = new boolean[size];
        odds.lastReads(slots, 0, size, readMillis, stuck);
        long heldThroughout = versions.of(number) == version ? version : TileVersions.CHANGING;

        RowTile rows = lines.toTile(shelf.onGrowth(number));
        if (stale != null && stale.rows.hasNumbersOf(rows)) {
            rows = stale.rows; // Many writes, such as a charge, leave the text as it was.
        }
        SensorTile tile = new SensorTile(number, heldThroughout, rows, lines, readMillis, stuck);
        if (heldThroughout != TileVersions.CHANGING) {
            shelf.keep(tile);
        }
        return tile;
    }
}
