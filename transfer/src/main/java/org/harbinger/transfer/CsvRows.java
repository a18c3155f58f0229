package org.harbinger.transfer;

import static org.harbinger.transfer.CsvShape.width;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. Files that were joined have more headers than the first, and each rules the rows below it. */
final class CsvRows {
    /** In the US Geological Survey's RDB files, the record under a header has each column's width and type. */
    private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sdn]");

    private static final Pattern WKT = Pattern.compile("\\(\\s*-?\\d");
    private static final Pattern BRACKETS = Pattern.compile("[\\[\\]()]");
    private static final Pattern INDENTED_COMMENT = Pattern.compile("[\\s\\uFEFF]++#");
    private static final Pattern ANY_SEPARATOR = Pattern.compile("[" + CsvHeader.SEPARATORS + "]");
    private static final Pattern NUMBER_OR_DATE = Pattern.compile(
            "[\\s\"]*+(?:[-+−]?\\d++(?:\\.\\d++)?[\\s°]*+[NSEW]?[\\s\"]*+|\\d{1,4}[-/.]\\d{1,2}[-/.]\\d.*)");

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private final CsvHeader first;

    /** Rows wait here until the shape is known, and the latest until it is known not to be the file's last. */
    private final ArrayDeque<CsvRecord> waiting = new ArrayDeque<>();

    private @Nullable CsvShape shape;
    private List<String> names = List.of();
    private Layout layout = Layout.NONE;
    private boolean underHeader;

    CsvRows(WantedColumns wanted, Row.Sink rows, String head) {
        this.wanted = wanted;
        this.rows = rows;
        this.first = CsvHeader.find(head, wanted);
    }

    void read(Text text) {
        use(first.names(), "");
        long line = 0;
        try {
            for (CsvRecord record : CsvHeader.splitter(first.separator())
                    .allowUnclosedQuote(false)
                    .ofCsvRecord(text)) {
                line = record.getStartingLineNumber();
                text.endRow();
                if (line != first.line() && width(record.getFields()) > 0) {
                    sort(line, record);
                }
            }
        } catch (CsvParseException e) {
            if (e.getCause() instanceof BadFile bad) {
                throw bad;
            }
            throw new BadFile("the row after line " + line + " has a quote that is misplaced or never closed");
        }
        handOver(1, false);
        handOver(0, !text.endsLine() && !waiting.isEmpty() && waiting.getLast().getStartingLineNumber() == line);
    }

    private void sort(long line, CsvRecord record) {
        List<String> fields = record.getFields();
        CsvHeader marked = record.isComment() && first.commented() && line > first.line()
                ? CsvHeader.of(record, first.separator(), wanted)
                : null;
        if (marked != null && marked.isWhole(wanted)) {
            useAnother(marked.names(), line);
        } else if (isComment(record)) {
            rows.skip(Skipped.Why.COMMENT, line);
        } else if (line < first.line()) {
            takeAboveHeader(line, fields);
        } else if (fields.equals(names) || (!hasNumbers(fields) && isHeader(fields))) {
            useAnother(fields, line);
        } else if (underHeader && (fields.stream().allMatch(RDB_FORMAT.asMatchPredicate()) || takeUnits(fields))) {
            underHeader = false;
            rows.skip(Skipped.Why.LEGEND, line);
        } else {
            underHeader = false;
            waiting.add(record);
            if (shape != null || waiting.size() == CsvShape.OPENING_ROWS) {
                handOver(1, false);
            }
        }
    }

    /** A spreadsheet puts quotes round a comment that holds the separator. */
    private static boolean isComment(CsvRecord record) {
        String start = record.getField(0);
        return record.isComment()
                || (start.indexOf('#') > 0 && INDENTED_COMMENT.matcher(start).lookingAt())
                || (start.startsWith("#") && width(record.getFields()) == 1);
    }

    /** A title is skipped. What may be data is refused, since nothing says which columns it has. */
    private void takeAboveHeader(long line, List<String> fields) {
        List<String> cells =
                fields.stream().flatMap(ANY_SEPARATOR::splitAsStream).toList();
        boolean data = (width(cells) >= 3
                        && cells.stream()
                                        .filter(NUMBER_OR_DATE.asMatchPredicate())
                                        .count()
                                >= 2)
                || (width(cells) >= 2
                        && cells.stream()
                                .anyMatch(cell -> cell.contains("POINT")
                                        && WKT.matcher(cell).find()))
                || (width(fields) == width(names)
                        && (hasNumbers(fields) || cell(fields, Column.URL).contains("://")));
        if (data) {
            Refusal flaw = Refusal.invalid(
                    "row",
                    "is above the header on line " + first.line()
                            + "; give it a header that names its columns, or start it with # if it is a title");
            rows.accept(new Row(line, Map.of(), false, flaw));
        } else {
            rows.skip(Skipped.Why.TITLE, line);
        }
    }

    private void handOver(int kept, boolean unended) {
        if (shape == null) {
            shape = new CsvShape(
                    names, waiting.stream().map(CsvRecord::getFields).toList());
        }
        while (waiting.size() > kept) {
            CsvRecord record = waiting.remove();
            take(record.getStartingLineNumber(), record.getFields(), shape.flawOf(record.getFields(), layout, unended));
        }
    }

    private void take(long line, List<String> fields, @Nullable Refusal ragged) {
        Layout.Cells record = (position, _) -> position < fields.size() ? CellText.unguard(fields.get(position)) : "";
        // In a ragged row, the filter may be looking at the wrong cell.
        if (ragged == null && !wanted.selects(layout, record)) {
            rows.skip(Skipped.Why.FILTER, line);
            return;
        }
        Refusal flaw = ragged != null ? ragged : flawOfId(cell(fields, Column.ID));
        Map<Column, String> cells = new EnumMap<>(Column.class);
        if (flaw == null) {
            layout.readWanted(line, record, cells);
        } else {
            cells.put(Column.ID, CellText.unguard(cell(fields, Column.ID)));
        }
        rows.accept(new Row(line, cells, layout, layout.readOthers(record), first.separator() == ';', flaw));
    }

    private void useAnother(List<String> header, long line) {
        handOver(0, false);
        use(header, "line " + line + " is another header, in which ");
    }

    private void use(List<String> header, String where) {
        names = header;
        shape = null;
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
        if (places == null || Units.within(unit).isEmpty()) {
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

    private static @Nullable Refusal flawOfId(String id) {
        if (CellText.isRounded(id)) {
            return Refusal.invalid("id", "was rounded by a spreadsheet; format the column as text and fill it again");
        } else if (CellText.gainedPoint(id)) {
            return Refusal.invalid(
                    "id", "looks like a number that gained .0; take that off, or keep it with ' before the id");
        }
        return null;
    }
}
