package org.harbinger.transfer;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;

/** An operator's desk: one scratch file and a registry. */
final class Desk {
    static final long NOW_MILLIS = Instant.parse("2026-12-01T00:00:00Z").toEpochMilli();
    static final Progress QUIET = (_, _, _) -> {};

    final MemoryRegistry registry = new MemoryRegistry();
    final Map<Column, String> columns = new EnumMap<>(Column.class);
    final Map<String, Set<String>> where = new HashMap<>();
    final List<String> ignored = new ArrayList<>();
    boolean allowPartial;

    @Nullable
    Long expectedRows;

    Source.Dialect dialect = Source.Dialect.USUAL;
    String idPrefix = "";
    Charset encoding = StandardCharsets.UTF_8;
    SensorImport.Options options =
            new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false);
    HistoryImport.Options historyOptions =
            new HistoryImport.Options(new Times(null, null, NOW_MILLIS), null, false, false);
    StringWriter refused = new StringWriter();

    private final Path file;

    Desk(Path folder) {
        file = folder.resolve("input");
    }

    ImportReport load(String text) throws IOException {
        return load(text.getBytes(StandardCharsets.UTF_8));
    }

    ImportReport load(byte[] bytes) throws IOException {
        ImportReport report = newReport();
        new SensorImport(registry, options, report, QUIET).run(source(bytes));
        return report;
    }

    ImportReport loadHistory(String text) throws IOException {
        return loadHistory(text.getBytes(StandardCharsets.UTF_8));
    }

    ImportReport loadHistory(byte[] bytes) throws IOException {
        ImportReport report = newReport();
        new HistoryImport(registry, historyOptions, report, QUIET).run(source(bytes));
        return report;
    }

    String export(Export.Format format) throws IOException {
        StringWriter out = new StringWriter();
        new Export(format, out).run(registry, _ -> true, QUIET);
        return out.toString();
    }

    void register(Sensor... sensors) {
        registry.putSensors(List.of(sensors), false);
    }

    Sensor sensor(String id) {
        return Objects.requireNonNull(registry.sensors.get(id), id);
    }

    ImportReport newReport() {
        refused = new StringWriter();
        return new ImportReport(refused);
    }

    Source source(byte[] bytes) throws IOException {
        return new Source(
                Files.write(file, bytes),
                encoding,
                new Source.Choices(columns, where, ignored, allowPartial, expectedRows, dialect),
                idPrefix);
    }
}
