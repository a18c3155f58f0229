package org.harbinger.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;

/** Finds the hemisphere that a file states for a coordinate outside its cell: in its column's name, or in another column. */
final class Hemispheres {
    private static final String SOUTH = word("s|south(?:ern|wards?)?|s[uü]d(?:lich\\p{L}*)?|sur|sul|zb|南纬");
    private static final String WEST = word("w|west(?:ern|wards?|lich\\p{L}*)?|ouest|oeste|ovest|wl|西经");
    private static final String NORTH_OR_EAST = word("n|e|north(?:ern|wards?)?|east(?:ern|wards?)?");
    private static final Pattern NAMES_SOUTH_OR_WEST = Pattern.compile(SOUTH + "|" + WEST);
    private static final Pattern NAMES_SOUTH = Pattern.compile(SOUTH);
    private static final Pattern NAMES_NORTH_OR_EAST = Pattern.compile(NORTH_OR_EAST);
    private static final Pattern REVERSED = Pattern.compile(
            signed("\\+", "pos", NAMES_SOUTH_OR_WEST.pattern()) + "|" + signed("[-−]", "neg", NORTH_OR_EAST));
    private static final Pattern USUAL = Pattern.compile(
            signed("\\+", "pos", NORTH_OR_EAST) + "|" + signed("[-−]", "neg", NAMES_SOUTH_OR_WEST.pattern()));
    private static final Pattern MINUS =
            Pattern.compile("neg|minus|(?<![\\p{L}\\d])[-−](?! \\p{L}{2})|(?<! )[-−](?![\\p{L}\\d])");

    /** East in German and Dutch, and west in French and Spanish. Alone in brackets, it stands for a degree sign. */
    private static final Pattern EITHER_SIDE = Pattern.compile(word("o"));

    private static final Pattern RADIANS = Pattern.compile(word("rad|radians?"));
    private static final Pattern RUN_TOGETHER = Pattern.compile("(?:lat|latitude|long?|lng|longitude)?([sw])");
    private static final String SIDE = "(?:hem\\p{L}*|dir\\p{L}*|ref|ind\\p{L}*)";
    private static final Pattern LAT_SIDE =
            Pattern.compile("lat(?:itude)?(?:ns|" + SIDE + ")|(?:ns|northsouth)" + SIDE);
    private static final Pattern LON_SIDE =
            Pattern.compile("(?:long?|lng|longitude)(?:ew|" + SIDE + ")|(?:ew|eastwest)" + SIDE);

    /** Columns that count only where they hold a side. A bare direction may be that of a road, and never does. */
    private static final Pattern PERHAPS_SIDE =
            Pattern.compile("hem(?:i|isph\\p{L}*)?\\d?|(?:gps)?(?:lat|latitude|long?|lng|longitude)"
                    + "(?:ref|sign|card\\p{L}*|units?|side|letter|suffix)"
                    + "|(?:n|s|north|south)(?:or)?(?:n|s|north|south)|(?:e|w|east|west)(?:or)?(?:e|w|east|west)");

    private static final Pattern UNNAMED = Pattern.compile("(?:unnamed|column|field)?\\d*");
    private static final Pattern LAT_CELL = Pattern.compile("([NS])(?:(?:ORTH|OUTH)(?:ERN)?|[EW]|\\.)?");
    private static final Pattern LON_CELL = Pattern.compile("[NS]?([EW])(?:A?E?ST(?:ERN)?|\\.)?");

    /** Under such a name, or none, "South" is as likely a part of town as a hemisphere. */
    private static final Pattern PERHAPS_DISTRICT =
            Pattern.compile("(?:north|south|east|west|or)+|" + UNNAMED.pattern());

    /**
     * What the records of one layout say about one axis.
     *
     * @param named whether the coordinate's own name says south or west
     * @param reversed whether it says that those are positive
     * @param others the indices among {@link Row#others} of the columns that may state the side
     */
    private record Side(Column axis, boolean named, boolean reversed, List<Integer> others) {}

