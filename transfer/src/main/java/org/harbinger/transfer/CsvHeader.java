package org.harbinger.transfer;

import static org.harbinger.transfer.CsvShape.width;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file's first header, and its separator. They are found together: of the first records, split by each usual
 * separator, the header is the first that names the most required columns. It may be marked as a comment.
 *
 * @param required how many of the required columns it names
 */
record CsvHeader(char separator, long line, List<String> names, long required, boolean commented) {
    static final String SEPARATORS = ",;\t|";

    private static final int MAX_RECORDS_ABOVE = 200;

    static CsvHeader find(String head, WantedColumns wanted, Source.Dialect dialect) {
        List<CsvHeader> candidates = new ArrayList<>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            char separator = SEPARATORS.charAt(i);
            try {
                AtomicInteger above = new AtomicInteger();
                splitter(separator, dialect.hashStartsComment()).allowUnclosedQuote(true).ofCsvRecord(head).stream()
                        .filter(record -> record.getStartingLineNumber() > dialect.titleLines()
                                && !dialect.isOtherComment(record.getField(0)))
                        .takeWhile(record -> record.isComment() || above.getAndIncrement() < MAX_RECORDS_ABOVE)
                        .forEach(record -> candidates.add(of(record, separator, wanted)));
            } catch (CsvParseException e) {
                // Quotes look misplaced under the wrong separator. Under the right one, reading will report them.
            }
        }
        if (candidates.isEmpty()) {
            throw new BadFile(1, "a quote is misplaced, every line is skipped, or the file is neither CSV nor JSON");
        }
        return Collections.min(
                candidates,
                Comparator.comparingLong((CsvHeader header) -> -header.required)
                        .thenComparing(CsvHeader::commented)
                        .thenComparingInt(header -> header.isWhole(wanted) ? 0 : -width(header.names))
                        .thenComparingLong(CsvHeader::line)
                        .thenComparingInt(header -> -width(header.names)));
    }

    /** A record, taken for a header. A comment's quotes mean nothing. */
    static CsvHeader of(CsvRecord record, char separator, WantedColumns wanted) {
        List<String> names = record.isComment()
                ? cellsOf(
                        (record.getField(0).indexOf(separator) == 0 ? "#" : " ")
                                + record.getField(0).replace("\"", ""),
                        separator)
                : record.getFields();
        Set<Column> named = names.size() > 1 ? wanted.namedBy(names) : Set.of();
        return new CsvHeader(
                separator, record.getStartingLineNumber(), names, wanted.requiredAmong(named), record.isComment());
    }

    /** A comment's text, split as a row would be. */
    static List<String> cellsOf(String text, char separator) {
        try {
            return splitter(separator, false)
                    .allowUnclosedQuote(true)
                    .ofSingleCsvRecord(text)
                    .getFields();
        } catch (CsvParseException e) {
            return List.of(text);
        }
    }

    boolean isWhole(WantedColumns wanted) {
        return required == wanted.required().size();
    }

    static CsvReader.CsvReaderBuilder splitter(char separator, boolean hashStartsComment) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .commentStrategy(hashStartsComment ? CommentStrategy.READ : CommentStrategy.NONE)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(true);
    }
}
