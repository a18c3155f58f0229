package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Gives a coordinate its sign. The hemisphere is that of its own cell, or else of a hemisphere column, or else the
 * operator's, or else the one that its column's name states plainly. For one thread.
 */
final class Hemispheres {
    private static final String CURE =
            "say where positive coordinates lie with --positive NE (the usual signs), NW, SE or SW";

    /** The words of a coordinate's name that say nothing of its side, or only state the usual signs. */
    private static final Pattern FILLER =
            Pattern.compile("lat(?:itude)?|l(?:ongitude|ong?|ng)|deg(?:rees?)?|decimal|wgs ?\\d*|n/s|e/w"
                    + "|(?:south|west) negative|negative (?:for )?(?:south|west)|(?:\\p{L}\\.){2,}|[^\\p{L}+]");

    private static final Pattern SIDE_WORD = Pattern.compile(
            "\\b(?:[swo]|(?:south|west)\\p{L}*|s[uü]d\\p{L}*|su[rl]|ouest|oeste|ovest|zb|wl|pos|neg|positive|negative)\\b|南|西");

    /** Under these names, a letter may be a hemisphere, a part of town or the way that a road runs. */
    private static final Pattern PERHAPS_SIDE = Pattern.compile(
            "(?:unnamed|column|field|dir|side|hem|hemi|hemisph\\p{L}*)?\\d*|(?:[nsewoz]|north|south|east|west|est|ouest|or){2,3}");

    private static final Pattern SURELY_SIDE = Pattern.compile(
            "(?:gps)?(?:lat|latitude|long?|lng|longitude|ns|ew)(?:ns|ew|hem\\p{L}*|dir\\p{L}*|ref|ind|indicator|sign|side|card\\p{L}*)");

    private static final Set<String> FOREIGN_SIDES =
            Set.of("SUD", "SÜD", "SUR", "SUL", "Z", "ZUID", "O", "OUEST", "OESTE", "OVEST");

    /** What a coordinate's name says about its sign. */
    private enum Named {
        NOTHING,
        NORTH_OR_EAST,
        SOUTH_OR_WEST
    }

    /**
     * What one header says about one axis.
     *
     * @param sure the columns that hold its hemisphere, by their index in {@link Row#others}
     * @param known those that count where they hold a side of this axis, and may hold other things
     * @param doubtful those in which a side may mean something else
     */
    private record Header(
            Column axis, String name, Named named, List<Integer> sure, List<Integer> known, List<Integer> doubtful) {}

    /** Numbers of one sign in one column, for which nothing states a side. */
    private record Bare(Column axis, String name, boolean negative) {}

    private final @Nullable String positive;
    private final Set<Bare> bare = new LinkedHashSet<>();

    /** For each column that is named as south or west, whether its first number was negative. */
    private final Map<String, Boolean> firstNegative = new HashMap<>();

    private Layout layout = Layout.NONE;
    private Header lat;
    private Header lon;

    /** {@code positive} is NE, NW, SE or SW if the operator has said where positive coordinates lie. */
    Hemispheres(@Nullable String positive) {
        this.positive = positive;
        lat = headerOf(Column.LAT, layout, positive);
        lon = headerOf(Column.LON, layout, positive);
    }

    /** The row's {@link Column#LAT} or {@link Column#LON}, which must not be blank. */
    @SuppressWarnings("ReferenceEquality") // Rows under one header share its layout.
    double degrees(Column axis, Row row) {
        if (row.layout() != layout) {
            layout = row.layout();
            lat = headerOf(Column.LAT, layout, positive);
            lon = headerOf(Column.LON, layout, positive);
        }
        Header header = axis == Column.LAT ? lat : lon;
        String text = row.text(axis).strip();
        double written = Numbers.degrees(axis, text);
        if (written == 0 || Character.isLetter(text.charAt(text.length() - 1)) || header.name.isEmpty()) {
            return written;
        }
        int stated = statedBeside(header, row, written);
        if (stated != 0) {
            Refusal.require(written > 0 || stated < 0, axis.key(), "is negative, but its hemisphere is north or east");
            return stated * Math.abs(written);
        } else if (positive != null) {
            return written * signOf(axis, positive);
        }
        requireNoDoubtfulSide(header, row, written);
        if (header.named == Named.NOTHING) {
            bare.add(new Bare(axis, header.name, written < 0));
        } else if (header.named == Named.SOUTH_OR_WEST) {
            // Under "°W", -122 is west too: nobody heads a column so if all of it is east.
            if (firstNegative.computeIfAbsent(header.name, _ -> written < 0) != written < 0) {
                throw new BadFile(row.line(), "the column " + header.name + " has numbers of both signs; " + CURE);
            }
            return -Math.abs(written);
        }
        return written;
    }

    /** Once all rows are read, refuses a file in which a side that is stated elsewhere may hold for bare numbers too. */
    void requireSettled(Prose prose) {
        for (Bare numbers : bare) {
            String what = "the hemisphere of " + numbers.name;
            Prose.Topic side = numbers.axis == Column.LAT ? Prose.Topic.SOUTH : Prose.Topic.WEST;
            prose.requireSilentOn(numbers.negative ? Prose.Topic.POSITIVE_SIDE : side, what, CURE);
            if (!numbers.negative && firstNegative.containsKey(numbers.name)) {
                throw new BadFile(what + " is stated under only some headers; " + CURE);
            }
        }
    }

