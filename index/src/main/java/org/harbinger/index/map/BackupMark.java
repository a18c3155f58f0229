package org.harbinger.index.map;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.map.wire.Entry;

/**
 * Shows whether a backup holds every sensor, even after the shards and directory rows that could say so are lost.
 *
 * <p>A backup puts a random mark in the map, unless one is there, and saves it. It then fences the directory against older
 * maps, and lists the sensors. Whoever adds a sensor first takes the mark away. So while a backup's mark is in the map, no
 * sensor has been added since it began. This costs one change of the map after each backup.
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

    /** Call it before adding a sensor by the map {@code known}. */
    public static CompletableFuture<?> clear(MapCache map, Topology known, Patience patience) {
        return in(known) == NONE
                ? Futures.done()
                : map.edit(patience, seen -> in(seen) == NONE ? List.of() : with(seen, NONE));
    }

    private static List<Entry> with(Topology seen, long mark) {
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        cluster.getRepairsBuilder().setBackupMark(mark);
        return List.of(Entries.of(cluster));
    }
}
