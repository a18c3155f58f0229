package org.harbinger.transfer;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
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
            report.refuse(lines.getLong(row), id, cause, "");
        }
    }

    /** Puts the readings in time order, without fault codes and repeats. Empty if none is left. */
    Optional<Usable> clean(String id, Kind kind, ImportReport report) {
        int[] order = IntStream.range(0, lines.size()).toArray();
        IntArrays.stableSort(order, (a, b) -> Long.compare(timesMillis.getLong(a), timesMillis.getLong(b)));
        LongArrayList keptMillis = new LongArrayList(order.length);
        FloatArrayList keptValues = new FloatArrayList(order.length);
        int last = -1;
        for (int row : order) {
            double value = values.getDouble(row);
            long line = lines.getLong(row);
            if (!kind.accepts(value) || Float.isInfinite((float) value)) {
                report.refuse(line, id, "value is not one that " + kind.name() + " can read", Double.toString(value));
            } else if (last < 0 || timesMillis.getLong(last) != timesMillis.getLong(row)) {
                keptMillis.add(timesMillis.getLong(row));
                keptValues.add((float) value);
                last = row;
            } else if (value != values.getDouble(last)) {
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
        History history = History.ofSamples(keptMillis.toLongArray(), keptValues.toFloatArray());
        return Optional.of(new Usable(id, kind, lines.getLong(0), keptMillis.size(), spanMillis, history));
    }
}
