package org.harbinger.core.search;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tiles of all of a server's shards within a number of bytes. Any thread.
 *
 * <p>It evicts by the CLOCK algorithm: tiles wait in a queue, and one that reaches the head goes round again if it was used on the way.
 * Finding a tile is one array read, with no lock. A general cache would add a hash look-up for every 32 rows.
 */
public final class TileCache {
    private static final int HEAP_SHARE = 16;
    /** Over a million rows with their text. */
    private static final long MOST_BYTES = 256_000_000;

    /** A tile's place in the queue, which passes to the tile that replaces it. It does not keep a dropped shard's tiles alive. */
    private static final class Entry {
        final WeakReference<Shelf> shelf;
        final int number;
        long bytes;

        Entry(WeakReference<Shelf> shelf, int number) {
            this.shelf = shelf;
            this.number = number;
        }
    }

    private final long limitBytes;
    private final ArrayDeque<Entry> queue = new ArrayDeque<>();
    private long usedBytes;
    private long built;

    public TileCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** The most that a server's tiles take, given its heap. */
    public static long limitBytesFor(long heapBytes) {
        return Math.min(MOST_BYTES, heapBytes / HEAP_SHARE);
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** How many tiles it has been given. */
    public synchronized long built() {
        return built;
    }

    Shelf newShelf() {
        return new Shelf(this);
    }

    private synchronized void keep(Shelf shelf, SensorTile tile) {
        int number = tile.number;
        if (number >= shelf.tiles.length) {
            shelf.entries = Arrays.copyOf(shelf.entries, 2 * number + 1);
            shelf.tiles = Arrays.copyOf(shelf.tiles, 2 * number + 1);
        }
        if (shelf.entries[number] == null) {
            Entry entry = new Entry(shelf.weakly, number);
            shelf.entries[number] = entry;
            queue.add(entry);
        }
        shelf.tiles[number] = tile;
        built++;
        weigh(shelf, number);
    }

    /** Counts a tile at its present size, if it is still kept, and evicts what no longer fits. */
    private synchronized void weigh(@Nullable Shelf shelf, int number) {
        SensorTile tile = shelf == null ? null : shelf.get(number);
        if (shelf != null && tile != null) {
            Entry entry = Objects.requireNonNull(shelf.entries[number]);
            long bytes = tile.heapBytes();
            usedBytes += bytes - entry.bytes;
            entry.bytes = bytes;
        }
        // Searches mark tiles meanwhile, so each is spared at most once.
        for (int mayBeSpared = queue.size(); usedBytes > limitBytes; mayBeSpared--) {
            passHead(mayBeSpared > 0);
        }
    }

    private void passHead(boolean maySpare) {
        Entry head = queue.remove();
        Shelf shelf = head.shelf.get();
        SensorTile tile = shelf == null ? null : shelf.get(head.number);
        if (maySpare && tile != null && tile.used) {
            tile.used = false;
            queue.add(head);
            return;
        }
        usedBytes -= head.bytes;
        if (shelf != null) {
            shelf.tiles[head.number] = null;
            shelf.entries[head.number] = null;
        }
    }

    /** The kept tiles of one table, by number. It changes only under its cache's lock. */
    static final class Shelf {
        private final TileCache cache;
        private final WeakReference<Shelf> weakly = new WeakReference<>(this);
        // Read without the lock. That may miss a tile, but never shows half of one, since a tile's fields are final.
        private @Nullable SensorTile[] tiles = {};
        private @Nullable Entry[] entries = {};

        private Shelf(TileCache cache) {
            this.cache = cache;
        }

        /** It may be out of date. */
        @Nullable
        SensorTile get(int number) {
            @Nullable SensorTile[] kept = tiles;
            return number < kept.length ? kept[number] : null;
        }

        void keep(SensorTile tile) {
            cache.keep(this, tile);
        }

        /** What to run when a tile has grown. An answer may hold it for long, so it must not hold the shelf. */
        Runnable onGrowth(int number) {
            TileCache owner = cache;
            WeakReference<Shelf> shelf = weakly;
            return () -> owner.weigh(shelf.get(), number);
        }
    }
}
