package org.harbinger.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/**
 * A file to import.
 *
 * @param encoding applies unless the file starts with a byte-order mark
 * @param columns the operator's own names for columns
 * @param idPrefix goes before each id
 */
public record Source(Path file, Charset encoding, Map<Column, String> columns, String idPrefix) {
    private static final int HEAD_CHARS = 1 << 16;

    /** Who chose a file's ids. */
    enum Ids {
        OPERATORS_OWN,
        /** A GBFS publisher, so another feed may have the same ones. */
        UNIQUE_IN_ONE_FEED
    }

    /** Hands over each row in order, whatever the format. The file must have the {@code required} columns. */
    Ids read(List<Column> required, List<Column> optional, Consumer<Row> rows) throws IOException {
        WantedColumns layout = new WantedColumns(required, optional, columns);
        try {
            String head = head();
            try (Text text = Text.open(this)) {
                Consumer<Row> metered = row -> {
                    text.endRow();
                    rows.accept(idPrefix.isEmpty() ? row : row.withIdPrefix(idPrefix));
                };
                if (JsonRows.startsLikeJson(head)) {
                    return new JsonRows(layout, metered).read(head, text);
                }
                new CsvRows(layout, metered).read(head, text);
                return Ids.OPERATORS_OWN;
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private String head() throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new BadFile(file + " is a folder or a pipe; give a file, which is checked whole before it is loaded");
        }
        try (var bytes = Files.newInputStream(file)) {
            String magic = new String(bytes.readNBytes(3), StandardCharsets.ISO_8859_1);
            if (Stream.of("PK\3", "\37\213", "\320\317\21").anyMatch(magic::startsWith)) {
                throw new BadFile("the file is a workbook or an archive; unpack it, or save it as CSV");
            }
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
            return head;
        }
    }
}
