package org.harbinger.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayOutputStream;
import org.harbinger.api.Sensor;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** JSON for everything but answers: records are written as they are declared, with the API's spelling. */
public final class Json {
    public static final int MAX_DEPTH = 16;

    /** Writes {@code readsPerSecond} as {@code reads_per_s} and {@code TWO_STATE} as {@code two-state}. */
    public static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DEPTH)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .propertyNamingStrategy(new ShortUnits())
            .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
            .addMixIn(Sensor.class, RareMembers.class)
            .build();

    /** As {@link #MAPPER}, for writes. It states an empty member too, since one that is left out keeps its value. */
    public static final JsonMapper WRITES =
            MAPPER.rebuild().removeMixIn(Sensor.class).build();

    private Json() {}

    /** One value on each line. */
    public static byte[] lines(Iterable<?> values) {
        return lines(MAPPER, values);
    }

    public static byte[] lines(JsonMapper mapper, Iterable<?> values) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (Object value : values) {
            out.writeBytes(mapper.writeValueAsBytes(value));
            out.write('\n');
        }
        return out.toByteArray();
    }

    /** Few sensors share a device, so the others do not mention one. */
    private interface RareMembers {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
        String device();
    }

    private static final class ShortUnits extends PropertyNamingStrategies.SnakeCaseStrategy {
        private static final long serialVersionUID = 1;

        @Override
        public String translate(String name) {
            return super.translate(name).replaceFirst("_seconds?$", "_s").replaceFirst("_millis$", "_ms");
        }
    }
}
