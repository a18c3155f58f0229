package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a history that say what its values and times mean. They are known by the words of their names, such as
 * {@code parameter}, {@code value_unit}, {@code QC flag} or {@code tz_cd}; {@code battery_status} is about something else.
 *
 * @param unit what the value's own name says, as in {@code level (cm)}; empty if nothing
 * @param remark what else that name has in brackets, which may be a unit that is not known; empty if nothing
 * @param zone likewise, as in {@code time (UTC)}
 */
record Qualifiers(List<Qualifier> columns, String unit, String remark, String zone) {
    private static final Set<String> FILLERS = words("value reading data result measurement observation observed of is"
            + " air name code cd label level time datetime date utc gmt symbol abbr abbrev abbreviation text short");

    /** These say how a value came about, and not what it is measured in. */
    private static final Set<String> MANNERS = words("raw mean average avg median min max minimum maximum instantaneous"
            + " hourly daily corrected calibrated adjusted provisional final measured observed latest last current"
            + " value reading level stage height pm pm1 pm2.5 pm25 pm10 no2 o3 so2 co co2");

    private static final Set<String> OF_CLOCKS = words("tz timezone utc gmt");

    /** What such a column says. A name with words of several says the first. */
    enum Says {
        UNIT("unit units uom unite einheit"),
        /** Such as {@code level_unit} or {@code business_unit}: it counts where its cell is a known unit. */
        PERHAPS_UNIT(""),
        /** A bare {@code zone} or {@code offset}, which may be a tariff's or a gauge's. */
        PERHAPS_ZONE(""),
        ZONE("tz timezone zone offset"),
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
            return new Qualifiers(columns, "", "", zone);
        }
        String unit = units.statedBy(value.remark());
        if (unit.isEmpty()) {
            unit = units.statedBy(
                    String.join(" ", value.words().stream().skip(1).toList()));
        }
        boolean plain = MANNERS.containsAll(ColumnName.of(value.remark()).words());
        return new Qualifiers(columns, unit, plain ? "" : value.remark(), zone);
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
        return subject.size() < name.words().size()
                && layout.others().stream()
                        .map(layout.names()::get)
                        .noneMatch(other -> !other.equals(name)
                                && !subject.isEmpty()
                                && Collections.indexOfSubList(other.words(), subject) == 0
                                && other.words().stream().noneMatch(Says.UNIT.words::contains));
    }

    private static @Nullable Says whatIsSaid(ColumnName name, List<String> valueWords) {
        List<String> words = name.words();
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

    /** The first thing in brackets, or last word of several, that passes the test. */
    private static String remarks(Stream<@Nullable ColumnName> names, Predicate<String> test) {
        return names.flatMap(name -> name == null
                        ? Stream.empty()
                        : Stream.of(
                                name.remark(),
                                name.words().size() > 1 ? name.words().getLast() : ""))
                .filter(text -> !text.isEmpty() && !Character.isDigit(text.charAt(0)) && test.test(text))
                .findFirst()
                .orElse("");
    }

    private static Set<String> words(String list) {
        return Set.of(list.split(" "));
    }
}
