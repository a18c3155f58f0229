package org.harbinger.index.metadata;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;

/**
 * Shows whether a backup holds every sensor, even after the shards and directory rows that could say so are lost.
 *
 * <p>A backup puts a random mark in the metadata, unless one is there, and saves it. It then fences the directory against older
 * maps, and lists the sensors. Whoever adds a sensor first takes the mark away. So while a backup's mark is in the metadata, no
 * sensor has been added since it began. This costs one change of the metadata after each backup.
 */
public final class BackupMark {
    public static final long NONE = 0;

    private BackupMark() {}

    public static long in(Topology topology) {
        return topology.cluster().getRepairs().getBackupMark();
    }

    /** The entry that sets {@code fresh}, if one is needed. A cluster that lacks sensors gets no mark. */
    public static List<Entry> setting(Topology seen, long fresh) {
        return in(seen) != NONE || seen.cluster().getRestoring() || seen.isRecovering() ? List.of() : with(seen, fresh);
    }

    /** Call it before adding a sensor by the metadata {@code known}. */
    public static CompletableFuture<?> clear(MetadataCache metadata, Topology known, RetryDeadline deadline) {
        return in(known) == NONE
                ? Futures.done()
                : metadata.edit(deadline, seen -> in(seen) == NONE ? List.of() : with(seen, NONE));
    }

    private static List<Entry> with(Topology seen, long mark) {
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        cluster.getRepairsBuilder().setBackupMark(mark);
        return List.of(Entries.of(cluster));
    }
}
