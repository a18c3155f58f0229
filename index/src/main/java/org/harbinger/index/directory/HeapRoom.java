package org.harbinger.index.directory;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Attributes;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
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

    /** Refuses the write if any server lacks this room. */
    public void require(Topology topology) {
        refuseFor(lackedBy(topology));
    }

    /** Refuses to put a sensor at {@code home} if a holder of that shard, or of its id's directory partition, lacks this room. */
    void require(Topology topology, String id, Home home) {
        List<String> lacking = lackedBy(topology);
        if (lacking.isEmpty()) {
            return;
        }
        List<GroupEntry> partitions = topology.directoryGroups();
        refuseFor(Stream.concat(
                        Stream.of(partitions.get((int) Partitions.partitionOf(id, partitions.size()))),
                        Stream.ofNullable(topology.group(
                                topology.shardAt(home.getKind(), home.getCell()).group())))
                .flatMap(group -> Stream.concat(group.getMembersList().stream(), group.getWantedList().stream()))
                .filter(lacking::contains)
                .distinct()
                .sorted()
                .toList());
    }

    private List<String> lackedBy(Topology topology) {
        return switch (this) {
            case NONE -> List.of();
            case PASSING -> topology.cluster().getOverfullServersList();
            case LASTING -> topology.cluster().getFullServersList();
            case GROUP ->
                topology.cluster().getFullServersCount() > 0
                        ? topology.cluster().getFullServersList()
                        : topology.cluster().getCrowdedServersList();
        };
    }

    private void refuseFor(List<String> lacking) {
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
