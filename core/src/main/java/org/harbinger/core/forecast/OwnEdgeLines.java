package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.harbinger.core.search.ForecastTime;

/**
 * A {@link ChanceLine} for each of the few edges that belong to one sensor, such as a gauge's warning level. Those differ from sensor to
 * sensor, so they would use up the {@link EdgeColumns}, and a whole {@link Sketch} costs far more than the one or two lines that are needed.
 *
 * <p>A row is a header, the edges, and their lines. It goes by the edges' values, so it need not know where they came from, or when they
 * change. The header is a sequence lock: a look-up counts only if the header is the same after it as before. Any thread may look up a
 * chance. All else needs the slot's lock.
 */
final class OwnEdgeLines {
    private static final int MOST_EDGES = 4;

    // The header's fields above its timing.
    private static final int COUNT_AT = Timing.BITS;
    private static final int COUNT_MASK = 7;
    private static final long VERSION = (COUNT_MASK + 1L) << COUNT_AT;

    // The words of a row, after its header. Lines lie two to a word.
    private static final int EDGES_AT = 1;
    private static final int LINES_AT = EDGES_AT + MOST_EDGES;
    private static final int ROW_WORDS = LINES_AT + MOST_EDGES / 2;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    private final Horizon horizon;
    private final SlotPages pages;
    private volatile boolean updatedLately;

    OwnEdgeLines(Horizon horizon, BooleanSupplier mayGrow) {
        this.horizon = horizon;
        this.pages = new SlotPages(mayGrow);
    }

    /** Whether no row has been written since the last call. */
    boolean isIdle() {
        boolean idle = !updatedLately;
        updatedLately = false;
        return idle;
    }

    /** The chance that a slot is between some edges, or NaN if its lines cannot say. */
    float lookUp(int slot, Edges asked, ForecastTime time) {
        long[] page = pages.of(slot);
        if (page.length == 0) {
            return Float.NaN;
        }
        int row = rowOf(slot);
        long header = (long) WORD.getAcquire(page, row);
        int first = lineAt(page, row, header, asked.first());
        int last = asked.last() == asked.first() ? first : lineAt(page, row, header, asked.last());
        VarHandle.loadLoadFence();
        int elapsed = Timing.elapsed(header, Timing.secondOf(time.nowMillis()));
        if (page[row] != header || ((first | last) & ChanceLine.STRAYS) != 0 || elapsed >= Timing.lifeOf(header)) {
            return Float.NaN;
        }
        float along =
                (float) (elapsed + horizon.offsetSeconds(time)) / (Timing.straightOf(header) + horizon.widthSeconds());
        return Doubt.doubted((asked.hasLow() ? ChanceLine.chance(first, along) : 1)
                - (asked.hasHigh() ? ChanceLine.chance(last, along) : 0));
    }

    /** One that strays, if the row lacks that edge. */
    private static int lineAt(long[] page, int row, long header, double edge) {
        for (int index = 0; index < countOf(header); index++) {
            if (edgeOf(page, row, index) == edge) {
                return lineOf(page, row, index);
            }
        }
        return ChanceLine.STRAYS;
    }

    /** Gives the chance for which a look-up has failed, and makes the sensor's lines again if they need it. */
    float resolve(FullForecast sensor, Edges asked, ForecastTime time) {
        long[] page = pages.reserve(sensor.slot, SlotPages.SLOTS * ROW_WORDS);
        if (page.length > 0) {
            new Row(sensor, page).update(asked);
        }
        float chance = lookUp(sensor.slot, asked, time);
        return Float.isNaN(chance) ? asked.chance(sensor.at(time)) : chance;
    }

    /** Empties a row, and keeps its version. */
    void forget(int slot) {
        long[] page = pages.of(slot);
        if (page.length > 0) {
            WORD.setOpaque(page, rowOf(slot), page[rowOf(slot)] & -VERSION);
        }
    }

