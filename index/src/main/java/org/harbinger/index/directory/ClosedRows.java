package org.harbinger.index.directory;

import java.util.List;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Topology;

/**
 * Divides the ids between a forced recovery and everyone else. An id is closed while its partition of the directory, its
 * shard, or the shard that it is moving to is among the {@link ClosedParts}. Only the {@link Reconciler} changes a closed id's
 * row, and it changes no other.
 */
record ClosedRows(ClosedParts parts) {
    static final String RECOVERING = "a forced recovery has not finished";

    ClosedRows(Topology metadata) {
        this(new ClosedParts(metadata));
    }

    boolean includes(Row row) {
        Topology metadata = parts.metadata();
        return metadata.isRecovering()
                && (parts.includesPartition(Partitions.partitionOf(
                                row.getId(), metadata.directoryGroups().size()))
                        || (row.hasHome() && includes(row.getHome()))
                        || (row.getIntent().hasTarget()
                                && includes(row.getIntent().getTarget())));
    }

    boolean includes(Home home) {
        return parts.includesPlace(home.getKind(), home.getCell());
    }

    /** Fails in a way that is repeated if any of {@code rows} is closed, or everything is. */
    void requireOpen(List<Row> rows) {
        if (parts.isEverything() || rows.stream().anyMatch(this::includes)) {
            throw RetryDeadline.notYet(RECOVERING);
        }
    }
}
