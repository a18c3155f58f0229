package org.harbinger.transfer;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;

/** Finds the hemisphere that a file states for a coordinate outside its cell: in its column's name, or in another column. */
final class Hemispheres {
    private static final String SOUTH = word("s|south\\p{L}*|s[uü][dr]\\p{L}*");
    private static final String WEST = word("w|west\\p{L}*|ouest|oeste|ovest");
    private static final Pattern SOUTH_OR_WEST = Pattern.compile(SOUTH + "|" + WEST);
    private static final Pattern NAMES_SOUTH = Pattern.compile(SOUTH);
    private static final Pattern NORTH_OR_EAST = Pattern.compile(word("n|e|north\\p{L}*|east\\p{L}*"));
    private static final Pattern PLUS =
            Pattern.compile("\\+\\s*(?:%1$s)|(?:%1$s)\\s*(?:=|is)?\\s*(?:\\+|pos)|pos\\p{L}*\\s*=?\\s*(?:%1$s)"
                    .formatted(SOUTH_OR_WEST.pattern()));
    private static final Pattern MINUS = Pattern.compile("neg|minus|(?<![\\p{L}\\d])[-−]|[-−](?![\\p{L}\\d])");
    /** East in German and Dutch, and west in French and Spanish. */
    private static final Pattern EITHER_SIDE = Pattern.compile(word("o"));

    private static final Pattern RADIANS = Pattern.compile(word("rad|radians?"));
    private static final String SIDE = "(?:hem\\p{L}*|dir\\p{L}*|ref|ind\\p{L}*)";
    private static final Pattern LAT_SIDE =
            Pattern.compile("lat(?:itude)?(?:ns|" + SIDE + ")|(?:ns|northsouth)" + SIDE + "?");
    private static final Pattern LON_SIDE =
            Pattern.compile("(?:long?|lng|longitude)(?:ew|" + SIDE + ")|(?:ew|eastwest)" + SIDE + "?");

    /**
     * What the records of one layout say about one axis.
     *
     * @param letter that the coordinate's own name states; empty if it is signed
     * @param other the index among {@link Row#others} of the column that states it, or -1
     */
    private record Side(Column axis, String letter, int other) {
        double degrees(Row row) {
            String text = row.text(axis);
            String stated = other < 0 ? "" : row.others().get(other).strip().toUpperCase(Locale.ROOT);
            String side = Numbers.isBlank(stated) ? letter : stated;
            if (side.isEmpty() || text.matches(".*[NSEW]\\h*")) {
                return Numbers.degrees(axis, text);
            }
            Refusal.require(
                    side.matches("[NSEW]|NORTH|SOUTH|EAST|WEST"),
                    axis.key(),
                    "has a hemisphere that is none of N, S, E and W");
            double written = Numbers.degrees(axis, text);
            Refusal.require(
                    written >= 0, axis.key(), "is negative, and its hemisphere is stated too; keep only one of them");
            return Numbers.degrees(axis, BigDecimal.valueOf(written).toPlainString() + side.charAt(0));
        }
    }

    private Layout layout = Layout.NONE;
    private Side lat = of(Column.LAT, layout);
    private Side lon = of(Column.LON, layout);

    /** The row's {@link Column#LAT} or {@link Column#LON}, which must not be blank. For one thread. */
    @SuppressWarnings("ReferenceEquality") // Rows under one header share its layout.
    double degrees(Column axis, Row row) {
        if (row.layout() != layout) {
            layout = row.layout();
            lat = of(Column.LAT, layout);
            lon = of(Column.LON, layout);
        }
        return (axis == Column.LAT ? lat : lon).degrees(row);
    }

    private static Side of(Column axis, Layout layout) {
        ColumnName name = layout.nameOf(axis);
        List<Integer> others = layout.others();
        int other = others.size() - 1;
        while (other >= 0
                && !(axis == Column.LAT ? LAT_SIDE : LON_SIDE)
                        .matcher(layout.names().get(others.get(other)).plain())
                        .matches()) {
            other--;
        }
        return name == null ? new Side(axis, "", -1) : new Side(axis, letterOf(name), other);
    }

    private static String letterOf(ColumnName name) {
        String said = (name.words().size() > 1 ? String.join(" ", name.words()) : "") + " "
                + name.remark().toLowerCase(Locale.ROOT);
        if (RADIANS.matcher(said).find() || EITHER_SIDE.matcher(said).find()) {
            throw new BadFile("the column " + name.text()
                    + " is not plainly in degrees north or east; convert it, or name its hemisphere as N, S, E or W");
        }
        boolean signed = !PLUS.matcher(said).find()
                && (NORTH_OR_EAST.matcher(said).find() || MINUS.matcher(said).find());
        return signed || !SOUTH_OR_WEST.matcher(said).find()
                ? ""
                : NAMES_SOUTH.matcher(said).find() ? "S" : "W";
    }

    private static String word(String choices) {
        return "(?<![[\\p{L}\\d]&&[^º]])(?:deg)?(?:" + choices + ")(?![\\p{L}\\d])";
    }
}
