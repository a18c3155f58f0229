package org.harbinger.cli;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.harbinger.transfer.Column;
import org.harbinger.transfer.Source;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How to read a file of rows. */
final class FileOptions {
    @Option(names = "--id-column", paramLabel = "NAME", description = "The column or property that holds the id.")
    @Nullable
    String idColumn;

    @Option(
            names = "--id-prefix",
            paramLabel = "TEXT",
            showDefaultValue = Visibility.NEVER,
            description = "Goes before each id, to keep apart files whose ids overlap.")
    String idPrefix = "";

    @Option(
            names = "--column",
            paramLabel = "FIELD=NAME",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Where to find a field, as in lat=Y. The fields: id, kind, gateway, lat, lon, name, capacity, reads_per_hour, paused, time, value, url.")
    Map<Column, String> columns = new EnumMap<>(Column.class);

    @Option(names = "--encoding", paramLabel = "NAME", description = "Of a file without a byte-order mark.")
    Charset encoding = StandardCharsets.UTF_8;

    Source source(Path file) {
        if (idColumn != null) {
            columns.put(Column.ID, idColumn);
        }
        return new Source(file, encoding, columns, idPrefix);
    }
}
