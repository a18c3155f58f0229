package org.harbinger.index.metadata;

import java.util.List;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.ClusterEntryOrBuilder;
import org.harbinger.index.metadata.wire.LoadedBackup;

/**
 * The backups of other clusters whose sensors this one has loaded. A restore replaces no sensor, so a cluster that holds those of an
 * earlier backup would take over with budgets, pauses and places that are out of date. Only from cluster version 11.
 */
public final class LoadedBackups {
    /** The first are kept, since most sensors are from those. */
    private static final int MOST = 16;

    /** Stands for whatever was restored before any record was kept. */
    private static final LoadedBackup UNKNOWN = LoadedBackup.getDefaultInstance();

    private LoadedBackups() {}

    /** In the order in which they were first loaded. */
    public static List<LoadedBackup> in(ClusterEntryOrBuilder cluster) {
        List<LoadedBackup> noted = cluster.getRepairs().getLoadedBackupsList();
        return noted.isEmpty() && cluster.getRepairs().getRestoredEpoch() != 0 ? List.of(UNKNOWN) : noted;
    }

    /** Call it before the restore of {@code backup} changes anything else. */
    public static ClusterEntry.Builder note(ClusterEntry.Builder cluster, LoadedBackup backup) {
        List<LoadedBackup> before = List.copyOf(in(cluster));
        if (before.size() < MOST && !before.contains(backup)) {
            cluster.getRepairsBuilder()
                    .clearLoadedBackups()
                    .addAllLoadedBackups(before)
                    .addLoadedBackups(backup);
        }
        return cluster;
    }

    /**
     * Whether sensors that are older than those of {@code backup} would keep them out. A spare must show that they are not. A cluster
     * that {@code tookOver} has writes of its own to lose, so it is refused only if they surely are.
     */
    public static boolean keepOut(LoadedBackup backup, List<LoadedBackup> loaded, boolean tookOver) {
        return tookOver
                ? loaded.stream().takeWhile(other -> !other.equals(backup)).anyMatch(other -> isBefore(other, backup))
                : loaded.stream().anyMatch(other -> !other.equals(backup) && !isBefore(backup, other));
    }

    /** A cluster's tickets rise with each write, so they order its backups with no clock. */
    private static boolean isBefore(LoadedBackup one, LoadedBackup other) {
        return one.getLastTicket() != 0
                && other.getLastTicket() != 0
                && one.getCluster().equals(other.getCluster())
                && (one.getEpoch() == other.getEpoch()
                        ? one.getLastTicket() < other.getLastTicket()
                        : one.getEpoch() < other.getEpoch());
    }
}
