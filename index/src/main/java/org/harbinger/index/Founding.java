package org.harbinger.index;

import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Settings;

/**
 * What a new cluster starts with.
 *
 * @param directoryPartitions how many Raft groups hold the id directory, for good; each is comfortable with 2 million ids
 */
public record Founding(String operatorTokenHash, Settings settings, int directoryPartitions) {
    public Founding {
        requirePartitions(directoryPartitions);
    }

    public static void requirePartitions(int count) {
        Refusal.require(count >= 1 && count <= 256, "directory_partitions", "must be from 1 to 256");
    }

    /** The answer to an operator who asks for a cluster where there is one. */
    public static Refusal alreadyDone() {
        return new Refusal(
                Refusal.Code.CONFLICT, "this server already belongs to a cluster, so no other was created; see status");
    }

    public static Founding withDefaults(String operatorTokenHash) {
        return new Founding(operatorTokenHash, Settings.DEFAULT, 16);
    }
}
