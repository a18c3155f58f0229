package org.harbinger.wire;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Field;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;

/** A {@link Query} as the address of a search, in both directions. */
public final class SearchUrl {
    public static final String PATH = "/v1/search";
    /** In a reply from a server that does not hold the centre's sensors: the URLs of those that do. */
    public static final String HOLDERS_HEADER = "harbinger-holders";

    /** On every reply of a server that is so short of CPU that callers should prefer another. */
    public static final String SLOW_HEADER = "harbinger-slow";
    /** In every answer: the kind's {@code max_age_s}, past which a client must not fall back on a row's forecast. */
    public static final String MAX_AGE_HEADER = "harbinger-max-age";

    public static final List<String> PARAMETERS = List.of(
            ("kind lat lon radius bbox gte gt lte lt mode wait_ms confidence reject_below max_age_s limit slack_m cursor"
                            + " format in_s at fields rejected where where.KEY demand group_by at_least")
                    .split(" "));

    private static final Map<String, Field> FIELDS =
            Arrays.stream(Field.values()).collect(Collectors.toMap(Field::member, field -> field));

    private static final Map<String, Field> OTHER_NAMES =
            Map.of("verified_for_ms", Field.LABEL, "along_m", Field.DISTANCE_M);

    private SearchUrl() {}

    /** The path and query that {@link #parse} turns back into {@code query}. Defaults are left out, and so is an area that goes in the {@link SearchBody}. */
    public static String of(Query query) {
        // Each parameter follows an ampersand, and the first of those becomes the question mark.
        StringBuilder url = new StringBuilder(160).append(PATH);
        if (query.sensors().isEmpty() || !query.kind().equals(Query.ANY_KIND)) {
            url.append("&kind=").append(Url.encode(query.kind()));
        }
        url.append(query.area()
                .<String>match(
                        circle -> "&lat=" + circle.lat() + "&lon=" + circle.lon() + "&radius=" + circle.radiusMeters(),
                        box -> "&bbox=" + box.west() + "," + box.south() + "," + box.east() + "," + box.north(),
                        everywhere -> "",
                        drawn -> ""));
        Range range = query.range();
        if (query.sensors().isEmpty()) {
            url.append(new RangeParameters(range, query.ownBounds()).inUrl()).append(time(query.later()));
        }
        Query defaults = Query.of(query.kind(), query.area(), range, query.mode());
        if (query.mode() != Mode.RELIABLE) {
            url.append("&mode=").append(WireNames.of(query.mode()));
        }
        if (!query.makesDemand()) {
            url.append("&demand=none");
        } else if (query.waitMillis() != defaults.waitMillis()) {
            url.append("&wait_ms=").append(query.waitMillis());
        }
        if (query.confidence() != defaults.confidence() || query.rejectBelow() != defaults.rejectBelow()) {
            url.append("&confidence=" + query.confidence() + "&reject_below=" + query.rejectBelow());
        }
        if (query.maxAgeSeconds() != null) {
            url.append("&max_age_s=").append(query.maxAgeSeconds());
        }
        if (query.slackMeters() != defaults.slackMeters()) {
            url.append("&slack_m=").append(query.slackMeters());
        }
        if (query.groupBy() != null) {
            url.append("&group_by=").append(Url.encode(query.groupBy()));
        }
        if (query.atLeast() != defaults.atLeast()) {
            url.append("&at_least=").append(query.atLeast());
        }
        if (query.limit() != defaults.limit()) {
            url.append("&limit=").append(query.limit());
        }
        if ((query.projection().fieldBits() & ~Projection.REJECTED_PLACES) != Projection.USUAL.fieldBits()) {
            url.append("&fields=").append(members(query.projection().fields(), ","));
        }
        if (!query.projection().listsRejected()) {
            url.append("&rejected=count");
        } else if (query.projection().placesRejected()) {
            url.append("&rejected=places");
        }
        url.append(WhereParameters.of(query));
        if (query.cursor() != null) {
            url.append("&cursor=").append(Url.encode(query.cursor()));
        }
        return url.length() == PATH.length()
                ? PATH
                : url.replace(PATH.length(), PATH.length() + 1, "?").toString();
    }

    /** The parameters that {@link #range} reads, each after an ampersand. */
    public static String bounds(Range range) {
        return new RangeParameters(range, OwnBounds.NONE).inUrl();
    }

    /** The parameter that {@link #later} reads, after an ampersand; nothing for now. */
    public static String time(@Nullable LaterTime later) {
        if (later == null) {
            return "";
        }
        return later.isRelative()
                ? "&in_s="
                        + BigDecimal.valueOf(later.millis(), 3)
                                .stripTrailingZeros()
                                .toPlainString()
                : "&at=" + Url.encode(Instant.ofEpochMilli(later.millis()).toString());
    }

    /** The time that {@code in_s} or {@code at} names, or null if neither is given. */
    public static @Nullable LaterTime later(Parameters given) {
        if (given.has("in_s")) {
            Refusal.require(!given.has("at"), "at", "cannot be used together with in_s");
            return new LaterTime(true, Math.round(given.number("in_s") * 1000));
        }
        return given.has("at") ? new LaterTime(false, given.unixMillis("at")) : null;
    }

    /** Reads a search, or refuses the first parameter that is unknown, missing or wrong */
    public static Query parse(Parameters given) {
        return read(given, SearchUrl::area, List.of());
    }

