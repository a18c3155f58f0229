package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a history that say what its values and times mean. They are known by the words of their names, such as
 * {@code parameter}, {@code value_unit}, {@code QC flag} or {@code tz_cd}; {@code battery_status} is about something else.
 *
 * @param unit what the value's own name says in brackets, as in {@code level (cm)}; empty if nothing
 * @param hint what its words say, as in {@code level_cm}; empty if nothing
 * @param remark what else that name has in brackets, which may be a unit that is not known; empty if nothing
 * @param zone likewise, as in {@code time (UTC)}
 */
record Qualifiers(List<Qualifier> columns, String unit, String hint, String remark, String zone) {
    private static final Set<String> FILLERS = words("value reading data result measurement observation observed of is"
            + " air name code cd label level time datetime date utc gmt symbol abbr abbrev abbreviation text short"
            + " hours minutes seconds");

    /** These say how a value came about, and not what it is measured in. */
    private static final Set<String> MANNERS = words("raw mean average avg median min max minimum maximum instantaneous"
            + " hourly daily corrected calibrated adjusted provisional final measured observed latest last current"
            + " water river gauge value reading level stage height pm pm1 pm2.5 pm25 pm10 no2 o3 so2 co co2");

    private static final Set<String> IN_SERVICE = words("isinstalled inservice isinservice");
    private static final Set<String> OUT_OF_SERVICE = words("outofservice isoutofservice closed isclosed");

    private static final Set<String> OF_CLOCKS = words("tz timezone zeitzone tijdzone fuseau utc gmt");

    private static final Pattern INTERVAL = Pattern.compile("(?i)\\b\\d++[ -]?(min(ute)?s?|h(ou)?rs?|h|days?)\\b");

    /** In a name, the letters of a zone that is also a word count only as capitals. */
    private static final Pattern ZONE_IN_NAME = Pattern.compile(
            "(?i:(?<![a-z])(?:utc|gmt)\\s*+[+-]\\s*+\\d[\\d:]*+)|(?<![A-Za-z])(?:CST|IST|AST|WEST|WET)(?![A-Za-z])");

    /** What such a column says. A name with words of several says the first. */
    enum Says {
        UNIT("unit units uom unite unité unità unidad unidade einheit maßeinheit eenheid enhet enhed jednostka"),
        /** Such as {@code level_unit} or {@code business_unit}: it counts where its cell is a known unit. */
        PERHAPS_UNIT(""),
        /** A bare {@code zone} or {@code offset}, which may be a tariff's or a gauge's. */
        PERHAPS_ZONE(""),
        ZONE("tz timezone zone offset zeitzone tijdzone fuseau horaire"),
        /** A flag such as GBFS's {@code is_renting}, which is false while the sensor is out of service. */
        IN_SERVICE(""),
        OUT_OF_SERVICE(""),
        VALIDITY("valid invalid validity validation validated verification quality qc qa qaqc flag flags flagged status"
                + " qualifier qualifiers qualification error fault suspect outlier"),
        QUANTITY("parameter param quantity variable pollutant species measure measurand metric phenomenon property"
                + " channel type datastream element component characteristic");

        @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
        private final Set<String> words;

        Says(String words) {
            this.words = words(words);
        }
    }

    /**
     * One such column.
     *
     * @param index among a row's {@link Row#others}
     * @param chosen whether the operator has chosen its values with a filter
     */
    record Qualifier(Says says, String name, int index, boolean chosen) {}

    static Qualifiers of(Layout layout, Units units, Predicate<String> isZone) {
        ColumnName value = layout.nameOf(Column.VALUE);
        List<Qualifier> columns = new ArrayList<>();
        for (int index = 0; index < layout.others().size(); index++) {
            int position = layout.others().get(index);
            ColumnName name = layout.names().get(position);
            Says says = whatIsSaid(name, value == null ? List.of() : value.words());
            if (says == Says.ZONE && !isOfClocks(name)) {
                says = Says.PERHAPS_ZONE;
            } else if (says == null && mayBeTheValuesUnit(name, layout)) {
                says = Says.PERHAPS_UNIT;
            }
            if (says != null) {
                columns.add(
                        new Qualifier(says, name.text(), index, layout.filters().containsKey(position)));
            }
        }
        String zone = remarks(Stream.of(layout.nameOf(Column.TIME), layout.nameOf(Column.DATE)), isZone);
        if (value == null) {
            return new Qualifiers(columns, "", "", "", zone);
        }
        String unit = units.statedBy(value.remark());
        String hint = unit.isEmpty() ? units.statedBy(String.join(" ", value.words())) : "";
        String remark = INTERVAL.matcher(value.remark()).replaceAll("");
        boolean plain = MANNERS.containsAll(ColumnName.of(remark).words());
        return new Qualifiers(columns, unit, hint, plain ? "" : value.remark(), zone);
    }

