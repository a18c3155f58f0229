package org.harbinger.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What became of the rows of a bulk write. A refused row does not stop the others. */
public record BulkReport(int created, int updated, int unchanged, List<RefusedLine> refused) {
    /** A row that was turned down. Lines count from 1; {@code id} is null if the line has none that can be read. */
    public record RefusedLine(
            int line, @Nullable String id, @Nullable String parameter, String detail) {}
}
