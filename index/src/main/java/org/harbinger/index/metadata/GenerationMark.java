package org.harbinger.index.metadata;

import java.io.IOException;
import org.harbinger.api.ClusterGeneration;
import org.jspecify.annotations.Nullable;

/**
 * A place outside the data folder for the last generation that a server has been part of. If every folder within reach is from
 * an earlier one, only this can show it. Its methods may block.
 */
public interface GenerationMark {
    /** Null if there is no mark that can be read. */
    @Nullable
    ClusterGeneration read();

    /** Returns once it is durable. */
    void write(ClusterGeneration reached) throws IOException;
}
