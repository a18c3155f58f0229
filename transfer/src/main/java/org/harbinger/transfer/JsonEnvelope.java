package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** What one JSON document says around its lists: its coordinates' system, its unit, and whether more pages follow. */
final class JsonEnvelope {
    private static final Pattern WGS_84 = Pattern.compile("CRS:?84|4326");

    /** Objects that are about the list. In any other, a count may be that of something else. */
    private static final Pattern HOLDER = Pattern.compile(
            "properties|(response)?meta(data)?|pagination|paging|pager|page(info)?|links|info|header|resultset|cursors?");

    private JsonEnvelope() {}

    /** Takes in a member that is no list of records. */
    static void note(String name, JsonNode value, Paging paging) {
        String plain = ColumnName.of(name).plain();
        if (name.equals("crs")
                && value.isObject()
                && !WGS_84.matcher(value.toString()).find()) {
            throw new BadFile("the coordinates are in " + value.path("properties") + "; convert them to WGS 84");
        } else if (HOLDER.matcher(plain).matches() && value.isObject()) {
            value.forEachEntry((inner, held) -> note(inner, held, paging));
        } else if (plain.equals("links") && value.isArray()) {
            value.forEach(link ->
                    paging.note(link.path("rel").asString(""), link.path("href").asString("a link")));
        } else if (value.isObject()) {
            // As in {"next": {"href": ...}} and {"total": {"value": 9}}.
            value.valueStream().limit(1).forEach(held -> paging.note(name, held.asString("")));
        } else {
            paging.note(name, value.asString(""));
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
                    && HOLDER.matcher(ColumnName.of(steps[0]).plain()).matches();
            found.put(held ? steps[1] : path, value);
        }
        return found;
    }
}
