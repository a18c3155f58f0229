package org.harbinger.cli;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.harbinger.transfer.Column;
import org.harbinger.transfer.Source;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How to read a file of rows. */
public final class FileOptions {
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
                    "Where to find a field, as in lat=Y. The fields: id, kind, gateway, lat, lon, lat_hemisphere, lon_hemisphere, point, name, capacity, reads_per_hour, paused, out_of_service, reports, device, heartbeat_s, reach, reads_per_day, time, date, value, url.")
    Map<Column, String> columns = new EnumMap<>(Column.class);

    @Option(
            names = "--where",
            paramLabel = "NAME=VALUE",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Take only the rows that have this value in this column. Repeat it for more values or columns.")
    List<String> where = new ArrayList<>();

    @Option(
            names = "--ignore-column",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "Read the file as if it lacked this column.")
    List<String> ignored = new ArrayList<>();

    @Option(names = "--encoding", paramLabel = "NAME", description = "Of a file without a byte-order mark.")
    Charset encoding = StandardCharsets.UTF_8;

    // Loads one page of a larger download; the gain was not measured. Off, since the other pages would be missed in
    // silence. Turn it on to load pages one by one, or for a whole file that is taken for a page. See
    // journal/bugs/partial-download.md.
    @Option(names = "--allow-partial", description = "Take a file that says that it is one page of several.")
    boolean allowPartial;

    @Option(
            names = "--expect-rows",
            paramLabel = "N",
            description = "Refuse the file unless it has this many rows, whatever it says about its pages.")
    @Nullable
    Long expectedRows;

    @Option(
            names = "--comment",
            paramLabel = "PREFIX",
            showDefaultValue = Visibility.NEVER,
            description = "Skip the CSV lines that start with this, and no others. Repeat it for more, or give none.")
    List<String> comments = new ArrayList<>();

    @Option(
            names = "--skip-lines",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The first N lines of a CSV file are titles.")
    int titleLines;

    // Loads files whose writer leaves out blank cells at the end of a row. Off, since a row that lost a cell in the
    // middle would put a sensor in the wrong place. Turn it on once the reported rows prove to be right. See
    // journal/declared-imports.md.
    @Option(
            names = "--allow-ragged-rows",
            description = "Take CSV rows that seem not to line up with the header. Missing last cells are blank.")
    boolean allowRaggedRows;

    public Source source(Path file) {
        BadUsage.unless(!comments.contains(""), "--comment", "must be a prefix such as //, or none");
        if (idColumn != null) {
            columns.put(Column.ID, idColumn);
        }
        Map<String, Set<String>> values = new HashMap<>();
        for (String filter : where) {
            String[] parts = filter.split("=", 2);
            BadUsage.unless(parts.length == 2, "--where", "must be like parameter=pm25");
            values.computeIfAbsent(parts[0], _ -> new HashSet<>()).add(parts[1].strip());
        }
        Source.Dialect dialect = new Source.Dialect(comments, titleLines, allowRaggedRows);
        return new Source(
                file,
                encoding,
                new Source.Choices(columns, values, ignored, allowPartial, expectedRows, dialect),
                idPrefix);
    }
}
