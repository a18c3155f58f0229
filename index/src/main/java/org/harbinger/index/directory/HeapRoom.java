package org.harbinger.index.directory;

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
    LASTING;

    /** What saving {@code sensor} over {@code old} needs. */
    static HeapRoom of(@Nullable Sensor old, Sensor sensor) {
        if (old == null
                || !old.kind().equals(sensor.kind())
                || old.name().length() < sensor.name().length()
                || attributeBytes(old) < attributeBytes(sensor)) {
            return LASTING;
        }
        return old.lat() == sensor.lat()
                        && old.lon() == sensor.lon()
                        && old.attributes().equals(sensor.attributes())
                ? NONE
                : PASSING;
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
        };
        if (!lacking.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "no more sensors fit in the heap of " + String.join(", ", lacking)
                            + ", so nothing that would grow it is taken; add servers, or restart with a larger heap");
        }
    }
}
