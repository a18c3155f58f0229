package org.harbinger.transfer;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.transfer.Qualifiers.Qualifier;
import org.harbinger.transfer.Qualifiers.Says;

/**
 * Makes sure that a history's values are readings of their kind: one quantity, in the kind's unit, and all equally
 * valid. Publishers disagree on what flags mean (0 is good for one and bad for the next), so where rows differ the
 * operator chooses. A file may hold several kinds, so each row's meaning is noted first, and judged once its sensor's
 * kind is known. For one thread.
 */
final class Meanings {
    /** The meaning of a row whose sensor was out of service. Feeds go on giving a value then, but it is no reading. */
    static final int CLOSED = -1;

    private static final Pattern CLOSED_STATUS = Pattern.compile("(?i)closed|(out.?of|not.?in).?service");
    private static final int MAX_MEANINGS = 10_000;
    private static final List<Double> COMMON_CODES =
            List.of(-999.0, -999.9, -9999.0, -99_999.0, -32_768.0, 32_767.0, 65_535.0);
    private static final Pattern BAD_FLAG =
            Pattern.compile("-\\d+|(invalid|not.?valid|bad|err|fault|fail|suspect|missing|reject|offline).*");
    private static final Pattern NO = Pattern.compile("0|f|false|n|no");
    private static final Pattern YES = Pattern.compile("1|t|true|y|yes");
    private static final Pattern NAMES_GOOD = Pattern.compile("(?i).*(?<!in)valid(?!at).*");
    private static final Pattern NAMES_BAD = Pattern.compile("(?i).*(invalid|error|fault|suspect|outlier|flagged).*");

    private static final Pattern NAMES_TAKEN =
            Pattern.compile("(is)?(occup.*|ocupad.*|taken|busy|parked|presence|present|detected|belegt|besetzt|bezet)");

    /** What one column says of a row. */
    private record Statement(Qualifier column, String text) {}

    private record First(String text, long line) {}

    private record Topic(Kind kind, String column) {}

    /**
     * All that a file says of some of its rows.
     *
     * @param number from 0, in order of appearance
     * @param line of the first such row
     * @param unit canonical; empty if none is stated
     * @param doubtful whether the unit's spelling may just be a word or a code
     * @param remark in the value's name, if it may be a unit
     */
    private record Meaning(
            int number,
            long line,
            String unit,
            String unitText,
            boolean doubtful,
            String remark,
            List<Statement> statements) {}

    final Labels labels = new Labels();

    private final Units units;
    private final Times times;
    private final IdentityHashMap<Layout, Qualifiers> qualifiers = new IdentityHashMap<>();
    private final Map<List<Object>, Meaning> byText = new HashMap<>();
    private final List<Meaning> all = new ArrayList<>();
    private final Map<Topic, First> firsts = new HashMap<>();

    /** By kind, the first meaning that states no unit, and the first in a unit that is not the kind's. */
    private final Map<Kind, Meaning> unitless = new HashMap<>();

    private final Map<Kind, Meaning> converted = new HashMap<>();
    private Prose prose = new Prose();

    /** The name of the value's column if that speaks of being taken, or else empty. */
    private String occupancyColumn = "";

    Meanings(Units units, Times times) {
        this.units = units;
        this.times = times;
    }

    /** What the file says of the row's zone, outside its time. */
    Times.Stated zoneOf(Row row) {
        Qualifiers said = qualifiersOf(row);
        if (!said.zone().isEmpty()) {
            return new Times.Stated(said.zone(), "", true); // Beside "time (UTC)", a column has the site's zone.
        }
        Times.Stated zone = Times.Stated.NOTHING;
        for (Qualifier column : said.columns()) {
            String text = row.others().get(column.index());
            if (column.says() == Says.ZONE && !Numbers.isBlank(text)) {
                if (zone.text().isEmpty() || !zone.ofClocks()) {
                    zone = new Times.Stated(text, column.name(), true);
                } else if (times.contradict(zone.text(), text)) {
                    throw new BadFile(
                            row.line(),
                            "the zones in " + zone.column() + " and " + column.name()
                                    + " disagree; give --ignore-column for one");
                }
            } else if (column.says() == Says.PERHAPS_ZONE
                    && !Numbers.isBlank(text)
                    && zone.text().isEmpty()) {
                zone = new Times.Stated(text, column.name(), false);
            }
        }
        return zone;
    }

