package org.harbinger.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file to import.
 *
 * @param encoding applies unless the file starts with a byte-order mark
 * @param idPrefix goes before each id
 */
public record Source(Path file, Charset encoding, Choices choices, String idPrefix) {
    private static final int HEAD_CHARS = 1 << 16;

    /**
     * What the operator says about the file.
     *
     * @param columns names to use instead of the usual ones
     * @param where by column, the values of which a row must have one
     * @param ignored columns to treat as absent
     * @param allowPartial whether a file may be one page of several
     * @param expectedRows how many rows it must have, if that is known
     */
    public record Choices(
            Map<Column, String> columns,
            Map<String, Set<String>> where,
            List<String> ignored,
            boolean allowPartial,
            @Nullable Long expectedRows,
            Dialect dialect) {
        public static final Choices NONE = new Choices(Map.of(), Map.of(), List.of());

        public Choices(Map<Column, String> columns, Map<String, Set<String>> where, List<String> ignored) {
            this(columns, where, ignored, false, null, Dialect.USUAL);
        }
    }

    /**
     * How a CSV file departs from RFC 4180.
     *
     * @param comments what comment lines start with, or just {@code none}; empty if the operator has not said
     * @param titleLines how many lines at the top are neither header nor rows
     * @param allowRagged whether to take rows that seem not to line up with the header
     */
    public record Dialect(List<String> comments, int titleLines, boolean allowRagged) {
        public static final Dialect USUAL = new Dialect(List.of(), 0, false);

        boolean hashStartsComment() {
            return comments.isEmpty() || comments.contains("#");
        }

        /** Whether a line starts with one of the operator's marks. The CSV library finds an unquoted # itself. */
        boolean isOtherComment(String start) {
            return comments.stream()
                    .anyMatch(mark -> !mark.equals("none")
                            && !(mark.equals("#") && start.startsWith("#"))
                            && start.stripLeading().startsWith(mark));
        }
    }

    /**
     * How a file was read.
     *
     * @param used in words
     * @param others the names of the columns that held no field
     * @param openLine that of the {@link Row#open} row; 0 if there is none
     */
    record Contents(String used, List<String> others, Skipped skipped, Prose prose, long openLine) {
        void describe(ImportReport report) {
            if (!used.isEmpty()) {
                report.note("Columns: %s.", CellText.printable(used, 400));
            }
            skipped.describe(report);
        }

        /** For an import that took any row. */
        void describeEnd(ImportReport report) {
            if (openLine > 0) {
                report.note(
                        "The file ends in line %d with no line break. Check that its last cell is whole.", openLine);
            }
        }
    }

    private final class Meter implements Row.Sink {
        private final Text text;
        private final Consumer<Row> rows;
        private final Skipped skipped = new Skipped();
        private final Paging paging;
        private final Prose prose = new Prose();
        private long taken;
        private long openLine;

        Meter(Text text, Paging paging, Consumer<Row> rows) {
            this.paging = paging;
            this.text = text;
            this.rows = rows;
        }

        @Override
        public void accept(Row row) {
            text.endRow();
            taken++;
            openLine = row.open() ? row.line() : openLine;
            rows.accept(idPrefix.isEmpty() ? row : row.withIdPrefix(idPrefix));
        }

        @Override
        public void skip(Skipped.Why why, long line) {
            text.endRow();
            skipped.add(why, line);
        }

        @Override
        public void remark(long line, String remark) {
            prose.note(line, remark);
        }
    }

    /** Hands over each row in order, whatever the format. The file must have the {@code required} columns. */
    Contents read(List<Column> required, List<Column> optional, Consumer<Row> rows) throws IOException {
        WantedColumns wanted = new WantedColumns(required, optional, choices);
        try {
            String head = head();
            Meter meter = pass(wanted, head, new Paging(false), rows);
            if (choices.expectedRows != null || !choices.allowPartial) {
                Meter counted = meter.paging.isJoined() ? pass(wanted, head, new Paging(true), _ -> {}) : meter;
                if (choices.expectedRows != null) {
                    counted.paging.requireRows(choices.expectedRows);
                } else {
                    counted.paging.requireWhole(meter.prose);
                }
            }
            wanted.requireAll();
            if (meter.taken == 0) {
                throw meter.skipped.nothingLeft();
            }
            wanted.requireFiltersMet();
            return new Contents(wanted.describeUsed(), wanted.others(), meter.skipped, meter.prose, meter.openLine);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private Meter pass(WantedColumns wanted, String head, Paging paging, Consumer<Row> rows) throws IOException {
        try (Text text = Text.open(this)) {
            Meter meter = new Meter(text, paging, rows);
            if (JsonRows.startsLikeJson(head)) {
                JsonIds ids = new JsonIds(() -> hasProperId(wanted.required(), head));
                new JsonRows(wanted, meter, ids, paging).read(head, text, this);
            } else {
                new CsvRows(wanted, meter, paging, choices.dialect, head).read(text);
            }
            return meter;
        }
    }

    /** Whether any JSON record has an id in the place that its format prefers. It takes a pass of its own. */
    private boolean hasProperId(List<Column> required, String head) {
        WantedColumns wanted =
                new WantedColumns(required, List.of(), new Choices(choices.columns, Map.of(), choices.ignored));
        JsonIds ids = new JsonIds(() -> false);
        Paging paging = new Paging(false);
        try (Text text = Text.open(this)) {
            new JsonRows(wanted, new Meter(text, paging, _ -> {}), ids, paging).read(head, text, this);
            return ids.seenProper();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Roughly how long the text is. */
    long unpackedBytes() throws IOException {
        return Files.size(file) * (Text.isGzip(file) ? Text.USUAL_GZIP_RATIO : 1);
    }

    private String head() throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new BadFile(file + " is a folder or a pipe; give a file, which is checked whole before it is loaded");
        }
        try (Text text = Text.open(this)) {
            char[] chars = new char[HEAD_CHARS];
            String head = new String(chars, 0, IOUtils.read(text, chars));
            if (head.isBlank()) {
                throw new BadFile("the file is empty");
            }
            if (head.length() > 1 && (head.charAt(0) == 0 || head.charAt(1) == 0)) {
                throw new BadFile("the file holds zero bytes; if it is UTF-16, give --encoding UTF-16LE");
            }
            if (head.startsWith("```")) {
                throw new BadFile("the file starts with a Markdown fence; take out the lines that start with ```");
            }
            if (head.startsWith("ustar", 257)) {
                throw new BadFile("the file is a tar archive; unpack it");
            }
            return head;
        }
    }
}
