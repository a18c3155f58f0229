package org.harbinger.index;

import org.harbinger.api.Refusal;
import org.harbinger.index.map.Settings;

/**
 * What a new cluster starts with.
 *
 * @param directoryPartitions how many Raft groups hold the id directory, for good; each is comfortable with 2 million ids
 */
public record Founding(String operatorTokenHash, Settings settings, int directoryPartitions) {
    public Founding {
        Refusal.require(
                directoryPartitions >= 1 && directoryPartitions <= 256,
                "directory_partitions",
                "must be from 1 to 256");
    }

    public static Founding withDefaults(String operatorTokenHash) {
        return new Founding(operatorTokenHash, Settings.DEFAULT, 16);
    }
}
