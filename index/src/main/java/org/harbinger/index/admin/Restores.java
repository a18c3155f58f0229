package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.LoadedBackups;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.StatedGeneration;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.ClusterEntryOrBuilder;
import org.harbinger.index.metadata.wire.LoadedBackup;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.runtime.Host;

/** The state of a restore in the metadata, from its start to its end. {@link Admin} describes each step. */
record Restores(
        Host host,
        MetadataCache metadata,
        ShardCalls shards,
        Directory directory,
        Announcer announcer,
        Versions versions) {
    private static final long MARK_TIMEOUT_NANOS = 10_000_000_000L;
    private static final String THING = "the restore";
    private static final String UNNAMED = "";
    private static final String NOT_COVERED =
            "Sensors may still be missing: some may have been registered after this backup"
                    + " began. Only this cluster's own backup can rule that out, and only if the metadata was not forced.";
    private static final String OTHERS_UNFINISHED =
            "The restore of another backup has not finished, so no answer is complete."
                    + " Unless it is running, run it again, or go on without the rest with: harbinger restore --abandon";

    /** A cluster whose disks are full must still be backed up, so a failure only leaves the backup without a mark. */
    CompletableFuture<Long> beginBackup() {
        long fresh = host.newRandom().nextLong() | 1;
        return metadata.serve(_ -> {
            RetryDeadline brief = new RetryDeadline(host, MARK_TIMEOUT_NANOS);
            return metadata.edit(brief, seen -> BackupMark.setting(seen, fresh))
                    .thenCompose(marked ->
                            directory.fenceAll(marked.version(), brief).thenApply(_ -> BackupMark.in(marked)))
                    .exceptionally(_ -> BackupMark.NONE);
        });
    }

    CompletableFuture<Boolean> mark(boolean underWay, String backup) {
        return metadata.serve(deadline -> (underWay ? Futures.done() : announcer.outliveCounts())
                .thenCompose(_ -> deadline.retry(metadata::refresh))
                .thenCompose(before -> edit(
                                deadline,
                                underWay ? List.of(THING, MetadataWriter.RESTORE_START) : List.of(THING),
                                cluster -> underWay ? begun(cluster, before, backup) : givenUp(cluster, backup))
                        .thenCompose(saved -> underWay ? announceStart(saved) : announcer.announce(saved))
                        .thenApply(_ -> backup.equals(UNNAMED)
                                ? before.cluster().getRestoring()
                                : unfinished(before.cluster()).contains(backup))));
    }

    /** A silent server may still be answering searches, so the shards are closed to its older metadata. */
    private CompletableFuture<Void> announceStart(Topology begun) {
        return announcer
                .announceToAll(begun)
                .exceptionallyCompose(_ -> new ShardNotices(announcer, shards).closeToOlderMetadata(begun, deadline()));
    }

    CompletableFuture<Void> distrustAll(long highestSeq, long highestVersion, boolean takesOver) {
        Refusal.require(highestSeq >= 0 && highestSeq < Recoveries.MAX_SEQ, "highest_seq", "must be from 0 to 2^52");
        Refusal.require(
                highestVersion >= 0 && highestVersion < Recoveries.MAX_SEQ,
                "highest_version",
                "must be from 0 to 2^52");
        return metadata.serve(deadline -> distrustAll(highestSeq, highestVersion, takesOver, List.of(THING), deadline));
    }

    /** The stated generation follows the epoch that versions leap to, so that is taken past the old cluster's too. */
    CompletableFuture<Void> takeOver(long highestSeq, long highestVersion, ClusterGeneration old) {
        versions.require(ClusterVersion.RELEASE_0_5);
        long oldEpoch = StatedGeneration.epochOf(old);
        RequestArrival arrival = deadline().arrival(); // Both steps must share one place in the order of writes.
        return arrival.during(() ->
                        distrustAll(highestSeq, Math.max(highestVersion, Recoveries.versionFloor(oldEpoch)), true))
                .thenCompose(_ -> arrival.during(() ->
                        metadata.serve(deadline -> edit(deadline, cluster -> StatedGeneration.takeOver(cluster, old)))))
                .thenCompose(announcer::announce);
    }

    CompletableFuture<Void> noteBackup(LoadedBackup backup) {
        versions.require(ClusterVersion.RELEASE_0_6);
        return metadata.serve(
                deadline -> Futures.discard(edit(deadline, List.of(), cluster -> LoadedBackups.note(cluster, backup))));
    }

    /** For a write that resumes or deletes a gateway. It is no step of a restore, so it neither overtakes one nor gives way to one. */
    CompletableFuture<Void> distrustAgain(RetryDeadline deadline) {
        return distrustAll(0, 0, false, List.of(), deadline);
    }

    private CompletableFuture<Void> distrustAll(
            long highestSeq, long highestVersion, boolean takesOver, List<String> things, RetryDeadline deadline) {
        return deadline.retry(metadata::refresh)
                .thenApply(before -> before.cluster().getSeqFloor())
                .thenCompose(floor -> Futures.after(
                                metadata.loop(), Recoveries.nanosUntilNextFloor(floor, directory.civilMillis()))
                        .thenCompose(_ -> edit(
                                deadline,
                                things,
                                cluster -> raised(
                                        dated(cluster, things.contains(THING)),
                                        floor,
                                        highestSeq,
                                        highestVersion,
                                        takesOver))))
                .thenCompose(raised -> directory
                        .doubtShares(deadline)
                        .thenCompose(_ -> Futures.each(raised.kinds(), kind -> distrust(kind.name(), raised)))
                        .thenCompose(_ -> announcer.announce(raised)));
    }

    /** Keeps the date of the last restore for the feed's cursors, unless this is one. */
    private ClusterEntry.Builder dated(ClusterEntry.Builder cluster, boolean isRestore) {
        if (isRestore) {
            cluster.getRepairsBuilder().clearLoadedAtMs();
        } else if (versions.has(ClusterVersion.RELEASE_0_6)) {
            cluster.getRepairsBuilder().setLoadedAtMs(Recoveries.lastRestoreMillis(cluster.build()));
        }
        return cluster;
    }

    /** Requests that waited side by side share one new floor. Each step of their own would put the numbers ahead of the clock. */
    private ClusterEntry.Builder raised(
            ClusterEntry.Builder cluster, long floorBefore, long highestSeq, long highestVersion, boolean takesOver) {
        long nowMillis = directory.civilMillis();
        Recoveries.leapPastVersion(cluster, highestVersion, takesOver, nowMillis);
        if (cluster.getSeqFloor() > floorBefore && highestSeq == 0) {
            return cluster;
        }
        cluster.getRepairsBuilder().setRestoredAtMs(nowMillis);
        return cluster.setSeqFloor(Math.max(
                Recoveries.seqFloorAfter(cluster.getSeqFloor(), nowMillis),
                Recoveries.seqFloorAbove(highestSeq, nowMillis)));
    }

    /** The loss is of no recovery here, so it begins after the last, and no row that one of those marked is part of it. */
    CompletableFuture<Void> noteMissing() {
        return metadata.serve(deadline -> edit(deadline, cluster -> {
                    Repairs.Builder repairs = cluster.getRepairsBuilder();
                    long sinceEpoch = repairs.hasLoss() ? repairs.getLoss().getSinceEpoch() : cluster.getEpoch() + 1;
                    repairs.getLossBuilder()
                            .setSinceEpoch(sinceEpoch)
                            .setUnnamed(true)
                            .clearCoveringMark()
                            .clearAreas();
                    return cluster.setRestoring(true);
                }))
                .thenCompose(announcer::announce);
    }

    CompletableFuture<List<String>> end(String backup, long backupMark, long epoch) {
        RequestArrival arrival = deadline().arrival(); // The later steps run on other threads.
        return announcer
                .outliveCounts()
                .thenCompose(_ -> deadline().retry(metadata::refresh))
                .thenCompose(before -> directory.leapVersions().thenApply(_ -> before))
                .thenCompose(before -> {
                    Loss loss = before.cluster().getRepairs().getLoss();
                    boolean covered = backupMark != BackupMark.NONE && backupMark == loss.getCoveringMark();
                    return (loss.getSensors() == 0
                                    ? CompletableFuture.completedFuture(List.<String>of())
                                    : directory.reconciler().missing(loss.getSinceEpoch()))
                            .thenCompose(missing -> arrival.during(
                                    () -> end(backup, epoch, loss, missing, loss.getUnnamed() && !covered)));
                });
    }

    private CompletableFuture<List<String>> end(
            String backup, long epoch, Loss loss, List<String> missing, boolean unnamed) {
        Loss left = RecoveryReport.naming(loss, missing).setUnnamed(unnamed).build();
        boolean whole = missing.isEmpty() && !unnamed;
        return metadata.serve(deadline -> edit(deadline, cluster -> {
                    if (cluster.getEpoch() != epoch) {
                        throw new Refusal(Refusal.Code.CONFLICT, "a recovery has come between; run the restore again");
                    }
                    if (whole) {
                        cluster.getRepairsBuilder().clearLoss();
                    } else if (cluster.getRepairs().hasLoss()) {
                        cluster.getRepairsBuilder().setLoss(left);
                    }
                    return without(cluster, List.of(backup, UNNAMED));
                }))
                .thenCompose(saved -> announcer.announce(saved).thenApply(_ -> {
                    List<String> lines = new ArrayList<>();
                    if (!whole) {
                        lines.add(
                                missing.isEmpty()
                                        ? NOT_COVERED
                                        : RecoveryReport.named("These sensors are still missing", missing));
                        lines.add(RecoveryReport.describe(left) + " " + RecoveryReport.WAY_ON);
                    }
                    if (!unfinished(saved.cluster()).isEmpty()) {
                        lines.add(OTHERS_UNFINISHED);
                    }
                    return lines;
                }));
    }

    /** A shard that is being split passes the command over. */
    private CompletableFuture<Void> distrust(String kind, Topology raised) {
        Command.Builder command = Command.newBuilder()
                .setDistrust(Distrust.newBuilder()
                        .setSeqFloor(raised.cluster().getSeqFloor())
                        .setKeepsReadings(true)
                        .setFollowsAnotherCluster(Recoveries.restoredVersionFloor(raised.cluster()) > 0)
                        .setKeepsMoveDates(true)
                        .setRestoredAtMs(raised.cluster().getRepairs().getRestoredAtMs())
                        .setMetadataVersion(raised.version())
                        .setCautious(true));
        RetryDeadline deadline = deadline();
        return deadline.retry(() -> shards.submitToAll(kind, command, deadline).thenAccept(replies -> {
            if (replies.stream()
                    .anyMatch(one ->
                            one.getInfo().getWritableToCell() < one.getInfo().getToCell())) {
                throw RetryDeadline.notYet("a shard is being split");
            }
        }));
    }

    private CompletableFuture<Topology> edit(RetryDeadline deadline, UnaryOperator<ClusterEntry.Builder> change) {
        return edit(deadline, List.of(THING), change);
    }

    private CompletableFuture<Topology> edit(
            RetryDeadline deadline, List<String> things, UnaryOperator<ClusterEntry.Builder> change) {
        return directory.metadataWriter().edit(deadline, seen -> {
            if (seen.isRecovering()) {
                throw new Refusal(Refusal.Code.CONFLICT, "a forced recovery must finish first; see status");
            }
            return new MetadataWriter.Edit(things, List.of(Entries.of(change.apply(seen.cluster().toBuilder()))));
        });
    }

    private static ClusterEntry.Builder begun(ClusterEntry.Builder cluster, Topology seen, String backup) {
        Set<String> backups = unfinished(cluster);
        backups.add(backup);
        withUnfinished(cluster, backups);
        SharedGateways.note(seen.gateways().stream().filter(Gateway::paused).toList(), cluster);
        return cluster;
    }

    private static ClusterEntry.Builder givenUp(ClusterEntry.Builder cluster, String backup) {
        if (!backup.equals(UNNAMED)) {
            return without(cluster, List.of(backup));
        }
        cluster.getRepairsBuilder().clearLoss();
        return withUnfinished(cluster, Set.of());
    }

    private static ClusterEntry.Builder without(ClusterEntry.Builder cluster, List<String> ended) {
        Set<String> backups = unfinished(cluster);
        ended.forEach(backups::remove);
        return withUnfinished(cluster, backups);
    }

    /** Older data names no backups, and that of 0.1.0 shows a restore only by {@code restoring}. */
    private static Set<String> unfinished(ClusterEntryOrBuilder cluster) {
        Repairs repairs = cluster.getRepairs();
        Set<String> backups = new TreeSet<>(repairs.getUnfinishedBackupsList());
        if (backups.isEmpty() && (repairs.getPausesNewGateways() || (cluster.getRestoring() && !repairs.hasLoss()))) {
            backups.add(UNNAMED);
        }
        return backups;
    }

    private static ClusterEntry.Builder withUnfinished(ClusterEntry.Builder cluster, Set<String> backups) {
        Repairs.Builder repairs = cluster.getRepairsBuilder()
                .clearUnfinishedBackups()
                .addAllUnfinishedBackups(backups)
                .setPausesNewGateways(!backups.isEmpty());
        return cluster.setRestoring(!backups.isEmpty() || repairs.hasLoss());
    }

    private RetryDeadline deadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
