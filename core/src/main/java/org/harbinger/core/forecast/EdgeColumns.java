package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.harbinger.core.search.ForecastTime;

/**
 * A column of {@link ChanceLine}s for each of the first edges that a shard is asked about. Apps offer their users a list of thresholds,
 * so nearly every query finds its edges here. A look-up then reads twelve bytes a sensor, however many edges there are.
 *
 * <p>A page has a header for each slot, and then the columns. A header and the lines that were made for it carry the same
 * <em>generation</em>. A reader that finds two of one generation has a matching pair, so it needs no lock and no fence.
 */
final class EdgeColumns implements LineTable {
    static final int MOST_EDGES = 64;

    /** Loading a sensor's model costs about as much as making this many lines. */
    private static final int LINES_PER_LOAD = 8;

    private static final int PREFETCHED_COLUMNS = 4;

    private static final int GENERATIONS = (1 << (Integer.SIZE - ChanceLine.BITS)) - 1;
    private static final int COLUMN_WORDS = SlotPages.SLOTS / 2;

    /** Stands for a line that has run out. No header has its generation, which is 0. */
    private static final int ASKED_EARLIER = 1;

    private final Horizon horizon;
    private final SlotPages pages;

    /** By column. It only grows. */
    private volatile double[] edges = {};

    /** The columns in the order of their edges. It is written first. */
    private volatile int[] columnsByEdge = {};

    // A bit for each column. A race may lose one until its edge is asked again.
    private long askedLately;
    private long askedAgain;

    EdgeColumns(Horizon horizon, BooleanSupplier mayGrow) {
        this.horizon = horizon;
        this.pages = new SlotPages(mayGrow);
    }

    /** Notes that some edges are asked about, and gives them columns. False if there are too few left. */
    boolean admit(Edges asked) {
        return admit(asked.first()) && (asked.last() == asked.first() || admit(asked.last()));
    }

    private boolean admit(double edge) {
        int known = columnOf(edge);
        int column = known >= 0 || edges.length == MOST_EDGES ? known : add(edge);
        // Only when they change, since a store would take the cache line away from the other cores.
        if (column >= 0 && (askedLately & askedAgain & 1L << column) == 0) {
            askedLately |= 1L << column;
            askedAgain |= known >= 0 ? 1L << column : 0;
        }
        return column >= 0;
    }

    private synchronized int add(double edge) {
        if (columnOf(edge) < 0 && edges.length < MOST_EDGES) {
            double[] more = Arrays.copyOf(edges, edges.length + 1);
            more[edges.length] = edge;
            int[] order = IntStream.range(0, more.length).toArray();
            IntArrays.quickSort(order, (a, b) -> Double.compare(more[a], more[b]));
            columnsByEdge = order;
            edges = more;
        }
        return columnOf(edge);
    }

    /** Negative if it has none. */
    private int columnOf(double edge) {
        double[] all = edges;
        int column = all.length - 1;
        while (column >= 0 && all[column] != edge) {
            column--;
        }
        return column;
    }

    /** Whether any column has not been asked about since the last call. */
    boolean hasIdleColumns() {
        boolean idle = Long.bitCount(askedLately) < edges.length;
        askedLately = 0;
        return idle;
    }

    /** The edges must have been {@linkplain #admit admitted}. */
    @Override
    public void lookUp(int[] slots, int from, int to, Edges asked, ForecastTime time, float[] out) {
        int first = columnOf(asked.first());
        int last = asked.last() == asked.first() ? first : columnOf(asked.last());
        LineBatch batch = LineBatch.take();
        for (int start = from; start < to; start += LineBatch.ROOM) {
            int count = Math.min(LineBatch.ROOM, to - start);
            gather(slots, start, count, first, batch.headers, batch.lines);
            if (last != first) {
                gather(slots, start, count, last, batch.headers, batch.upperLines);
                dropUnusable(count, batch.headers, batch.upperLines);
            }
            dropUnusable(count, batch.headers, batch.lines);
            batch.giveChances(count, asked, horizon, time, out, start);
        }
    }

    /** It does no more than load, so that the processor waits for many cache lines at once. */
    private void gather(int[] slots, int from, int count, int column, long[] headers, int[] lines) {
        long[][] all = pages.all();
        for (int n = 0; n < count; n++) {
            long[] page = SlotPages.of(all, slots[from + n]);
            int index = SlotPages.indexInPage(slots[from + n]);
            if (page.length < wordsThrough(column)) {
                headers[n] = 0;
                lines[n] = ChanceLine.STRAYS;
            } else {
                headers[n] = page[index];
                lines[n] = lineIn(page, column, index);
            }
        }
    }

