package org.harbinger.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Reads JSON Lines, or streams the list inside a GBFS feed, a GeoJSON collection or a plain JSON array. */
final class JsonRows {
    private static final ObjectReader LINE = Json.MAPPER
            .reader()
            .withFeatures(
                    JsonReadFeature.ALLOW_TRAILING_COMMA,
                    JsonReadFeature.ALLOW_JAVA_COMMENTS,
                    JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);
    private static final ObjectReader PART = LINE.without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Pattern START = Pattern.compile("\\s*(\\{|/[/*]|\\[\\s*[{\\]])");
    private static final Pattern WGS_84 = Pattern.compile("CRS:?84|4326");
    private static final Set<String> LISTS = Set.of("features", "stations", "sensors", "data");
    private static final Set<Column> PLACE = Set.of(Column.LAT, Column.LON, Column.POINT);
    private static final int MAX_SHAPES = 1000;
    private static final double MAX_EXACT_WHOLE = 0x1p53;

    /** The names of a record's properties, and whether it has a geometry beside them. */
    private record Shape(List<String> names, boolean placed) {}

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private final Map<Shape, Layout> shapes = new HashMap<>();
    private boolean inStations;

    JsonRows(WantedColumns wanted, Row.Sink rows) {
        this.wanted = wanted;
        this.rows = rows;
    }

    static boolean startsLikeJson(String head) {
        return START.matcher(head).lookingAt();
    }

    void read(String head, Reader text) throws IOException {
        if (isLines(head)) {
            readLines(new BufferedReader(text));
        } else {
            readDocument(text);
        }
    }

    /** Whether the first line, or the second in case the first is damaged, is a whole record. */
    private static boolean isLines(String head) {
        List<String> lines = head.lines().filter(JsonRows::hasContent).limit(2).toList();
        if (lines.isEmpty()) {
            return true;
        }
        return isRecord(lines.getFirst())
                || (lines.getFirst().startsWith("{\"")
                        && isRecord(lines.getLast())
                        && LISTS.stream().noneMatch(list -> lines.getFirst().contains('"' + list + '"')));
    }

    private static boolean hasContent(String line) {
        return !line.isBlank() && !line.startsWith("//");
    }

    private static boolean isRecord(String line) {
        try {
            JsonNode node = LINE.readTree(line);
            return node.isObject() && !holdsList(node) && node.path("data").findValue("feeds") == null;
        } catch (JacksonException e) {
            return false;
        }
    }

    private static boolean holdsList(JsonNode node) {
        return node.isArray() || (node.isObject() && LISTS.stream().anyMatch(list -> holdsList(node.path(list))));
    }

