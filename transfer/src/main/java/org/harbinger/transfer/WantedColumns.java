package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The columns that an import wants, and how to find them among a file's names. */
record WantedColumns(List<Column> required, List<Column> optional, Map<Column, String> chosen) {
    /** The position of each wanted column that is among {@code names}. */
    Map<Column, Integer> locate(List<String> names) {
        Map<Column, Integer> positions = new EnumMap<>(Column.class);
        Stream.concat(required.stream(), optional.stream()).forEach(column -> {
            int position = column.findIn(names, chosen.get(column));
            if (position >= 0) {
                positions.put(column, position);
            }
        });
        return positions;
    }

    /** These columns, each under its {@code standard} name if that is among {@code names} and the operator chose none. */
    WantedColumns preferring(Map<Column, String> standard, List<String> names) {
        Map<Column, String> preferred = new EnumMap<>(Column.class);
        preferred.putAll(standard);
        preferred.values().retainAll(names);
        preferred.putAll(chosen);
        return new WantedColumns(required, optional, preferred);
    }

    /** Refuses a file that lacks a required column, or one that the operator named. */
    void requireAll(Set<Column> found, List<String> names) {
        for (Column column : Column.values()) {
            String name = chosen.get(column);
            if (!found.contains(column) && (name != null || required.contains(column))) {
                String problem = name != null
                        ? "no column is named '" + name + "'"
                        : "no column looks like the " + column.key() + "; name it with " + column.option();
                throw new BadFile(problem + ". The file has " + names);
            }
        }
    }
}
