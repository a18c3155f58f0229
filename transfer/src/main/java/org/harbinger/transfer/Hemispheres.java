package org.harbinger.transfer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    private static final Pattern OWN_SIDE = Pattern.compile("[NSEW]\\h*+\\z");
    private static final Pattern RADIANS = Pattern.compile(word("rad|radians?"));
    private static final Pattern RUN_TOGETHER = Pattern.compile("(?:lat|latitude|long?|lng|longitude)?([sw])");
    private static final String SIDE = "(?:hem\\p{L}*|dir\\p{L}*|ref|ind(?!ex|oor)\\p{L}*)";
    private static final Pattern LAT_SIDE =
            Pattern.compile("lat(?:itude)?(?:ns|" + SIDE + ")|(?:ns|northsouth)" + SIDE);
    private static final Pattern LON_SIDE =
            Pattern.compile("(?:long?|lng|longitude)(?:ew|" + SIDE + ")|(?:ew|eastwest)" + SIDE);

    /** Columns that count only where they hold a side. A bare direction may be that of a road, and never does. */
    private static final Pattern PERHAPS_SIDE =
            Pattern.compile("hem(?:i|isph\\p{L}*)?\\d?|(?:gps)?(?:lat|latitude|long?|lng|longitude)"
                    + "(?:ref|sign|card\\p{L}*|units?|side|letter|suffix)");

    /** Under such a name, or none, "South" or "S" is as likely a part of town as a hemisphere. */
    private static final Pattern PERHAPS_DISTRICT =
            Pattern.compile("(?:n|s|north|south)(?:or)?(?:n|s|north|south)|(?:e|w|east|west)(?:or)?(?:e|w|east|west)"
                    + "|eo|ow|nz|estouest|esteoeste|oo?stwest|nords[uü]d|nortesu[rl]");

    /** Under a name such as {@code lat_ref}, this is another coordinate. A whole number may be a sign. */
    private static final Pattern FRACTION = Pattern.compile("-?\\d++[.,]0*+[1-9]\\d*+");

    /** So is this, if it is next to the row's own. */
    private static final Pattern ROUNDED = Pattern.compile("(-?(?:[2-9]|[1-9]\\d\\d?))[.,]0++");

    private static final Pattern UNNAMED = Pattern.compile("(?:unnamed|column|field)?\\d*");
    private static final Pattern LAT_CELL = Pattern.compile("([NS])(?:(?:ORTH|OUTH)(?:ERN)?|[EW]|\\.)?");
    private static final Pattern LON_CELL = Pattern.compile("[NS]?([EW])(?:A?E?ST(?:ERN)?|\\.)?");

    /** Cells that may mean south or west in another language. */
    private static final Pattern OTHER_LAT_CELL = Pattern.compile("z|zuid|" + SOUTH);

    private static final Pattern OTHER_LON_CELL = Pattern.compile("o|" + WEST);

    /**
     * What the records of one layout say about one axis.
     *
     * @param named whether the coordinate's own name says south or west
     * @param reversed whether it says that those are positive
     * @param silent whether it says nothing of sides or signs
     * @param others the positions of the columns that may state the side
     * @param withNeighbours those, and then the {@link #neighbours}
     */
    private record Side(
            Column axis,
            boolean named,
            boolean reversed,
            boolean silent,
            List<Integer> others,
            List<Integer> withNeighbours) {}

    /** Numbers of one sign in one column, for which no side was stated. */
    private record Bare(Column axis, String column, boolean negative) {}

    private final Set<Bare> bare = new LinkedHashSet<>();

    /** The columns that a header, or a row of units under it, has put south or west. */
    private final Set<String> sided = new HashSet<>();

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
        if (written == 0 || OWN_SIDE.matcher(text).find()) {
            return written;
        }
        String stated = statedBeside(side, row, written);
        ColumnName name = layout.nameOf(axis);
        if (name != null && (side.named || side.reversed)) {
            sided.add(name.text());
        } else if (name != null && side.silent && stated.isEmpty()) {
            bare.add(new Bare(axis, name.text(), written < 0));
        }
        if (stated.isEmpty() && !side.named && !side.reversed) {
            return written;
        } else if (!stated.isEmpty()) {
            boolean negative = stated.equals("S") || stated.equals("W");
            Refusal.require(written > 0 || negative, axis.key(), "is negative, but its hemisphere is north or east");
            return negative ? -Math.abs(written) : written;
        } else if (side.reversed) {
            return -written;
        }
        // Under "°W", -122 is west too: nobody heads a column so if all of it is east.
        if (name != null && firstNegative.computeIfAbsent(name, _ -> written < 0) != written < 0) {
            throw new BadFile(
                    row.line(),
                    "the column " + name.text() + " has numbers of both signs, so a minus may mean either side;"
                            + " take the hemisphere out of its name, and make south and west negative");
        }
        return -Math.abs(written);
    }

    /** Whether the row's cell at {@code position} may be a side, by its column's name or as one of a pair. */
    static boolean mayBeSide(Row row, int position) {
        return Stream.of(Column.LAT, Column.LON).anyMatch(axis -> mayStateSide(axis, row.layout(), position))
                || row.others().stream()
                        .map(Hemispheres::asSide)
                        .anyMatch(LAT_CELL.asMatchPredicate().or(LON_CELL.asMatchPredicate()));
    }

    /** Once all rows are read, refuses a file in which a side that is stated elsewhere may hold for bare numbers too. */
    void requireSettled(SideRemarks remarks) {
        for (Bare numbers : bare) {
            String sides = numbers.axis == Column.LAT ? "(°S) or (°N)" : "(°W) or (°E)";
            String cure = "; put " + sides + " after the column's name, to say on which side a positive number is";
            long line = remarks.against(numbers.axis, numbers.negative);
            if (line > 0) {
                throw new BadFile(line, "the remark may state the hemisphere of " + numbers.column + cure);
            } else if (!numbers.negative && sided.contains(numbers.column)) {
                throw new BadFile("the hemisphere of " + numbers.column + " is stated under only some headers" + cure);
            }
        }
    }

    private String statedBeside(Side side, Row row, double written) {
        boolean inPlace = hasSideBetweenAxes(row) || hasPair(row, 2);
        for (int position : inPlace ? side.withNeighbours : side.others) {
            String cell = sideIn(row, position);
            Matcher letter = (side.axis == Column.LAT ? LAT_CELL : LON_CELL).matcher(cell);
            ColumnName name = layout.names().get(position);
            if (letter.matches()) {
                boolean agrees = "SW".contains(letter.group(1)) == written < 0;
                boolean plain = isSure(side.axis, name)
                        || PERHAPS_SIDE.matcher(name.plain()).matches();
                if (!agrees && !plain && !isWrittenAsByReceiver(side.axis, row, position)) {
                    throw new BadFile(
                            row.line(),
                            "the column " + (name.text().isEmpty() ? "with no name" : name.text())
                                    + " may hold a hemisphere or a part of town; call it "
                                    + side.axis.key()
                                    + "_hemisphere if it is the first, and a name such as district if not");
                }
                return letter.group(1);
            }
            Pattern foreign = side.axis == Column.LAT ? OTHER_LAT_CELL : OTHER_LON_CELL;
            Refusal.require(
                    isSure(side.axis, name)
                            ? Numbers.isBlank(cell) || isCoordinate(cell, written)
                            : written < 0
                                    || !foreign.matcher(cell.toLowerCase(Locale.ROOT))
                                            .matches(),
                    side.axis.key(),
                    "has a hemisphere that is none of N, S, E and W, or is the other axis's; correct it, or give --ignore-column");
        }
        return "";
    }

    private static boolean isCoordinate(String cell, double beside) {
        Matcher rounded = ROUNDED.matcher(cell);
        return FRACTION.matcher(cell).matches()
                || (rounded.matches() && Math.abs(Integer.parseInt(rounded.group(1)) - beside) < 1);
    }

    /** As in 37.5,S,122.5,W. Nobody puts a part of town there. */
    private boolean isWrittenAsByReceiver(Column axis, Row row, int position) {
        return position == placeOf(axis, layout) + 1
                && hasSideBetweenAxes(row)
                && (mayStateSide(axis, layout, position) || hasPair(row, 1));
    }

    private boolean hasSideBetweenAxes(Row row) {
        int latPlace = placeOf(Column.LAT, layout);
        int lonPlace = placeOf(Column.LON, layout);
        return Math.abs(latPlace - lonPlace) == 2
                && Stream.of(LAT_CELL, LON_CELL).anyMatch(cell -> holds(cell, row, (latPlace + lonPlace) / 2));
    }

    /** Whether each coordinate has its side so many columns on, under names such as side1 and side2. */
    private boolean hasPair(Row row, int distance) {
        int ofLat = placeOf(Column.LAT, layout) + distance;
        int ofLon = placeOf(Column.LON, layout) + distance;
        return holds(LAT_CELL, row, ofLat)
                && holds(LON_CELL, row, ofLon)
                && unnumbered(ofLat).equals(unnumbered(ofLon));
    }

    private String unnumbered(int position) {
        return layout.names().get(position).plain().replaceAll("\\d", "");
    }

    private boolean holds(Pattern side, Row row, int position) {
        return layout.others().contains(position)
                && side.matcher(sideIn(row, position)).matches();
    }

    private String sideIn(Row row, int position) {
        return asSide(row.others().get(layout.others().indexOf(position)));
    }

    private static String asSide(String cell) {
        return cell.toUpperCase(Locale.ROOT).replace("HEMISPHERE", "").strip();
    }

    private static boolean isSure(Column axis, ColumnName name) {
        return (axis == Column.LAT ? LAT_SIDE : LON_SIDE).matcher(name.plain()).matches();
    }

    private static Side of(Column axis, Layout layout) {
        ColumnName name = layout.nameOf(axis);
        if (name == null) {
            return new Side(axis, false, false, true, List.of(), List.of());
        }
        List<Integer> others = layout.others().stream()
                .filter(position -> mayStateSide(axis, layout, position))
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
        boolean silent = Stream.of(NAMES_SOUTH_OR_WEST, NAMES_NORTH_OR_EAST)
                .noneMatch(sides -> sides.matcher(said).find());
        return new Side(
                axis,
                named,
                reversed,
                silent,
                others,
                Stream.concat(others.stream(), neighbours(axis, layout))
                        .distinct()
                        .toList());
    }

    private static boolean mayStateSide(Column axis, Layout layout, int position) {
        ColumnName name = layout.names().get(position);
        int lat = placeOf(Column.LAT, layout);
        int lon = placeOf(Column.LON, layout);
        boolean follows = position == placeOf(axis, layout) + 1
                || (Math.abs(lat - lon) == 1 && position == placeOf(axis, layout) + 2);
        return isSure(axis, name)
                || PERHAPS_SIDE.matcher(name.plain()).matches()
                || PERHAPS_DISTRICT.matcher(name.plain()).matches()
                || (follows && UNNAMED.matcher(name.plain()).matches());
    }

    /** The columns that may state the side under any name, in a row whose cells have the look of it. */
    private static Stream<Integer> neighbours(Column axis, Layout layout) {
        int place = placeOf(axis, layout);
        Stream<Integer> beside = switch (Math.abs(placeOf(Column.LAT, layout) - placeOf(Column.LON, layout))) {
            case 1 -> Stream.of(place + 2);
            case 2 -> Stream.of(place + 1, place - 1);
            default -> Stream.empty();
        };
        return beside.filter(layout.others()::contains)
                .filter(position -> !layout.names().get(position).plain().contains("district"));
    }

    private static int placeOf(Column axis, Layout layout) {
        return layout.positions().getOrDefault(axis, List.of(-1)).getFirst();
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
