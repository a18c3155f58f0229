package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A few bytes for each slot, which may be replaced. It takes no room until a slot has some, and slots with the same bytes
 * mostly share one array. One thread writes; any may read.
 */
final class TextColumn {
    private static final byte[] EMPTY = new byte[0];
    private static final VarHandle ROWS = MethodHandles.arrayElementVarHandle(byte[][].class);
    private static final int RECENT = 256;
    /** An array's header and padding, and the reference to it. */
    private static final int ARRAY_BYTES = 24;

    private volatile byte[][] rows;
    private byte[][] recent = new byte[0][];

    TextColumn() {
        this(new byte[0][]);
    }

    private TextColumn(byte[][] rows) {
        this.rows = rows;
    }

    /** The array itself, which nobody may change. */
    byte[] get(int slot) {
        byte[][] current = rows;
        byte[] text = slot < current.length ? (byte[]) ROWS.getAcquire(current, slot) : null;
        return text == null ? EMPTY : text;
    }

    /** Gives the bytes by which the column has grown, if nothing is shared. */
    int set(int slot, byte[] text) {
        byte[] old = get(slot);
        if (Arrays.equals(old, text)) {
            return 0;
        }
        if (slot >= rows.length) {
            rows = Arrays.copyOf(rows, IdColumn.grown(slot));
        }
        ROWS.setRelease(rows, slot, shared(text));
        return weigh(text) - weigh(old);
    }

    private static int weigh(byte[] text) {
        return text.length == 0 ? 0 : text.length + ARRAY_BYTES;
    }

    /** A copy that later writes to this column do not change. */
    TextColumn copy() {
        return new TextColumn(rows.clone());
    }

    private byte[] shared(byte[] text) {
        if (recent.length == 0) {
            recent = new byte[RECENT][];
        }
        int place = IdColumn.hash(text, 0, text.length) & (RECENT - 1);
        if (!Arrays.equals(recent[place], text)) {
            recent[place] = text;
        }
        return recent[place];
    }
}
