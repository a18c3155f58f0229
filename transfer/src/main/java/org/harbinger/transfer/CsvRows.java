package org.harbinger.transfer;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;

/**
 * Reads delimited text. The header and the separator are found together: of the first records, split by each usual
 * separator, the header is the one that names the most wanted columns. Titles, comments and {@code sep=} lines above
 * it thus need no rules of their own.
 */
final class CsvRows {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_RECORDS_ABOVE_HEADER = 50;

    private record Header(char separator, long line, List<String> names, Map<Column, Integer> positions) {}

    private final WantedColumns layout;
    private final Consumer<Row> rows;

    CsvRows(WantedColumns layout, Consumer<Row> rows) {
        this.layout = layout;
        this.rows = rows;
    }

    void read(String head, Reader text) {
        Header header = findHeader(head);
        layout.requireAll(header.positions.keySet(), header.names);
        long line = 0;
        try {
            for (CsvRecord record :
                    splitter(header.separator).allowUnclosedQuote(false).ofCsvRecord(text)) {
                line = record.getStartingLineNumber();
                List<String> fields = record.getFields();
                if (line > header.line && width(fields) > 0 && !fields.equals(header.names)) {
                    rows.accept(row(line, fields, header));
                }
            }
        } catch (CsvParseException e) {
            if (e.getCause() instanceof BadFile bad) {
                throw bad;
            }
            throw new BadFile("the row after line " + line + " has a quote that is misplaced or never closed");
        }
    }

    private Header findHeader(String head) {
        List<Header> candidates = new ArrayList<>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            char separator = SEPARATORS.charAt(i);
            try {
                splitter(separator).allowUnclosedQuote(true).ofCsvRecord(head).stream()
                        .limit(MAX_RECORDS_ABOVE_HEADER)
                        .forEach(record -> candidates.add(candidate(separator, record)));
            } catch (CsvParseException e) {
                // Quotes look misplaced under the wrong separator. Under the right one, reading will report them.
            }
        }
        if (candidates.isEmpty()) {
            throw new BadFile(1, "a quote is misplaced, or the file is neither CSV nor JSON");
        }
        Header best = Collections.min(
                candidates,
                Comparator.comparingInt((Header header) -> -header.positions.size())
                        .thenComparingInt(header -> -width(header.names))
                        .thenComparingLong(Header::line));
        return new Header(best.separator, best.line, best.names, layout.locate(best.names));
    }

    /** Each name is tried alone, so that only the real header can be found ambiguous. */
    private Header candidate(char separator, CsvRecord record) {
        Map<Column, Integer> named = new EnumMap<>(Column.class);
        if (record.getFieldCount() > 1) {
            record.getFields().forEach(name -> named.putAll(layout.locate(List.of(name))));
        }
        return new Header(separator, record.getStartingLineNumber(), record.getFields(), named);
    }

    private static CsvReader.CsvReaderBuilder splitter(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(true);
    }

    private static Row row(long line, List<String> fields, Header header) {
        Map<Column, String> cells = new EnumMap<>(Column.class);
        header.positions.forEach((column, position) ->
                cells.put(column, position < fields.size() ? CellText.unguard(fields.get(position)) : ""));
        Refusal flaw = null;
        int idPosition = header.positions.getOrDefault(Column.ID, fields.size());
        String id = idPosition < fields.size() ? fields.get(idPosition) : "";
        if (width(fields) > header.names.size()) {
            flaw = Refusal.invalid("row", "has more cells than the header; quote text that holds the separator");
        } else if (CellText.isRounded(id)) {
            flaw = Refusal.invalid("id", "was rounded by a spreadsheet; format the column as text and fill it again");
        } else if (CellText.gainedPoint(id)) {
            flaw = Refusal.invalid(
                    "id", "looks like a number that gained .0; take that off, or keep it with ' before the id");
        }
        return new Row(line, cells, header.separator == ';', flaw);
    }

    /** The number of fields up to the last that is not blank. */
    private static int width(List<String> fields) {
        int width = fields.size();
        while (width > 0 && fields.get(width - 1).isBlank()) {
            width--;
        }
        return width;
    }
}
