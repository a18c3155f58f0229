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
import org.jspecify.annotations.Nullable;

/** Reads delimited text. Files that were joined have more headers than the first, and each rules the rows below it. */
final class CsvRows {
    /** In the US Geological Survey's RDB files, the record under a header has each column's width and type. */
    private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sdn]");

    /** How other programs mark a comment. An apostrophe before the mark keeps the text. */
    private static final Pattern OTHER_COMMENT = Pattern.compile("\\s*+(//|/\\*|;|(%++|#)\\s|--++\\s*+[^\\s-])");

    private static final Pattern GUARDED_COMMENT = Pattern.compile("'++(//|/\\*|;|(%++|#)\\s)");

    /** Under any separator: a point, two coordinates, or a name and two numbers or a time. */
    private static final Pattern LIKE_ROW = Pattern.compile(
            "(?i)point\\s*+\\(\\s*+-?\\d|^[^:]*\\d\\.\\d{3,}+\\D{1,5}\\d++\\.\\d{3}"
                    + "|(?:[,;\\t|][ \"]*+-?\\d++(?:\\.\\d++|-\\d\\d-\\d\\d[ T]\\d[\\d:.+Z-]++)?[ \"°NSEW]*+){2}(?![^,;\\t|])");

    private static final Pattern DEGREES =
            Pattern.compile("(?i)[°º].*|deg.*|decimal.*|rad.*|[NSEW]|north|south|east|west");

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private final Paging paging;
    private final Source.Dialect dialect;
    private final CsvHeader first;

    /** Rows wait here until the shape is known, and the latest until it is known not to be the file's last. */
    private final ArrayDeque<CsvRecord> waiting = new ArrayDeque<>();

    private @Nullable CsvShape shape;
    private List<String> names = List.of();
    private Layout layout = Layout.NONE;
    private boolean underHeader;

    /** The first line under the latest header that may be another, with unknown names. 0 if there is none. */
    private long lineOfWords;

    /** An export's first cell is an id, whatever it starts with, unless that is an unquoted #. */
    private boolean exported;

    CsvRows(WantedColumns wanted, Row.Sink rows, Paging paging, Source.Dialect dialect, String head) {
        this.dialect = dialect;
        this.paging = paging;
        this.wanted = wanted;
        this.rows = rows;
        this.first = CsvHeader.find(head, wanted, dialect);
    }

    void read(Text text) {
        use(first.names(), "");
        long line = 0;
        try {
            for (CsvRecord record : CsvHeader.splitter(first.separator(), dialect.hashStartsComment())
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
        handOver(0, !text.endsCell() && !waiting.isEmpty() && waiting.getLast().getStartingLineNumber() == line);
    }

    private void sort(long line, CsvRecord record) {
        List<String> fields = record.getFields();
        requireNoRowsInside(line, record);
        if (line <= dialect.titleLines()) {
            skipProse(Skipped.Why.TITLE, line, fields);
        } else if (isComment(record)) {
            takeComment(line, record);
        } else if (line < first.line()) {
            takeAboveHeader(line, fields);
        } else if (fields.equals(names) || (!hasNumbers(fields) && namesColumns(fields))) {
            useAnother(fields, line);
        } else if (underHeader
                && (fields.stream().allMatch(RDB_FORMAT.asMatchPredicate().or(Numbers::isBlank))
                        || takeUnits(fields))) {
            rows.skip(Skipped.Why.LEGEND, line);
        } else if (lineOfWords > 0) {
            refuse(
                    line,
                    fields,
                    "is below a line of words, which may be another header; name that line's columns as the first"
                            + " header does, or give --allow-ragged-rows if it is no header");
        } else if (!underHeader && !dialect.allowRagged() && !hasNumbers(fields) && isOnlyWords(fields)) {
            lineOfWords = line;
            refuse(line, fields, "has words where numbers belong");
        } else {
            if (width(fields) == 1) {
                rows.remark(line, fields.getFirst());
            }
            underHeader = false;
            waiting.add(record);
            if (shape != null || waiting.size() == CsvShape.OPENING_ROWS) {
                handOver(1, false);
            }
        }
    }

    private void takeComment(long line, CsvRecord record) {
        String text = record.isComment() ? "#" + record.getField(0) : joined(record.getFields());
        List<String> cells = record.isComment() ? CsvHeader.cellsOf(text, first.separator()) : record.getFields();
        CsvHeader marked = CsvHeader.of(record, first.separator(), wanted);
        boolean below = line > first.line();
        boolean likeHeader = below && record.isComment() && marked.isWhole(wanted);
        boolean undeclared = below && dialect.comments().isEmpty();
        if (likeHeader && first.commented()) {
            useAnother(marked.names(), line);
        } else if (likeHeader && undeclared && !underHeader && isReordered(marked.names())) {
            throw new BadFile(
                    line,
                    "the comment may be the header of the rows below; take off its # if so, or else give --comment '#'");
        } else if (undeclared && mayBeRow(cells)) {
            refuse(
                    line,
                    cells,
                    "starts with #, and may be a comment or a row; give --comment '#' to skip such lines, or"
                            + " --comment none to take them");
        } else if (below && underHeader && hasDegrees(uncommented(cells)) && takeUnits(uncommented(cells))) {
            rows.skip(Skipped.Why.LEGEND, line);
        } else {
            skipProse(Skipped.Why.COMMENT, line, record.getFields());
        }
    }

    private void skipProse(Skipped.Why why, long line, List<String> fields) {
        rows.skip(why, line);
        rows.remark(line, joined(fields));
    }

    /** "#7" may be an id and "#1 Mill St" a name, but no number starts so. "# " and "##" always start a comment. */
    private boolean mayBeRow(List<String> cells) {
        String start = cells.getFirst().substring(cells.getFirst().indexOf('#') + 1);
        // One refused row would keep a gateway from starting, while a device that it skips is reported as unknown.
        return !isDeviceList()
                && !start.startsWith("#")
                && start.equals(start.stripLeading())
                && cells.size() >= width(names)
                && width(cells) <= names.size()
                && hasNumbers(cells);
    }

    private boolean isDeviceList() {
        return wanted.required().contains(Column.URL);
    }

    private static List<String> uncommented(List<String> cells) {
        List<String> bare = new ArrayList<>(cells);
        bare.set(0, cells.getFirst().substring(cells.getFirst().indexOf('#') + 1));
        return bare;
    }

    private void refuse(long line, List<String> fields, String cause) {
        paging.noteRecord(() -> joined(fields));
        rows.accept(new Row(
                line,
                Map.of(Column.ID, CellText.unguard(cell(fields, Column.ID))),
                false,
                Refusal.invalid("row", cause)));
    }

    private boolean isReordered(List<String> header) {
        return header.size() == names.size()
                && !IntStream.range(0, names.size())
                        .allMatch(i -> wanted.namedBy(header.subList(i, i + 1))
                                .equals(wanted.namedBy(names.subList(i, i + 1))));
    }

    /** Two stray quotes make one cell of all the rows between them. */
    private void requireNoRowsInside(long line, CsvRecord record) {
        if (!spansLines(record)) {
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

    private static boolean spansLines(CsvRecord record) {
        for (int i = 0; i < record.getFieldCount(); i++) {
            if (record.getField(i).indexOf('\n') >= 0 || record.getField(i).indexOf('\r') >= 0) {
                return true;
            }
        }
        return false;
    }

    private String joined(List<String> fields) {
        return String.join(String.valueOf(first.separator()), fields);
    }

    /** Unless the operator names the marks, an indented # counts, and so does a lone cell that a spreadsheet has quoted. */
    private boolean isComment(CsvRecord record) {
        String start = record.getField(0);
        if (record.isComment() || !dialect.comments().isEmpty()) {
            return record.isComment() || dialect.isOtherComment(start.isEmpty() ? joined(record.getFields()) : start);
        }
        int hash = start.indexOf('#');
        return hash == 0
                ? width(record.getFields()) == 1
                : hash > 0
                        && !exported
                        && CellText.unguard(start.substring(0, hash).replace("\uFEFF", ""))
                                .isEmpty();
    }

    /** A title is skipped. What may be data is refused, since nothing says which columns it has. */
    private void takeAboveHeader(long line, List<String> fields) {
        boolean fits = width(fields) == width(names)
                && hasNumbers(fields)
                && (isDeviceList()
                        || Stream.of(Column.LAT, Column.VALUE)
                                .anyMatch(column -> Numbers.isPlain(cell(fields, column))));
        if (fits || LIKE_ROW.matcher(joined(fields)).find()) {
            refuse(
                    line,
                    List.of(),
                    "is above the header on line " + first.line() + "; give it a header that names its columns, or"
                            + " give --skip-lines " + (first.line() - 1) + " if it is a title");
        } else {
            skipProse(Skipped.Why.TITLE, line, fields);
        }
    }

    /** {@code unended} is for the last row of a file that has no last line break. */
    private void handOver(int kept, boolean unended) {
        if (shape == null) {
            shape = new CsvShape(
                    names, layout, waiting.stream().map(CsvRecord::getFields).toList(), dialect.allowRagged());
        }
        while (waiting.size() > kept) {
            CsvRecord record = waiting.remove();
            List<String> fields = record.getFields();
            Refusal ragged = unended && fields.getLast().endsWith("\0")
                    ? Refusal.invalid("row", "ends in zero bytes, so the file is cut short; fetch it again")
                    : shape.flawOf(fields);
            take(record.getStartingLineNumber(), fields, unended, ragged);
        }
    }

    private void take(long line, List<String> fields, boolean unended, @Nullable Refusal ragged) {
        Layout.Cells record = (position, _) -> position < fields.size() ? textAt(fields, position) : "";
        // In a ragged row, the filter may be looking at the wrong cell.
        if (ragged == null && !wanted.selects(layout, record)) {
            paging.noteRecord(() -> joined(fields));
            rows.skip(Skipped.Why.FILTER, line);
            return;
        }
        Refusal flaw = ragged != null ? ragged : flawOfId(cell(fields, Column.ID));
        String start = fields.getFirst();
        if (flaw == null
                && dialect.comments().isEmpty()
                && OTHER_COMMENT.matcher(start).lookingAt()
                && !(exported && isAsExported(start))) {
            flaw = Refusal.invalid(
                    "row",
                    "seems to be commented out; if so, give its mark, as in --comment //, or else give --comment none");
        }
        Map<Column, String> cells = new EnumMap<>(Column.class);
        if (flaw == null) {
            layout.readWanted(line, record, cells);
        } else {
            cells.put(Column.ID, CellText.unguard(cell(fields, Column.ID)));
        }
        boolean open = unended && flaw == null && fields.size() == width(names);
        Row row = new Row(line, cells, layout, layout.readOthers(record), first.separator() == ';', open, flaw);
        if (flaw == null) {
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
        handOver(0, false);
        use(header, "line " + line + " is another header, in which ");
    }

    private void use(List<String> header, String where) {
        names = header;
        shape = null;
        layout = wanted.locate(
                header.stream().map(name -> name.replace("\uFEFF", "").strip()).toList(), Map.of(), false);
        wanted.requireAll(layout, where);
        underHeader = true;
        lineOfWords = 0;
        exported = Column.isExported(layout.positions().keySet())
                && layout.positions().getOrDefault(Column.ID, List.of()).contains(0);
    }

    /** A quick test that nearly every row passes, and no header: the required cells but the id look like data. */
    private boolean hasNumbers(List<String> fields) {
        for (Column column : wanted.required()) {
            String cell = cell(fields, layout.positions().containsKey(column) ? column : column.standIn());
            if (column != Column.ID && !startsLikeNumber(cell) && !isPoint(cell) && !cell.contains("://")) {
                return false;
            }
        }
        return true;
    }

    /** A row may hold a word such as "sensor", so it takes the names of two columns to make a header. */
    private boolean namesColumns(List<String> fields) {
        return wanted.namedBy(fields.stream().filter(field -> !isPoint(field)).toList())
                        .size()
                >= 2;
    }

    /** Whether a line could be a header whose names are unknown: it has a different word in every column. */
    private boolean isOnlyWords(List<String> fields) {
        List<String> words = fields.subList(0, width(fields));
        return Stream.of(Column.URL, Column.POINT).noneMatch(layout.positions()::containsKey)
                && words.size() >= width(names)
                && Set.copyOf(words).size() == words.size()
                && words.stream()
                        .allMatch(word -> !Numbers.isBlank(word)
                                && Character.isLetter(word.strip().charAt(0))
                                && !Numbers.isPlaceholder(word))
                && (wanted.namedBy(words).size() == 1
                        || words.stream().flatMapToInt(String::chars).noneMatch(Character::isDigit));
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
        layout = new Layout(named, layout.positions(), layout.others(), layout.secondPlace(), layout.filters());
        return true;
    }

    private boolean hasDegrees(List<String> fields) {
        return Stream.of(Column.LAT, Column.LON)
                .allMatch(axis -> DEGREES.matcher(remarkIn(fields, axis)).matches());
    }

    private String remarkIn(List<String> fields, Column column) {
        return cell(fields, column).replaceAll("[\\[\\]()]", "").strip();
    }

    private static boolean isPoint(String cell) {
        return cell.indexOf('(') > 0 && cell.stripLeading().regionMatches(true, 0, "point", 0, "point".length());
    }

    private static boolean startsLikeNumber(String cell) {
        String text = cell.stripLeading();
        return !text.isEmpty() && (Character.isDigit(text.charAt(0)) || "-+−".indexOf(text.charAt(0)) >= 0);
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