    static boolean mayNameUnitOrZone(ColumnName name) {
        return name.words().stream().anyMatch(Says.UNIT.words::contains)
                || (whatIsSaid(ColumnName.of(name.text().replaceFirst(".*\\.", "")), List.of()) == Says.ZONE
                        && isOfClocks(name));
    }

    private static boolean isOfClocks(ColumnName name) {
        return name.words().stream().anyMatch(OF_CLOCKS::contains)
                || name.words().containsAll(List.of("time", "zone"));
    }

    /** Not so for {@code battery_unit} beside a column {@code battery}. */
    private static boolean mayBeTheValuesUnit(ColumnName name, Layout layout) {
        List<String> subject = name.words().stream()
                .takeWhile(word -> !Says.UNIT.words.contains(word))
                .toList();
        return (subject.size() < name.words().size() || name.plain().matches("u|scale|dimension"))
                && layout.others().stream()
                        .map(layout.names()::get)
                        .noneMatch(other -> !other.equals(name)
                                && !subject.isEmpty()
                                && Collections.indexOfSubList(other.words(), subject) == 0
                                && other.words().stream().noneMatch(Says.UNIT.words::contains));
    }

    private static @Nullable Says whatIsSaid(ColumnName name, List<String> valueWords) {
        List<String> words = name.words();
        // In GBFS, is_returning is about the free docks, and is_renting about the bikes.
        String ofGbfs = valueWords.contains("docks") ? "isreturning" : "isrenting";
        String plain = name.unwrapped().plain();
        if (plain.equals(ofGbfs) || IN_SERVICE.contains(plain) || OUT_OF_SERVICE.contains(plain)) {
            return OUT_OF_SERVICE.contains(plain) ? Says.OUT_OF_SERVICE : Says.IN_SERVICE;
        }
        boolean ofValue = words.size() > valueWords.size()
                && !valueWords.isEmpty()
                && words.subList(0, valueWords.size()).equals(valueWords);
        List<String> rest = ofValue ? words.subList(valueWords.size(), words.size()) : words;
        if (ofValue && (rest.equals(List.of("cd")) || rest.equals(List.of("code")))) {
            return Says.VALIDITY;
        }
        List<String> telling =
                rest.stream().filter(word -> !FILLERS.contains(word)).toList();
        if (telling.size() == 2 && telling.getLast().equals("id") && Says.QUANTITY.words.contains(telling.getFirst())) {
            return Says.QUANTITY;
        }
        if (!telling.stream().allMatch(word -> Stream.of(Says.values()).anyMatch(says -> says.words.contains(word)))) {
            return null;
        }
        return Stream.of(Says.values())
                .filter(says -> telling.stream().anyMatch(says.words::contains))
                .findFirst()
                .orElse(null);
    }

    /** The first zone that a name has: with an offset, in brackets, or among its words. */
    private static String remarks(Stream<@Nullable ColumnName> names, Predicate<String> test) {
        return names.flatMap(name -> name == null
                        ? Stream.empty()
                        : Stream.concat(
                                ZONE_IN_NAME
                                        .matcher(name.text() + " " + name.remark())
                                        .results()
                                        .map(MatchResult::group),
                                Stream.concat(
                                                Stream.of(name.remark()),
                                                name.words().stream()
                                                        .filter(word -> OF_CLOCKS.contains(word)
                                                                || word.equals(name.words()
                                                                        .getLast())))
                                        .filter(text -> text.matches("(?!we[s]?t$)\\D.+") && test.test(text))))
                .findFirst()
                .orElse("");
    }

    private static Set<String> words(String list) {
        return Set.of(list.split(" "));
    }
}
