package org.harbinger.index.shard;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.harbinger.index.shard.wire.Registration;
import org.jspecify.annotations.Nullable;

/**
 * The last sensors that moved out of a shard, each whole, as it was when it left. Only a forced recovery reads them: the
 * shard that took a sensor may go on from a replica that never saw it arrive.
 */
final class DepartedSensors {
    private static final int MOST_BYTES = 1 << 20;
    /** What a parsed row takes beyond its bytes. */
    private static final long OBJECT_BYTES = 600;

    private final SequencedMap<String, Registration> byId = new LinkedHashMap<>();
    private int bytes;

    void keep(Registration whole) {
        // A recovery is a gap in the feed, so one sensor's recent pushes are not worth the room of a hundred sensors.
        Registration left = whole.getCarried().hasRecentPushes()
                ? whole.toBuilder()
                        .setCarried(whole.getCarried().toBuilder().clearRecentPushes())
                        .build()
                : whole;
        forget(left.getId());
        byId.put(left.getId(), left);
        bytes += left.getSerializedSize();
        while (bytes > MOST_BYTES) {
            forget(byId.firstEntry().getKey());
        }
    }

    /** For one that left another shard, perhaps before it left this. */
    void keepIfNewer(Registration left) {
        Registration own = byId.get(left.getId());
        if (own == null || own.getVersion() < left.getVersion()) {
            keep(left);
        }
    }

    void forget(String id) {
        Registration old = byId.remove(id);
        bytes -= old == null ? 0 : old.getSerializedSize();
    }

    @Nullable
    Registration get(String id) {
        return byId.get(id);
    }

    long heapBytes() {
        return bytes + byId.size() * OBJECT_BYTES;
    }

    /** Oldest first. */
    Collection<Registration> all() {
        return byId.values();
    }
}