    /** The edges that a slot has been asked about since it was last forgotten. */
    double[] edgesOf(int slot) {
        long[] page = pages.of(slot);
        double[] edges = new double[page.length == 0 ? 0 : countOf(page[rowOf(slot)])];
        Arrays.setAll(edges, index -> edgeOf(page, rowOf(slot), index));
        return edges;
    }

    long heapBytes() {
        return pages.heapBytes();
    }

    private static int rowOf(int slot) {
        return SlotPages.indexInPage(slot) * ROW_WORDS;
    }

    private static int countOf(long header) {
        return (int) (header >>> COUNT_AT) & COUNT_MASK;
    }

    private static double edgeOf(long[] page, int row, int index) {
        return Double.longBitsToDouble(page[row + EDGES_AT + index]);
    }

    private static int lineOf(long[] page, int row, int index) {
        return (int) (page[row + LINES_AT + (index >> 1)] >>> (index * Integer.SIZE));
    }

    /** One sensor's edges, the latest first, and their lines, while they are being brought up to date. */
    private final class Row implements FullForecast.Lines {
        private final FullForecast sensor;
        private final long[] page;
        private final int row;
        private final int[] lines = new int[MOST_EDGES];
        private double[] edges;

        Row(FullForecast sensor, long[] page) {
            this.sensor = sensor;
            this.page = page;
            row = rowOf(sensor.slot);
            edges = edgesOf(sensor.slot);
            for (int index = 0; index < edges.length; index++) {
                lines[index] = lineOf(page, row, index);
            }
        }

        void update(Edges asked) {
            Timing timing = sensor.prolonged(Timing.of(page[row], sensor.nowMillis), this);
            boolean isNew = !has(asked.first()) || !has(asked.last());
            if (isNew) {
                putFirst(asked.last());
                putFirst(asked.first());
            }
            // All are made from one state of the model, so that a range is no less likely than a part of it.
            boolean remade = isNew || !timing.covers(sensor.nowMillis);
            if (remade) {
                timing = sensor.newTiming();
                for (int index = 0; index < edges.length; index++) {
                    lines[index] = lineFor(edges[index], timing);
                }
            }
            long header = sensor.shortened(timing, this).header() | (long) edges.length << COUNT_AT;
            if (remade || header != (page[row] & (VERSION - 1))) {
                store(header);
            }
        }

        private boolean has(double edge) {
            for (double known : edges) {
                if (known == edge) {
                    return true;
                }
            }
            return false;
        }

        private void putFirst(double edge) {
            double[] next = new double[MOST_EDGES];
            int count = 0;
            next[count++] = edge;
            for (double known : edges) {
                if (known != edge && count < MOST_EDGES) {
                    next[count++] = known;
                }
            }
            edges = Arrays.copyOf(next, count);
        }

        private int lineFor(double edge, Timing timing) {
            if (timing.lifeSeconds() == 0) {
                return ChanceLine.STRAYS;
            }
            float start = sensor.at(timing, 0).get(edge);
            float end = sensor.at(timing, sensor.spanSeconds(timing)).get(edge);
            int line = ChanceLine.of(LogOdds.level(start), LogOdds.level(end));
            return line | (sensor.isFollowedBy(line, edge, timing, start, end) ? 0 : ChanceLine.STRAYS);
        }

        private void store(long header) {
            forget(sensor.slot);
            VarHandle.storeStoreFence();
            Arrays.fill(page, row + 1, row + ROW_WORDS, 0);
            for (int index = 0; index < edges.length; index++) {
                page[row + EDGES_AT + index] = Double.doubleToRawLongBits(edges[index]);
                page[row + LINES_AT + (index >> 1)] |= (long) lines[index] << (index * Integer.SIZE);
            }
            WORD.setRelease(page, row, header + page[row] + VERSION);
            if (!updatedLately) {
                updatedLately = true;
            }
        }

        @Override
        public int count() {
            return edges.length;
        }

        @Override
        public double edge(int index) {
            return edges[index];
        }

        @Override
        public int line(int index) {
            return lines[index];
        }
    }
}
