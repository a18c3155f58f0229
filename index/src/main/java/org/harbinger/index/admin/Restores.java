package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.map.BackupMark;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWriter;
import org.harbinger.index.map.Recoveries;
import org.harbinger.index.map.SharedGateways;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.map.wire.ClusterEntryOrBuilder;
import org.harbinger.index.map.wire.Loss;
import org.harbinger.index.map.wire.Repairs;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.runtime.Host;

/** The state of a restore in the map, from its start to its end. {@link Admin} describes each step. */
record Restores(Host host, MapCache map, ShardCalls shards, Directory directory, Announcer announcer) {
    private static final long MARK_PATIENCE_NANOS = 10_000_000_000L;
    private static final String THING = "the restore";
    private static final String UNNAMED = "";
    private static final String NOT_COVERED =
            "Sensors may still be missing: some may have been registered after this backup"
                    + " began, or it is not of this cluster.";
    private static final String OTHERS_UNFINISHED =
            "The restore of another backup has not finished, so no answer is complete."
                    + " Unless it is running, run it again, or go on without the rest with: harbinger restore --abandon";

    /** A cluster whose disks are full must still be backed up, so a failure only leaves the backup without a mark. */
    CompletableFuture<Long> beginBackup() {
        long fresh = host.newRandom().nextLong() | 1;
        return map.serve(_ -> {
            Patience brief = new Patience(host, MARK_PATIENCE_NANOS);
            return map.edit(brief, seen -> BackupMark.setting(seen, fresh))
                    .thenCompose(marked ->
                            directory.fenceAll(marked.version(), brief).thenApply(_ -> BackupMark.in(marked)))
                    .exceptionally(_ -> BackupMark.NONE);
        });
    }

    CompletableFuture<Boolean> mark(boolean underWay, String backup) {
        return map.serve(patience -> (underWay ? Futures.done() : announcer.outliveCounts())
                .thenCompose(_ -> patience.retry(map::refresh))
                .thenCompose(before -> edit(
                                patience,
                                underWay ? List.of(THING, MapWriter.RESTORE_START) : List.of(THING),
                                cluster -> underWay ? begun(cluster, before, backup) : givenUp(cluster, backup))
                        .thenCompose(saved -> underWay ? announceStart(saved) : announcer.announce(saved))
                        .thenApply(_ -> backup.equals(UNNAMED)
                                ? before.cluster().getRestoring()
                                : unfinished(before.cluster()).contains(backup))));
    }

    /** A silent server may still be answering searches, so the shards are closed to its older map. */
    private CompletableFuture<Void> announceStart(Topology begun) {
        return announcer
                .announceToAll(begun)
                .exceptionallyCompose(_ -> new ShardNotices(announcer, shards).closeToOlderMaps(begun, patience()));
    }

    CompletableFuture<Void> distrustAll(long highestSeq) {
        Refusal.require(highestSeq >= 0 && highestSeq < Recoveries.MAX_SEQ, "highest_seq", "must be from 0 to 2^52");
        return map.serve(patience -> distrustAll(highestSeq, List.of(THING), patience));
    }

    /** For a write that resumes a gateway. It is no step of a restore, so it neither overtakes one nor gives way to one. */
    CompletableFuture<Void> distrustAgain(Patience patience) {
        return distrustAll(0, List.of(), patience);
    }

    private CompletableFuture<Void> distrustAll(long highestSeq, List<String> things, Patience patience) {
        return edit(patience, things, cluster -> {
                    long nowMillis = directory.civilMillis();
                    cluster.getRepairsBuilder().setRestoredAtMs(nowMillis);
                    return cluster.setSeqFloor(
                            Recoveries.seqFloorAbove(Math.max(cluster.getSeqFloor(), highestSeq), nowMillis));
                })
                .thenCompose(raised -> Futures.each(raised.kinds(), kind -> distrust(kind.name(), raised))
                        .thenCompose(_ -> announcer.announce(raised)));
    }

    CompletableFuture<List<String>> end(String backup, long backupMark, long epoch) {
        RequestArrival arrival = patience().arrival(); // The later steps run on other threads.
        return announcer
                .outliveCounts()
                .thenCompose(_ -> patience().retry(map::refresh))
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
        return map.serve(patience -> edit(patience, cluster -> {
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
                        .setKeepsMoveDates(true)
                        .setRestoredAtMs(raised.cluster().getRepairs().getRestoredAtMs())
                        .setMapVersion(raised.version())
                        .setCautious(true));
        Patience patience = patience();
        return patience.retry(() -> shards.submitToAll(kind, command, patience).thenAccept(replies -> {
            if (replies.stream()
                    .anyMatch(one ->
                            one.getInfo().getWritableToCell() < one.getInfo().getToCell())) {
                throw Patience.notYet("a shard is being split");
            }
        }));
    }

    private CompletableFuture<Topology> edit(Patience patience, UnaryOperator<ClusterEntry.Builder> change) {
        return edit(patience, List.of(THING), change);
    }

    private CompletableFuture<Topology> edit(
            Patience patience, List<String> things, UnaryOperator<ClusterEntry.Builder> change) {
        return directory.mapWriter().edit(patience, seen -> {
            if (seen.isRecovering()) {
                throw new Refusal(Refusal.Code.CONFLICT, "a forced recovery must finish first; see status");
            }
            return new MapWriter.Edit(things, List.of(Entries.of(change.apply(seen.cluster().toBuilder()))));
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

    private Patience patience() {
        return new Patience(host, Registry.PATIENCE_NANOS);
    }
}
