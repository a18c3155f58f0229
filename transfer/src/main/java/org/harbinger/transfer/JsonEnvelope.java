package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** What one JSON document says around its lists: its coordinates' system, its unit, and whether more pages follow. */
final class JsonEnvelope {
    private static final Pattern WGS_84 = Pattern.compile("CRS:?84|4326");

    /** Objects that are about paging, and those that may say anything about the list. Any other is about something else. */
    private static final Set<String> PAGING =
            Set.of("pagination", "paging", "pager", "page", "pageinfo", "links", "resultset", "cursor", "cursors");

    private static final Set<String> METADATA =
            Set.of("properties", "meta", "metadata", "responsemeta", "responsemetadata", "info", "header");

    private JsonEnvelope() {}

    /** Takes in a member that is no list of records. */
    static void note(String name, JsonNode value, Page page, boolean inMetadata) {
        String plain = ColumnName.of(name).plain();
        if (name.equals("crs")
                && value.isObject()
                && !WGS_84.matcher(value.toString()).find()) {
            throw new BadFile("the coordinates are in " + value.path("properties") + "; convert them to WGS 84");
        } else if ((PAGING.contains(plain) || METADATA.contains(plain)) && value.isObject()) {
            value.forEachEntry((inner, held) -> note(inner, held, page, METADATA.contains(plain)));
        } else if (plain.equals("links") && value.isArray()) {
            value.forEach(link ->
                    page.note(link.path("rel").asString(""), link.path("href").asString("a link"), false));
        } else if (value.isObject()) {
            // As in {"next": {"href": ...}} and {"total": {"value": 9}}.
            value.valueStream().limit(1).forEach(held -> page.note(name, held.asString(""), inMetadata));
        } else {
            page.note(name, value.asString(""), inMetadata);
        }
    }

    /** The texts in a member that may be the unit or the zone of the document's readings, by path. */
    static Map<String, JsonNode> qualifiersIn(String path, JsonNode value) {
        Map<String, JsonNode> found = new LinkedHashMap<>();
        if (value.isObject()) {
            value.forEachEntry((name, held) -> found.putAll(qualifiersIn(path + "." + name, held)));
        } else if (value.isString() && Qualifiers.mayNameUnitOrZone(ColumnName.of(path))) {
            String[] steps = path.split("\\.", 2);
            boolean held = steps.length == 2
                    && METADATA.contains(ColumnName.of(steps[0]).plain());
            found.put(held ? steps[1] : path, value);
        }
        return found;
    }
}
