package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What JSON documents say around their lists: their coordinates' system, their unit, and whether more pages follow. */
final class JsonEnvelope {
    private static final Pattern WGS_84 = Pattern.compile("CRS:?84|4326");
    private static final Pattern MORE = Pattern.compile("exceededtransferlimit|hasmore|hasnext(page)?|(is)?truncated"
            + "|(odata|iot)?next(link|page|url|cursor|token|pagetoken|pageurl|offset)?|continuationtoken");
    private static final Pattern TOTAL = Pattern.compile("numbermatched|nhits|found|(odata|iot)?count"
            + "|total(count|features|records|results|items|elements|rows|hits)?");
    private static final Set<String> HOLDERS =
            Set.of("properties", "meta", "metadata", "pagination", "paging", "page", "pageinfo", "links");
    private static final Set<String> QUALIFIERS = Set.of("unit", "units", "uom", "timezone", "tz");

    private final Map<String, JsonNode> qualifiers = new LinkedHashMap<>();
    private @Nullable String more;
    private boolean totalIsSure;
    private long total;
    private long records;
    private boolean listed;

    /** Pages may have been joined, so only the last document's word on the next one counts. */
    void beginDocument() {
        qualifiers.clear();
        more = null;
        listed = false;
    }

    void countRecord() {
        records++;
        listed = true;
    }

    /** What holds for each of the document's readings. */
    Map<String, JsonNode> qualifiers() {
        return qualifiers;
    }

    /** Takes in a member that is no list of records. */
    void note(String name, JsonNode value, boolean ofReadings) {
        String plain = ColumnName.of(name).plain();
        if (name.equals("crs")
                && value.isObject()
                && !WGS_84.matcher(value.toString()).find()) {
            throw new BadFile("the coordinates are in " + value.path("properties") + "; convert them to WGS 84");
        } else if (ofReadings && QUALIFIERS.contains(plain) && value.isString()) {
            if (listed) {
                throw new BadFile("the JSON states its " + name + " after its readings; move that before them");
            }
            qualifiers.put(name, value);
        } else if (HOLDERS.contains(plain) && value.isObject()) {
            value.forEachEntry((inner, held) -> note(inner, held, ofReadings));
        } else if (plain.equals("links")) {
            if (value.valueStream()
                    .anyMatch(link -> link.path("rel").asString("").equals("next"))) {
                more = "a link to the next page";
            }
        } else if (MORE.matcher(plain).matches() && saysYes(value)) {
            more = name;
        } else if (TOTAL.matcher(plain).matches() && value.isValueNode() && value.asLong(0) > total) {
            total = value.asLong(0);
            totalIsSure = !plain.equals("count");
        }
    }

    /** A bare count may be that of the page, so only a total shows that a link leads to an empty page. */
    void requireWhole() {
        String advice = "; fetch the rest, or give --allow-partial to load this part";
        if (total > records) {
            throw new BadFile("the file says that it has " + records + " of " + total + " records" + advice);
        } else if (more != null && !totalIsSure) {
            throw new BadFile("the file has " + more + ", so it is one page of several" + advice);
        }
    }

    private static boolean saysYes(JsonNode value) {
        return value.isContainer()
                ? !value.isEmpty()
                : !value.isNull() && !Set.of("", "false", "0").contains(value.asString());
    }
}
