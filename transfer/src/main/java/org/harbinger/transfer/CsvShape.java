package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows under one header whose cells do not line up with it. A cell that is missing or extra shifts the others,
 * and one that is cut short is another number, so such a row says nothing that can be trusted.
 */
final class CsvShape {
    /** This many rows show whether the file's writer ends each with a separator. */
    static final int OPENING_ROWS = 20;

    static final String CUT_SHORT =
            "may be cut short, since the file ends in it with no line break; if it is whole, add one in a text editor";

    /** How a row ends. */
    enum End {
        /** In a line break or a closing quote. */
        CLOSED,
        /** With the file, which is unlikely to have broken off. The row is whole unless it looks cut. */
        LIKELY_WHOLE,
        /** With the file. The row is cut unless it looks whole. */
        DOUBTFUL
    }

    private static final Pattern PRECISE = Pattern.compile("\\s*+-?1?\\d?\\d[.,]\\d{3,}+\\s*+");
    private static final Pattern WHOLE = Pattern.compile("\\s*+-?\\d++\\s*+");

    private final List<String> header;
    private final int cells;

    /** Whether an opening row has a number like a coordinate in the last named column. */
    private final boolean endsPrecisely;

    /** Whether a row has had a cell beyond the header's names. */
    private boolean unnamedInUse;

    private final LastCells lastCells = new LastCells();

    /** The positions beside the coordinates in which sound rows have had numbers like coordinates. */
    private final BitSet preciseBeside = new BitSet();

    /** The {@code opening} rows settle how many cells each has. It takes two to outvote the header with a blank one. */
    CsvShape(List<String> header, List<List<String>> opening) {
        this.header = header;
        unnamedInUse = opening.stream().anyMatch(this::usesUnnamed);
        int last = width(header) - 1;
        endsPrecisely = opening.stream()
                .anyMatch(row ->
                        last < row.size() && PRECISE.matcher(row.get(last)).matches());
        Map<Integer, Integer> votes = new HashMap<>(Map.of(header.size(), 0));
        opening.stream()
                .filter(row -> row.size() >= width(header) && width(row) <= header.size())
                .forEach(row -> votes.merge(row.size(), 1, Integer::sum));
        votes.replaceAll((size, count) -> size > header.size() ? count - 1 : count);
        List<Integer> sizes = new ArrayList<>(votes.keySet());
        cells = Collections.max(
                sizes,
                Comparator.comparingInt((Integer size) -> votes.getOrDefault(size, 0))
                        .thenComparingInt(size -> -Math.abs(size - header.size())));
    }

    /** Judges each row in turn, but for whether it {@link #looksCut}. */
    @Nullable
    Refusal flawOf(List<String> row, Layout layout, End end) {
        boolean uneven = row.size() != cells && !(end == End.CLOSED && differsOnlyInPadding(row, layout));
        if ((uneven && row.size() > cells) || width(row) > header.size()) {
            return Refusal.invalid(
                    "row", "has more cells than the header or the other rows; quote text that holds the separator");
        } else if (uneven) {
            return Refusal.invalid(
                    "row",
                    "has fewer cells than the header or the other rows; it may be cut short, and a blank cell needs its"
                            + " separator");
        } else if (looksShifted(row, layout)) {
            return Refusal.invalid(
                    "row",
                    "seems to have a cell too many or too few, since a coordinate is in the next column; if it is right, write both coordinates with decimals");
        } else if (end != End.CLOSED && row.getLast().endsWith("\0")) {
            return Refusal.invalid("row", CUT_SHORT);
        }
        unnamedInUse |= usesUnnamed(row);
        if (row.size() == cells) {
            lastCells.add(row.getLast());
        }
        return null;
    }

    /**
     * Whether a row ends just where the header's names do, but for blanks. Had it a cell too many, its last named one
     * would have to be blank, which a coordinate is not. Had it one too few, it would still have the others' padding.
     */
    private boolean differsOnlyInPadding(List<String> row, Layout layout) {
        int named = width(header);
        return !unnamedInUse
                && width(row) == named
                && !(row.size() > cells && mayEndInDecimalComma(row.subList(0, named)))
                && (row.size() == named
                        || Stream.of(Column.LAT, Column.LON).anyMatch(axis -> isOnlyAt(named - 1, axis, layout)));
    }

    /** Among rows such as "a,48.851,2.351", the row "z,48,81," has a latitude of 48.81 and no longitude. */
    private boolean mayEndInDecimalComma(List<String> row) {
        return endsPrecisely
                && row.size() >= 2
                && WHOLE.matcher(row.get(row.size() - 2)).matches()
                && row.getLast().matches("\\d+");
    }

    private boolean usesUnnamed(List<String> row) {
        return width(row) > width(header) && width(row) <= header.size();
    }

    /** A spreadsheet pads a shifted row to the usual count. A whole number then stands where a coordinate belongs. */
    private boolean looksShifted(List<String> row, Layout layout) {
        List<Integer> lat = layout.positions().get(Column.LAT);
        List<Integer> lon = layout.positions().get(Column.LON);
        if (lat == null || lon == null || Math.abs(lat.getFirst() - lon.getFirst()) != 1) {
            return false;
        }
        int left = Math.min(lat.getFirst(), lon.getFirst());
        return holdsPair(row, left, left - 1, left + 1) || holdsPair(row, left + 1, left + 2, left);
    }

    private boolean holdsPair(List<String> row, int inside, int beside, int vacated) {
        if (beside < 0
                || beside >= row.size()
                || preciseBeside.get(beside)
                || !PRECISE.matcher(row.get(beside)).matches()) {
            return false;
        }
        boolean shifted = vacated < row.size()
                && WHOLE.matcher(row.get(vacated)).matches()
                && PRECISE.matcher(row.get(inside)).matches();
        preciseBeside.set(beside, !shifted);
        return shifted;
    }

    /** Many writers leave out the last line break, so that alone shows nothing. Ask before {@link #flawOf}. */
    boolean looksCut(List<String> row, Layout layout, End end) {
        String cell = row.getLast();
        if (end == End.CLOSED || row.size() != cells || !isRead(cells - 1, layout) || endsInSurePlace(cell, layout)) {
            return false;
        } else if (end == End.DOUBTFUL) {
            return !lastCells.showWhole(cell);
        }
        List<Integer> lat = layout.positions().get(Column.LAT);
        List<Integer> lon = layout.positions().get(Column.LON);
        if (lat != null && lon != null && Math.max(lat.getFirst(), lon.getFirst()) == cells - 1) {
            return lastCells.showShortCoordinate(cell, row.get(Math.min(lat.getFirst(), lon.getFirst())));
        }
        return lastCells.showShortNumber(cell);
    }

    private boolean endsInSurePlace(String cell, Layout layout) {
        return (isOnlyAt(cells - 1, Column.POINT, layout) && cell.endsWith(")"))
                || (Stream.of(Column.LAT, Column.LON).anyMatch(axis -> isOnlyAt(cells - 1, axis, layout))
                        && lastCells.showFineCoordinate(cell));
    }

    private static boolean isOnlyAt(int position, Column column, Layout layout) {
        return List.of(position).equals(layout.positions().get(column));
    }

    private static boolean isRead(int position, Layout layout) {
        return layout.others().contains(position)
                || layout.filters().containsKey(position)
                || layout.positions().values().stream().anyMatch(places -> places.contains(position));
    }

    /** The number of fields up to the last that is not blank. */
    static int width(List<String> fields) {
        int width = fields.size();
        while (width > 0 && fields.get(width - 1).isBlank()) {
            width--;
        }
        return width;
    }
}
