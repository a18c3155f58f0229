package org.harbinger.wire;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import tools.jackson.databind.JsonNode;

/**
 * An answer's {@link Extras} as JSON. The binary forms hold the same text. There a group's best row has only its id, unless it is
 * rejected: those forms have no room for a rejected row's other members.
 */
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
    static void object(Bytes out, Query query, Answer answer) {
        Rows rows = answer.rows();
        JsonRows writer =
                new JsonRows(false, query.withProjection(query.projection().withFields(Field.LABEL)));
        out.append("{\"groups\":[");
        String comma = "";
        for (SensorGroup group : answer.extras().groups()) {
            StringBuilder json = new StringBuilder(comma);
            openGroup(json, group, answer.complete(), "distance_m");
            out.append(json.toString());
            if (rows.label(group.best()) == Label.REJECTED) {
                writer.whole(out, rows, group.best(), 0);
            } else {
                out.append("{\"id\":" + quoted(rows.id(group.best())) + "}");
            }
            out.append("}");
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

    /** Adds what {@link #object} wrote to an answer, and completes its groups' rejected rows. */
    static Answer read(byte[] object, Answer answer) throws MalformedAnswerException {
        Answer written = JsonAnswerReader.readExtras(object);
        Rows rows = answer.rows();
        Rows best = written.rows();
        Map<String, Integer> rowsById = new HashMap<>();
        for (int row = 0; best.size() > 0 && row < rows.size(); row++) {
            rowsById.put(rows.id(row), row);
        }
        List<SensorGroup> groups = new ArrayList<>(best.size());
        for (SensorGroup group : written.extras().groups()) {
            int from = group.best();
            int row = Objects.checkIndex(rowsById.getOrDefault(best.id(from), -1), rows.size());
            // A server of 0.5.0 sends only the id here, and then the row keeps any place that it has.
            if (rows.label(row) == Label.REJECTED && best.label(from) == Label.REJECTED) {
                rows.setPlace(row, best.lat(from), best.lon(from), best.distanceMeters(from));
                rows.setReading(row, best.value(from), best.seq(from), best.takenAtMillis(from));
                rows.setAgeSeconds(row, best.ageSeconds(from));
                rows.setTexts(row, best.nameUtf8(from), best.attributes(from));
            }
            groups.add(group.with(group.counts(), row));
        }
        return answer.withExtras(written.extras().withGroups(groups));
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
