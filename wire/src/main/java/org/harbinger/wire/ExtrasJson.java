package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Extras;
import tools.jackson.databind.JsonNode;

/** An answer's {@link Extras} as JSON. The binary forms hold the same text. */
final class ExtrasJson {
    private ExtrasJson() {}

    /** Its members, each after a comma. */
    static String members(Extras extras) {
        return extras.warnings().isEmpty() ? "" : ",\"warnings\":" + Json.MAPPER.writeValueAsString(extras.warnings());
    }

    static byte[] object(Extras extras) {
        return ("{" + members(extras).substring(1) + "}").getBytes(StandardCharsets.UTF_8);
    }

    /** Reads what {@link #object} wrote. */
    static Extras read(byte[] object) {
        Extras extras = Extras.NONE;
        for (Map.Entry<String, JsonNode> member : Json.MAPPER.readTree(object).properties()) {
            extras = with(extras, member.getKey(), member.getValue());
        }
        return extras;
    }

    /** Adds one member of an answer, unless it is none of these. */
    static Extras with(Extras extras, String name, JsonNode value) {
        return name.equals("warnings") ? extras.withWarnings(texts(value)) : extras;
    }

    private static List<String> texts(JsonNode list) {
        return list.valueStream().map(JsonNode::stringValue).toList();
    }
}
