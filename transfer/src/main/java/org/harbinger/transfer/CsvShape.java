package org.harbinger.transfer;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows under one header whose cells do not line up with it. A cell that is missing or extra shifts the others,
 * so such a row says nothing that can be trusted.
 */
final class CsvShape {
    /** This many rows show whether the file's writer ends each with a separator. */
    static final int OPENING_ROWS = 20;

    private static final Pattern LIKE_COORDINATE = Pattern.compile("\\s*+-?1?\\d?\\d[.,]\\d{3,}+\\s*+");

    private final List<String> header;
    private final boolean allowRagged;
    private final int cells;

    /** The position of the first of two coordinates that stand side by side. Negative if they do not. */
    private final int pair;

    /** The opening rows that have a fraction in both of those. */
    private final List<List<String>> placed;

    /** Whether an opening row has a cell beyond the header's names. */
    private final boolean unnamedInUse;

    /** The {@code opening} rows settle how many cells each has. It takes two to outvote the header with a blank one. */
    CsvShape(List<String> header, Layout layout, List<List<String>> opening, boolean allowRagged) {
        this.header = header;
        this.allowRagged = allowRagged;
        unnamedInUse = opening.stream().anyMatch(row -> width(row) > width(header) && width(row) <= header.size());
        Map<Integer, Integer> votes = new HashMap<>(Map.of(header.size(), 0));
        opening.stream()
                .filter(row -> row.size() >= width(header) && width(row) <= header.size())
                .forEach(row -> votes.merge(row.size(), 1, Integer::sum));
        votes.replaceAll((size, count) -> size > header.size() ? count - 1 : count);
        cells = Collections.max(
                votes.keySet(),
                Comparator.comparingInt((Integer size) -> votes.getOrDefault(size, 0))
                        .thenComparingInt(size -> -Math.abs(size - header.size())));
        int lat = layout.positions().getOrDefault(Column.LAT, List.of(-1)).getFirst();
        int lon = layout.positions().getOrDefault(Column.LON, List.of(-1)).getFirst();
        int left = Math.abs(lat - lon) == 1 ? Math.min(lat, lon) : -1;
        pair = left;
        placed = opening.stream()
                .filter(row -> isCoordinate(row, left) && isCoordinate(row, left + 1))
                .toList();
    }

    @Nullable
    Refusal flawOf(List<String> row) {
        int named = width(header);
        boolean padded = !unnamedInUse && width(row) == named && (row.size() == named || endsInPlace(row));
        if (width(row) > header.size()) {
            return Refusal.invalid("row", "has more cells than the header; quote text that holds the separator");
        } else if (width(row) == 1 && row.size() < cells) {
            return Refusal.invalid(
                    "row",
                    "has fewer cells than the header, in fact only one; start a note or a footer with # and a space");
        } else if (allowRagged) {
            return null;
        } else if (row.size() > cells && !padded) {
            return Refusal.invalid(
                    "row",
                    "has more cells than the other rows; quote text that holds the separator, or give --allow-ragged-rows");
        } else if (row.size() < cells && !padded) {
            return Refusal.invalid(
                    "row",
                    "has fewer cells than the header or the other rows; if only blank last cells are left out, give"
                            + " --allow-ragged-rows");
        } else if (pair >= 0 && (isShifted(row, pair + 1, pair - 1) || isShifted(row, pair, pair + 2))) {
            return Refusal.invalid(
                    "row",
                    "seems to have a cell too many or too few, since a coordinate is in the next column; if it is"
                            + " right, give --allow-ragged-rows");
        }
        return null;
    }

    /** A stray separator after a last coordinate shifts nothing, unless it is the decimal comma of "z,48,81,". */
    private boolean endsInPlace(List<String> row) {
        return pair + 2 == width(header) && (placed.isEmpty() || !isWhole(row.get(pair)));
    }

    /** A spreadsheet pads a shifted row to the usual count. It then has a coordinate beside, where no other row has. */
    private boolean isShifted(List<String> row, int vacated, int beside) {
        return vacated < row.size()
                && isWhole(row.get(vacated))
                && isCoordinate(row, beside)
                && !placed.isEmpty()
                && placed.stream().noneMatch(other -> isCoordinate(other, beside));
    }

    private static boolean isWhole(String cell) {
        return cell.indexOf('.') < 0 && cell.indexOf(',') < 0;
    }

    private static boolean isCoordinate(List<String> row, int position) {
        return position >= 0
                && position < row.size()
                && LIKE_COORDINATE.matcher(row.get(position)).matches();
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
