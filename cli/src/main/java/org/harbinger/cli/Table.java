package org.harbinger.cli;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Text in aligned columns. Control characters are blanked, so that a sensor's name cannot drive the terminal. */
final class Table {
    private final List<List<Object>> rows = new ArrayList<>();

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

    /** A cell whose text is asked for as its line is written. It should be no wider than {@code width}. */
    record Late(int width, Supplier<String> text) {}

    void add(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell instanceof Late ? cell : cell.toString().replaceAll("\\p{Cc}", " "))
                .toList());
    }

    void print() {
        print(System.out);
    }

    void print(PrintStream out) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<Object> row : rows) {
            Arrays.setAll(widths, column -> Math.max(widths[column], widthOf(row.get(column))));
        }
        StringBuilder text = new StringBuilder();
        for (List<Object> row : rows) {
            boolean late = row.stream().anyMatch(Late.class::isInstance);
            if (late) {
                flush(text, out);
            }
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                Object cell = row.get(column);
                String shown = cell instanceof Late asked ? asked.text().get() : cell.toString();
                line.append(shown).repeat(' ', Math.max(0, widths[column] - shown.length()) + 2);
            }
            text.append(line.toString().stripTrailing()).append('\n');
            if (late) {
                flush(text, out);
            }
        }
        flush(text, out);
    }

    private static int widthOf(Object cell) {
        return cell instanceof Late late ? late.width() : cell.toString().length();
    }

    private static void flush(StringBuilder text, PrintStream out) {
        out.print(text);
        out.flush();
        text.setLength(0);
    }
}
