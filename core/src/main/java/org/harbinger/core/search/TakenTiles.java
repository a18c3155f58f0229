package org.harbinger.core.search;

import org.harbinger.api.Prefetch;
import org.harbinger.api.RowTile;
import org.harbinger.api.Rows;
import org.harbinger.core.table.TileVersions;

/** The tiles that hold a scope's sensors, each once, as they were when the search came to label them. */
final class TakenTiles {
    /** A sparse set of tile numbers, which needs no clearing between searches. */
    private static final class Numbering {
        static final ThreadLocal<Numbering> OWN = ThreadLocal.withInitial(Numbering::new);

        int[] numbers = {};
        /** Where each number is in {@link #numbers}, if it is. */
        int[] ordinals = {};

        /** Sets each entry's position, and returns how many tiles there are. */
        int assign(int[] slots, int size, int tilesInTable, int[] positions) {
            if (ordinals.length < tilesInTable) {
                numbers = new int[2 * tilesInTable];
                ordinals = new int[2 * tilesInTable];
            }
            int[] numberAt = numbers;
            int[] ordinalOf = ordinals;
            int count = 0;
            int number = -1;
            int ordinal = 0;
            for (int i = 0; i < size; i++) {
                if (TileVersions.tileOf(slots[i]) != number) {
                    number = TileVersions.tileOf(slots[i]);
                    ordinal = ordinalOf[number];
                    if (ordinal >= count || numberAt[ordinal] != number) {
                        ordinal = count++;
                        ordinalOf[number] = ordinal;
                        numberAt[ordinal] = number;
                    }
                }
                positions[i] = Rows.position(ordinal, SensorTile.indexOf(slots[i]));
            }
            return count;
        }
    }

    private final SensorTile[] taken;

    /** Also sets the scope's positions, by which each entry finds its tile. {@code slots} is how many the table has published. */
    TakenTiles(Tiles tiles, int slots, Scope scope) {
        Numbering numbering = Numbering.OWN.get();
        taken = new SensorTile
                [numbering.assign(scope.slots, scope.size, TileVersions.tileOf(slots) + 1, scope.positions)];
        int[] numbers = numbering.numbers;
        long loaded = 0;
        for (int t = 0; t < taken.length; t++) {
            loaded += tiles.prefetch(numbers[t]);
        }
        Prefetch.use(loaded);
        for (int t = 0; t < taken.length; t++) {
            taken[t] = tiles.current(numbers[t], slots);
        }
    }

    SensorTile at(int position) {
        return taken[position >> RowTile.SHARED_BITS];
    }

    long newestVersion() {
        long newest = 0;
        for (SensorTile tile : taken) {
            newest = Math.max(newest, tile.version);
        }
        return newest;
    }

    RowTile[] rows() {
        RowTile[] rows = new RowTile[taken.length];
        for (int t = 0; t < taken.length; t++) {
            rows[t] = taken[t].rows;
        }
        return rows;
    }
}