    /** Loads a slot's header and its first few lines. */
    long prefetch(int slot) {
        long[] page = pages.of(slot);
        int index = SlotPages.indexInPage(slot);
        long sum = page.length > 0 ? page[index] : 0;
        for (int column = 0; column < PREFETCHED_COLUMNS && wordsThrough(column) <= page.length; column++) {
            sum += lineIn(page, column, index);
        }
        return sum;
    }

    /** Clears the header of each line that is of another generation, or strays. That flag is just below the generation. */
    private static void dropUnusable(int count, long[] headers, int[] lines) {
        for (int n = 0; n < count; n++) {
            int differing = (lines[n] >>> (ChanceLine.BITS - 1)) ^ (generationOf(headers[n]) << 1);
            headers[n] &= (differing - 1) >> 31;
        }
    }

    private static int generationOf(long header) {
        return (int) (header >>> Timing.BITS);
    }

    private static int wordsThrough(int column) {
        return SlotPages.SLOTS + (column + 1) * COLUMN_WORDS;
    }

    private static int lineIn(long[] page, int column, int index) {
        return (int) (page[wordsThrough(column - 1) + (index >> 1)] >>> (index * Integer.SIZE));
    }

    private static void put(long[] page, int column, int index, int line) {
        long change = Integer.toUnsignedLong(line ^ lineIn(page, column, index));
        if (change != 0) {
            page[wordsThrough(column - 1) + (index >> 1)] ^= change << (index * Integer.SIZE);
        }
    }

    @Override
    public float resolve(FullForecast sensor, Edges asked, ForecastTime time) {
        int first = columnOf(asked.first());
        int last = columnOf(asked.last());
        long[] page = pages.reserve(sensor.slot, wordsThrough(edges.length - 1));
        if (page.length < wordsThrough(Math.max(first, last))) {
            return asked.chance(sensor.at(time));
        }
        Row row = new Row(sensor, page);
        float along = sensor.along(row.update(1L << first | 1L << last), time);
        return asked.chance(edge -> row.atLeast(edge == asked.first() ? first : last, along, time));
    }

    @Override
    public void forget(int slot) {
        long[] page = pages.of(slot);
        int index = SlotPages.indexInPage(slot);
        if (page.length > 0 && Timing.straightOf(page[index]) > 0) {
            page[index] &= -1L << Timing.BITS;
            for (int column = 0; wordsThrough(column) <= page.length; column++) {
                put(page, column, index, 0);
            }
        }
    }

    @Override
    public boolean wasAsked(int slot, double edge) {
        int column = columnOf(edge);
        long[] page = pages.of(slot);
        return column >= 0
                && wordsThrough(column) <= page.length
                && lineIn(page, column, SlotPages.indexInPage(slot)) != 0;
    }

    @Override
    public long heapBytes() {
        return pages.heapBytes();
    }

    /** One sensor's header and lines, while they are being brought up to date. A set of columns is a long. */
    private final class Row implements FullForecast.Lines {
        private final FullForecast sensor;
        private final long[] page;
        private final int index;
        private final double[] columnEdges = edges;

        /** By column, those of the header's generation. The rest are zero. */
        private final int[] lines;

        private long everAsked;
        private int generation;

        Row(FullForecast sensor, long[] page) {
            this.sensor = sensor;
            this.page = page;
            index = SlotPages.indexInPage(sensor.slot);
            generation = generationOf(page[index]);
            lines = new int[(page.length - SlotPages.SLOTS) / COLUMN_WORDS];
            for (int column = 0; column < lines.length; column++) {
                int line = lineIn(page, column, index);
                everAsked |= line != 0 ? 1L << column : 0;
                lines[column] = line >>> ChanceLine.BITS == generation ? line : 0;
            }
        }