    /** The sign that a hemisphere column gives; 0 if there is none, or it is blank. */
    private static int statedBeside(Header header, Row row, double written) {
        String cell = row.text(columnOf(header.axis));
        for (int i = 0; i < header.sure.size() && Numbers.isBlank(cell); i++) {
            cell = row.others().get(header.sure.get(i));
        }
        int sign = signOf(header.axis, cell);
        if (sign == 0 && !Numbers.isBlank(cell) && !isNear(header.axis, cell, written)) {
            throw Refusal.invalid(
                    header.axis.key(),
                    "has a hemisphere that is none of N, S, E and W, or is the other axis's; correct it, or give --ignore-column");
        }
        for (int i = 0; i < header.known.size() && sign == 0; i++) {
            sign = signOf(header.axis, row.others().get(header.known.get(i)));
        }
        return sign;
    }

    /** A column such as {@code lat_ref} may hold another survey of the same place. */
    private static boolean isNear(Column axis, String cell, double written) {
        return Character.isDigit(cell.charAt(cell.length() - 1)) && Math.abs(Numbers.degrees(axis, cell) - written) < 1;
    }

    private void requireNoDoubtfulSide(Header header, Row row, double written) {
        for (int index : header.doubtful) {
            String cell = row.others().get(index);
            if (written > 0
                    && (signOf(header.axis, cell) < 0 || FOREIGN_SIDES.contains(cell.toUpperCase(Locale.ROOT)))) {
                String name = layout.names().get(layout.others().get(index)).text();
                throw new BadFile(
                        row.line(),
                        "the column '" + name
                                + "' may hold a hemisphere, or something else such as a part of town; give "
                                + columnOf(header.axis).option()
                                + " if it is the first, or --positive NE if it is not");
            }
        }
    }

    /** 1 for north or east, -1 for south or west, and 0 for a text that is no side of this axis. */
    private static int signOf(Column axis, String text) {
        if (text.isEmpty()) {
            return 0;
        }
        String side = text.toUpperCase(Locale.ROOT)
                .replace("HEMISPHERE", "")
                .replace(".", "")
                .strip();
        return axis == Column.LAT
                ? switch (side) {
                    case "N", "NORTH", "NORTHERN", "NE", "NW" -> 1;
                    case "S", "SOUTH", "SOUTHERN", "SE", "SW" -> -1;
                    default -> 0;
                }
                : switch (side) {
                    case "E", "EAST", "EASTERN", "NE", "SE" -> 1;
                    case "W", "WEST", "WESTERN", "NW", "SW" -> -1;
                    default -> 0;
                };
    }

    private static Column columnOf(Column axis) {
        return axis == Column.LAT ? Column.LAT_HEMISPHERE : Column.LON_HEMISPHERE;
    }

    private static Header headerOf(Column axis, Layout layout, @Nullable String positive) {
        ColumnName name = layout.nameOf(axis);
        if (name == null || layout.nameOf(Column.LAT) == null || layout.nameOf(Column.LON) == null) {
            return new Header(axis, "", Named.NOTHING, List.of(), List.of(), List.of());
        } else if (name.remark().toLowerCase(Locale.ROOT).startsWith("rad")
                || name.words().contains("rad")
                || name.words().contains("radians")) {
            throw new BadFile("the column " + name.text() + " is in radians; convert it to degrees");
        }
        int place = placeOf(axis, layout);
        boolean interleaved = Math.abs(placeOf(Column.LAT, layout) - placeOf(Column.LON, layout)) == 2;
        List<Integer> sure = new ArrayList<>();
        List<Integer> known = new ArrayList<>();
        List<Integer> doubtful = new ArrayList<>();
        for (int index = 0; index < layout.others().size(); index++) {
            int position = layout.others().get(index);
            String other = layout.names().get(position).plain();
            boolean follows = interleaved && position == place + 1;
            if (SURELY_SIDE.matcher(other).matches()) {
                if ((other.contains("lat") || other.startsWith("ns")) == (axis == Column.LAT)) {
                    sure.add(index);
                }
            } else if (other.startsWith("hemisph") || (follows && isWrittenAsByReceiver(layout))) {
                known.add(index);
                doubtful.add(index);
            } else if (PERHAPS_SIDE.matcher(other).matches() || (follows && !other.contains("district"))) {
                doubtful.add(index);
            }
        }
        return new Header(
                axis, name.text(), positive == null ? sideInName(axis, name) : Named.NOTHING, sure, known, doubtful);
    }

    /** As in 37.5,S,122.5,W, which is how a GPS receiver writes a place. */
    private static boolean isWrittenAsByReceiver(Layout layout) {
        return Stream.of(Column.LAT, Column.LON)
                .map(axis -> placeOf(axis, layout) + 1)
                .allMatch(position -> layout.others().contains(position)
                        && PERHAPS_SIDE
                                .asMatchPredicate()
                                .or(SURELY_SIDE.asMatchPredicate())
                                .test(layout.names().get(position).plain()));
    }

    /** A name states a side if that is all it says, as in "Longitude (°W)". Anything more about sides needs the option. */
    private static Named sideInName(Column axis, ColumnName name) {
        String remark = name.remark().equals("o") ? "" : name.remark(); // A degree sign, as some type it.
        String text = (String.join(" ", name.words()) + " " + remark)
                .toLowerCase(Locale.ROOT)
                .replace('º', ' ');
        String said = FILLER.matcher(text).replaceAll(" ").strip();
        int sign = signOf(axis, said);
        boolean negated = sign != 0 && (remark.startsWith("-") || remark.startsWith("−"));
        if (sign != 0 && !negated) {
            return sign > 0 ? Named.NORTH_OR_EAST : Named.SOUTH_OR_WEST;
        } else if (negated || SIDE_WORD.matcher(said).find()) {
            throw new BadFile("the name of the column " + name.text() + " may state a hemisphere; " + CURE);
        }
        return Named.NOTHING;
    }

    private static int placeOf(Column axis, Layout layout) {
        return layout.positions().getOrDefault(axis, List.of(-1)).getFirst();
    }
}
