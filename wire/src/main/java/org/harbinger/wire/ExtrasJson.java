package org.harbinger.wire;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import tools.jackson.databind.JsonNode;

/** An answer's {@link Extras} as JSON. The binary forms hold the same text, in which a group's best row has only its id. */
final class ExtrasJson {
    private ExtrasJson() {}

    /** Its members but for the groups, each after a comma. */
    static String members(Extras extras) {
        Float probability = extras.probability();
        return (probability == null ? "" : ",\"probability\":" + chance(probability))
                + (extras.unknown() == null ? "" : ",\"unknown\":" + Json.MAPPER.writeValueAsString(extras.unknown()))
                + (extras.warnings().isEmpty()
                        ? ""
                        : ",\"warnings\":" + Json.MAPPER.writeValueAsString(extras.warnings()));
    }

    /** Appends them all as one object, a group at a time. */
    static void object(Bytes out, Answer answer) {
        out.append("{\"groups\":[");
        String comma = "";
        for (SensorGroup group : answer.extras().groups()) {
            StringBuilder json = new StringBuilder(comma);
            openGroup(json, group, answer.complete(), "distance_m");
            out.append(json + "{\"id\":" + quoted(answer.rows().id(group.best())) + "}}");
            comma = ",";
        }
        out.append("]" + members(answer.extras()) + "}");
    }

    /** Writes a group up to the value of its last member, which is its best row. */
    static void openGroup(StringBuilder json, SensorGroup group, boolean complete, String distanceName) {
        json.append("{\"key\":").append(group.key() == null ? "null" : quoted(group.key()));
        json.append(",\"probability\":").append(chance(group.probability()));
        json.append(",\"expected_matches\":").append(Math.rint(group.expectedMatches() * 1e3) / 1e3);
        json.append(",\"counts\":").append(JsonSyntax.counts(group.counts()));
        json.append(",\"complete\":").append(complete);
        json.append(",\"lat\":").append(group.lat()).append(",\"lon\":").append(group.lon());
        if (!Double.isNaN(group.distanceMeters())) {
            json.append(",\"")
                    .append(distanceName)
                    .append("\":")
                    .append(Math.floor(group.distanceMeters() * 100) / 100);
        }
        json.append(",\"best\":");
    }

    private static String quoted(String text) {
        return Json.MAPPER.writeValueAsString(text);
    }

    private static String chance(float probability) {
        return Float.isNaN(probability)
                ? "null"
                : BigDecimal.valueOf(Probabilities.tenThousandths(probability), 4)
                        .stripTrailingZeros()
                        .toPlainString();
    }

    /** Reads what {@link #object} wrote, for an answer that has these rows. */
    static Extras read(byte[] object, Rows rows) {
        JsonNode members = Json.MAPPER.readTree(object);
        Extras extras = Extras.NONE;
        for (Map.Entry<String, JsonNode> member : members.properties()) {
            extras = with(extras, member.getKey(), member.getValue());
        }
        if (members.required("groups").isEmpty()) {
            return extras;
        }
        Map<String, Integer> rowsById = new HashMap<>();
        for (int row = 0; row < rows.size(); row++) {
            rowsById.put(rows.id(row), row);
        }
        return extras.withGroups(members.required("groups")
                .valueStream()
                .map(group -> group(
                        group,
                        Objects.checkIndex(
                                rowsById.getOrDefault(
                                        group.required("best").required("id").stringValue(), -1),
                                rows.size())))
                .toList());
    }

    /** Adds one member of an answer, unless it is none of those that {@link #members} writes. */
    static Extras with(Extras extras, String name, JsonNode value) {
        return switch (name) {
            case "warnings" -> extras.withWarnings(texts(value));
            case "unknown" -> extras.withUnknown(texts(value));
            case "probability" -> extras.withProbability(chanceIn(value));
            default -> extras;
        };
    }

    static SensorGroup group(JsonNode group, int best) {
        JsonNode counts = group.required("counts");
        return new SensorGroup(
                group.required("key").stringValue(null),
                chanceIn(group.required("probability")),
                group.required("expected_matches").doubleValue(),
                new Counts(
                        counts.required("verified_match").intValue(),
                        counts.required("predicted_match").intValue(),
                        counts.required("unchecked").intValue(),
                        counts.required("rejected").intValue()),
                group.required("lat").doubleValue(),
                group.required("lon").doubleValue(),
                group.path(group.has("along_m") ? "along_m" : "distance_m").doubleValue(Double.NaN),
                best);
    }

    private static float chanceIn(JsonNode value) {
        return value.isNull() ? Float.NaN : (float) value.doubleValue();
    }

    private static List<String> texts(JsonNode list) {
        return list.valueStream().map(JsonNode::stringValue).toList();
    }
}
