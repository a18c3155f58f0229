package org.harbinger.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.node.ObjectNode;

/**
 * A backup: gzipped JSON Lines, with the {@link Head} first and then one sensor a line. Gzip's own checksum and
 * length show whether it is whole.
 */
final class BackupFile {
    static final int FORMAT = 1;

    /** The same but for its number, so that 0.4.0 and earlier, which would take the file for whole, refuse it. */
    private static final int FORMAT_LACKING_SENSORS = 2;

    private static final int BUFFER_BYTES = 1 << 16;
    /** A server gives a request a minute to arrive, and several share a link that may be slow. */
    private static final int BATCH_CHARS = 2_000_000;

    private static final String ORIGIN = "origin";
    private static final List<String> PARTS = List.of("settings", "kinds", "kind_models", "gateways", "keys");

    /** The first line: the catalog, with its origin as one more field. */
    record Head(Catalog catalog, Origin origin) {}

    /**
     * As in {@link RestoreBasis}. Older backups have none.
     *
     * @param backupMark by which its cluster can tell that it has gained no sensor since; null in a backup of 0.2.0
     * @param tokenHash that of the operator's token. Like the credentials, the generation and the ended hashes, it is null before 0.5.0.
     * @param endedHashes those of every key and token that had been revoked or replaced
     * @param moment null before 0.6.0
     * @param removedCaps the read caps that removed sensors had left, by id; null before cluster version 11
     */
    record Origin(
            String cluster,
            @Nullable List<String> kindsWithMaxAge,
            @Nullable String backupMark,
            @Nullable String credentials,
            @Nullable String generation,
            @Nullable String tokenHash,
            @Nullable List<String> endedHashes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Rescue rescue,

            @Nullable Moment moment,
            @Nullable Map<String, Integer> removedCaps) {
        static final Origin UNKNOWN = new Origin("", null, null, null, null, null, null, null, null, null);

        /** The copies have credentials of their own, and a mark of theirs would say nothing of the real cluster. */
        Origin ofRescue(@Nullable String foldersCredentials, Rescue facts, Moment stopped) {
            return new Origin(
                    cluster,
                    kindsWithMaxAge,
                    "0",
                    foldersCredentials,
                    generation,
                    tokenHash,
                    endedHashes,
                    facts,
                    stopped,
                    removedCaps);
        }

        /** The backup with this origin and that name, as a cluster lists those that it has loaded. */
        RestoreBasis.Loaded named(String name) {
            return new RestoreBasis.Loaded(
                    name,
                    cluster == null ? "" : cluster,
                    moment == null ? 0 : moment.epoch,
                    moment == null ? 0 : moment.lastTicket);
        }

        Map<String, Integer> removedCapsOrNone() {
            return removedCaps == null ? Map.of() : removedCaps;
        }

        boolean lacksSensors() {
            return rescue != null && rescue.lacksSensors();
        }

        /** What its cluster stated to clients. An older backup has only the id, which is 1 for a cluster that has none. */
        String generationOrFirst() {
            return generation != null ? generation : (cluster == null || cluster.isEmpty() ? "1" : cluster) + ".0";
        }

        List<String> endedOrNone() {
            return endedHashes == null ? List.of() : endedHashes;
        }

        /** Whether the backup is known to be of that very cluster. */
        boolean is(RestoreBasis basis) {
            return !basis.cluster().isEmpty() && basis.cluster().equals(cluster);
        }

        String markOrNone() {
            return backupMark == null ? "0" : backupMark;
        }
    }

    /** How far a cluster had come, as in {@link RestoreBasis}. */
    record Moment(long epoch, long lastTicket) {}

    /** As in {@link org.harbinger.index.rescue.Rescued}. Only a file that {@code rescue} wrote has it. */
    record Rescue(boolean lacksSensors, long seqFloor) {}

    /** Everything but the sensors. A kind model's id is its kind. */
    record Catalog(
            int format,
            Map<String, Number> settings,
            List<Kind> kinds,
            List<Model> kindModels,
            List<Gateway> gateways,
            List<Key> keys) {}

    /** A key, without its secret. {@code push} is the gateway that it pushes for. One that is {@code off} was unconfirmed after a recovery. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Key(
            String name,
            double queriesPerSecond,
            String secretHash,
            @Nullable String push,
            @Nullable Boolean feed,
            @Nullable Boolean off) {
        Key confirmed() {
            return new Key(name, queriesPerSecond, secretHash, push, feed, null);
        }

        boolean mayPush() {
            return push != null && !push.isEmpty();
        }
    }

    /** Some sensors, as JSON Lines. */
    record Lines(byte[] json, int count) {
        static Lines of(List<SensorState> sensors) {
            return new Lines(Json.lines(sensors), sensors.size());
        }

