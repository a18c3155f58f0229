package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For the few edges that queries keep asking about, each sensor's chance of being at least that high.
 *
 * <p>A forecast is a straight line between two knots, so an entry is one long: when the line starts, how long it is,
 * and its two ends. Any thread may look one up with no lock. A slot's entries are written and forgotten only under
 * that slot's lock, so none outlives the reading that it came from.
 */
final class EdgeCache {
    static final int LONGEST_SECONDS = 1023;
    /** Returned by {@link #chance} when the entry does not cover the moment. */
    static final float MISS = -1;

    static final int MOST_EDGES = 8;
    private static final long IDLE_MILLIS = 120_000;
    private static final int CLOCK_MASK = (1 << 26) - 1;
    private static final int UNKNOWN = (1 << 14) - 1;
    private static final int CERTAIN = UNKNOWN - 1;
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

    private static final class Column {
        final double edge;
        final long[] entries;
        volatile long usedMillis;

        Column(double edge, int slots, long nowMillis) {
            this.edge = edge;
            entries = new long[slots];
            usedMillis = nowMillis;
        }
    }

    private volatile Column[] columns = {};
    private int slots;

    /** The entries of an edge, or null when busier edges fill the cache. */
    long @Nullable [] entries(double edge, long nowMillis) {
        Column[] current = columns;
        boolean room = current.length < MOST_EDGES;
        for (Column column : current) {
            long idleMillis = Math.abs(nowMillis - column.usedMillis);
            if (column.edge == edge) {
                if (idleMillis > IDLE_MILLIS / 8) {
                    column.usedMillis = nowMillis;
                }
                return column.entries;
            }
            room |= idleMillis > IDLE_MILLIS;
        }
        return room ? admit(edge, nowMillis) : null;
    }

    /** An edge that is still in use is never pushed out, so a stream of odd ones cannot slow the usual ones. */
    private synchronized long @Nullable [] admit(double edge, long nowMillis) {
        Column[] busy = Arrays.stream(columns)
                .filter(column -> column.edge == edge || Math.abs(nowMillis - column.usedMillis) <= IDLE_MILLIS)
                .toArray(Column[]::new);
        if (busy.length == MOST_EDGES || Arrays.stream(busy).anyMatch(column -> column.edge == edge)) {
            return null;
        }
        Column[] next = Arrays.copyOf(busy, busy.length + 1);
        next[busy.length] = new Column(edge, slots, nowMillis);
        columns = next;
        return next[busy.length].entries;
    }

    /** Makes room for a slot. Growing empties the cache. */
    synchronized void reserve(int slot) {
        if (slot >= slots) {
            slots = slot + Math.max(64, slot / 8);
            clear();
        }
    }

    synchronized void clear() {
        columns = Arrays.stream(columns)
                .map(old -> new Column(old.edge, slots, old.usedMillis))
                .toArray(Column[]::new);
    }

    /** Fills {@code out} with the edges at which a slot has been asked about since it was forgotten, and counts them. */
    int edgesAsked(int slot, double[] out) {
        int count = 0;
        for (Column column : columns) {
            out[count] = column.edge;
            count += get(column.entries, slot) == 0 ? 0 : 1;
        }
        return count;
    }

    void forget(int slot) {
        for (Column column : columns) {
            put(column.entries, slot, 0);
        }
    }

    /**
     * A new line, held between the slot's lines for lower and higher edges. Those may come from an earlier model, and a
     * range must not be less likely than a part of it. A line that had to be moved ends with the first of them, so that
     * no forecast outlives its time by way of another.
     */
    long ordered(int slot, double edge, long line) {
        int start = startOf(line);
        int seconds = left(line, start);
        boolean crosses = false;
        for (Column column : columns) {
            long other = get(column.entries, slot);
            int shared = Math.min(left(line, start), left(other, start));
            if (shared > 0) {
                seconds = Math.min(seconds, shared);
                double side = Math.signum(edge - column.edge);
                crosses |= side * (at(line, start) - at(other, start)) > 0
                        || side * (at(line, start + shared) - at(other, start + shared)) > 0;
            }
        }
        if (!crosses) {
            return line;
        }
        float first = between(slot, edge, at(line, start), start, 0);
        float last = between(slot, edge, at(line, start + seconds), start, seconds);
        return line(start * 1000L, seconds, first, last);
    }

    /** A chance, held between where the slot's lines that cover a second stand so many seconds later. */
    float between(int slot, double edge, float chance, int second, int later) {
        float held = chance;
        for (Column column : columns) {
            long other = get(column.entries, slot);
            if (left(other, second) > 0 && Math.signum(edge - column.edge) * (held - at(other, second + later)) > 0) {
                held = at(other, second + later);
            }
        }
        return held;
    }

    static void put(long[] entries, int slot, long entry) {
        if (slot < entries.length) {
            ENTRY.setOpaque(entries, slot, entry);
        }
    }

    static long get(long[] entries, int slot) {
        return slot < entries.length ? (long) ENTRY.getOpaque(entries, slot) : 0;
    }

    /** A line between two chances, which are both NaN for a sensor with no evidence. */
    static long line(long startMillis, int seconds, float first, float last) {
        return (long) secondOf(startMillis) << 38 | (long) seconds << 28 | level(first) << 14 | level(last);
    }

    private static int level(float chance) {
        return Float.isNaN(chance) ? UNKNOWN : Math.round(chance * CERTAIN);
    }

    static int secondOf(long timeMillis) {
        return (int) Math.floorDiv(timeMillis, 1000) & CLOCK_MASK;
    }

    /** The chance in a second given by {@link #secondOf}, or {@link #MISS}. */
    static float chance(long entry, int second) {
        return left(entry, second) > 0 ? at(entry, second) : MISS;
    }

    private static int startOf(long entry) {
        return (int) (entry >>> 38);
    }

    private static int lengthOf(long entry) {
        return (int) (entry >>> 28) & LONGEST_SECONDS;
    }

    private static int elapsed(long entry, int second) {
        return (second - startOf(entry)) & CLOCK_MASK;
    }

    /** The seconds that an entry still covers; not above 0 if it does not cover this one. */
    private static int left(long entry, int second) {
        return lengthOf(entry) - elapsed(entry, second);
    }

    private static float at(long entry, int second) {
        int seconds = lengthOf(entry);
        int first = (int) (entry >>> 14) & UNKNOWN;
        int last = (int) entry & UNKNOWN;
        return first == UNKNOWN
                ? Float.NaN
                : (float) (first * seconds + (last - first) * elapsed(entry, second)) / (seconds * CERTAIN);
    }
}
