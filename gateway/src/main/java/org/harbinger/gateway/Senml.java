package org.harbinger.gateway;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Resolves a pack of SenML (RFC 8428, 4.6). A label that it does not know might change what a value means, so it refuses the pack. */
public final class Senml {
    private static final Set<String> BASE_LABELS = Set.of("bn", "bt", "bu", "bv", "bs", "bver");
    private static final Set<String> TEXT_LABELS = Set.of("bn", "bu", "n", "u");
    private static final Set<String> NUMBER_LABELS = Set.of("bt", "bv", "bs", "bver", "t", "s", "ut");
    private static final List<String> VALUE_LABELS = List.of("v", "vb", "vs", "vd", "vlo");
    private static final int VERSION = 10;

    /** A smaller time counts from the moment of sending. */
    private static final double LEAST_UNIX_SECONDS = 1 << 28;

    /**
     * A record with its base fields applied.
     *
     * @param unit empty if none is given
     * @param seconds a Unix time if positive, an age if negative, and 0 for now
     * @param value a number, a boolean or a text, or null if it has anything else
     */
    public record Resolved(String name, String unit, double seconds, JsonNode value) {}

    /** An age stays one, since it counts from when the device sent it, however long the reply then took. */
    public static OptionalLong ageMillis(double seconds) {
        return seconds < 0
                ? OptionalLong.of((long) Math.min(Math.ceil(-1_000 * seconds), Payload.UNKNOWN_AGE_MILLIS))
                : OptionalLong.empty();
    }

    public static OptionalLong unixMillis(double seconds) {
        return seconds > 0 ? OptionalLong.of((long) (1_000 * seconds)) : OptionalLong.empty();
    }

    private Senml() {}

    /** One for each record, in their order. A record that has only base fields gives one with a missing value. */
    public static List<Resolved> resolve(JsonNode pack) throws Unusable {
        if (!pack.isArray() || !pack.valueStream().allMatch(JsonNode::isObject)) {
            throw new Unusable("is not a list of SenML records");
        }
        List<Resolved> resolved = new ArrayList<>();
        ObjectNode base = JsonNodeFactory.instance.objectNode();
        for (JsonNode record : pack) {
            for (String label : record.propertyNames()) {
                check(label, record.get(label));
                if (isBase(label)) {
                    base.set(label, record.get(label));
                }
            }
            resolved.add(new Resolved(
                    base.path("bn").asString("") + record.path("n").asString(""),
                    (record.has("u") ? record.path("u") : base.path("bu")).asString(""),
                    secondsOf(numberOrZero(base.path("bt")), numberOrZero(record.path("t"))),
                    valueOf(record, numberOrZero(base.path("bv")))));
        }
        return resolved;
    }

    static boolean isBase(String label) {
        return BASE_LABELS.contains(label);
    }

    static boolean isKnown(String label) {
        return TEXT_LABELS.contains(label) || NUMBER_LABELS.contains(label) || VALUE_LABELS.contains(label);
    }

    private static void check(String label, JsonNode field) throws Unusable {
        if (TEXT_LABELS.contains(label) ? !field.isString() : NUMBER_LABELS.contains(label) && !isFinite(field)) {
            throw new Unusable("has a SenML field " + label + " that is not a plain "
                    + (TEXT_LABELS.contains(label) ? "text" : "number"));
        }
        if (!isKnown(label)) {
            throw new Unusable("has the unknown SenML label " + label);
        }
        if (label.equals("bver") && JsonValues.number(field) > VERSION) {
            throw new Unusable("is in a later version of SenML");
        }
    }

    /** An uptime, or a time in milliseconds, would be read as some other moment, and so it is not read at all. */
    private static double secondsOf(double base, double offset) throws Unusable {
        double seconds = base + offset;
        boolean isAge = seconds <= 0 && base <= 0;
        boolean isDate = seconds >= JsonValues.LEAST_UNIX_SECONDS
                && seconds < JsonValues.MOST_UNIX_SECONDS
                && (base == 0 || base >= LEAST_UNIX_SECONDS);
        if (!isAge && !isDate) {
            throw new Unusable("has a SenML time that is neither an age nor a Unix time in seconds since 2000");
        }
        return seconds;
    }

    private static JsonNode valueOf(JsonNode record, double base) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        List<String> labels = VALUE_LABELS.stream().filter(record::has).toList();
        if (labels.size() != 1) {
            return labels.isEmpty() && !record.has("s") ? nodes.missingNode() : nodes.nullNode();
        }
        JsonNode given = record.path(labels.getFirst());
        return switch (labels.getFirst()) {
            // As decimals, 0.1 and 0.2 make 0.3.
            case "v" ->
                isFinite(given)
                        ? nodes.numberNode(BigDecimal.valueOf(base)
                                .add(BigDecimal.valueOf(JsonValues.number(given)))
                                .doubleValue())
                        : nodes.nullNode();
            case "vb" -> given.isBoolean() ? given : nodes.nullNode();
            case "vs" -> given.isString() ? given : nodes.nullNode();
            default -> nodes.nullNode();
        };
    }

    private static boolean isFinite(JsonNode field) {
        return field.isNumber() && Double.isFinite(JsonValues.number(field));
    }

    private static double numberOrZero(JsonNode field) {
        return field.isMissingNode() ? 0 : JsonValues.number(field);
    }
}
