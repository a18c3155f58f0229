package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the columns that an import wants among a file's names, and remembers what it found. For one reading of a file. */
final class WantedColumns {
    private static final int MOST_NAMES_KEPT = 60;
    private static final Set<Column> PLACE = Set.of(Column.LAT, Column.LON, Column.POINT);

    private final List<Column> required;
    private final Set<Column> needed = EnumSet.noneOf(Column.class);
    private final Set<Column> wanted = EnumSet.noneOf(Column.class);
    private final Source.Choices choices;
    private final Map<Column, ColumnName> chosen = new EnumMap<>(Column.class);
    private final Map<Column, Set<String>> used = new EnumMap<>(Column.class);
    private final Set<String> unused = new LinkedHashSet<>();
    private final Set<String> seen = new LinkedHashSet<>();
    private final Set<String> metOptions = new HashSet<>();

    /** For each filter's values, those that some row has had. */
    private final IdentityHashMap<Set<String>, Set<String>> metValues = new IdentityHashMap<>();

    WantedColumns(List<Column> required, List<Column> optional, Source.Choices choices) {
        this.required = required;
        this.choices = choices;
        wanted.addAll(optional);
        required.forEach(column -> needed.addAll(List.of(column, column.standIn())));
        wanted.addAll(needed);
        choices.columns().forEach((column, name) -> chosen.put(column, ColumnName.of(name)));
    }

    List<Column> required() {
        return required;
    }

    boolean isChosen(Column column) {
        return chosen.containsKey(column);
    }

    /** The required columns, or their stand-ins, that any of {@code texts} would name, if they were a header. */
    Set<Column> namedBy(List<String> texts) {
        Set<Column> named = EnumSet.noneOf(Column.class);
        for (String text : texts) {
            ColumnName name = ColumnName.of(text);
            needed.stream().filter(column -> fit(column, name) > 0).forEach(named::add);
        }
        return named;
    }

    /** How many of the required columns are among these, or have their stand-ins there. */
    long requiredAmong(Set<Column> named) {
        return required.stream()
                .filter(column -> named.contains(column) || named.contains(column.standIn()))
                .count();
    }

    /** Whether the record passes the operator's filters. */
    boolean selects(Layout layout, Layout.Cells record) {
        boolean selected = true;
        for (Map.Entry<Integer, Set<String>> filter : layout.filters().entrySet()) {
            String text = Objects.requireNonNullElse(filter.getKey() < 0 ? null : record.at(filter.getKey(), null), "");
            if (filter.getValue().contains(text)) {
                metValues
                        .computeIfAbsent(filter.getValue(), _ -> new HashSet<>())
                        .add(text);
            } else {
                selected = false;
            }
        }
        return selected;
    }

    /** Refuses a filter's value that no row has, since the rows that it was meant for have been left out. */
    void requireFiltersMet() {
        choices.where().forEach((name, values) -> {
            for (String value : values) {
                if (!metValues.getOrDefault(values, Set.of()).contains(value)) {
                    throw new BadFile("--where " + name + "=" + value + " matches no row; spell it as in the file");
                }
            }
        });
    }

    /** {@code standard} has the names that the file's format prescribes, best first; only the operator's beat them. If {@code placed}, the record has its place outside these names. */
    Layout locate(List<String> texts, Map<Column, List<String>> standard, boolean placed) {
        List<ColumnName> names = texts.stream().map(ColumnName::of).toList();
        Set<Integer> ignored = new HashSet<>();
        choices.ignored().forEach(name -> ignored.addAll(placesOf(name, names)));
        Map<Column, List<Integer>> positions = new EnumMap<>(Column.class);
        for (Column column : wanted) {
            List<Integer> places = standard.getOrDefault(column, List.of()).stream()
                    .filter(name -> !isChosen(column) && texts.contains(name))
                    .findFirst()
                    .map(name -> List.of(texts.indexOf(name)))
                    .orElseGet(() -> best(names, ignored, name -> fit(column, name)));
            if (!places.isEmpty()) {
                positions.put(column, places);
            }
        }
        Map<Column, List<Integer>> secondPlace = keepOnePlace(positions, placed);
        Set<Integer> taken =
                positions.values().stream().flatMap(List::stream).collect(Collectors.toCollection(HashSet::new));
        standard.values().forEach(prescribed -> prescribed.forEach(name -> taken.add(texts.indexOf(name))));
        List<Integer> others = IntStream.range(0, names.size())
                .filter(place -> !taken.contains(place) && !ignored.contains(place))
                .boxed()
                .toList();
        return noted(new Layout(names, positions, others, secondPlace, filters(names)));
    }

    /** Whether the operator has said which columns hold the place. */
    boolean isPlaceChosen() {
        return PLACE.stream().anyMatch(this::isChosen);
    }