    /** Ends the noting of rows, and refuses a conversion that applies to none of them. */
    void finish(Prose ofFile) {
        prose = ofFile;
        units.requireEachUsed(all.stream().map(Meaning::unit).collect(Collectors.toSet()));
    }

    /** The number of the row's meaning, or {@link #CLOSED}. */
    int of(Row row) {
        Qualifiers said = qualifiersOf(row);
        for (Qualifier column : said.columns()) {
            if (saysClosed(column, row.others().get(column.index()))) {
                return CLOSED;
            }
        }
        List<String> unitTexts = new ArrayList<>();
        List<String> hints = new ArrayList<>();
        List<Statement> statements = new ArrayList<>();
        for (Qualifier column : said.columns()) {
            String text = row.others().get(column.index());
            switch (column.says()) {
                case UNIT -> unitTexts.add(Numbers.isBlank(text) ? "" : text);
                case PERHAPS_UNIT -> hints.add(Units.isUnit(text) ? text : "");
                case ZONE, PERHAPS_ZONE, IN_SERVICE, OUT_OF_SERVICE -> {}
                case VALIDITY, QUANTITY -> {
                    if (column.says() == Says.QUANTITY) {
                        hints.add(text);
                    }
                    if (!column.chosen()) {
                        statements.add(new Statement(column, text));
                    }
                }
            }
        }
        unitTexts.add(said.unit());
        hints.add(said.hint());
        List<Object> key = List.of(unitTexts, hints, said.remark(), statements);
        Meaning meaning = byText.get(key);
        if (meaning == null) {
            if (all.size() == MAX_MEANINGS) {
                throw new BadFile(
                        row.line(),
                        "the rows differ in over " + MAX_MEANINGS + " ways in "
                                + said.columns().stream().map(Qualifier::name).toList()
                                + "; choose rows with --where NAME=VALUE, or give --ignore-column NAME");
            }
            String sure = agreed(unitTexts, row.line());
            Stream<String> hinted =
                    hints.stream().map(units::statedBy).filter(hint -> sure.isEmpty() || !Units.mayBeAWord(hint));
            String unit = agreed(Stream.concat(unitTexts.stream(), hinted).toList(), row.line());
            boolean doubtful = sure.isEmpty() && Units.mayBeAWord(unit);
            meaning = new Meaning(
                    all.size(), row.line(), Units.canonical(unit), unit, doubtful, said.remark(), statements);
            all.add(meaning);
            byText.put(key, meaning);
        }
        return meaning.number;
    }

    private static boolean saysClosed(Qualifier column, String text) {
        return switch (column.says()) {
            case IN_SERVICE -> Boolean.FALSE.equals(Numbers.flag(column.name(), text));
            case OUT_OF_SERVICE -> Boolean.TRUE.equals(Numbers.flag(column.name(), text));
            case VALIDITY ->
                text.length() >= "closed".length()
                        && CLOSED_STATUS.matcher(text).matches();
            default -> false;
        };
    }

