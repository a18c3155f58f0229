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
import java.util.Set;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads delimited text. The header and the separator are found together: of the first records, split by each usual
 * separator, the header is the first that names the most required columns. Titles, comments and {@code sep=} lines above
 * it thus need no rules of their own. Files that were joined have more headers, and each rules the rows below it.
 */
final class CsvRows {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_RECORDS_ABOVE_HEADER = 200;

    /** In the US Geological Survey's RDB files, the record under a header has each column's width and type. */
    private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sdn]");

    private static final Pattern WKT = Pattern.compile("\\(\\s*-?\\d");
    private static final Pattern BRACKETS = Pattern.compile("[\\[\\]()]");

    private record Header(char separator, long line, List<String> names, long required) {}

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private List<String> names = List.of();
    private Layout layout = Layout.NONE;
    private boolean underHeader;

    CsvRows(WantedColumns wanted, Row.Sink rows) {
        this.wanted = wanted;
        this.rows = rows;
    }

    void read(String head, Reader text) {
        Header first = findHeader(head);
        use(first.names, "");
        long line = 0;
        try {
            for (CsvRecord record :
                    splitter(first.separator).allowUnclosedQuote(false).ofCsvRecord(text)) {
                line = record.getStartingLineNumber();
                if (line > first.line) {
                    take(line, record.getFields(), first.separator);
                }
            }
        } catch (CsvParseException e) {
            if (e.getCause() instanceof BadFile bad) {
                throw bad;
            }
            throw new BadFile("the row after line " + line + " has a quote that is misplaced or never closed");
        }
    }

    private void take(long line, List<String> fields, char separator) {
        int width = width(fields);
        if (width == 0 || (width == 1 && fields.getFirst().startsWith("#"))) {
            return;
        }
        if (fields.equals(names) || (!hasNumbers(fields) && isHeader(fields))) {
            use(fields, "line " + line + " is another header, in which ");
            return;
        }
        boolean formats = underHeader && (fields.stream().allMatch(RDB_FORMAT.asMatchPredicate()) || takeUnits(fields));
        underHeader = false;
        Layout.Cells record = (position, _) -> position < fields.size() ? CellText.unguard(fields.get(position)) : "";
        if (formats) {
            return;
        }
        Refusal flaw = flawOf(fields, width);
        // With too many cells, the filter may be looking at the wrong one.
        if (width <= names.size() && !layout.selects(record)) {
            rows.skip();
            return;
        }
        Map<Column, String> cells = new EnumMap<>(Column.class);
        if (flaw == null) {
            layout.readWanted(line, record, cells);
        } else {
            cells.put(Column.ID, CellText.unguard(cell(fields, Column.ID)));
        }
        rows.accept(new Row(line, cells, layout, layout.readOthers(record), separator == ';', flaw));
    }

    private void use(List<String> header, String where) {
        names = header;
        layout = wanted.locate(
                header.stream().map(name -> name.replace("\uFEFF", "").strip()).toList(), Map.of(), Set.of());
        wanted.requireAll(layout, where);
        underHeader = true;
    }

    /** A quick test that nearly every row passes, and no header: the required cells but the id start like numbers. */
    private boolean hasNumbers(List<String> fields) {
        for (Column column : wanted.required()) {
            String cell = cell(fields, layout.positions().containsKey(column) ? column : column.standIn());
            if (column != Column.ID && !startsLikeNumber(cell) && !cell.startsWith("POINT")) {
                return false;
            }
        }
        return true;
    }

    /** A row may hold a word such as "sensor", so one name makes a header only where there is nothing but words. */
    private boolean isHeader(List<String> fields) {
        List<String> words = fields.stream()
                .filter(field -> field.chars().anyMatch(Character::isLetter)
                        && !WKT.matcher(field).find())
                .toList();
        boolean onlyWords = words.size() == width(fields) && words.stream().noneMatch(CsvRows::startsLikeNumber);
        return words.size() >= 2 && wanted.namedBy(words).size() >= (onlyWords && words.size() >= names.size() ? 1 : 2);
    }

    /** Data loggers put the units in a record under the header. The value's counts as if its name had it in brackets. */
    private boolean takeUnits(List<String> fields) {
        List<Integer> places = layout.positions().get(Column.VALUE);
        String unit = BRACKETS.matcher(cell(fields, Column.VALUE)).replaceAll("");
        if (places == null || !Units.isUnit(unit)) {
            return false;
        }
        List<ColumnName> named = new ArrayList<>(layout.names());
        ColumnName value = named.get(places.getFirst());
        named.set(places.getFirst(), new ColumnName(value.text(), value.words(), unit));
        layout = new Layout(named, layout.positions(), layout.others(), layout.filters());
        return true;
    }

    private static boolean startsLikeNumber(String cell) {
        return !cell.isEmpty() && (Character.isDigit(cell.charAt(0)) || cell.charAt(0) == '-');
    }

    private String cell(List<String> fields, Column column) {
        List<Integer> places = layout.positions().get(column);
        return places != null && places.getFirst() < fields.size() ? fields.get(places.getFirst()) : "";
    }

    private Header findHeader(String head) {
        List<Header> candidates = new ArrayList<>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            char separator = SEPARATORS.charAt(i);
            try {
                splitter(separator).allowUnclosedQuote(true).ofCsvRecord(head).stream()
                        .limit(MAX_RECORDS_ABOVE_HEADER)
                        .forEach(record -> candidates.add(new Header(
                                separator,
                                record.getStartingLineNumber(),
                                record.getFields(),
                                record.getFieldCount() > 1 ? requiredNamedBy(record.getFields()) : 0)));
            } catch (CsvParseException e) {
                // Quotes look misplaced under the wrong separator. Under the right one, reading will report them.
            }
        }
        if (candidates.isEmpty()) {
            throw new BadFile(1, "a quote is misplaced, or the file is neither CSV nor JSON");
        }
        int all = wanted.required().size();
        return Collections.min(
                candidates,
                Comparator.comparingLong((Header header) -> -header.required)
                        .thenComparingInt(header -> header.required == all ? 0 : -width(header.names))
                        .thenComparingLong(Header::line)
                        .thenComparingInt(header -> -width(header.names)));
    }

    private long requiredNamedBy(List<String> fields) {
        Set<Column> named = wanted.namedBy(fields);
        return wanted.required().stream()
                .filter(column -> named.contains(column) || named.contains(column.standIn()))
                .count();
    }

    private static CsvReader.CsvReaderBuilder splitter(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(true);
    }

    private @Nullable Refusal flawOf(List<String> fields, int width) {
        String id = cell(fields, Column.ID);
        if (width > names.size()) {
            return Refusal.invalid("row", "has more cells than the header; quote text that holds the separator");
        } else if (CellText.isRounded(id)) {
            return Refusal.invalid("id", "was rounded by a spreadsheet; format the column as text and fill it again");
        } else if (CellText.gainedPoint(id)) {
            return Refusal.invalid(
                    "id", "looks like a number that gained .0; take that off, or keep it with ' before the id");
        }
        return null;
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
