package org.harbinger.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Text in aligned columns. Control characters are blanked, so that a sensor's name cannot drive the terminal. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    Table(String... headings) {
        add((Object[]) headings);
    }

    /** One row for each of {@code objects}, and one column for each of {@code fields}. */
    static Table of(Iterable<JsonNode> objects, String... fields) {
        Table table = new Table(fields);
        for (JsonNode object : objects) {
            table.add(
                    Arrays.stream(fields).map(field -> text(object.path(field))).toArray());
        }
        return table;
    }

    /** One row for each field of {@code object}. */
    static Table ofFields(JsonNode object) {
        Table table = new Table("name", "value");
        object.forEachEntry((name, value) -> table.add(name, text(value)));
        return table;
    }

    private static String text(JsonNode value) {
        return value.isContainer() ? value.toString() : value.asString("");
    }

    void add(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell.toString().replaceAll("\\p{Cc}", " "))
                .toList());
    }

    void print() {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        System.out.print(text);
    }
}