    /** The one unit of a row. A column may spell it in a way that is not known, beside one that is. */
    private String agreed(List<String> texts, long line) {
        List<String> known = texts.stream()
                .map(units::statedBy)
                .filter(unit -> !unit.isEmpty())
                .toList();
        if (known.stream().map(Units::canonical).distinct().count() > 1) {
            throw new BadFile(
                    line, "the value is said to be in each of " + known + "; correct one, or give --ignore-column");
        }
        return Stream.concat(known.stream(), texts.stream())
                .filter(unit -> !unit.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Refuses the file unless rows of the numbered meaning can be learnt by {@code kind}, beside those judged before. */
    void require(int number, Kind kind) {
        Meaning meaning = all.get(number);
        for (Statement statement : meaning.statements) {
            String name = statement.column.name();
            First first = firsts.computeIfAbsent(new Topic(kind, name), _ -> new First(statement.text, meaning.line));
            if (!plain(first.text).equals(plain(statement.text))) {
                throw new BadFile("the " + name + " of " + kind.name() + " readings is '" + first.text + "' on line "
                        + first.line + " and '" + statement.text + "' on line " + meaning.line
                        + "; choose the rows to learn from, as in --where '" + name + "=" + first.text
                        + "' (repeat it for more values), or give --ignore-column '" + name + "'");
            }
            if (statement.column.says() == Says.VALIDITY && looksBad(name, statement.text)) {
                throw new BadFile(
                        meaning.line,
                        "the " + name + " '" + statement.text + "' seems to mark a bad reading;"
                                + " choose the good rows with --where '" + name + "=VALUE', or give --ignore-column '"
                                + name + "'");
            }
        }
        requireUnit(meaning, kind);
        if (!occupancyColumn.isEmpty()
                && kind.unit().equals(Kind.PARKING_BAY.unit())
                && !units.converts(meaning.unit)) {
            throw new BadFile("the column " + occupancyColumn + " seems to have 1 for taken, but " + kind.name()
                    + " has 1 for free; give --convert=-1+1 to exchange them, or --convert 1 if it has 1 for free");
        }
    }

    private void requireUnit(Meaning meaning, Kind kind) {
        if (meaning.unit.isEmpty()
                && !meaning.remark.isEmpty()
                && kind.family() == Family.CONTINUOUS
                && !units.converts("")
                && !Units.canonical(meaning.remark).equals(Units.canonical(kind.unit()))) {
            throw new BadFile(
                    meaning.line,
                    "the value may be in " + meaning.remark + ", but " + kind.name() + " reads in " + kind.unit()
                            + "; give " + Units.advice(meaning.remark, kind.unit()));
        }
        boolean foreign = !meaning.unit.isEmpty()
                && (!meaning.doubtful || Units.areComparable(meaning.unit, kind.unit()))
                && !meaning.unit.equals(Units.canonical(kind.unit()))
                && !meaning.unit.equals(Units.canonical(Units.within(kind.unit())));
        if (foreign && !units.converts(meaning.unit)) {
            throw new BadFile(
                    meaning.line,
                    "the value is in " + meaning.unitText + ", but " + kind.name() + " reads in "
                            + kind.unit() + "; give " + Units.advice(meaning.unitText, kind.unit())
                            + ", or choose other rows with --where NAME=VALUE");
        } else if (foreign) {
            converted.putIfAbsent(kind, meaning);
        } else if (meaning.unit.isEmpty() && !units.converts("") && unitless.putIfAbsent(kind, meaning) == null) {
            String cure = "give --convert 1 if they are in " + kind.unit()
                    + ", or else the factor, as in --convert 0.01; or put the unit in the header, as in value (cm)";
            prose.requireSilentOn(Prose.Topic.PERCENT, "the unit of the values", cure);
            if (kind.family() == Family.CONTINUOUS) {
                prose.requireSilentOn(Prose.Topic.UNIT, "the unit of the values", cure);
            }
        }
        Meaning bare = unitless.get(kind);
        Meaning other = converted.get(kind);
        if (bare != null && other != null) {
            throw new BadFile(
                    bare.line,
                    "the value has no unit, while that on line " + other.line + " is in " + other.unitText
                            + "; give a factor alone for such rows too, as in --convert 1");
        }
    }

    /** NaN for a fault code, which a conversion could bring into range: -999 cm is not a level of -9.99 m. */
    double inUnitOf(Kind kind, double written, int number) {
        double converted = units.convert(written, all.get(number).unit);
        boolean code = converted != written
                && (COMMON_CODES.contains(written) || kind.faultCodes().contains(written));
        return code ? Double.NaN : converted;
    }

    private static String plain(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    }

    private static boolean looksBad(String name, String flag) {
        String plain = plain(flag);
        return BAD_FLAG.matcher(plain).matches()
                || (NAMES_GOOD.matcher(name).matches() && NO.matcher(plain).matches())
                || (NAMES_BAD.matcher(name).matches() && YES.matcher(plain).matches());
    }

    private Qualifiers qualifiersOf(Row row) {
        if (qualifiers.size() == MAX_MEANINGS) {
            qualifiers.clear();
        }
        return qualifiers.computeIfAbsent(row.layout(), layout -> {
            ColumnName value = layout.nameOf(Column.VALUE);
            if (value != null && value.words().stream().anyMatch(NAMES_TAKEN.asMatchPredicate())) {
                occupancyColumn = value.text();
            }
            return Qualifiers.of(layout, units, times::isZone);
        });
    }
}
