package org.harbinger.transfer;

import static org.harbinger.transfer.JsonCells.isPoint;
import static org.harbinger.transfer.JsonCells.text;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads JSON Lines, or streams the list inside a GBFS feed, a GeoJSON collection or a plain JSON array. */
final class JsonRows {
    private static final ObjectReader LINE = Json.MAPPER
            .reader()
            .withFeatures(
                    JsonReadFeature.ALLOW_TRAILING_COMMA,
                    JsonReadFeature.ALLOW_JAVA_COMMENTS,
                    JsonReadFeature.ALLOW_YAML_COMMENTS,
                    JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final ObjectReader PART = LINE.without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Pattern START = Pattern.compile("(?:\\s*+#.*+)*+\\s*+(\\{|/\\*|\\[\\s*[{\\]])|\\s*+//");
    private static final Pattern COMMENT = Pattern.compile("\\s*+(#|//)");
    private static final Set<String> LISTS = Set.of("features", "stations", "sensors", "data");
    private static final int MAX_SHAPES = 1000;
    private static final int LINES_TELLING = 20;

    /** The names of a record's properties, and whether it has a geometry beside them. */
    private record Shape(List<String> names, boolean placed) {}

    private final WantedColumns wanted;
    private final Row.Sink rows;
    private final Map<Shape, Layout> shapes = new HashMap<>();
    private final JsonIds ids;
    private final Paging paging;

    /** What holds for each of the current document's readings. */
    private Map<String, JsonNode> qualifiers = Map.of();

    private Page page = new Page();
    private boolean inStations;

    JsonRows(WantedColumns wanted, Row.Sink rows, JsonIds ids, Paging paging) {
        this.paging = paging;
        this.ids = ids;
        this.wanted = wanted;
        this.rows = rows;
    }

    static boolean startsLikeJson(String head) {
        return START.matcher(head).lookingAt();
    }

    void read(String head, Reader text, Source source) throws IOException {
        if (isLines(head)) {
            readLines(new BufferedReader(text));
        } else {
            readDocuments(text, source);
        }
    }

    /** Whether the first line is a whole record, or else is whole or damaged and followed by one. */
    private boolean isLines(String head) {
        List<String> lines =
                head.lines().filter(JsonRows::hasContent).limit(LINES_TELLING).toList();
        if (lines.isEmpty()) {
            return true;
        }
        JsonNode first = parse(lines.getFirst());
        if (first.isMissingNode()) {
            return lines.getFirst().startsWith("{\"")
                    && lines.size() > 1
                    && isRecord(parse(lines.get(1)))
                    && LISTS.stream().noneMatch(list -> lines.getFirst().contains('"' + list + '"'));
        }
        // A lone object with a place and a list of sensors that have places too is a network, and not a sensor.
        return lines.size() == 1
                ? isRecord(first) && !holdsRows(first)
                : isRecord(first)
                        || (!holdsRows(first)
                                && lines.stream().map(JsonRows::parse).anyMatch(this::isRow));
    }

    private static boolean hasContent(String line) {
        return !line.isBlank() && !COMMENT.matcher(line).lookingAt();
    }

    private static JsonNode parse(String line) {
        try {
            return LINE.readTree(line);
        } catch (JacksonException | NumberFormatException e) {
            return MissingNode.getInstance();
        }
    }

    private boolean isRecord(JsonNode node) {
        return isRow(node)
                || (node.isObject() && !holdsList(node) && node.path("data").findValue("feeds") == null);
    }

    /** Whether an object has every required field of its own. */
    private boolean isRow(JsonNode node) {
        if (!node.isObject()) {
            return false;
        }
        List<String> names = new ArrayList<>();
        flatten("", node, names, new ArrayList<>());
        return wanted.requiredAmong(wanted.namedBy(names)) == wanted.required().size();
    }

    private boolean holdsRows(JsonNode node) {
        return node.isArray()
                ? node.valueStream().anyMatch(this::isRow)
                : node.isObject() && LISTS.stream().anyMatch(list -> holdsRows(node.path(list)));
    }

    private static boolean holdsList(JsonNode node) {
        return node.isArray() || (node.isObject() && LISTS.stream().anyMatch(list -> holdsList(node.path(list))));
    }

    private void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String json = text.readLine(); json != null; json = text.readLine()) {
            line++;
            String unmarked = json.startsWith("\uFEFF") ? json.substring(1) : json; // Files may have been joined.
            if (hasContent(unmarked)) {
                takeLine(line, unmarked);
            } else if (!unmarked.isBlank()) {
                rows.skip(Skipped.Why.JSON_COMMENT, line);
                rows.remark(line, unmarked);
            }
        }
    }

    private void takeLine(long line, String json) {
        JsonNode record = parse(json);
        if (record.isMissingNode()) {
            paging.noteRecord(() -> json);
            rows.accept(new Row(line, Map.of(), false, Refusal.invalid("row", "is not valid JSON")));
        } else {
            take(line, record);
        }
    }

    private void readDocuments(Reader text, Source source) throws IOException {
        try (JsonParser parser = PART.createParser(text)) {
            Iterator<Map<String, JsonNode>> stated =
                    qualifiersByDocument(source).iterator();
            boolean listed = false;
            long documents = 0;
            long likeRows = 0;
            while (parser.nextToken() != null) {
                long line = parser.currentTokenLocation().getLineNr();
                page = paging.beginPage();
                qualifiers = stated.hasNext() ? stated.next() : Map.of();
                ObjectNode own = Json.MAPPER.createObjectNode();
                if (readLists(parser, own)) {
                    listed = true;
                } else {
                    rows.accept(
                            new Row(line, Map.of(), false, Refusal.invalid("row", "is JSON with no list of records")));
                }
                likeRows += isRow(own) ? 1 : 0;
                if (++documents > 1 && likeRows > 0) {
                    throw new BadFile(
                            line,
                            "the JSON may be a series of records, or of lists of them; write one array of the records,"
                                    + " as jq --slurp does");
                }
            }
            if (!listed) {
                throw new BadFile("the JSON has no list of features or stations; for GBFS, give station_information");
            }
        } catch (NumberFormatException e) {
            throw new BadFile("the JSON is damaged: " + e.getMessage());
        } catch (JacksonIOException e) {
            throw e.getCause();
        } catch (JacksonException e) {
            String problem = "the JSON is damaged or cut short: " + e.getOriginalMessage();
            throw e.getLocation() == null
                    ? new BadFile(problem)
                    : new BadFile(e.getLocation().getLineNr(), problem);
        }
    }

    /** A document may state its readings' unit or zone after them, so that takes a pass of its own. */
    private List<Map<String, JsonNode>> qualifiersByDocument(Source source) throws IOException {
        List<Map<String, JsonNode>> stated = new ArrayList<>();
        if (wanted.required().contains(Column.VALUE)) {
            try (Text text = Text.open(source);
                    JsonParser parser = PART.createParser(text)) {
                while (parser.nextToken() != null) {
                    Map<String, JsonNode> found = new LinkedHashMap<>();
                    walk(
                            parser,
                            () -> {
                                parser.skipChildren();
                                text.endRow();
                            },
                            (name, value) -> found.putAll(JsonEnvelope.qualifiersIn(name, value)));
                    stated.add(found);
                }
            }
        }
        return stated;
    }

    /** Takes the records of the document at the parser, and puts its other members in {@code own}. */
    private boolean readLists(JsonParser parser, ObjectNode own) {
        return walk(
                parser,
                () -> take(parser.currentTokenLocation().getLineNr(), parser.readValueAsTree()),
                (name, value) -> {
                    JsonEnvelope.note(name, value, page, false);
                    if (value.isArray()) {
                        long line = parser.currentTokenLocation().getLineNr();
                        value.valueStream().filter(this::isRow).forEach(_ -> rows.skip(Skipped.Why.OTHER_LIST, line));
                    } else {
                        own.set(name, value);
                    }
                });
    }

    /** Consumes the value at the parser, and says whether it held a list. {@code record} must consume each item. */
    private boolean walk(JsonParser parser, Runnable record, BiConsumer<String, JsonNode> otherMember) {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                record.run();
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
                    listed |= walk(parser, record, otherMember);
                    inStations = false;
                    shapes.clear();
                } else {
                    otherMember.accept(name, PART.readTree(parser));
                }
            }
        }
        return listed;
    }

    private void take(long line, @Nullable JsonNode record) {
        if (record == null || !record.isObject()) {
            paging.noteRecord(() -> String.valueOf(record));
            rows.accept(new Row(line, Map.of(), false, Refusal.invalid("row", "is not a JSON object")));
            return;
        }
        boolean feature = record.has("geometry")
                && !record.get("geometry").isString()
                && (record.has("properties") || record.has("type"));
        if (feature || inStations) {
            page.noteStandardFormat();
        }
        List<String> names = new ArrayList<>();
        List<JsonNode> values = new ArrayList<>();
        flatten("", feature ? record.path("properties") : record, names, values);
        qualifiers.forEach((name, value) -> {
            if (!names.contains(name)) {
                names.add(name);
                values.add(value);
            }
        });
        boolean placed = feature && record.get("geometry").isObject() && !wanted.isPlaceChosen();
        Layout layout = layoutOf(names, placed);
        Layout.Cells properties = (position, meaning) -> text(meaning, values.get(position));
        if (!wanted.selects(layout, properties)) {
            paging.noteRecord(record::toString);
            rows.skip(Skipped.Why.FILTER, line);
            return;
        }
        Map<Column, String> cells = new EnumMap<>(Column.class);
        Refusal flaw = null;
        try {
            layout.readWanted(line, properties, cells);
            if (placed && wanted.required().contains(Column.LAT)) {
                wanted.supplied(Column.POINT, "the feature's geometry");
            }
            settleId(record, feature, layout, cells);
            if (placed) {
                takeGeometry(record, cells);
            } else if (!feature && inStations && record.path("is_valet_station").asBoolean(false)) {
                cells.put(Column.CAPACITY, "0"); // GBFS defines a valet's as unlimited.
            }
        } catch (Refusal why) {
            flaw = why;
        }
        Row row = new Row(line, cells, layout, layout.readOthers(properties), false, false, flaw);
        paging.noteRow(row, record::toString);
        rows.accept(row);
    }

    private Layout layoutOf(List<String> names, boolean placed) {
        if (shapes.size() == MAX_SHAPES) {
            shapes.clear();
        }
        return shapes.computeIfAbsent(
                new Shape(names, placed), _ -> wanted.locate(names, inStations ? Gbfs.FIELDS : Map.of(), placed));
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

    private void settleId(JsonNode record, boolean feature, Layout layout, Map<Column, String> cells) {
        if (wanted.isChosen(Column.ID) || !(feature || inStations)) {
            return;
        }
        if (feature ? cells.containsKey(Column.ID) : Gbfs.hasId(record) || record.has("station_id")) {
            ids.noteProper();
        } else if (!ids.allowStandIn()) {
            cells.remove(Column.ID);
            throw Refusal.invalid("id", "is missing from the property in which other records have it");
        } else if (feature && record.has("id")) {
            // A GIS leaves a layer's own "id" null. But beside a null station_id, a number may only count the rows.
            ColumnName property = layout.nameOf(Column.ID);
            if (property != null
                    && !Column.ID.isOwn(property.plain())
                    && Numbers.isPlain(record.get("id").asString(""))) {
                throw Refusal.invalid(
                        "id",
                        "is missing from " + property.text()
                                + "; to use the features' own numbers, give --ignore-column " + property.text());
            }
            supply(Column.ID, "the feature's id", record.get("id"), cells);
        }
    }

    private void takeGeometry(JsonNode feature, Map<Column, String> cells) {
        JsonNode geometry = feature.path("geometry");
        if (wanted.required().contains(Column.LAT)) {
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
}