    private void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String json = text.readLine(); json != null; json = text.readLine()) {
            line++;
            if (hasContent(json)) {
                takeLine(line, json);
            }
        }
    }

    private void takeLine(long line, String json) {
        JsonNode record;
        try {
            record = LINE.readTree(json);
        } catch (JacksonException e) {
            rows.accept(new Row(line, Map.of(), false, Refusal.invalid("row", "is not valid JSON")));
            return;
        }
        take(line, record);
    }

    private void readDocument(Reader text) throws IOException {
        try (JsonParser parser = PART.createParser(text)) {
            boolean listed = false;
            while (parser.nextToken() != null) {
                listed |= readLists(parser);
            }
            if (!listed) {
                throw new BadFile("the JSON has no list of features or stations; for GBFS, give station_information");
            }
        } catch (JacksonIOException e) {
            throw e.getCause();
        } catch (JacksonException e) {
            String problem = "the JSON is damaged or cut short: " + e.getOriginalMessage();
            throw e.getLocation() == null
                    ? new BadFile(problem)
                    : new BadFile(e.getLocation().getLineNr(), problem);
        }
    }

    /** Consumes the value at the parser, and says whether it held a list of records. */
    private boolean readLists(JsonParser parser) {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                long line = parser.currentTokenLocation().getLineNr();
                take(line, parser.readValueAsTree());
            }
            return true;
        }
        boolean listed = false;
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (LISTS.contains(name)) {
                    inStations = name.equals("stations");
                    shapes.clear();
                    listed |= readLists(parser);
                } else if (name.equals("crs") && parser.currentToken() == JsonToken.START_OBJECT) {
                    requireDegrees(parser.readValueAsTree());
                } else {
                    parser.skipChildren();
                }
            }
        }
        return listed;
    }

    private static void requireDegrees(JsonNode crs) {
        if (!WGS_84.matcher(crs.toString()).find()) {
            throw new BadFile("the coordinates are in " + crs.path("properties") + "; convert them to WGS 84");
        }
    }

    private void take(long line, @Nullable JsonNode record) {
        if (record == null || !record.isObject()) {
            rows.accept(new Row(line, Map.of(), false, Refusal.invalid("row", "is not a JSON object")));
            return;
        }
        boolean feature = record.has("geometry")
                && !record.get("geometry").isString()
                && (record.has("properties") || record.has("type"));
        List<String> names = new ArrayList<>();
        List<JsonNode> values = new ArrayList<>();
        flatten("", feature ? record.path("properties") : record, names, values);
        Layout layout = layoutOf(names, feature && record.get("geometry").isObject());
        Layout.Cells properties = (position, meaning) -> text(meaning, values.get(position));
        if (!layout.selects(properties)) {
            rows.skip();
            return;
        }
        Map<Column, String> cells = new EnumMap<>(Column.class);
        Refusal flaw = null;
        try {
            layout.readWanted(line, properties, cells);
            if (feature) {
                takeFeature(record, cells);
            } else if (inStations && record.path("is_valet_station").asBoolean(false)) {
                cells.put(Column.CAPACITY, "0"); // GBFS defines a valet's as unlimited.
            }
        } catch (Refusal why) {
            flaw = why;
        }
        rows.accept(new Row(line, cells, layout, layout.readOthers(properties), false, flaw));
    }

    private Layout layoutOf(List<String> names, boolean placed) {
        if (shapes.size() == MAX_SHAPES) {
            shapes.clear();
        }
        return shapes.computeIfAbsent(
                new Shape(names, placed),
                _ -> wanted.locate(names, inStations ? Gbfs.FIELDS : Map.of(), placed ? PLACE : Set.of()));
    }

    /** Names each value inside an object by its path. */
    private static void flatten(String path, JsonNode object, List<String> names, List<JsonNode> values) {
        object.forEachEntry((name, value) -> {
            if (value.isObject() && !isPoint(value)) {
                flatten(path + name + ".", value, names, values);
            } else {
                names.add(path.isEmpty() ? name : path + name);
                values.add(value);
            }
        });
    }

    private static boolean isPoint(JsonNode geometry) {
        return geometry.path("type").asString("").equals("Point")
                && geometry.path("coordinates").isArray();
    }

    private void takeFeature(JsonNode feature, Map<Column, String> cells) {
        // GIS tools number features as they save them, so an id among the properties comes first.
        if (!cells.containsKey(Column.ID) && !wanted.isChosen(Column.ID) && feature.has("id")) {
            supply(Column.ID, "the feature's id", feature.get("id"), cells);
        }
        JsonNode geometry = feature.path("geometry");
        if (geometry.isObject() && wanted.required().contains(Column.LAT)) {
            wanted.supplied(Column.POINT, "the feature's geometry");
            Refusal.require(isPoint(geometry), "geometry", "is not a Point");
            put(Column.LON, geometry.path("coordinates").path(0), cells);
            put(Column.LAT, geometry.path("coordinates").path(1), cells);
        }
    }

    private void supply(Column column, String name, JsonNode node, Map<Column, String> cells) {
        wanted.supplied(column, name);
        put(column, node, cells);
    }

    private static void put(Column column, JsonNode node, Map<Column, String> cells) {
        cells.compute(column, (_, _) -> text(column, node));
    }

    private static @Nullable String text(@Nullable Column meaning, JsonNode node) {
        JsonNode value =
                node.isArray() && node.path(0).has("text") ? node.path(0).path("text") : node; // GBFS 3
        if (value.isNull() || value.isMissingNode() || (meaning == Column.NAME && value.isArray() && value.isEmpty())) {
            return null;
        } else if (value.isObject() && isPoint(value)) {
            JsonNode place = value.path("coordinates");
            return "POINT (" + place.path(0) + " " + place.path(1) + ")";
        } else if (value.isContainer()) {
            if (meaning != null) {
                throw Refusal.invalid(meaning.key(), "must not be a list or an object");
            }
            return value.valueStream()
                    .map(item -> item.isString() ? item.stringValue() : item.toString())
                    .collect(Collectors.joining(","));
        } else if (value.isFloatingPointNumber()) {
            return Double.isNaN(value.doubleValue()) ? "" : spell(meaning, value.doubleValue());
        }
        return value.asString();
    }

    /** Spells a whole number without its point, so that 7.0 is the id 7. */
    private static String spell(@Nullable Column column, double number) {
        boolean whole = number == Math.rint(number) && Math.abs(number) < MAX_EXACT_WHOLE;
        if (column == Column.ID || column == Column.GATEWAY || column == Column.CAPACITY) {
            Refusal.require(whole, column.key(), "is a fraction, or a number that has lost digits");
        }
        return whole && column != Column.LAT && column != Column.LON
                ? Long.toString((long) number)
                : Double.toString(number);
    }
}
