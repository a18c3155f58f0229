package org.harbinger.transfer;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.harbinger.api.Sensor;
import org.harbinger.api.WireNames;
import org.harbinger.wire.Json;
import org.harbinger.wire.SensorState;
import tools.jackson.databind.node.ObjectNode;

/** Writes the registry in a form that imports back unchanged. */
public final class Export {
    /** The forms of an export. */
    public enum Format {
        CSV,
        JSONL,
        GEOJSON,
        GBFS
    }

    private final Format format;
    private final Writer out;

    /** Some sensors as the file has them, each after a comma if it is a list. */
    private record Written(String text, int sensors) {}

    /** The caller closes {@code out}, which must encode as UTF-8. */
    public Export(Format format, Writer out) {
        this.format = format;
        this.out = out;
    }

    /** Writes the {@code wanted} sensors, and says how many there were. */
    public long run(ClusterRegistry registry, Predicate<Sensor> wanted, Progress progress) throws IOException {
        Pages<Written> pages = new Pages<>(
                registry::list,
                page -> write(
                        page.stream().map(SensorState::sensor).filter(wanted).toList()));
        long written = 0;
        out.write(opening());
        while (pages.hasNext()) {
            Written page = pages.next();
            boolean opensList = written == 0 && page.sensors > 0 && (format == Format.GEOJSON || format == Format.GBFS);
            out.write(opensList ? page.text.substring(1) : page.text);
            written += page.sensors;
            progress.at("Exporting", written, 0);
        }
        out.write(
                switch (format) {
                    case CSV, JSONL -> "";
                    case GEOJSON -> "\n]}\n";
                    case GBFS -> "\n]}}\n";
                });
        return written;
    }

    private String opening() {
        return switch (format) {
            // Without the byte-order mark, Excel takes UTF-8 for a Windows code page.
            case CSV ->
                "\uFEFFid,kind,gateway,lat,lon,name,capacity,reads_per_hour,paused,out_of_service,reports,attributes,device,heartbeat_s,reach,reads_per_day\r\n";
            case JSONL -> "";
            case GEOJSON -> "{\"type\":\"FeatureCollection\",\"features\":[";
            case GBFS ->
                "{\"last_updated\":" + Instant.now().getEpochSecond()
                        + ",\"ttl\":0,\"version\":\"2.3\",\"data\":{\"stations\":[";
        };
    }

    private Written write(List<Sensor> sensors) {
        StringWriter text = new StringWriter();
        CsvWriter csv = CsvWriter.builder().bufferSize(0).build(text);
        for (Sensor sensor : sensors) {
            switch (format) {
                case CSV -> csv.writeRecord(cells(sensor));
                case JSONL ->
                    text.append(Json.WRITES.writeValueAsString(sensor)).append('\n');
                case GEOJSON -> text.append(",\n").append(Json.MAPPER.writeValueAsString(feature(sensor)));
                case GBFS -> text.append(",\n").append(Json.MAPPER.writeValueAsString(Gbfs.station(sensor)));
            }
        }
        return new Written(text.toString(), sensors.size());
    }

    private static List<String> cells(Sensor sensor) {
        return List.of(
                CellText.guard(sensor.id()),
                CellText.guard(sensor.kind()),
                CellText.guard(sensor.gateway()),
                Double.toString(sensor.lat()),
                Double.toString(sensor.lon()),
                CellText.guard(sensor.name()),
                Integer.toString(sensor.capacity()),
                Integer.toString(sensor.readsPerHour()),
                Boolean.toString(sensor.paused()),
                Boolean.toString(sensor.outOfService()),
                Boolean.toString(sensor.reports()),
                sensor.attributes().isEmpty()
                        ? ""
                        : CellText.guard(Json.MAPPER.writeValueAsString(sensor.attributes())),
                CellText.guard(sensor.device()),
                Integer.toString(sensor.heartbeatSeconds()),
                WireNames.of(sensor.reach()),
                Integer.toString(sensor.readsPerDay()));
    }

    private static ObjectNode feature(Sensor sensor) {
        ObjectNode feature =
                Json.MAPPER.createObjectNode().put("type", "Feature").put("id", sensor.id());
        feature.putObject("geometry")
                .put("type", "Point")
                .putArray("coordinates")
                .add(sensor.lon())
                .add(sensor.lat());
        ObjectNode properties = Json.WRITES.valueToTree(sensor);
        return feature.set("properties", properties.remove(List.of("lat", "lon")));
    }
}
