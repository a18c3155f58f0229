package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where things are in the records under one header, or in JSON objects of one shape.
 *
 * @param positions of each column that was found. Several are no ambiguity for as long as they agree.
 * @param others the positions that hold no wanted column, and that the operator does not ignore
 * @param secondPlace those of the others that could give the place too: a point, or both coordinates
 * @param filters by position, the values of which a row must have one
 */
record Layout(
        List<ColumnName> names,
        Map<Column, List<Integer>> positions,
        List<Integer> others,
        Map<Column, List<Integer>> secondPlace,
        Map<Integer, Set<String>> filters) {
    static final Layout NONE = new Layout(List.of(), Map.of(), List.of(), Map.of(), Map.of());

    /** One record's text, by position. */
    interface Cells {
        /** Null if the record has nothing there, as opposed to a blank. {@code meaning} is null for other columns. */
        @Nullable
        String at(int position, @Nullable Column meaning);
    }

    /** Adds the record's wanted cells to {@code into}, so that those before a refused one can still be reported. */
    void readWanted(long line, Cells record, Map<Column, String> into) {
        positions.forEach((column, places) -> {
            String text = record.at(places.getFirst(), column);
            for (int i = 1; i < places.size(); i++) {
                if (!Objects.equals(text, record.at(places.get(i), column))) {
                    throw new BadFile(
                            line,
                            "any of " + namesAt(places) + " could be the " + column.key() + ", and they differ; give "
                                    + column.option());
                }
            }
            if (text != null) {
                into.put(column, text);
            }
        });
    }

    /** In the order of {@link #others}. */
    List<String> readOthers(Cells record) {
        if (others.isEmpty()) {
            return List.of();
        }
        List<String> texts = new ArrayList<>(others.size());
        others.forEach(position -> texts.add(Objects.requireNonNullElse(record.at(position, null), "")));
        return texts;
    }

    @Nullable
    ColumnName nameOf(Column column) {
        List<Integer> places = positions.get(column);
        return places == null ? null : names.get(places.getFirst());
    }

    List<String> namesAt(List<Integer> places) {
        return places.stream().map(place -> names.get(place).text()).toList();
    }
}
