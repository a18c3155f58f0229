package org.harbinger.cli;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/**
 * A backup: gzipped JSON Lines, with the {@link Catalog} first and then one sensor a line. Gzip's own checksum and
 * length show whether it is whole.
 */
final class BackupFile {
    static final int FORMAT = 1;

    private static final int BUFFER_BYTES = 1 << 16;

    /** Everything but the sensors. A kind model's id is its kind. */
    record Catalog(
            int format,
            Map<String, Number> settings,
            List<Kind> kinds,
            List<Model> kindModels,
            List<Gateway> gateways,
            List<Key> keys) {}

    /** An app's key, without its secret. */
    record Key(String name, double queriesPerSecond, String secretHash) {}

    /** Some sensors, as JSON Lines. */
    record Lines(byte[] json, int count) {
        static Lines of(List<SensorState> sensors) {
            return new Lines(Json.lines(sensors), sensors.size());
        }

        List<SensorState> parse() {
            try (MappingIterator<SensorState> sensors =
                    Json.MAPPER.readerFor(SensorState.class).readValues(json)) {
                return sensors.readAll();
            }
        }
    }

    /** Models hardly compress, so the usual level takes far longer for little. */
    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    private BackupFile() {}

    /** Creates {@code file}, for its owner only, and counts its sensors. It appears only once it is whole and on disk. */
    static long write(Path file, Catalog catalog, Iterator<Lines> pages) throws IOException {
        if (Files.exists(file)) {
            throw new IOException(file + " exists, and a backup never replaces a file");
        }
        Path folder = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        Path draft = Files.createTempFile(folder, ".backup", null);
        long sensors = 0;
        try {
            try (OutputStream out = new QuickGzip(Files.newOutputStream(draft))) {
                out.write(Json.lines(List.of(catalog)));
                while (pages.hasNext()) {
                    Lines page = pages.next();
                    sensors += page.count;
                    out.write(page.json);
                }
            }
            try (FileChannel written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                written.force(true);
            }
            Files.move(draft, file);
            return sensors;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Hands {@code file}'s sensors to {@code batches}, and gives its catalog. Damage may show only at the end. */
    static Catalog read(Path file, Consumer<Lines> batches) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException("there is no file " + file);
        }
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES), StandardCharsets.UTF_8))) {
            String first = lines.readLine();
            JsonNode head = Json.MAPPER.readTree(first == null ? "" : first);
            if (head.path("format").asInt(0) != FORMAT) {
                throw new IOException(file + " is not a backup, or is from a later version of Harbinger");
            }
            StringBuilder batch = new StringBuilder();
            int count = 0;
            for (String line = lines.readLine(); line != null || count > 0; line = lines.readLine()) {
                if (line != null) {
                    batch.append(line).append('\n');
                    count++;
                }
                if (line == null || count == Operator.BATCH_ROWS) {
                    batches.accept(new Lines(batch.toString().getBytes(StandardCharsets.UTF_8), count));
                    batch.setLength(0);
                    count = 0;
                }
            }
            return Json.MAPPER.treeToValue(head, Catalog.class);
        } catch (ZipException | EOFException | JacksonException damaged) {
            throw new IOException(file + " is damaged, cut short or not a backup", damaged);
        }
    }
}
