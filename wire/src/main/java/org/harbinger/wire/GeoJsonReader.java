package org.harbinger.wire;

import static org.harbinger.api.DrawnArea.GEOMETRY;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Refusal;
import org.harbinger.api.RouteArea;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Gathers the polygons, or the one line, of a GeoJSON geometry, feature or collection. It drops altitudes and properties. It
 * reads a stream of tokens, so it stops at the first point beyond the limit.
 */
final class GeoJsonReader {
    /** WGS 84, and the European and North American systems that are within two metres of it. */
    private static final Pattern IN_DEGREES = Pattern.compile("(CRS:?84h?|\\b(4326|4979|4258|4269))$");

    private static final String EMPTY_LIST = "has an empty list of coordinates";
    private static final String SHAPES = "a GeoJSON Polygon, MultiPolygon or LineString";

    /** An array in {@code coordinates}, whose type may come after it. It is either a position or a list of arrays. */
    private record Nested(Area.@Nullable Point position, List<Nested> items) {}

    private static final Nested EMPTY = new Nested(null, List.of());

    private final JsonParser in;
    private final List<PolygonArea.Polygon> polygons = new ArrayList<>();
    private final List<List<Area.Point>> lines = new ArrayList<>();
    private int points;

    GeoJsonReader(JsonParser in) {
        this.in = in;
    }

    /** Reads the object at the parser's token. */
    void readObject() {
        Refusal.require(in.hasToken(JsonToken.START_OBJECT), GEOMETRY, "must be " + SHAPES);
        String type = "";
        Nested coordinates = null;
        for (String name = in.nextName(); name != null; name = in.nextName()) {
            if (in.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (name) {
                case "type" -> type = in.skipChildren().getValueAsString("");
                case "coordinates" -> coordinates = readCoordinates(0);
                case "geometry" -> readObject();
                case "features", "geometries" -> readObjects(name);
                case "crs" -> requireDegrees();
                default -> in.skipChildren();
            }
        }
        if (coordinates != null) {
            add(type, coordinates);
        } else if (type.endsWith("Polygon") || type.endsWith("LineString")) {
            throw Refusal.invalid(GEOMETRY, "has a geometry with no coordinates");
        }
    }

    private void readObjects(String name) {
        Refusal.require(in.hasToken(JsonToken.START_ARRAY), GEOMETRY, "needs a list of " + name);
        while (in.nextToken() != JsonToken.END_ARRAY) {
            readObject();
        }
    }

    /** GeoJSON has had no {@code crs} since 2016, but GDAL and QGIS still write one. */
    private void requireDegrees() {
        for (int depth = in.currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
            JsonToken token = in.nextToken();
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (token == JsonToken.VALUE_STRING
                    && "name".equals(in.currentName())
                    && !IN_DEGREES.matcher(in.getString()).find()) {
                throw Refusal.invalid(GEOMETRY, "has the crs " + in.getString() + "; save it in EPSG:4326 (WGS 84)");
            }
        }
    }

    /** A geometry may be empty, which RFC 7946 (3.1) lets a reader take for none. GDAL also writes empty parts of one. */
    private Nested readCoordinates(int depth) {
        Refusal.require(in.hasToken(JsonToken.START_ARRAY), GEOMETRY, "has coordinates that are not lists of numbers");
        if (in.nextToken().isNumeric()) {
            return new Nested(readPosition(), List.of());
        }
        if (in.hasToken(JsonToken.END_ARRAY)) {
            Refusal.require(depth <= 1, GEOMETRY, EMPTY_LIST);
            points += depth; // An empty part takes room in its list.
            DrawnArea.requireFewPoints(points);
            return EMPTY;
        }
        List<Nested> items = new ArrayList<>();
        do {
            items.add(readCoordinates(depth + 1));
        } while (in.nextToken() != JsonToken.END_ARRAY);
        return new Nested(null, items);
    }

    private Area.Point readPosition() {
        DrawnArea.requireFewPoints(++points);
        double lon = in.getDoubleValue();
        Refusal.require(in.nextToken().isNumeric(), GEOMETRY, "has a position with no latitude");
        double lat = in.getDoubleValue();
        while (in.nextToken() != JsonToken.END_ARRAY) {
            in.skipChildren();
        }
        return new Area.Point(lat, lon);
    }

    private void add(String type, Nested coordinates) {
        if (coordinates.equals(EMPTY)) {
            return;
        }
        List<Nested> parts =
                coordinates.items.stream().filter(part -> !part.equals(EMPTY)).toList();
        Refusal.require(type.startsWith("Multi") || parts.size() == coordinates.items.size(), GEOMETRY, EMPTY_LIST);
        addFilled(type, new Nested(coordinates.position, parts));
    }

    private void addFilled(String type, Nested coordinates) {
        switch (type) {
            case "Polygon" -> addPolygon(coordinates);
            case "MultiPolygon" -> itemsOf(coordinates).forEach(this::addPolygon);
            case "LineString" -> lines.add(positionsOf(coordinates));
            case "MultiLineString" -> itemsOf(coordinates).forEach(line -> lines.add(positionsOf(line)));
            case "Point", "MultiPoint" ->
                throw Refusal.invalid(
                        GEOMETRY, "has a " + type + ", and takes " + SHAPES + "; for a circle use lat, lon and radius");
            default -> throw Refusal.invalid(GEOMETRY, "has the type '" + type + "', and takes " + SHAPES);
        }
    }

    private void addPolygon(Nested rings) {
        polygons.add(new PolygonArea.Polygon(itemsOf(rings).stream()
                .map(ring -> Positions.of(positionsOf(ring)))
                .toList()));
    }

    private static List<Nested> itemsOf(Nested list) {
        if (list.position != null) {
            throw wronglyNested();
        }
        return list.items;
    }

    private static List<Area.Point> positionsOf(Nested list) {
        List<Area.Point> positions = new ArrayList<>(list.items.size());
        for (Nested item : itemsOf(list)) {
            if (item.position == null) {
                throw wronglyNested();
            }
            positions.add(item.position);
        }
        return positions;
    }

    private static Refusal wronglyNested() {
        return Refusal.invalid(GEOMETRY, "has coordinates with too many or too few brackets for their type");
    }

    /** All that has been read, as one area. */
    DrawnArea toArea(double bufferMeters) {
        Refusal.require(!polygons.isEmpty() || !lines.isEmpty(), GEOMETRY, "must hold " + SHAPES);
        Refusal.require(polygons.isEmpty() || lines.isEmpty(), GEOMETRY, "has both polygons and lines; send one kind");
        return lines.isEmpty() ? new PolygonArea(polygons, bufferMeters) : RouteArea.of(joinedLines(), bufferMeters);
    }

    /** A router gives a line for each leg, and QGIS saves even one line as a MultiLineString. */
    private Positions joinedLines() {
        List<Area.Point> route = new ArrayList<>();
        for (List<Area.Point> line : lines) {
            Refusal.require(
                    route.isEmpty() || isOnePlace(route.get(route.size() - 1), line.get(0)),
                    GEOMETRY,
                    "has lines that make no single route: each must begin where the one before ends");
            route.addAll(line);
        }
        return Positions.of(route);
    }

    private static boolean isOnePlace(Area.Point one, Area.Point other) {
        return one.lat() == other.lat() && (one.lon() - other.lon()) % 360 == 0;
    }
}
