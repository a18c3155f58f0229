package org.harbinger.transfer;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;
import org.harbinger.core.forecast.History;

/** One sensor's readings, in the order of the file. */
final class Series {
    private final LongArrayList lines = new LongArrayList();
    private final LongArrayList timesMillis = new LongArrayList();
    private final DoubleArrayList values = new DoubleArrayList();

    /** The readings fit to learn from, and the line of the first. */
    record Usable(String id, Kind kind, long line, int readings, long spanMillis, History history) {}

    void add(long line, long timeMillis, double value) {
        lines.add(line);
        timesMillis.add(timeMillis);
        values.add(value);
    }

    void refuseAll(String id, String cause, ImportReport report) {
        for (int row = 0; row < lines.size(); row++) {
            if (!Double.isNaN(values.getDouble(row))) {
                report.refuse(lines.getLong(row), id, cause, "");
            }
        }
    }

    /** Puts the rows in time order, without repeats. A fault code or NaN starts a gap. Empty if no reading is left. */
    Optional<Usable> clean(String id, Kind kind, ImportReport report) {
        int[] order = IntStream.range(0, lines.size()).toArray();
        IntArrays.stableSort(order, (a, b) -> Long.compare(timesMillis.getLong(a), timesMillis.getLong(b)));
        LongArrayList keptMillis = new LongArrayList(order.length);
        DoubleArrayList keptValues = new DoubleArrayList(order.length);
        int readings = 0;
        int last = -1;
        for (int row : order) {
            double value = Precision.asWritten(values.getDouble(row));
            long line = lines.getLong(row);
            boolean sameTime = !keptMillis.isEmpty() && keptMillis.topLong() == timesMillis.getLong(row);
            if (!kind.accepts(value)) {
                if (!Double.isNaN(value)) {
                    report.refuse(
                            line, id, "value is not one that " + kind.name() + " can read", Double.toString(value));
                }
                if (!sameTime && last >= 0) {
                    keptMillis.add(timesMillis.getLong(row));
                    keptValues.add(Double.NaN);
                }
            } else if (!sameTime || Double.isNaN(keptValues.topDouble())) {
                keptMillis.size(keptMillis.size() - (sameTime ? 1 : 0));
                keptValues.size(keptMillis.size());
                keptMillis.add(timesMillis.getLong(row));
                keptValues.add(value);
                readings++;
                last = row;
            } else if (value != keptValues.topDouble()) {
                report.refuse(
                        line,
                        id,
                        "time has another value in an earlier row",
                        "conflicts with line " + lines.getLong(last));
            }
        }
        if (last < 0) {
            return Optional.empty();
        }
        long spanMillis = timesMillis.getLong(last) - keptMillis.getLong(0);
        History history = History.ofSamples(keptMillis.toLongArray(), keptValues.toDoubleArray());
        return Optional.of(new Usable(id, kind, lines.getLong(0), readings, spanMillis, history));
    }
}
