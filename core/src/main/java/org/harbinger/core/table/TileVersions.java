package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.harbinger.api.RowTile;

/**
 * A sequence lock for each tile of a table, that is, for each {@link RowTile#SHARED_ROWS} slots in a row. The table's writes are
 * numbered, and a tile's version is the number of the last write to it. One thread writes; any may read.
 *
 * <p>A version changes before the write as well as after it. Otherwise one search could see a new reading in the table, and a later
 * search still accept a tile that was built before it, so that the sensor's number would go backwards.
 */
public final class TileVersions {
    /** The version of a tile during a write. It is above every other. */
    public static final long CHANGING = Long.MAX_VALUE;

    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

    private volatile long[] versions = {};
    private volatile long writes;

    private final RecentWrites recent;

    TileVersions(RecentWrites recent) {
        this.recent = recent;
    }

    public static int tileOf(int slot) {
        return slot >> RowTile.SHARED_BITS;
    }

    /** Call it before changing anything of a slot that a tile holds, and {@link #endWrite} after. Writes do not nest. */
    public void beginWrite(int slot) {
        int tile = tileOf(slot);
        if (tile >= versions.length) {
            versions = Arrays.copyOf(versions, IdColumn.grown(tile));
        }
        CELL.setOpaque(versions, tile, CHANGING);
        VarHandle.storeStoreFence();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public void endWrite(int slot) {
        CELL.setRelease(versions, tileOf(slot), ++writes);
        recent.note(slot);
    }

    /** How many writes have ended. Whoever has read this number sees them all. */
    public long writes() {
        return writes;
    }

    /** The version of a tile that has a published slot. It is read after all earlier loads, and before all later ones. */
    public long of(int tile) {
        VarHandle.loadLoadFence();
        return (long) CELL.getAcquire(versions, tile);
    }
}
