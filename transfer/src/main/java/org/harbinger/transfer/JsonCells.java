package org.harbinger.transfer;

import java.math.BigDecimal;
import java.util.stream.Collectors;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Spells a JSON value as a cell of CSV would have it. */
final class JsonCells {
    private static final double MAX_EXACT_WHOLE = 0x1p53;
    private static final int MOST_PLAIN_DIGITS = 100;

    private JsonCells() {}

    /** Null if there is nothing. {@code meaning} is null for a column that holds no field. */
    static @Nullable String text(@Nullable Column meaning, JsonNode node) {
        JsonNode value =
                node.isArray() && node.path(0).has("text") ? node.path(0).path("text") : node; // GBFS 3
        if (value.isNull() || value.isMissingNode() || (meaning == Column.NAME && value.isArray() && value.isEmpty())) {
            return null;
        } else if (value.isObject() && isPoint(value)) {
            JsonNode place = value.path("coordinates");
            return "POINT (" + place.path(0) + " " + place.path(1) + ")";
        } else if (value.isContainer()) {
            if (meaning != null) {
                throw Refusal.invalid(meaning.key(), "must not be a list or an object");
            }
            return value.valueStream()
                    .map(item -> item.isString() ? item.stringValue() : asJson(item))
                    .collect(Collectors.joining(","));
        } else if (value.isBigDecimal()) {
            return spell(meaning, value.decimalValue());
        }
        return value.isDouble() && Double.isNaN(value.doubleValue()) ? "" : value.asString();
    }

    static boolean isPoint(JsonNode geometry) {
        return geometry.path("type").asString("").equals("Point")
                && geometry.path("coordinates").isArray();
    }

    private static String asJson(JsonNode node) {
        if (node.isArray()) {
            return node.valueStream().map(JsonCells::asJson).collect(Collectors.joining(",", "[", "]"));
        } else if (node.isObject()) {
            return node.propertyStream()
                    .map(member -> StringNode.valueOf(member.getKey()) + ":" + asJson(member.getValue()))
                    .collect(Collectors.joining(",", "{", "}"));
        }
        return node.isBigDecimal() ? spell(null, node.decimalValue()) : node.toString();
    }

    /** Text keeps its digits. A field's whole number loses its point, so that 7.0 is the id 7. */
    private static String spell(@Nullable Column column, BigDecimal written) {
        double number = written.doubleValue();
        boolean whole = Math.abs(number) < MAX_EXACT_WHOLE
                && written.stripTrailingZeros().scale() <= 0;
        if (column == Column.ID || column == Column.GATEWAY || column == Column.CAPACITY) {
            Refusal.require(whole, column.key(), "is a fraction, or a number that has lost digits");
        }
        if (whole && column != null && column != Column.NAME) {
            return Long.toString((long) number);
        } else if (Math.abs(written.scale()) > MOST_PLAIN_DIGITS) {
            return written.toString();
        }
        // In JSON, 1.234 is never a thousand, whatever --decimal-mark says of text.
        boolean couldGroup = written.scale() == 3 && (column == Column.VALUE || column == Column.READS_PER_HOUR);
        return written.toPlainString() + (couldGroup ? "0" : "");
    }
}
