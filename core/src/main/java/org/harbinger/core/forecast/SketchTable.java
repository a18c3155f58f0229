package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.search.ForecastTime;

/**
 * A packed {@link Sketch} for each slot. It serves estimates, and the edges for which {@link EdgeColumns} has no room, such as those
 * of a slider.
 *
 * <p>A row is a header, the last value, and each point's position and line. The header is a sequence lock: a look-up counts only if
 * the header is the same after it as before.
 */
final class SketchTable implements LineTable {
    /** A sketch is made once a sensor has been asked this often in one life, if at that rate enough queries will use it. */
    private static final int LEAST_ASKS = 4;

    private static final int QUERIES_TO_REPAY = 12;

    // The header's fields above its timing.
    private static final int UNIT_AT = Timing.BITS;
    private static final int ASKS_AT = UNIT_AT + 7;
    private static final int MOST_ASKS = 15;
    private static final long TRACED = 1L << (ASKS_AT + 4);
    private static final long CHECKED = TRACED << 1;
    private static final long VERSION = CHECKED << 1;

    // The words of a row, after its header. Positions lie four to a word, and lines two.
    private static final int LAST_VALUE_AT = 1;
    private static final int POSITIONS_AT = 2;
    private static final int LINES_AT = POSITIONS_AT + Sketch.KEPT_POINTS / 4;
    private static final int ROW_WORDS = LINES_AT + Sketch.KEPT_POINTS / 2;

    private static final long LANES = 0x0001_0001_0001_0001L;
    private static final long LANE_TOPS = LANES << 15;
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    private final Horizon horizon;
    private final SlotPages pages;
    private volatile boolean updatedLately;

    SketchTable(Horizon horizon, BooleanSupplier mayGrow) {
        this.horizon = horizon;
        this.pages = new SlotPages(mayGrow);
    }

    /** Whether no row has been written since the last call. */
    boolean isIdle() {
        boolean idle = !updatedLately;
        updatedLately = false;
        return idle;
    }

    @Override
    public void lookUp(int[] slots, int from, int to, Edges asked, ForecastTime time, float[] out) {
        LineBatch batch = LineBatch.take();
        for (int start = from; start < to; start += LineBatch.ROOM) {
            int count = Math.min(LineBatch.ROOM, to - start);
            gatherHeaders(slots, start, count, batch.headers);
            gatherLines(slots, start, count, asked.first(), batch.headers, batch.lines);
            if (asked.last() != asked.first()) {
                gatherLines(slots, start, count, asked.last(), batch.headers, batch.upperLines);
            }
            batch.giveChances(count, asked, horizon, time, out, start);
        }
    }

    /** It does no more than load, so that the processor waits for many rows at once. */
    private void gatherHeaders(int[] slots, int from, int count, long[] headers) {
        long[][] all = pages.all();
        for (int n = 0; n < count; n++) {
            long[] page = SlotPages.of(all, slots[from + n]);
            headers[n] = page.length == 0 ? 0 : page[rowOf(slots[from + n])];
        }
        VarHandle.acquireFence();
    }

    /** Clears the header of a row that is unchecked or has changed since, or whose line strays. */
    private void gatherLines(int[] slots, int from, int count, double edge, long[] headers, int[] lines) {
        long[][] all = pages.all();
        for (int n = 0; n < count; n++) {
            long header = headers[n];
            headers[n] = 0;
            if ((header & CHECKED) != 0) {
                long[] page = SlotPages.of(all, slots[from + n]);
                int row = rowOf(slots[from + n]);
                lines[n] = lineAt(page, row, header, edge);
                VarHandle.loadLoadFence();
                headers[n] = (lines[n] & ChanceLine.STRAYS) == 0 && page[row] == header ? header : 0;
            }
        }
    }

    private static int rowOf(int slot) {
        return SlotPages.indexInPage(slot) * ROW_WORDS;
    }

    private static long headerIn(long[] page, int slot) {
        return page.length == 0 ? 0 : (long) WORD.getAcquire(page, rowOf(slot));
    }

    private static int lineAt(long[] page, int row, long header, double edge) {
        double change = edge - Double.longBitsToDouble(page[row + LAST_VALUE_AT]);
        int position = Axis.position(change, Sketch.powerOfTwo(-unitExponentOf(header)));
        // Compares four positions at once. A lane keeps its top bit unless its position is the greater.
        long lanes = position * LANES | LANE_TOPS;
        int reached = 0;
        for (int word = POSITIONS_AT; word < LINES_AT; word++) {
            reached += Long.bitCount((lanes - page[row + word]) & LANE_TOPS);
        }
        int point = Math.max(0, reached - 1);
        int line = lineOf(page, row, point);
        int start = positionOf(page, row, point);
        if (position == start) {
            // The edge may lie just before the point, and have been rounded up to it.
            return line | (lineOf(page, row, Math.max(0, point - 1)) & ChanceLine.STRAYS);
        }
        int next = Math.min(point + 1, Sketch.KEPT_POINTS - 1);
        int end = positionOf(page, row, next);
        if (end == Axis.NOWHERE || end <= start) {
            return 0; // No value reaches it.
        }
        return Sketch.between(line, lineOf(page, row, next), position - start, end - start);
    }

