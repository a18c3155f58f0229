package org.harbinger.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayOutputStream;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorEstimate;
import org.jspecify.annotations.Nullable;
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
            .addMixIn(SensorDraft.class, NewerDraftMembers.class)
            .addMixIn(SensorEstimate.class, HeartbeatMembers.class)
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

    /** Most sensors have none of these, and do not mention them. */
    @SuppressWarnings("UnusedMethod") // Jackson reads their annotations.
    private interface RareMembers {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        String device();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int heartbeatSeconds();

        @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = UsualReach.class)
        Reach reach();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int readsPerDay();
    }

    /** Jackson leaves out a value that this equals. */
    static final class UsualReach {
        @Override
        public boolean equals(@Nullable Object value) {
            return value == Reach.ALWAYS;
        }

        @Override
        public int hashCode() {
            return Reach.ALWAYS.ordinal();
        }
    }

    /** Servers of 0.4.0 refuse these names, even with null. */
    @SuppressWarnings("UnusedMethod")
    private interface NewerDraftMembers {
        @JsonInclude(JsonInclude.Include.NON_NULL)
        Integer heartbeatSeconds();

        @JsonInclude(JsonInclude.Include.NON_NULL)
        Reach reach();

        @JsonInclude(JsonInclude.Include.NON_NULL)
        Integer readsPerDay();
    }

    @SuppressWarnings("UnusedMethod")
    private interface HeartbeatMembers {
        @JsonInclude(JsonInclude.Include.NON_NULL)
        SensorEstimate.Silence silence();

        @JsonInclude(JsonInclude.Include.NON_NULL)
        Double messageLoss();
    }

    private static final class ShortUnits extends PropertyNamingStrategies.SnakeCaseStrategy {
        private static final long serialVersionUID = 1;

        @Override
        public String translate(String name) {
            return super.translate(name).replaceFirst("_seconds?$", "_s").replaceFirst("_millis$", "_ms");
        }
    }
}
