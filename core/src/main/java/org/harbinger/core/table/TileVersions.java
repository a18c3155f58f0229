package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Tells a search which sensors were written while it ran, so that it can forecast those again. A <em>tile</em> is 32 consecutive slots.
 * The table's writes are numbered, and a tile's version is the number of the last write to it. One thread writes; any may read.
 *
 * <p>A version changes before the write as well as after it. Otherwise a search could see a new reading, find no sign of a write, and
 * show that reading beside a forecast that was made before it.
 */
public final class TileVersions {
    /** The version of a tile during a write. It is above every other. */
    private static final long CHANGING = Long.MAX_VALUE;

    private static final int TILE_BITS = 5;
    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

    private volatile long[] versions = {};
    private volatile long writesBegun;
    private volatile long writes;

    private final RecentWrites recent;

    TileVersions(RecentWrites recent) {
        this.recent = recent;
    }

    private static int tileOf(int slot) {
        return slot >> TILE_BITS;
    }

    /** Call it before changing anything of a slot that a search reads, and {@link #endWrite} after. Writes do not nest. */
    public void beginWrite(int slot) {
        int tile = tileOf(slot);
        if (tile >= versions.length) {
            versions = Arrays.copyOf(versions, IdColumn.grown(tile));
        }
        CELL.setOpaque(versions, tile, CHANGING);
        writesBegun = writes + 1;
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

    /** Whether any write has begun since so many had ended. It covers whatever the caller has read so far. */
    public boolean anyWrittenSince(long endedWrites) {
        VarHandle.loadLoadFence();
        return writesBegun > endedWrites;
    }

    /** The same for the tile of one published slot. */
    public boolean mayBeWrittenSince(long endedWrites, int slot) {
        VarHandle.loadLoadFence();
        return (long) CELL.getAcquire(versions, tileOf(slot)) > endedWrites;
    }
}