    private static int positionOf(long[] page, int row, int point) {
        return (int) (page[row + POSITIONS_AT + (point >> 2)] >>> (point * Short.SIZE)) & 0xFFFF;
    }

    private static int lineOf(long[] page, int row, int point) {
        return (int) (page[row + LINES_AT + (point >> 1)] >>> (point * Integer.SIZE));
    }

    private static int unitExponentOf(long header) {
        return ((int) (header >>> UNIT_AT) & 0x7F) - Sketch.LARGEST_UNIT_EXPONENT;
    }

    @Override
    public float resolve(FullForecast sensor, Edges asked, ForecastTime time) {
        Row row = new Row(sensor);
        row.asks = Math.min(MOST_ASKS, row.asks + 1);
        if (row.page.length > 0 && (row.state & CHECKED) == 0 && row.isWorthASketch()) {
            row.trace(true);
        }
        row.store();
        float[] chance = new float[1];
        lookUp(new int[] {sensor.slot}, 0, 1, asked, time, chance);
        return Float.isNaN(chance[0]) ? asked.chance(sensor.at(time)) : chance[0];
    }

    /** As {@link Forecaster#values}. A line for later may span the start of a curve, so it is checked. Hold the slot's lock. */
    ValueEstimate values(FullForecast sensor, ForecastTime time) {
        Row row = new Row(sensor);
        if (row.state == 0 && row.page.length > 0) {
            row.trace(!horizon.isPresent());
        }
        row.store();
        return row.state != 0 && (horizon.isPresent() || !row.sketch.hasStrays())
                ? row.sketch.values(sensor.along(row.timing, time))
                : row.sketch.valuesInFull(sensor.at(time), sensor.scratch, sensor.highest());
    }

    /** Empties a row, and keeps its version. */
    @Override
    public void forget(int slot) {
        long[] page = pages.of(slot);
        if (page.length > 0) {
            WORD.setOpaque(page, rowOf(slot), page[rowOf(slot)] & -VERSION);
        }
    }

    @Override
    public boolean wasAsked(int slot, double edge) {
        return Timing.straightOf(headerIn(pages.of(slot), slot)) > 0;
    }

    @Override
    public long heapBytes() {
        return pages.heapBytes();
    }

    /** One sensor's row, unpacked. If it had run out, it has a new timing and no sketch. */
    private final class Row {
        private final FullForecast sensor;
        private final Sketch sketch;

        /** Empty if there is no room to keep the row. */
        private final long[] page;

        private final int row;
        private Timing timing;
        private long state;
        private int asks;

        Row(FullForecast sensor) {
            this.sensor = sensor;
            sketch = sensor.scratch.sketch;
            page = pages.reserve(sensor.slot, SlotPages.SLOTS * ROW_WORDS);
            row = rowOf(sensor.slot);
            long header = headerIn(page, sensor.slot);
            sketch.clear(sensor.scratch.track.value, 1);
            if ((header & TRACED) != 0) {
                sketch.unitExponent = unitExponentOf(header);
                for (int point = 0;
                        point < Sketch.KEPT_POINTS && positionOf(page, row, point) != Axis.NOWHERE;
                        point++) {
                    sketch.append(positionOf(page, row, point), lineOf(page, row, point));
                }
            }
            timing = sensor.prolonged(Timing.of(header, sensor.nowMillis), sketch);
            if (timing.covers(sensor.nowMillis)) {
                state = header & (TRACED | CHECKED);
                asks = (int) (header >>> ASKS_AT) & MOST_ASKS;
            } else {
                timing = sensor.newTiming();
                sketch.size = 0;
            }
        }

        void trace(boolean checked) {
            sketch.trace(sensor, timing);
            state = TRACED;
            if (checked) {
                sketch.markStrays(sensor, timing);
                state |= CHECKED;
            }
        }

        /** A gap between points is checked only at the two ends of its span, so it must not change shape much in between. */
        boolean isWorthASketch() {
            int elapsed = timing.elapsedSeconds(sensor.nowMillis);
            return asks >= LEAST_ASKS
                    && !sensor.isWideningFast()
                    && asks * (timing.straightSeconds() - elapsed) >= QUERIES_TO_REPAY * (1 + elapsed);
        }

        void store() {
            long header = sensor.shortened(timing, sketch).header()
                    | (long) (sketch.unitExponent + Sketch.LARGEST_UNIT_EXPONENT) << UNIT_AT
                    | (long) asks << ASKS_AT
                    | state;
            if (page.length == 0 || header == (page[row] & (VERSION - 1))) {
                return;
            }
            forget(sensor.slot);
            VarHandle.storeStoreFence();
            Arrays.fill(page, row + 1, row + ROW_WORDS, 0);
            page[row + LAST_VALUE_AT] = Double.doubleToRawLongBits(sketch.lastValue);
            for (int point = 0; point < Sketch.KEPT_POINTS; point++) {
                long position = point < sketch.size ? sketch.positions[point] : Axis.NOWHERE;
                long line = point < sketch.size ? sketch.line(point) : 0;
                page[row + POSITIONS_AT + (point >> 2)] |= position << (point * Short.SIZE);
                page[row + LINES_AT + (point >> 1)] |= line << (point * Integer.SIZE);
            }
            WORD.setRelease(page, row, header + page[row] + VERSION);
            if (!updatedLately) {
                updatedLately = true;
            }
        }
    }
}