    /** Reads a search whose area came in its body. */
    public static Query parse(Parameters given, DrawnArea area) {
        for (String name : List.of("bbox", "lat", "lon", "radius")) {
            Refusal.require(!given.has(name), name, "cannot be used together with " + DrawnArea.GEOMETRY);
        }
        return read(given, unused -> area, List.of());
    }

    /** Reads a search whose area came in its path. */
    public static Query parseIn(Parameters given, Area.Box box) {
        return read(given, unused -> box, List.of());
    }

    /** Reads a search by id, whose sensors came in its body. */
    public static Query parse(Parameters given, List<AskedSensor> sensors) {
        return read(given, SearchUrl::area, sensors);
    }

    private static Query read(Parameters given, Function<Parameters, Area> area, List<AskedSensor> sensors) {
        given.allowOnly(PARAMETERS);
        Mode mode = given.has("mode") ? WireNames.parse(Mode.class, "mode", given.text("mode")) : Mode.RELIABLE;
        boolean byId = !sensors.isEmpty();
        String kind = byId && !given.has("kind") ? Query.ANY_KIND : given.text("kind");
        Area asked = area.apply(given);
        // The sensors of a search by id have taken the address's range and time as their defaults.
        RangeParameters ends =
                byId ? new RangeParameters(Range.UNBOUNDED, OwnBounds.NONE) : RangeParameters.read(given);
        Query defaults = Query.of(kind, asked, ends.range(), mode);
        double confidence = given.number("confidence", defaults.confidence());
        WhereParameters where = WhereParameters.read(given);
        return new Query(
                defaults.kind(),
                defaults.area(),
                defaults.range(),
                mode,
                given.integer("wait_ms", defaults.waitMillis()),
                confidence,
                given.number("reject_below", Math.min(defaults.rejectBelow(), confidence)),
                given.integer("limit", defaults.limit()),
                given.optional("cursor"),
                given.has("max_age_s") ? given.integer("max_age_s", 0) : null,
                projection(given),
                where.exact(),
                given.number("slack_m", defaults.slackMeters()),
                byId ? null : later(given),
                where.choices(),
                makesDemand(given),
                mode == Mode.GROUPS ? given.text("group_by") : given.optional("group_by"),
                atLeast(given),
                ends.own(),
                sensors);
    }

    private static int atLeast(Parameters given) {
        int matches = given.integer("at_least", 0);
        Refusal.require(matches > 0 || !given.has("at_least"), "at_least", "must be 1 or more");
        return matches;
    }

    private static boolean makesDemand(Parameters given) {
        String demand = given.has("demand") ? given.text("demand") : "usual";
        Refusal.require(demand.equals("usual") || demand.equals("none"), "demand", "must be usual or none");
        return demand.equals("usual");
    }

    private static Projection projection(Parameters given) {
        Projection projection = Projection.USUAL;
        if (given.has("fields")) {
            int fieldBits = Arrays.stream(given.text("fields").split(",", -1))
                    .mapToInt(member -> field(member).bit())
                    .reduce(0, (a, b) -> a | b);
            projection = new Projection(fieldBits, true);
        }
        String rejected = given.has("rejected") ? given.text("rejected") : "list";
        return switch (rejected) {
            case "list" -> projection;
            case "places" -> projection.withRejectedPlaces();
            case "count" -> projection.withoutRejected();
            default -> throw Refusal.invalid("rejected", "must be list, places or count");
        };
    }

    private static Field field(String member) {
        Field field = OTHER_NAMES.getOrDefault(member.strip(), FIELDS.get(member.strip()));
        if (field == null) {
            throw Refusal.invalid(
                    "fields", "has no '" + member + "'; it takes " + members(List.of(Field.values()), ", "));
        }
        return field;
    }

    private static String members(List<Field> fields, String separator) {
        return fields.stream().map(Field::member).collect(Collectors.joining(separator));
    }

    private static Area area(Parameters given) {
        boolean circle = given.has("lat") || given.has("lon") || given.has("radius");
        if (given.has("bbox")) {
            Refusal.require(!circle, "bbox", "cannot be used together with lat, lon or radius");
            return box(given.text("bbox").split(",", -1));
        }
        return circle
                ? new Area.Circle(given.number("lat"), given.number("lon"), meters(given.text("radius")))
                : Area.EVERYWHERE;
    }

    /** Reads the numbers of a {@code bbox}. */
    public static Area box(String[] edges) {
        Refusal.require(edges.length == 4, "bbox", "must be four numbers: west,south,east,north");
        double[] degrees = new double[edges.length];
        for (int i = 0; i < edges.length; i++) {
            degrees[i] = Parameters.parseNumber("bbox", edges[i].strip());
        }
        return new Area.Box(degrees[0], degrees[1], degrees[2], degrees[3]);
    }

    private static double meters(String radius) {
        int unitLength = radius.endsWith("km") ? 2 : radius.endsWith("m") ? 1 : 0;
        try {
            double number = Parameters.parseNumber("radius", radius.substring(0, radius.length() - unitLength));
            return unitLength == 2 ? number * 1000 : number;
        } catch (Refusal notANumber) {
            throw Refusal.invalid("radius", "must be a distance such as 500, 500m or 2km, not '" + radius + "'");
        }
    }

    /** Reads a range whose ends must be numbers. */
    public static Range range(Parameters given) {
        RangeParameters ends = RangeParameters.read(given);
        Refusal.require(
                ends.own().isEmpty(),
                ends.own().lower() != null ? (given.has("gt") ? "gt" : "gte") : given.has("lt") ? "lt" : "lte",
                "must be a number here; only a search or a watch takes an attribute");
        return ends.range();
    }
}
