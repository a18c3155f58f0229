package org.harbinger.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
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
    private static final int MAX_SHAPES = 1000;
    private static final double MAX_EXACT_WHOLE = 0x1p53;

    private final WantedColumns layout;
    private final Consumer<Row> rows;
    private final Map<List<String>, Map<Column, Integer>> shapes = new HashMap<>();
    private final Set<Column> found = EnumSet.noneOf(Column.class);
    private List<String> firstNames = List.of();
    private boolean inStations;
    private boolean sawStations;

    JsonRows(WantedColumns layout, Consumer<Row> rows) {
        this.layout = layout;
        this.rows = rows;
    }

    static boolean startsLikeJson(String head) {
        return START.matcher(head).lookingAt();
    }

    Source.Ids read(String head, Reader text) throws IOException {
        if (isLines(head)) {
            readLines(new BufferedReader(text));
        } else {
            readDocument(text);
        }
        if (!firstNames.isEmpty()) {
            layout.requireAll(found, firstNames);
        }
        return sawStations ? Source.Ids.UNIQUE_IN_ONE_FEED : Source.Ids.OPERATORS_OWN;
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
            return node.isObject()
                    && LISTS.stream().noneMatch(list -> node.path(list).isContainer());
        } catch (JacksonException e) {
            return false;
        }
    }

    private void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String json = text.readLine(); json != null; json = text.readLine()) {
            line++;
            if (hasContent(json)) {
                rows.accept(parseLine(line, json));
            }
        }
    }

    private Row parseLine(long line, String json) {
        try {
            return row(line, LINE.readTree(json));
        } catch (JacksonException e) {
            return new Row(line, Map.of(), false, Refusal.invalid("row", "is not valid JSON"));
        }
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
                rows.accept(row(line, parser.readValueAsTree()));
            }
            return true;
        }
        boolean listed = false;
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (LISTS.contains(name)) {
                    inStations = name.equals("stations");
                    sawStations |= inStations;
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

    private Row row(long line, @Nullable JsonNode record) {
        Map<Column, String> cells = new EnumMap<>(Column.class);
        try {
            if (record == null || !record.isObject()) {
                throw Refusal.invalid("row", "is not a JSON object");
            }
            if (record.has("geometry") && (record.has("properties") || record.has("type"))) {
                takeFeature(record, cells);
            } else {
                takeProperties(record, cells);
                if (inStations && record.path("is_valet_station").asBoolean(false)) {
                    cells.put(Column.CAPACITY, "0"); // GBFS defines a valet's as unlimited.
                }
            }
            return new Row(line, cells, false, null);
        } catch (Refusal flaw) {
            return new Row(line, cells, false, flaw);
        }
    }

    private void takeFeature(JsonNode feature, Map<Column, String> cells) {
        takeProperties(feature.path("properties"), cells);
        // GIS tools number features as they save them, so an id among the properties comes first.
        if (!cells.containsKey(Column.ID) && !layout.chosen().containsKey(Column.ID) && feature.has("id")) {
            take(Column.ID, feature.get("id"), cells);
        }
        JsonNode geometry = feature.path("geometry");
        if (geometry.isObject()) {
            found.addAll(List.of(Column.LAT, Column.LON));
            Refusal.require(geometry.path("type").asString("").equals("Point"), "geometry", "is not a Point");
            take(Column.LON, geometry.path("coordinates").path(0), cells);
            take(Column.LAT, geometry.path("coordinates").path(1), cells);
        }
    }

    private void takeProperties(JsonNode object, Map<Column, String> cells) {
        List<String> names = List.copyOf(object.propertyNames());
        firstNames = firstNames.isEmpty() ? names : firstNames;
        if (shapes.size() == MAX_SHAPES) {
            shapes.clear();
        }
        shapes.computeIfAbsent(names, _ -> (inStations ? Gbfs.columns(layout, names) : layout).locate(names))
                .forEach((column, position) -> take(column, object.get(names.get(position)), cells));
    }

    private void take(Column column, JsonNode node, Map<Column, String> cells) {
        found.add(column);
        JsonNode value = column == Column.NAME && node.isArray() ? node.path(0).path("text") : node; // GBFS 3
        Refusal.require(!value.isContainer(), column.key(), "must not be a list or an object");
        if (value.isFloatingPointNumber()) {
            cells.put(column, Double.isNaN(value.doubleValue()) ? "" : spell(column, value.doubleValue()));
        } else if (!value.isNull() && !value.isMissingNode()) {
            cells.put(column, value.asString());
        }
    }

    /** Spells a whole number without its point, so that 7.0 is the id 7. */
    private static String spell(Column column, double number) {
        boolean whole = number == Math.rint(number) && Math.abs(number) < MAX_EXACT_WHOLE;
        if (column == Column.ID || column == Column.GATEWAY || column == Column.CAPACITY) {
            Refusal.require(whole, column.key(), "is a fraction, or a number that has lost digits");
        }
        return whole && column != Column.LAT && column != Column.LON
                ? Long.toString((long) number)
                : Double.toString(number);
    }
}
