package org.harbinger.wire;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.function.Function;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.RouteArea;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** A {@link DrawnArea} as the body of a search, in both directions: <code>{"intersects": GEOJSON, "buffer_m": 50}</code>. */
public final class SearchBody {
    /** Room for the most points, even with altitudes and with each number on an indented line. */
    public static final int MAX_BYTES = 4 << 20;

    /** The parser keeps thousands of names for good, so each must be short. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(2 * Json.MAX_DEPTH)
                    .maxNameLength(1_024)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private SearchBody() {}

    /** Reads a body, or refuses its first member that is unknown, missing or wrong. */
    public static DrawnArea parse(byte[] body) {
        return read(new ByteArrayInputStream(body), "body", in -> {
            Refusal.require(
                    in.hasToken(JsonToken.START_OBJECT), "body", "must be a JSON object: {\"intersects\": GEOJSON}");
            GeoJsonReader geometry = new GeoJsonReader(in);
            double bufferMeters = 0;
            for (String name = in.nextName(); name != null; name = in.nextName()) {
                JsonToken value = in.nextToken();
                switch (name) {
                    case DrawnArea.GEOMETRY -> geometry.readObject();
                    case DrawnArea.BUFFER -> {
                        Refusal.require(
                                value.isNumeric() || value == JsonToken.VALUE_NULL, name, "must be a number of metres");
                        bufferMeters = in.getValueAsDouble();
                    }
                    default ->
                        throw Refusal.invalid(
                                name, "is not a field here; send {\"intersects\": GEOJSON, \"buffer_m\": METRES}");
                }
            }
            return geometry.toArea(bufferMeters);
        });
    }

    /** Reads the GeoJSON alone, as a file has it. */
    public static DrawnArea parseGeoJson(InputStream geoJson, double bufferMeters) {
        return read(geoJson, DrawnArea.GEOMETRY, in -> {
            GeoJsonReader geometry = new GeoJsonReader(in);
            geometry.readObject();
            return geometry.toArea(bufferMeters);
        });
    }

    private static DrawnArea read(InputStream json, String name, Function<JsonParser, DrawnArea> reader) {
        try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), json)) {
            in.nextToken();
            DrawnArea area = reader.apply(in);
            Refusal.require(in.nextToken() == null, name, "holds more than one JSON value");
            return area;
        } catch (JacksonException e) {
            throw Refusal.invalid(name, "is not valid JSON: " + e.getOriginalMessage());
        }
    }

    /** The body that {@link #parse} turns back into {@code area}. It is empty for an area that goes in the address. */
    public static byte[] of(Area area) {
        return area.match(circle -> new byte[0], box -> new byte[0], everywhere -> new byte[0], SearchBody::write);
    }

    /** The body of any search: its shape, or its {@link SensorsBody}, or nothing. */
    public static byte[] of(Query query) {
        return query.sensors().isEmpty() ? of(query.area()) : SensorsBody.of(query.sensorsAsAsked());
    }

    private static byte[] write(DrawnArea area) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), body)) {
            out.writeStartObject().writeObjectPropertyStart(DrawnArea.GEOMETRY);
            area.matchDrawn(polygons -> write(out, polygons), route -> write(out, route))
                    .writeEndObject()
                    .writeNumberProperty(DrawnArea.BUFFER, area.bufferMeters())
                    .writeEndObject();
        }
        return body.toByteArray();
    }

    private static JsonGenerator write(JsonGenerator out, RouteArea route) {
        Refusal.require(
                route.equals(RouteArea.of(route.line(), route.bufferMeters())),
                DrawnArea.GEOMETRY,
                "must be a whole route; send a shorter line");
        return write(out.writeStringProperty("type", "LineString").writeName("coordinates"), route.line());
    }

    private static JsonGenerator write(JsonGenerator out, PolygonArea area) {
        out.writeStringProperty("type", "MultiPolygon").writeArrayPropertyStart("coordinates");
        for (PolygonArea.Polygon polygon : area.polygons()) {
            out.writeStartArray();
            polygon.rings().forEach(ring -> write(out, ring));
            out.writeEndArray();
        }
        return out.writeEndArray();
    }

    private static JsonGenerator write(JsonGenerator out, Positions positions) {
        double[] lonLats = positions.toLonLat();
        out.writeStartArray();
        for (int at = 0; at < lonLats.length; at += 2) {
            out.writeArray(lonLats, at, 2);
        }
        return out.writeEndArray();
    }
}
