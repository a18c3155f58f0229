package org.harbinger.wire;

import java.util.Arrays;
import org.harbinger.api.Label;
import org.harbinger.api.Reason;
import org.harbinger.api.WireNames;

/** The fixed text of a row in JSON. */
final class JsonMembers {
    static final Literal FEATURE = Literal.of("{\"type\":\"Feature\",\"id\":\"");
    static final Literal GEOMETRY = Literal.of(",\"geometry\":{\"type\":\"Point\"");
    static final Literal COORDINATES = Literal.of(",\"coordinates\":[");
    static final Literal PROPERTIES = Literal.of("]},\"properties\":");
    static final Literal ID = Literal.of("{\"id\":\"");
    static final Literal NULL = Literal.of("null");
    static final Literal END = Literal.of("},");
    static final Literal[] LABELS = members("label", Label.values());
    static final Literal PREDICTED = LABELS[Label.PREDICTED_MATCH.ordinal()];
    static final Literal[] REASONS = members("reason", Reason.values());
    static final Literal VERIFIED_FOR = Literal.of(",\"verified_for_ms\":");
    static final Literal PROBABILITY = Literal.of(",\"probability\":");
    static final Literal AGE = Literal.of(",\"age_s\":");
    static final Literal LAT = Literal.of(",\"lat\":");
    static final Literal LON = Literal.of(",\"lon\":");
    static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    static final Literal SEQ = Literal.of(",\"seq\":");
    static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");
    static final Literal DISTANCE = Literal.of(",\"distance_m\":");
    static final Literal ALONG = Literal.of(",\"along_m\":");
    static final Literal EXPECTED = Literal.of(",\"expected\":");
    static final Literal LOW = Literal.of(",\"low\":");
    static final Literal HIGH = Literal.of(",\"high\":");
    static final Literal NAME = Literal.of(",\"name\":");
    static final Literal ATTRIBUTES = Literal.of(",\"attributes\":{");

    private JsonMembers() {}

    private static Literal[] members(String name, Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> Literal.of(",\"" + name + "\":\"" + WireNames.of(value) + "\""))
                .toArray(Literal[]::new);
    }
}
