package org.harbinger.index.directory;

import java.nio.charset.StandardCharsets;
import org.harbinger.runtime.Checksum;

/** Says which partition of the directory holds an id. */
final class Partitions {
    private Partitions() {}

    /** Stored rows depend on this hash. */
    static long partitionOf(String id, int partitions) {
        return Math.floorMod(Checksum.crc32c(id.getBytes(StandardCharsets.UTF_8)), partitions);
    }
}