        /** The same sensors, with no model or reading for those of {@code kinds}. */
        Lines withoutValuesOf(Set<String> kinds) {
            return kinds.isEmpty()
                    ? this
                    : of(parse().stream()
                            .map(one -> kinds.contains(one.sensor().kind()) ? withoutValues(one) : one)
                            .toList());
        }

        private static SensorState withoutValues(SensorState one) {
            return new SensorState(
                    one.sensor(),
                    one.version(),
                    null,
                    one.readsLeft(),
                    one.budgetPending(),
                    one.misses(),
                    false,
                    one.answeredOutOfService(),
                    0,
                    null,
                    false,
                    one.liabilities(),
                    one.movedAt(),
                    one.smallMoves(),
                    null);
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

    /** As the other, for a backup of no known origin. */
    static long write(Path file, Catalog catalog, Iterator<Lines> pages) throws IOException {
        return write(file, new Head(catalog, Origin.UNKNOWN), pages, () -> {});
    }

    /** Creates {@code file}, as a {@link WholeFile}, and counts its sensors. {@code lastCheck} may still call that off. */
    static long write(Path file, Head head, Iterator<Lines> pages, Runnable lastCheck) throws IOException {
        return WholeFile.create(file, bytes -> {
            long sensors = 0;
            try (OutputStream out = new QuickGzip(bytes)) {
                ObjectNode first = Json.MAPPER.valueToTree(head.catalog);
                if (head.origin.lacksSensors()) {
                    first.put("format", FORMAT_LACKING_SENSORS);
                }
                out.write(Json.lines(List.of(first.set(ORIGIN, Json.MAPPER.valueToTree(head.origin)))));
                while (pages.hasNext()) {
                    Lines page = pages.next();
                    sensors += page.count;
                    out.write(page.json);
                }
            }
            lastCheck.run();
            return sensors;
        });
    }

    /** A name that follows from {@code file}'s bytes. */
    static String nameOf(Path file) throws IOException {
        requireFile(file);
        try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
            long bytes = in.transferTo(OutputStream.nullOutputStream());
            return bytes + "-" + Long.toHexString(in.getChecksum().getValue());
        }
    }

    private static void requireFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException("there is no file " + file);
        }
    }

    /** Only the first line, which says nothing of whether the rest is whole. */
    static Head headOf(Path file) throws IOException {
        return read(file, null);
    }

    /** Hands {@code file}'s sensors to any {@code batches}, and gives its first line. Damage may show only at the end. */
    static Head read(Path file, @Nullable Consumer<Lines> batches) throws IOException {
        requireFile(file);
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES), StandardCharsets.UTF_8))) {
            Head head = parseHead(file, lines.readLine());
            if (batches != null) {
                readSensors(lines, batches);
            }
            return head;
        } catch (ZipException | EOFException | JacksonException damaged) {
            throw new IOException(file + " is damaged, cut short or not a backup", damaged);
        }
    }

    private static Head parseHead(Path file, @Nullable String line) throws IOException {
        JsonNode head = Json.MAPPER.readTree(line == null ? "" : line);
        int format = head.path("format").asInt(0);
        if ((format != FORMAT && format != FORMAT_LACKING_SENSORS)
                || !PARTS.stream().allMatch(head::hasNonNull)) {
            throw new IOException(file + " is not a backup, or is from a later version of Harbinger");
        }
        if (Stream.concat(
                        PARTS.stream().map(head::path),
                        Stream.of("ended_hashes", "removed_caps").map(head.path(ORIGIN)::path))
                .flatMap(JsonNode::valueStream)
                .anyMatch(JsonNode::isNull)) {
            throw new IOException(file + " is damaged: a list in its first line holds a null");
        }
        JsonNode origin = ((ObjectNode) head).remove(ORIGIN);
        return new Head(
                Json.MAPPER.treeToValue(head, Catalog.class),
                origin == null || origin.isNull() ? Origin.UNKNOWN : Json.MAPPER.treeToValue(origin, Origin.class));
    }

    private static void readSensors(BufferedReader lines, Consumer<Lines> batches) throws IOException {
        StringBuilder batch = new StringBuilder();
        int count = 0;
        for (String line = lines.readLine(); line != null || count > 0; line = lines.readLine()) {
            if (line != null) {
                batch.append(line).append('\n');
                count++;
            }
            if (line == null || count == Operator.BATCH_ROWS || batch.length() >= BATCH_CHARS) {
                batches.accept(new Lines(batch.toString().getBytes(StandardCharsets.UTF_8), count));
                batch.setLength(0);
                count = 0;
            }
        }
    }
}