    /** Removes the columns that could give the place and will not. Returns those to compare, unless the operator has chosen. */
    private Map<Column, List<Integer>> keepOnePlace(Map<Column, List<Integer>> positions, boolean placed) {
        boolean hasBoth = positions.containsKey(Column.LAT) && positions.containsKey(Column.LON);
        Map<Column, List<Integer>> second = new EnumMap<>(Column.class);
        if (isChosen(Column.POINT)) {
            positions.keySet().removeAll(List.of(Column.LAT, Column.LON));
        } else if (placed || hasBoth) {
            positions.forEach((column, places) -> {
                if (PLACE.contains(column) && (column == Column.POINT || (placed && hasBoth))) {
                    second.put(column, places);
                }
            });
            positions.keySet().removeAll(placed ? PLACE : Set.of(Column.POINT));
        }
        return isPlaceChosen() ? Map.of() : second;
    }

    /** Notes a column that the format itself supplies, under {@code name}. */
    void supplied(Column column, String name) {
        keep(used.computeIfAbsent(column, _ -> new LinkedHashSet<>()), List.of(name));
    }

    /** Refuses a header that lacks a required column, or one that the operator named. */
    void requireAll(Layout header, String where) {
        List<String> names = header.names().stream().map(ColumnName::text).toList();
        require(header.positions().keySet(), where, names);
        choices.where()
                .keySet()
                .forEach(name ->
                        requireName(name, !placesOf(name, header.names()).isEmpty(), where, names));
    }

    /** As that, for all that the file has shown. */
    void requireAll() {
        if (!seen.isEmpty()) {
            require(used.keySet(), "", seen);
            Stream.concat(choices.where().keySet().stream(), choices.ignored().stream())
                    .forEach(name -> requireName(name, metOptions.contains(name), "", seen));
        }
    }

    /** For example "id from station_id, lat, lon from lng". */
    String describeUsed() {
        return used.entrySet().stream()
                .map(entry -> entry.getValue().equals(Set.of(entry.getKey().key()))
                        ? entry.getKey().key()
                        : entry.getKey().key() + " from " + String.join(" or ", entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    List<String> others() {
        return List.copyOf(unused);
    }

    private void require(Set<Column> found, String where, Collection<String> names) {
        chosen.forEach((column, name) -> requireName(name.text(), found.contains(column), where, names));
        for (Column column : required) {
            if (!found.contains(column) && !found.contains(column.standIn())) {
                String point = column.standIn() == Column.POINT ? ", or " + Column.POINT.option() + " for WKT" : "";
                throw new BadFile(where + "no column looks like the " + column.key() + "; name it with "
                        + column.option() + point + ". The columns are " + names);
            }
        }
    }

    private static void requireName(String name, boolean found, String where, Collection<String> names) {
        if (!found) {
            throw new BadFile(where + "no column is named '" + name + "'. The columns are " + names);
        }
    }

    /** How well a name fits a column; 0 if not at all. */
    private int fit(Column column, ColumnName name) {
        ColumnName asked = chosen.get(column);
        if (asked != null) {
            return fit(asked, name);
        }
        if (column.goesBy(name.plain())) {
            // Taking one name for another misleads no search. Taking a row number for a sensor does.
            return column == Column.NAME && column.isOwn(name.plain()) ? 3 : 2;
        }
        boolean mayBeWrapped = needed.contains(column) || Column.DECLARING.contains(column);
        return mayBeWrapped && column.goesBy(name.unwrapped().plain()) ? 1 : 0;
    }

    private static int fit(ColumnName asked, ColumnName name) {
        return name.text().equals(asked.text()) ? 2 : name.answersTo(asked) ? 1 : 0;
    }

    private List<Integer> placesOf(String option, List<ColumnName> names) {
        ColumnName asked = ColumnName.of(option);
        List<Integer> places =
                best(names, Set.of(), name -> name.text().startsWith(option + ".") ? 2 : fit(asked, name));
        if (!places.isEmpty()) {
            metOptions.add(option);
        }
        return places;
    }

    private Map<Integer, Set<String>> filters(List<ColumnName> names) {
        Map<Integer, Set<String>> filters = new HashMap<>();
        choices.where().forEach((name, values) -> {
            List<Integer> places = placesOf(name, names);
            if (places.size() > 1) {
                throw new BadFile("--where " + name + " could mean any of "
                        + places.stream().map(place -> names.get(place).text()).toList());
            }
            filters.put(places.isEmpty() ? -1 - filters.size() : places.getFirst(), values);
        });
        return filters;
    }

    private static List<Integer> best(List<ColumnName> names, Set<Integer> ignored, ToIntFunction<ColumnName> fit) {
        List<Integer> places = new ArrayList<>();
        int best = 1;
        for (int place = 0; place < names.size(); place++) {
            int score = ignored.contains(place) ? 0 : fit.applyAsInt(names.get(place));
            if (score > best) {
                places.clear();
                best = score;
            }
            if (score == best) {
                places.add(place);
            }
        }
        return places;
    }

    private Layout noted(Layout layout) {
        layout.positions().forEach((column, places) -> layout.namesAt(places).forEach(name -> supplied(column, name)));
        keep(unused, layout.namesAt(layout.others()));
        keep(seen, layout.names().stream().map(ColumnName::text).toList());
        return layout;
    }

    private static void keep(Set<String> kept, List<String> names) {
        names.stream()
                .filter(name -> !name.isEmpty())
                .takeWhile(_ -> kept.size() < MOST_NAMES_KEPT)
                .forEach(kept::add);
    }
}
