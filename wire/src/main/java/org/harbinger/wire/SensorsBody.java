package org.harbinger.wire;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** The body of a search by id, in both directions: <code>{"sensors": [{"id": "v1", "gte": 1, "in_s": 300}]}</code>. */
public final class SensorsBody {
    private static final String SENSORS = "sensors";
    private static final List<String> MEMBERS = List.of("id", "gte", "gt", "lte", "lt", "in_s", "at");

    /** Far longer than any id, time or attribute's name. */
    private static final int MOST_CHARACTERS = 1_024;

    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(MOST_CHARACTERS)
                    .maxStringLength(MOST_CHARACTERS)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private SensorsBody() {}

    /** Whether a search's body is one of these, and not a shape. It looks only at the first member's name. */
    public static boolean isOne(byte[] body) {
        try (JsonParser in =
                JSON.createParser(ObjectReadContext.empty(), body, 0, Math.min(body.length, MOST_CHARACTERS))) {
            return in.nextToken() == JsonToken.START_OBJECT && SENSORS.equals(in.nextName());
        } catch (JacksonException e) {
            return false;
        }
    }

    /** Reads a body, or refuses its first mistake. A sensor without a range or a time of its own takes that of the address. */
    public static List<AskedSensor> parse(byte[] body, Parameters address) {
        RangeParameters usualEnds = RangeParameters.isGiven(address) ? RangeParameters.read(address) : null;
        LaterTime usualTime = SearchUrl.later(address);
        List<AskedSensor> sensors = new ArrayList<>();
        try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), body)) {
            in.nextToken();
            in.nextName();
            Refusal.require(
                    in.nextToken() == JsonToken.START_ARRAY,
                    SENSORS,
                    "must be a list, such as [{\"id\": \"v1\", \"gte\": 1}]");
            while (in.nextToken() != JsonToken.END_ARRAY) {
                Refusal.require(sensors.size() < Query.MAX_SENSORS, SENSORS, "must hold at most 1000 sensors");
                try {
                    sensors.add(sensor(members(in), usualEnds, usualTime));
                } catch (Refusal wrong) {
                    throw new Refusal(
                            wrong.code(), wrong.parameter(), "sensors[" + sensors.size() + "]: " + wrong.getMessage());
                }
            }
            String other = in.nextName();
            if (other != null) {
                throw Refusal.invalid(other, "cannot be used together with sensors");
            }
            Refusal.require(in.nextToken() == null, "body", "holds more than one JSON value");
        } catch (JacksonException e) {
            throw Refusal.invalid("body", "is not valid JSON: " + e.getOriginalMessage());
        }
        Refusal.require(!sensors.isEmpty(), SENSORS, "must hold at least one sensor");
        return sensors;
    }

    /** Some sensors, all with the range and the time of an address. */
    public static List<AskedSensor> alike(List<String> ids, Parameters address) {
        RangeParameters ends = RangeParameters.read(address);
        LaterTime later = SearchUrl.later(address);
        return ids.stream()
                .map(id -> new AskedSensor(id, ends.range(), ends.own(), later))
                .toList();
    }

    /** A member that is null counts as absent. An id may be a whole number, as in a registration. */
    private static Parameters members(JsonParser in) {
        Refusal.require(in.hasToken(JsonToken.START_OBJECT), SENSORS, "must hold objects, such as {\"id\": \"v1\"}");
        Map<String, String> members = new HashMap<>();
        for (String name = in.nextName(); name != null; name = in.nextName()) {
            if (!MEMBERS.contains(name)) {
                throw Refusal.invalid(name, "is not a field here; the fields are " + String.join(", ", MEMBERS));
            }
            JsonToken value = in.nextToken();
            if (value != JsonToken.VALUE_NULL) {
                boolean fits = value == JsonToken.VALUE_STRING
                        || (name.equals("id") ? value == JsonToken.VALUE_NUMBER_INT : value.isNumeric());
                Refusal.require(fits, name, name.equals("id") ? "must be a text" : "must be a number or a text");
                members.put(name, in.getString());
            }
        }
        return new Parameters(members);
    }

    private static AskedSensor sensor(
            Parameters own, @Nullable RangeParameters usualEnds, @Nullable LaterTime usualTime) {
        String id = own.text("id");
        RangeParameters ends =
                usualEnds == null || RangeParameters.isGiven(own) ? RangeParameters.read(own) : usualEnds;
        LaterTime later = SearchUrl.later(own);
        return new AskedSensor(id, ends.range(), ends.own(), later == null ? usualTime : later);
    }

    static byte[] of(List<AskedSensor> sensors) {
        List<Map<String, Object>> list = new ArrayList<>(sensors.size());
        for (AskedSensor sensor : sensors) {
            Map<String, Object> members = new LinkedHashMap<>();
            members.put("id", sensor.id());
            new RangeParameters(sensor.range(), sensor.ownBounds()).forEach(members::put);
            LaterTime later = sensor.later();
            if (later != null && later.isRelative()) {
                members.put("in_s", later.millis() / 1e3);
            } else if (later != null) {
                members.put("at", Instant.ofEpochMilli(later.millis()).toString());
            }
            list.add(members);
        }
        return Json.MAPPER.writeValueAsBytes(Map.of(SENSORS, list));
    }
}