        /** Gives some columns lines that apply now, and returns their timing. */
        Timing update(long asked) {
            Timing timing = sensor.prolonged(Timing.of(page[index], sensor.nowMillis), this);
            // How long this query took to come shows how often the sensor is asked.
            int waitedSeconds = timing.elapsedSeconds(sensor.nowMillis);
            if (!timing.covers(sensor.nowMillis)) {
                waitedSeconds -= timing.lifeSeconds();
                timing = sensor.newTiming();
                startGeneration();
            }
            if (lacking(asked) != 0 && timing.lifeSeconds() > 0) {
                add(lacking(asked) | othersWorthAdding(timing, waitedSeconds), timing);
                if ((asked & ~usable()) != 0) {
                    // A chance in full is held in order with the other lines, so none of those may come after it.
                    add(lacking(askedAgain), timing);
                }
            }
            page[index] = sensor.shortened(timing, this).header() | (long) generation << Timing.BITS;
            return timing;
        }

        /** The chance of being at least at a column's edge: from its line, or else in full. */
        float atLeast(int column, float along, ForecastTime time) {
            long usable = usable();
            return (usable & 1L << column) != 0
                    ? ChanceLine.chance(lines[column], along)
                    : inOrderWith(usable, column, along, sensor.at(time).get(edge(column)));
        }

        private long usable() {
            long found = 0;
            for (int column = 0; column < lines.length; column++) {
                found |= lines[column] != 0 && (lines[column] & ChanceLine.STRAYS) == 0 ? 1L << column : 0;
            }
            return found;
        }

        /**
         * The columns to fill while the model is loaded, if enough queries should come to repay that. Where there are few edges, each
         * belongs to some app and its areas. Where there are many, users pick them, so any sensor may be asked about any.
         */
        private long othersWorthAdding(Timing timing, int waitedSeconds) {
            long others = lacking(lines.length > LINES_PER_LOAD ? askedAgain : everAsked);
            long leftSeconds = timing.straightSeconds() - (long) timing.elapsedSeconds(sensor.nowMillis);
            return leftSeconds * LINES_PER_LOAD >= (1L + waitedSeconds) * Long.bitCount(others) ? others : 0;
        }

        private void startGeneration() {
            generation = generation % GENERATIONS + 1;
            for (int column = 0; column < lines.length; column++) {
                if (lines[column] != 0) {
                    put(page, column, index, ASKED_EARLIER);
                    lines[column] = 0;
                }
            }
        }

        /** Those of some columns that have no line. */
        private long lacking(long columns) {
            long found = 0;
            for (long rest = columns; rest != 0; rest &= rest - 1) {
                int column = Long.numberOfTrailingZeros(rest);
                found |= column < lines.length && lines[column] == 0 ? 1L << column : 0;
            }
            return found;
        }

        private void add(long columns, Timing timing) {
            if (columns == 0) {
                return;
            }
            long earlier = usable();
            int[] added = new int[Long.bitCount(columns)];
            double[] addedEdges = new double[added.length];
            int count = 0;
            for (int column : columnsByEdge) {
                if ((columns & 1L << column) != 0) {
                    added[count] = column;
                    addedEdges[count++] = edge(column);
                }
            }
            var curve = new TailInterpolation(addedEdges, sensor.scratch.track.value, sensor.scratch.curve.unit);
            float[] starts = curve.chances(sensor.at(timing, 0));
            float[] ends = curve.chances(sensor.at(timing, sensor.spanSeconds(timing)));
            for (int i = 0; i < added.length; i++) {
                int column = added[i];
                int line = ChanceLine.of(LogOdds.level(starts[i]), LogOdds.level(ends[i]));
                boolean follows = sensor.isFollowedBy(line, edge(column), timing, starts[i], ends[i]);
                float start = inOrderWith(earlier, column, 0, starts[i]);
                float end = inOrderWith(earlier, column, 1, ends[i]);
                if (start != starts[i] || end != ends[i]) {
                    line = ChanceLine.of(LogOdds.level(start), LogOdds.level(end));
                }
                lines[column] = line | (follows ? 0 : ChanceLine.STRAYS) | generation << ChanceLine.BITS;
                put(page, column, index, lines[column]);
            }
        }

        /** Other lines may come from an earlier state of the model, and a range must not be less likely than a part of it. */
        private float inOrderWith(long others, int column, float along, float chance) {
            float held = chance;
            for (long rest = others; rest != 0; rest &= rest - 1) {
                int other = Long.numberOfTrailingZeros(rest);
                float bound = ChanceLine.chance(lines[other], along);
                held = edge(other) < edge(column) ? Math.min(held, bound) : Math.max(held, bound);
            }
            return held;
        }

        @Override
        public int count() {
            return lines.length;
        }

        @Override
        public double edge(int column) {
            return columnEdges[column];
        }

        @Override
        public int line(int column) {
            return lines[column];
        }
    }
}
