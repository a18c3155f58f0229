package org.harbinger.field.trace;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads one recorded set: source.json, sensors.csv and readings.csv.gz. Times become local, so that weeks repeat. */
final class TraceReader {

    private static final int MOST_WEEKS = 520;

    /** A recording that misses a whole week by no more than this still counts the week. */
    private static final int SLACK_SECONDS = 2 * 3_600;

    private final Path set;
    private final ZoneId zone;
    private final int periodSeconds;
    private final long firstLocalSecond;
    private final long spanSeconds;
    private final Map<String, Trace.Builder> sensors = new LinkedHashMap<>();
    private final Object2LongOpenHashMap<String> lastTimes = new Object2LongOpenHashMap<>();

    private TraceReader(Path set) {
        this.set = set;
        Path file = existing("source.json");
        try {
            JsonNode source = JsonMapper.shared().readTree(file);
            zone = ZoneId.of(source.required("time_zone").asString());
            periodSeconds = source.required("native_resolution_s").asInt();
            firstLocalSecond = localSecond(source.required("first_time").asLong());
            spanSeconds = localSecond(source.required("last_time").asLong()) - firstLocalSecond;
        } catch (JacksonException e) {
            throw new IllegalArgumentException(file + ": " + e.getOriginalMessage(), e);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
        if (periodSeconds <= 0) {
            throw new IllegalArgumentException(file + ": native_resolution_s must be more than zero");
        }
        if (spanSeconds <= 0 || spanSeconds > (long) MOST_WEEKS * Trace.WEEK_SECONDS) {
            throw new IllegalArgumentException(file + ": last_time must follow first_time by at most ten years");
        }
    }

    /** The sensors of every set of this kind. */
    static List<Trace> read(Path folder, String kind) {
        Path sets = folder.resolve(kind);
        if (!Files.isDirectory(sets)) {
            throw new IllegalArgumentException("there are no traces for " + kind + ": " + sets + " is not a folder");
        }
        try (Stream<Path> entries = Files.list(sets)) {
            List<Trace> traces = entries.filter(Files::isDirectory)
                    .sorted()
                    .flatMap(set -> new TraceReader(set).traces().stream())
                    .toList();
            if (traces.isEmpty()) {
                throw new IllegalArgumentException(sets + " holds no set with readings");
            }
            return traces;
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot list " + sets + ": " + e, e);
        }
    }

    private List<Trace> traces() {
        forEachRow("sensors.csv", List.of("sensor", "lat", "lon", "capacity"), this::addSensor);
        forEachRow("readings.csv.gz", List.of("sensor", "time", "value"), this::addReading);
        int weeks = (int) ((spanSeconds + SLACK_SECONDS) / Trace.WEEK_SECONDS);
        if (weeks == 0) {
            sensors.values().forEach(sensor -> sensor.add((int) spanSeconds + periodSeconds, Double.NaN));
        }

        Trace.Cycle cycle = new Trace.Cycle(firstLocalSecond, Math.max(1, weeks), periodSeconds);
        return sensors.entrySet().stream()
                .filter(sensor -> lastTimes.containsKey(sensor.getKey()))
                .map(sensor -> sensor.getValue().build(cycle))
                .toList();
    }

    private void addSensor(CsvRecord row) {
        String name = row.getField(0);
        int capacity = row.getField(3).isEmpty() ? 0 : (int) number(row, 3, "capacity");
        Trace.Place place = row.getField(1).isEmpty() || row.getField(2).isEmpty()
                ? null
                : new Trace.Place(number(row, 1, "lat"), number(row, 2, "lon"));
        if (sensors.putIfAbsent(name, new Trace.Builder(name, capacity, place)) != null) {
            throw new IllegalArgumentException("sensor '" + name + "' is listed twice");
        }
    }

    private void addReading(CsvRecord row) {
        String name = row.getField(0);
        Trace.Builder sensor = sensors.get(name);
        if (sensor == null) {
            throw new IllegalArgumentException("sensor '" + name + "' is not in sensors.csv");
        }
        long time = (long) number(row, 1, "time");
        if (time < lastTimes.put(name, time)) {
            throw new IllegalArgumentException("the time of sensor '" + name + "' goes backwards");
        }
        long position = localSecond(time) - firstLocalSecond;
        if (position < -SLACK_SECONDS || position > spanSeconds + Trace.WEEK_SECONDS) {
            throw new IllegalArgumentException("time " + time + " is outside first_time to last_time of source.json");
        }
        sensor.add((int) position, row.getField(2).isEmpty() ? Double.NaN : number(row, 2, "value"));
    }

    private void forEachRow(String name, List<String> header, Consumer<CsvRecord> action) {
        Path file = existing(name);
        long line = 1;
        try (InputStream raw = Files.newInputStream(file);
                CsvReader<CsvRecord> csv = CsvReader.builder()
                        .detectBomHeader(true)
                        .ofCsvRecord(name.endsWith(".gz") ? new GZIPInputStream(raw, 1 << 16) : raw)) {
            Iterator<CsvRecord> rows = csv.iterator();
            if (!rows.hasNext() || !rows.next().getFields().equals(header)) {
                throw new IllegalArgumentException("the header must be " + String.join(",", header));
            }
            while (rows.hasNext()) {
                CsvRecord row = rows.next();
                line = row.getStartingLineNumber();
                action.accept(row);
            }
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new IllegalArgumentException(file + ", line " + line + ": " + e.getMessage(), e);
        } catch (IOException | UncheckedIOException | CsvParseException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new IllegalArgumentException("cannot read " + file + ": " + cause.getMessage(), e);
        }
    }

    private static double number(CsvRecord row, int column, String what) {
        String text = row.getField(column);
        try {
            double number = Double.parseDouble(text);
            if (Double.isFinite(number)) {
                return number;
            }
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(what + " '" + text + "' is not a number", e);
        }
        throw new IllegalArgumentException(what + " '" + text + "' is not finite");
    }

    private long localSecond(long unixSecond) {
        return unixSecond
                + zone.getRules().getOffset(Instant.ofEpochSecond(unixSecond)).getTotalSeconds();
    }

    private Path existing(String name) {
        Path file = set.resolve(name);
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException("the trace set " + set + " has no " + name);
        }
        return file;
    }
}
