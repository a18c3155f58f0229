package org.harbinger.field.trace;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What one source sensor recorded, as a step function over a cycle of whole weeks. Row 0 is at position zero, a value
 * holds until the next row, NaN is a gap, and row {@link #rows()} marks the end of the cycle. Immutable.
 */
public final class Trace {
    public static final int WEEK_SECONDS = 7 * 86_400;

    private final String name;
    private final @Nullable Place place;
    private final Cycle cycle;
    private final int capacity;
    private final int[] seconds;
    private final double[] values;
    private final double highest;
    private final Nature nature;

    // The row in force at the start of each equal slice of the cycle, about two slices a row: a look-up scans very few.
    private final int[] rowAtSlice;
    private final int sliceShift;

    /**
     * The stretch of local time that the traces of one set cover.
     *
     * @param firstLocalSecond the local time at position zero, counted from 1 January 1970
     * @param periodSeconds how often the source was sampled
     */
    public record Cycle(long firstLocalSecond, int weeks, int periodSeconds) {
        private static final int THURSDAY_SECONDS = 3 * 86_400;

        /** The local time at position zero, counted from Monday 00:00. */
        public int startOfWeekSeconds() {
            return Math.floorMod(firstLocalSecond + THURSDAY_SECONDS, WEEK_SECONDS);
        }

        public int seconds() {
            return weeks * WEEK_SECONDS;
        }

        public long millis() {
            return seconds() * 1000L;
        }
    }

    /** Where a source stood. */
    public record Place(double lat, double lon) {}

    private Trace(Builder rows, Cycle cycle) {
        this.place = rows.place;
        this.name = rows.name;
        this.capacity = rows.capacity;
        this.cycle = cycle;
        this.seconds = rows.seconds.toIntArray();
        this.values = rows.values.toDoubleArray();
        this.highest = rows.highest;
        this.nature = rows.nature;
        this.sliceShift = Math.max(0, 30 - Integer.numberOfLeadingZeros(cycle.seconds() / rows()));
        this.rowAtSlice = new int[(cycle.seconds() >> sliceShift) + 1];
        for (int slice = 0, row = 0; slice < rowAtSlice.length; slice++) {
            while (row + 1 < rows() && seconds[row + 1] <= slice << sliceShift) {
                row++;
            }
            rowAtSlice[slice] = row;
        }
    }

    public String name() {
        return name;
    }

    /** Null if the source does not say. */
    public @Nullable Place place() {
        return place;
    }

    public Cycle cycle() {
        return cycle;
    }

    /** The capacity that the source states, or 0. */
    public int capacity() {
        return capacity;
    }

    /** The stated capacity, or failing that the highest value recorded. */
    public double size() {
        return Math.max(capacity, highest);
    }

    public int rows() {
        return seconds.length - 1;
    }

    public long positionMillis(int row) {
        return seconds[row] * 1000L;
    }

    public double value(int row) {
        return values[row];
    }

    /** The row in force at a position inside the cycle. */
    public int rowAt(long positionMillis) {
        int second = (int) (positionMillis / 1000);
        int row = rowAtSlice[second >> sliceShift];
        while (seconds[row + 1] <= second) {
            row++;
        }
        return row;
    }

    Nature nature() {
        return nature;
    }

    /** Collects one sensor's samples, and keeps those that are changes. */
    static final class Builder {
        private final String name;
        private final int capacity;
        private final @Nullable Place place;
        private final IntArrayList seconds = IntArrayList.of(0);
        private final DoubleArrayList values = DoubleArrayList.of(Double.NaN);
        private double highest;
        private Nature nature = Nature.TWO_STATE;

        Builder(String name, int capacity, @Nullable Place place) {
            this.place = place;
            this.name = name;
            this.capacity = capacity;
        }

        /** A sample no later than the last row replaces it, as when local time repeats an hour. */
        void add(int second, double value) {
            int last = seconds.size() - 1;
            if (second <= seconds.getInt(last)) {
                values.set(last, value);
            } else if (Double.compare(value, values.getDouble(last)) != 0) {
                seconds.add(second);
                values.add(value);
            }
            if (!Double.isNaN(value)) {
                highest = Math.max(highest, value);
                Nature needed = Nature.allowing(value);
                nature = needed.compareTo(nature) > 0 ? needed : nature;
            }
        }

        /** Drops what lies beyond the cycle. The builder is spent afterwards. */
        Trace build(Cycle cycle) {
            while (seconds.topInt() >= cycle.seconds()) {
                seconds.popInt();
                values.popDouble();
            }
            seconds.add(cycle.seconds());
            values.add(values.topDouble());
            return new Trace(this, cycle);
        }
    }
}
