package org.harbinger.index.rescue;

import java.util.List;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.Topology;

/**
 * Copies that have gone on, and can be backed up.
 *
 * @param server the name of the copy that {@code node} is
 * @param found the newest metadata in the folders
 * @param metadata as the recovery left it, before the copies were told to go on without the sensors that they lack
 * @param report lines for the operator
 */
public record Rescued(String server, IndexNode node, Topology found, Topology metadata, List<String> report) {
    /** Whether shards were lost, or a restore had not finished. The backup must then say so, since the copies no longer do. */
    public boolean lacksSensors() {
        return metadata.cluster().getRestoring();
    }

    /** No number that the old cluster gave a reading is far above this. Forced shards have no readings left to show that. */
    public long seqFloor() {
        return metadata.cluster().getSeqFloor();
    }
}
