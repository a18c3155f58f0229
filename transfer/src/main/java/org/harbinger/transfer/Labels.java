package org.harbinger.transfer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds a column of words that tells several quantities of one sensor apart, whatever it is called. Under two of its words, the rows then
 * run side by side, each at a steady pace and with values of its own. A word that follows from the value, such as "moderate", takes turns
 * with the others instead. For one thread.
 */
final class Labels {
    private static final int MOST_COLUMNS = 16;
    private static final int MOST_QUANTITIES = 64;
    private static final int LEAST_ROWS = 8;

    /** In a hash, marks a word that is unlikely to be a row's own name. */
    private static final int NO_DIGIT = 1;

    /** In a hash, marks a number, which may as well be a measure, such as a signal's strength. */
    private static final int NO_LETTER = 2;

    /** In a hash, marks a copy of the row's value. A column that nearly always has one is no label, but a channel may by chance. */
    private static final int IS_VALUE = 4;

    /** These often name the quantity, but may also name a row or a place, so they count only if they differ within a sensor. */
    private static final Set<String> LIKELY_NAMES =
            Set.of("field", "key", "series", "topic", "measurement", "attribute", "signal");

    /** InfluxDB's name for the quantity, which means nothing else. */
    private static final String SURE_NAME = "_field";

    /** The rows under one word. Four in five of their values lie from {@code low} to {@code high}. */
    private record Run(
            boolean isNumbered,
            long line,
            long fromMillis,
            long toMillis,
            boolean isSteady,
            boolean varies,
            double low,
            double high) {
        boolean isBeside(Run other) {
            long sharedMillis = Math.min(toMillis, other.toMillis) - Math.max(fromMillis, other.fromMillis);
            return 2 * sharedMillis > Math.min(toMillis - fromMillis, other.toMillis - other.fromMillis);
        }
    }

    /** One sensor's rows that have a reading, in order of time. */
    record Rows(IntList order, IntToDoubleFunction reading, IntToLongFunction timeMillis, IntToLongFunction line) {}

    private final List<ColumnName> columns = new ArrayList<>();

    /** A hash of the row's word in each such column so far, or 0. A column that the operator has chosen rows by is settled. */
    int[] of(Row row) {
        int[] hashes = new int[MOST_COLUMNS];
        Layout layout = row.layout();
        for (int index = 0; index < row.others().size(); index++) {
            String text = row.others().get(index);
            int position = layout.others().get(index);
            ColumnName name = layout.names().get(position);
            if (!isWord(text, name) || layout.filters().containsKey(position)) {
                continue;
            }
            if (columns.size() < MOST_COLUMNS && !columns.contains(name)) {
                columns.add(name);
            }
            int column = columns.indexOf(name);
            if (column >= 0) {
                hashes[column] = text.hashCode() << 3
                        | (text.equals(row.text(Column.VALUE)) ? IS_VALUE : 0)
                        | (text.chars().anyMatch(Character::isDigit) ? 0 : NO_DIGIT)
                        | (text.chars().anyMatch(Character::isLetter) ? 0 : NO_LETTER);
            }
        }
        return Arrays.copyOf(hashes, columns.size());
    }

    private static boolean isWord(String text, ColumnName column) {
        return !text.isEmpty()
                && (LIKELY_NAMES.contains(column.plain())
                        || Character.isLetter(text.charAt(0))
                        || text.startsWith("/"));
    }

    void requireOneQuantity(String sensor, boolean hasTwoStates, int column, IntUnaryOperator labelOfRow, Rows rows) {
        Map<Integer, IntArrayList> byLabel = new LinkedHashMap<>();
        boolean repeatsValue = rows.order
                        .intStream()
                        .map(labelOfRow)
                        .filter(label -> label != 0 && (label & IS_VALUE) == 0)
                        .count()
                < LEAST_ROWS;
        for (int row : rows.order) {
            int label = labelOfRow.applyAsInt(row);
            byLabel.computeIfAbsent(
                            repeatsValue && (label & IS_VALUE) != 0 ? 0 : label & ~IS_VALUE, _ -> new IntArrayList())
                    .add(row);
            if (byLabel.size() > MOST_QUANTITIES) {
                return;
            }
        }
        byLabel.remove(0);
        ColumnName name = columns.get(column);
        boolean isKnown = LIKELY_NAMES.contains(name.plain());
        boolean namesNoRow = byLabel.keySet().stream().allMatch(hash -> (hash & (NO_DIGIT | NO_LETTER)) != 0);
        List<Run> runs = byLabel.entrySet().stream()
                .map(own ->
                        runOf((own.getKey() & NO_LETTER) != 0, own.getValue().toIntArray(), rows))
                .toList();
        for (int i = 0; i < runs.size(); i++) {
            Run one = runs.get(i);
            for (Run other : runs.subList(i + 1, runs.size())) {
                boolean isLikely = isKnown && !one.isNumbered && !other.isNumbered;
                boolean areApart = one.high < other.low || other.high < one.low;
                boolean repeats = one.toMillis > one.fromMillis || other.toMillis > other.fromMillis;
                boolean keepPace = one.isBeside(other) && one.isSteady && other.isSteady;
                boolean levelsDiffer =
                        isLikely ? one.isBeside(other) || ((repeats || namesNoRow) && areApart) : keepPace && areApart;
                // The two states of a timer keep pace too, but each under a word of its own.
                boolean statesDiffer =
                        (isLikely ? one.isBeside(other) : isKnown && keepPace) && (one.varies || other.varies);
                if (name.text().equals(SURE_NAME) || (hasTwoStates ? statesDiffer : levelsDiffer)) {
                    throw new BadFile("the " + name.text() + " of sensor " + sensor + " differs on lines " + one.line
                            + " and " + other.line
                            + ", and seems to tell two quantities apart; choose the rows to learn from with --where '"
                            + name.text()
                            + "=VALUE', or give --ignore-column '" + name.text() + "'");
                }
            }
        }
    }

    private static Run runOf(boolean isNumbered, int[] own, Rows rows) {
        long[] times = IntStream.of(own).mapToLong(rows.timeMillis).distinct().toArray();
        long[] gaps = IntStream.range(1, times.length)
                .mapToLong(i -> times[i] - times[i - 1])
                .sorted()
                .toArray();
        long spanMillis = times[times.length - 1] - times[0];
        // Gaps of about the usual length fill most of its time.
        boolean isSteady = times.length >= LEAST_ROWS
                && LongStream.of(gaps)
                                .filter(gap -> Math.abs(gap - gaps[gaps.length / 2]) <= gaps[gaps.length / 2] / 10)
                                .sum()
                        >= 0.8 * spanMillis;
        double[] values = IntStream.of(own).mapToDouble(rows.reading).sorted().toArray();
        int tenth = values.length / 10;
        return new Run(
                isNumbered,
                rows.line.applyAsLong(own[0]),
                times[0],
                times[0] + spanMillis,
                isSteady,
                values[0] < values[values.length - 1],
                values[tenth],
                values[values.length - 1 - tenth]);
    }
}
