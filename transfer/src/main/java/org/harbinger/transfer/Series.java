package org.harbinger.transfer;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.History;

/** One sensor's readings, in the order of the file. */
final class Series {
    private final LongArrayList lines = new LongArrayList();
    private final LongArrayList timesMillis = new LongArrayList();
    private final DoubleArrayList values = new DoubleArrayList();

    /** The numbers of the rows' {@link Meanings}. */
    private final IntArrayList meanings = new IntArrayList();

    /** By column, the rows' {@link Labels} up to the last change. Most never change. */
    private final List<IntArrayList> labels = new ArrayList<>(0);

    /** The readings fit to learn from, the line of the first, and whether the latest row says that it is out of service. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Usable(
            String id,
            Kind kind,
            long line,
            int readings,
            long spanMillis,
            long[] timesMillis,
            double[] values,
            boolean closed) {
        History history() {
            return History.ofSamples(timesMillis, values);
        }
    }

    void add(long line, long timeMillis, double value, int meaning) {
        meanings.add(meaning);
        lines.add(line);
        timesMillis.add(timeMillis);
        values.add(value);
    }

    /** For the row that was added last, column by column. */
    void label(int column, int label) {
        if (column == labels.size()) {
            labels.add(IntArrayList.of(lines.size() == 1 ? label : 0));
        }
        IntArrayList known = labels.get(column);
        if (known.topInt() != label) {
            while (known.size() < lines.size() - 1) {
                known.add(known.topInt());
            }
            known.add(label);
        }
    }

    private void requireOneQuantity(String id, Kind kind, Labels judge, int[] order, double[] readings) {
        for (int column = 0; column < labels.size(); column++) {
            IntArrayList known = labels.get(column);
            if (known.size() > 1) {
                IntArrayList read =
                        IntArrayList.toList(IntStream.of(order).filter(row -> !Double.isNaN(readings[row])));
                judge.requireOneQuantity(
                        id,
                        kind.family() == Family.TWO_STATE,
                        column,
                        row -> known.getInt(Math.min(row, known.size() - 1)),
                        new Labels.Rows(read, row -> readings[row], timesMillis::getLong, lines::getLong));
            }
        }
    }

    void refuseAll(String id, String cause, ImportReport report) {
        for (int row = 0; row < lines.size(); row++) {
            if (!Double.isNaN(values.getDouble(row)) || meanings.getInt(row) == Meanings.CLOSED) {
                report.refuse(lines.getLong(row), id, cause, "");
            }
        }
    }

    /**
     * Puts the rows in time order and in the kind's unit, without repeats. A blank, a fault code, a closure or a time
     * with two values starts a gap. Empty if no reading is left.
     *
     * @param closures is told if the sensor was last out of service, even if it has no reading, or last said something that gives no value
     */
    Optional<Usable> clean(
            Sensor sensor, Kind kind, Meanings judge, ImportReport report, Consumer<PushedReading> closures) {
        double[] readings = readings(sensor, kind, judge, report);
        int[] order = IntStream.range(0, lines.size()).toArray();
        IntArrays.stableSort(order, (a, b) -> Long.compare(timesMillis.getLong(a), timesMillis.getLong(b)));
        requireOneQuantity(sensor.id(), kind, judge.labels, order, readings);
        LongArrayList keptMillis = new LongArrayList(order.length);
        DoubleArrayList keptValues = new DoubleArrayList(order.length);
        int count = 0;
        long lastMillis = 0;
        long closedMillis = -1;
        for (int from = 0, to = 0; from < order.length; from = to) {
            long timeMillis = timesMillis.getLong(order[from]);
            while (to < order.length && timesMillis.getLong(order[to]) == timeMillis) {
                closedMillis = meanings.getInt(order[to]) == Meanings.CLOSED ? timeMillis : closedMillis;
                to++;
            }
            double value = to == from + 1
                    ? readings[order[from]]
                    : agreed(sensor.id(), Arrays.copyOfRange(order, from, to), readings, report);
            if (!Double.isNaN(value)) {
                count++;
                lastMillis = timeMillis;
            }
            if (count > 0) {
                keptMillis.add(timeMillis);
                keptValues.add(value);
            }
        }
        if (closedMillis >= lastMillis) {
            closures.accept(PushedReading.outOfService(sensor.id(), closedMillis));
        } else if (count > 0 && keptMillis.getLong(keptMillis.size() - 1) > lastMillis) {
            closures.accept(PushedReading.unknown(sensor.id(), keptMillis.getLong(keptMillis.size() - 1)));
        }
        if (count == 0) {
            return Optional.empty();
        }
        return Optional.of(new Usable(
                sensor.id(),
                kind,
                lines.getLong(0),
                count,
                lastMillis - keptMillis.getLong(0),
                keptMillis.toLongArray(),
                keptValues.toDoubleArray(),
                closedMillis >= lastMillis));
    }

    /** Each row's reading, or NaN. */
    private double[] readings(Sensor sensor, Kind kind, Meanings judge, ImportReport report) {
        double[] readings = values.toDoubleArray();
        int judged = -1;
        for (int row = 0; row < readings.length; row++) {
            double written = readings[row];
            if (Double.isNaN(written)) {
                continue;
            }
            if (meanings.getInt(row) != judged) {
                judged = meanings.getInt(row);
                judge.require(judged, kind);
            }
            readings[row] = Precision.asWritten(judge.inUnitOf(kind, written, judged));
            if (!kind.accepts(readings[row], sensor.capacity())) {
                readings[row] = Double.NaN;
                report.refuse(
                        lines.getLong(row),
                        sensor.id(),
                        "value is a fault code, or more or less than this " + kind.name() + " can read",
                        Double.toString(written));
            }
        }
        return readings;
    }

    /** The one reading of rows that share a time. Of two, either may be another quantity, so neither is taken. */
    private double agreed(String id, int[] rows, double[] readings, ImportReport report) {
        int[] read =
                Arrays.stream(rows).filter(row -> !Double.isNaN(readings[row])).toArray();
        int other = Arrays.stream(read)
                .filter(row -> readings[row] != readings[read[0]])
                .findFirst()
                .orElse(-1);
        if (other < 0) {
            return read.length == 0 ? Double.NaN : readings[read[0]];
        }
        for (int row : read) {
            report.refuse(
                    lines.getLong(row),
                    id,
                    "time has another value in another row; choose rows with --where NAME=VALUE",
                    "conflicts with line " + lines.getLong(readings[row] == readings[read[0]] ? other : read[0]));
        }
        return Double.NaN;
    }
}
