package org.harbinger.index.directory;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.Attributes;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.map.Topology;
import org.jspecify.annotations.Nullable;

/** The room that a write needs in the servers' heaps. */
public enum HeapRoom {
    NONE,
    /** A slot that is freed again, once no listing needs it. */
    PASSING,
    LASTING,
    /** A shard for a new kind. */
    GROUP;

    /** What saving {@code sensor} over {@code old} needs. */
    static HeapRoom of(@Nullable Sensor old, Sensor sensor) {
        if (old == null
                || !old.kind().equals(sensor.kind())
                || nameBytes(old) < nameBytes(sensor)
                || attributeBytes(old) < attributeBytes(sensor)) {
            return LASTING;
        }
        return old.lat() == sensor.lat()
                        && old.lon() == sensor.lon()
                        && old.attributes().equals(sensor.attributes())
                ? NONE
                : PASSING;
    }

    private static int nameBytes(Sensor sensor) {
        return sensor.name().getBytes(StandardCharsets.UTF_8).length;
    }

    private static int attributeBytes(Sensor sensor) {
        return Attributes.of(sensor.attributes()).packed().length;
    }

    /** Refuses the write if some server lacks this room. */
    public void require(Topology topology) {
        List<String> lacking = switch (this) {
            case NONE -> List.of();
            case PASSING -> topology.cluster().getOverfullServersList();
            case LASTING -> topology.cluster().getFullServersList();
            case GROUP ->
                topology.cluster().getFullServersCount() > 0
                        ? topology.cluster().getFullServersList()
                        : topology.cluster().getCrowdedServersList();
        };
        if (!lacking.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "no more " + (this == GROUP ? "kinds" : "sensors") + " fit in the heap of "
                            + String.join(", ", lacking)
                            + (this == GROUP ? "" : ", so nothing that would grow it is taken")
                            + "; add servers, or restart with a larger heap");
        }
    }
}
