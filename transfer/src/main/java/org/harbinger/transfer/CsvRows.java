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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.transfer.CsvShape.End;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. Files that were joined have more headers than the first, and each rules the rows below it. */
final class CsvRows {
    /** In the US Geological Survey's RDB files, the record under a header has each column's width and type. */
    private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sdn]");

    private static final Pattern WKT = Pattern.compile("\\(\\s*-?\\d");
    private static final Pattern BRACKETS = Pattern.compile("[\\[\\]()]");
    private static final Pattern INDENTED_COMMENT = Pattern.compile("[\\s\\h\\uFEFF]++#");
    private static final Pattern OTHER_COMMENT = Pattern.compile("\\s*+(//|/\\*|;|(%++|#)\\s|--++\\s*+[^\\s-])");
    private static final Pattern PLAIN_COMMENT = Pattern.compile("[^#]*+#[#\\s]");
    private static final Pattern DATUM = Pattern.compile("\\d|://");
    private static final Pattern PLACEHOLDER = Pattern.compile("(?i)\\s*+(tb[acd]|todo|unknown|missing|pending)\\s*+");
    private static final Pattern GUARDED_COMMENT = Pattern.compile("'++(//|/\\*|;|(%++|#)\\s)");
    private static final Pattern PLACE =
            Pattern.compile("(?i)point\\s*+\\(\\s*+-?\\d|\\d\\.\\d{3,}+\\D{1,5}\\d++\\.\\d{3}");
    private static final Pattern DATE = Pattern.compile("[\\s\"]*+\\d{1,4}[-/.]\\d{1,2}[-/.]\\d.*");
    private static final Pattern DEGREES =
            Pattern.compile("(?i)[°º].*|deg.*|decimal.*|rad.*|[NSEW]|north|south|east|west");
    private static final Pattern ANY_SEPARATOR = Pattern.compile("[" + CsvHeader.SEPARATORS + "]");
    private static final Pattern NUMBER = Pattern.compile("[\\s\"]*+[-+−]?\\d++(?:\\.\\d++)?[\\s°]*+[NSEW]?[\\s\"]*+");

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private final Paging paging;
    private final CsvHeader first;

    /** Rows wait here until the shape is known, and the latest until it is known not to be the file's last. */
    private final ArrayDeque<CsvRecord> waiting = new ArrayDeque<>();

    private @Nullable CsvShape shape;
    private List<String> names = List.of();
    private Layout layout = Layout.NONE;
    private boolean underHeader;
    private boolean anySound;

    /** The first line under the latest header that may be another, with unknown names. 0 if there is none. */
    private long lineOfWords;

    /** An export's first cell is an id, whatever it starts with, unless that is an unquoted #. */
    private boolean exported;

    CsvRows(WantedColumns wanted, Row.Sink rows, Paging paging, String head) {
        this.paging = paging;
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
        handOver(1, End.CLOSED);
        boolean unended =
                !text.endsCell() && !waiting.isEmpty() && waiting.getLast().getStartingLineNumber() == line;
        // One refused row keeps a gateway from starting, and its list of devices is kept by hand.
        boolean doubtful =
                text.mayHaveBrokenOff() && anySound && !wanted.required().contains(Column.URL);
        handOver(0, !unended ? End.CLOSED : doubtful ? End.DOUBTFUL : End.LIKELY_WHOLE);
    }

    private void sort(long line, CsvRecord record) {
        List<String> fields = record.getFields();
        requireNoRowsInside(line, record);
        CsvHeader marked = record.isComment() && (first.commented() || !underHeader) && line > first.line()
                ? CsvHeader.of(record, first.separator(), wanted)
                : null;
        boolean likeHeader = marked != null && marked.isWhole(wanted);
        if (marked != null && likeHeader && first.commented()) {
            useAnother(marked.names(), line);
        } else if (marked != null
                && likeHeader
                && marked.names().size() == names.size()
                && !hasSameOrder(marked.names())) {
            throw new BadFile(
                    line, "the comment may be the header of the rows below; take off its # if so, or else take it out");
        } else if (isComment(record)) {
            takeComment(line, record);
        } else if (line < first.line()) {
            takeAboveHeader(line, fields);
        } else if (fields.equals(names) || (!hasNumbers(fields) && isHeader(fields))) {
            takeHeader(line, fields);
        } else if (underHeader && (fields.stream().allMatch(RDB_FORMAT.asMatchPredicate()) || takeUnits(fields))) {
            rows.skip(Skipped.Why.LEGEND, line);
        } else {
            if (width(fields) == 1) {
                rows.remark(line, fields.getFirst());
            } else if (lineOfWords > 0 && (!looksLikeData(fields) || hasYearForPlace(fields))) {
                refuse(line, fields, "is below a line of words, which may be another header");
                return;
            } else if (lineOfWords > 0) {
                throw new BadFile("line " + lineOfWords
                        + " is another header whose columns are unknown, or a row of words; name them as in"
                        + " the first header, or else start the line with # and a space");
            }
            underHeader = false;
            waiting.add(record);
            if (shape != null || waiting.size() == CsvShape.OPENING_ROWS) {
                handOver(1, End.CLOSED);
            }
        }
    }

    /** Where the first column is free text, "#1 Mill St" may be a row's name as well as a row that is commented out. */
    private void takeComment(long line, CsvRecord record) {
        String text = record.isComment() ? "#" + record.getField(0) : joined(record.getFields());
        List<String> cells = record.isComment() ? CsvHeader.cellsOf(text, first.separator()) : record.getFields();
        boolean below = line > first.line();
        if (below && mayBeRow(cells)) {
            refuse(
                    line,
                    cells,
                    "starts with #, and may be a comment or a row; put a space after the # to skip it,"
                            + " or quotes round the cell to take it, or make the id the first column");
        } else if (below && underHeader && hasDegrees(uncommented(cells)) && takeUnits(uncommented(cells))) {
            rows.skip(Skipped.Why.LEGEND, line);
        } else {
            rows.skip(Skipped.Why.COMMENT, line);
            rows.remark(line, joined(record.getFields()));
        }
    }

    private boolean mayBeRow(List<String> cells) {
        List<Column> required = wanted.required().stream()
                .map(column -> layout.positions().containsKey(column) ? column : column.standIn())
                .toList();
        return !PLAIN_COMMENT.matcher(cells.getFirst()).lookingAt()
                && cells.size() >= width(names)
                && width(cells) <= names.size()
                && Stream.concat(required.stream(), Stream.of(Column.DATE))
                        .noneMatch(column -> layout.positions()
                                .getOrDefault(column, List.of())
                                .contains(0))
                && required.stream()
                        .anyMatch(column -> column != Column.ID
                                && DATUM.matcher(cell(cells, column)).find());
    }

    private static List<String> uncommented(List<String> cells) {
        List<String> bare = new ArrayList<>(cells);
        bare.set(0, cells.getFirst().substring(cells.getFirst().indexOf('#') + 1));
        return bare;
    }

    /** Words that name hardly a column may be a row. That matters only if rows follow. */
    private void takeHeader(long line, List<String> fields) {
        if (fields.equals(names) || wanted.namedBy(fields).size() >= 2) {
            useAnother(fields, line);
            return;
        }
        if (lineOfWords == 0 && fields.stream().noneMatch(PLACEHOLDER.asMatchPredicate())) {
            lineOfWords = line;
        }
        refuse(line, fields, "has words where numbers belong");
    }

    private void refuse(long line, List<String> fields, String cause) {
        paging.noteRecord(() -> joined(fields));
        rows.accept(new Row(
                line,
                Map.of(Column.ID, CellText.unguard(cell(fields, Column.ID))),
                false,
                Refusal.invalid("row", cause)));
    }

    private boolean hasSameOrder(List<String> header) {
        return IntStream.range(0, names.size())
                .allMatch(
                        i -> wanted.namedBy(header.subList(i, i + 1)).equals(wanted.namedBy(names.subList(i, i + 1))));
    }

    /** Two stray quotes make one cell of all the rows between them. */
    private void requireNoRowsInside(long line, CsvRecord record) {
        if (record.getFields().stream().noneMatch(field -> field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)) {
            return;
        }
        Pattern separator = Pattern.compile(String.valueOf(first.separator()), Pattern.LITERAL);
        long likeRows = joined(record.getFields())
                .lines()
                .map(inside -> List.of(separator.split(inside, -1)))
                .filter(cells -> cells.size() == names.size() && hasNumbers(cells))
                .filter(cells -> !exported || cell(cells, Column.PAUSED).matches("(?i)true|false"))
                .count();
        if (likeRows > (isComment(record) ? 0 : 1)) {
            throw new BadFile(line, "a quote runs on into the rows below; double it, or take it out");
        }
    }

    private String joined(List<String> fields) {
        return String.join(String.valueOf(first.separator()), fields);
    }

    /** A spreadsheet puts quotes round a comment that holds the separator. */
    private boolean isComment(CsvRecord record) {
        String start = record.getField(0);
        return record.isComment()
                || (start.indexOf('#') > 0
                        && INDENTED_COMMENT.matcher(start).lookingAt()
                        && !(exported && start.charAt(0) > ' '))
                || (start.startsWith("#") && width(record.getFields()) == 1);
    }

    /** Whether a line whose columns are unknown is more likely a row than a title or a footer. */
    private boolean looksLikeData(List<String> fields) {
        List<String> cells =
                fields.stream().flatMap(ANY_SEPARATOR::splitAsStream).toList();
        boolean timed = wanted.required().contains(Column.TIME);
        long dates = cells.stream().filter(DATE.asMatchPredicate()).count();
        long numbers = cells.stream().filter(NUMBER.asMatchPredicate()).count();
        return (width(cells) >= 3 && numbers > 0 && numbers + (timed ? dates : 0) >= 2)
                || (!timed
                        && PLACE.matcher(joined(fields)).find()
                        && fields.getFirst().indexOf(':') < 0)
                || (width(fields) == width(names)
                        && ((hasNumbers(fields) && dates < (timed ? 2 : 1))
                                || cell(fields, Column.URL).contains("://")));
    }

    /** As in the footer "Version,2,2026". */
    private boolean hasYearForPlace(List<String> fields) {
        return width(fields) <= names.size()
                && Stream.of(Column.LAT, Column.LON)
                        .anyMatch(axis -> cell(fields, axis).matches("20\\d\\d"));
    }

    /** A title is skipped. What may be data is refused, since nothing says which columns it has. */
    private void takeAboveHeader(long line, List<String> fields) {
        if (looksLikeData(fields)) {
            paging.noteRecord(() -> joined(fields));
            Refusal flaw = Refusal.invalid(
                    "row",
                    "is above the header on line " + first.line()
                            + "; give it a header that names its columns, or start it with # if it is a title");
            rows.accept(new Row(line, Map.of(), false, flaw));
        } else {
            rows.skip(Skipped.Why.TITLE, line);
            rows.remark(line, joined(fields));
        }
    }

    private void handOver(int kept, End end) {
        if (shape == null) {
            shape = new CsvShape(
                    names, waiting.stream().map(CsvRecord::getFields).toList());
        }
        while (waiting.size() > kept) {
            CsvRecord record = waiting.remove();
            List<String> fields = record.getFields();
            boolean cut = shape.looksCut(fields, layout, end);
            Refusal ragged = shape.flawOf(fields, layout, end);
            if (ragged == null && cut && !canAwaitVerdict(fields)) {
                ragged = Refusal.invalid("row", CsvShape.CUT_SHORT);
            }
            take(record.getStartingLineNumber(), fields, end != End.CLOSED, cut, ragged);
        }
    }

    /** Whether the importer may judge a row that looks cut: not if the last cell has to be compared here. */
    private boolean canAwaitVerdict(List<String> fields) {
        int last = fields.size() - 1;
        return fields.size() == width(names)
                && !layout.filters().containsKey(last)
                && layout.positions().values().stream().noneMatch(places -> places.size() > 1 && places.contains(last));
    }

    private void take(long line, List<String> fields, boolean unended, boolean cut, @Nullable Refusal ragged) {
        anySound |= ragged == null;
        Layout.Cells record = (position, _) -> position < fields.size() ? textAt(fields, position) : "";
        // In a ragged row, the filter may be looking at the wrong cell.
        if (ragged == null && !wanted.selects(layout, record)) {
            paging.noteRecord(() -> joined(fields));
            rows.skip(Skipped.Why.FILTER, line);
            return;
        }
        Refusal flaw = ragged != null ? ragged : flawOfId(cell(fields, Column.ID));
        String start = fields.getFirst();
        if (flaw == null && OTHER_COMMENT.matcher(start).lookingAt() && !(exported && isAsExported(start))) {
            flaw = Refusal.invalid("row", "seems to be commented out; start it with # if so, or else with '");
        }
        Map<Column, String> cells = new EnumMap<>(Column.class);
        if (flaw == null) {
            layout.readWanted(line, record, cells);
        } else {
            cells.put(Column.ID, CellText.unguard(cell(fields, Column.ID)));
        }
        boolean open = unended && flaw == null && fields.size() == width(names);
        if (open && cut) {
            flaw = Refusal.invalid("row", CsvShape.CUT_SHORT);
        }
        Row row = new Row(line, cells, layout, layout.readOthers(record), first.separator() == ';', open, flaw);
        if (flaw == null || open) {
            paging.noteRow(row, () -> joined(fields));
        } else if (width(fields) > 1) {
            paging.noteRecord(() -> joined(fields));
        }
        rows.accept(row);
    }

    /** An export would have put an apostrophe before {@code --a}, and so did not write it. */
    private static boolean isAsExported(String cell) {
        return CellText.guard(CellText.unguard(cell)).equals(cell);
    }

    private String textAt(List<String> fields, int position) {
        String cell = fields.get(position);
        boolean guarded =
                position == 0 && !exported && GUARDED_COMMENT.matcher(cell).lookingAt();
        return CellText.unguard(guarded ? cell.substring(1) : cell);
    }

    private void useAnother(List<String> header, long line) {
        handOver(0, End.CLOSED);
        use(header, "line " + line + " is another header, in which ");
    }

    private void use(List<String> header, String where) {
        names = header;
        shape = null;
        layout = wanted.locate(
                header.stream().map(name -> name.replace("\uFEFF", "").strip()).toList(), Map.of(), Set.of());
        wanted.requireAll(layout, where);
        underHeader = true;
        lineOfWords = 0;
        exported = Drafts.isExported(layout.positions().keySet())
                && layout.positions().getOrDefault(Column.ID, List.of()).contains(0);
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

    /** A row may hold a word such as "sensor", so under two known names make a header only of nothing but words. */
    private boolean isHeader(List<String> fields) {
        List<String> words = fields.stream()
                .filter(field -> field.chars().anyMatch(Character::isLetter)
                        && !WKT.matcher(field).find())
                .toList();
        boolean onlyWords = words.size() == width(fields) && words.stream().noneMatch(CsvRows::startsLikeNumber);
        boolean unknownNames = onlyWords
                && !underHeader
                && Stream.of(Column.URL, Column.POINT).noneMatch(layout.positions()::containsKey)
                && words.size() >= names.size()
                && Set.copyOf(words).size() == words.size()
                && words.stream()
                        .noneMatch(word -> Numbers.isBlank(word) || word.chars().anyMatch(Character::isDigit));
        return unknownNames
                || (words.size() >= 2
                        && wanted.namedBy(words).size() >= (onlyWords && words.size() >= names.size() ? 1 : 2));
    }

    /** Data loggers put units in records under the header. Each counts as if its column's name had it in brackets. */
    private boolean takeUnits(List<String> fields) {
        String value = remarkIn(fields, Column.VALUE);
        boolean ofValues = !startsLikeNumber(cell(fields, Column.TIME) + cell(fields, Column.DATE))
                && (!Units.within(value).isEmpty()
                        || (value.chars().anyMatch(Character::isLetter) && Numbers.isBlank(cell(fields, Column.ID))));
        if (!ofValues && !hasDegrees(fields)) {
            return false;
        }
        List<ColumnName> named = new ArrayList<>(layout.names());
        layout.positions().forEach((column, places) -> {
            ColumnName name = named.get(places.getFirst());
            String remark = (name.remark() + " " + remarkIn(fields, column)).strip();
            named.set(places.getFirst(), new ColumnName(name.text(), name.words(), remark));
        });
        layout = new Layout(named, layout.positions(), layout.others(), layout.filters());
        return true;
    }

    private boolean hasDegrees(List<String> fields) {
        return Stream.of(Column.LAT, Column.LON)
                .allMatch(axis -> DEGREES.matcher(remarkIn(fields, axis)).matches());
    }

    private String remarkIn(List<String> fields, Column column) {
        return BRACKETS.matcher(cell(fields, column)).replaceAll("").strip();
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