    /** By column, whether its first number was negative. */
    private final Map<ColumnName, Boolean> firstNegative = new HashMap<>();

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
        Side side = axis == Column.LAT ? lat : lon;
        String text = row.text(axis);
        double written = Numbers.degrees(axis, text);
        String stated = statedBeside(side, row);
        if ((stated.isEmpty() && !side.named && !side.reversed) || written == 0 || text.matches(".*[NSEW]\\h*")) {
            return written;
        } else if (!stated.isEmpty()) {
            boolean negative = stated.equals("S") || stated.equals("W");
            Refusal.require(written > 0 || negative, axis.key(), "is negative, but its hemisphere is north or east");
            return negative ? -Math.abs(written) : written;
        } else if (side.reversed) {
            return -written;
        }
        // Under "°W", -122 is west too: nobody heads a column so if all of it is east.
        ColumnName name = layout.nameOf(axis);
        if (name != null && firstNegative.computeIfAbsent(name, _ -> written < 0) != written < 0) {
            throw new BadFile(
                    row.line(),
                    "the column " + name.text() + " has numbers of both signs, so a minus may mean either side;"
                            + " take the hemisphere out of its name, and make south and west negative");
        }
        return -Math.abs(written);
    }

    private String statedBeside(Side side, Row row) {
        for (int other : side.others) {
            String cell = row.others().get(other).strip().toUpperCase(Locale.ROOT);
            Matcher letter = (side.axis == Column.LAT ? LAT_CELL : LON_CELL).matcher(cell);
            ColumnName name = layout.names().get(layout.others().get(other));
            if (letter.matches()) {
                if (cell.length() > 2 && PERHAPS_DISTRICT.matcher(name.plain()).matches()) {
                    throw new BadFile(
                            row.line(),
                            "the column " + name.text() + " may hold a hemisphere or a part of town; call it "
                                    + side.axis.key() + "_hemisphere if it is the first, and anything else if not");
                }
                return letter.group(1);
            }
            Refusal.require(
                    Numbers.isBlank(cell) || !isSure(side.axis, name),
                    side.axis.key(),
                    "has a hemisphere that is none of N, S, E and W, or is the other axis's");
        }
        return "";
    }

    private static boolean isSure(Column axis, ColumnName name) {
        return (axis == Column.LAT ? LAT_SIDE : LON_SIDE).matcher(name.plain()).matches();
    }

    private static Side of(Column axis, Layout layout) {
        ColumnName name = layout.nameOf(axis);
        if (name == null) {
            return new Side(axis, false, false, List.of());
        }
        List<Integer> others = IntStream.range(0, layout.others().size())
                .filter(other -> mayStateSide(axis, layout, layout.others().get(other)))
                .boxed()
                .toList();
        Matcher joined = RUN_TOGETHER.matcher(name.plain());
        String words =
                joined.matches() ? joined.group(1) : name.words().size() > 1 ? String.join(" ", name.words()) : "";
        String remark = name.remark().toLowerCase(Locale.ROOT);
        String said = words + " " + (remark.equals("o") ? "" : remark);
        if (RADIANS.matcher(said).find() || EITHER_SIDE.matcher(said).find()) {
            throw new BadFile("the column " + name.text()
                    + " is not plainly in degrees north or east; convert it, or name its hemisphere as N, S, E or W");
        }
        boolean named = NAMES_SOUTH_OR_WEST.matcher(said).find()
                && !NAMES_NORTH_OR_EAST.matcher(said).find()
                && !MINUS.matcher(said).find();
        if (named && NAMES_SOUTH.matcher(said).find() != (axis == Column.LAT)) {
            throw new BadFile("the column " + name.text() + " names the other axis; lat and lon look swapped");
        }
        // The first statement counts, since "positive east negative west" has "east negative" in it too.
        Matcher reversal = REVERSED.matcher(said);
        Matcher usual = USUAL.matcher(said);
        boolean reversed = reversal.find() && (!usual.find() || reversal.start() < usual.start());
        return new Side(axis, named, reversed, others);
    }

    private static boolean mayStateSide(Column axis, Layout layout, int position) {
        ColumnName name = layout.names().get(position);
        boolean follows = layout.positions().getOrDefault(axis, List.of()).contains(position - 1);
        return isSure(axis, name)
                || PERHAPS_SIDE.matcher(name.plain()).matches()
                || (follows && UNNAMED.matcher(name.plain()).matches());
    }

    /** As "+W", "W+", "west is positive" or "pos = west". */
    private static String signed(String sign, String word, String sides) {
        return "(?<![\\p{L}\\d])%1$s(?:%3$s)|(?:%3$s)\\s*(?:=|is)?\\s*(?:%1$s(?!\\s*[\\p{L}\\d])|%2$s)|%2$s\\p{L}*\\s*=?\\s*(?:%3$s)"
                .formatted(sign, word, sides);
    }

    /** Not a letter of "U.S.", "e.g." or "owner's". */
    private static String word(String choices) {
        return "(?<![[\\p{L}\\d]&&[^º]])(?<!\\p{L}[.'’])(?:deg|o(?=[nsew]\\b))?(?:" + choices
                + ")(?![\\p{L}\\d]|\\.\\p{L})";
    }
}
