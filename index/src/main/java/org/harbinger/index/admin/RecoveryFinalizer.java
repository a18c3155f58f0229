package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Reconciliation;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Forced;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.index.metadata.wire.Recovery;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.GroupTasks;
import org.harbinger.index.placement.MissedMerges;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.index.placement.Split;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Hold;
import org.harbinger.index.shard.wire.Recover;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.UploadKindModel;
import org.harbinger.runtime.Host;

/**
 * The end of a forced recovery, once every group has a leader. Each may have gone on from another moment, so it closes
 * them all to changes from before the recovery, and then:
 *
 * <ol>
 *   <li>seals what each shard has beyond its range in the metadata, as one has that missed a split, or whose merge was called off;
 *   <li>gives every shard of a kind the newest of their shared models;
 *   <li>makes the directory and the shards agree, which also saves the sealed sensors that their new shard lacks;
 *   <li>drops what is sealed, checks the ranges, and opens everything again.
 * </ol>
 */
record RecoveryFinalizer(
        Host host, MetadataCache metadata, ShardCalls shards, Directory directory, Announcer announcer) {
    /** Groups are replaced and splits finished by the metadata leader, which may first wait for a server to count as dead. */
    private static final long PLACING_NANOS = 120_000_000_000L;

    /** A shard as the metadata has it, and as it is. */
    private record Seen(GroupEntry group, ShardInfo info, UploadKindModel kindModel) {
        ShardEntry range() {
            return group.getShard();
        }

        boolean isOpen() {
            return info.getToCell() != 0;
        }

        /** Whether it still has the cells of another, which was split off it. */
        boolean covers(Seen other) {
            return range().getKind().equals(other.range().getKind())
                    && range().getToCell() <= other.range().getFromCell()
                    && other.range().getToCell() <= info.getToCell();
        }
    }

    /** The command that closes a shard to earlier changes, and distrusts it if it was {@code forced}.
     * One that stays open need not turn away the queries of servers that have yet to hear of the recovery. */
    static Command.Builder hold(Topology held, GroupEntry shard, boolean forced) {
        return step(
                held,
                Recover.newBuilder()
                        .setHold(Hold.newBuilder()
                                .setMetadataVersion(new ClosedParts(held).includes(shard) ? held.version() : 0)
                                .setKeepsMoveDates(true)
                                .setRecoveredAtMs(Recoveries.startMillis(held.epoch()))
                                .setSeqFloor(forced ? held.cluster().getSeqFloor() : 0)));
    }

    /** Enters in the metadata the shards whose split forced metadata has forgotten, or whose merge a survivor has missed, and says whether there were any. */
    CompletableFuture<Boolean> findForgottenShards(long epoch, Diagnosis found) {
        return placed(epoch).thenCompose(this::look).thenCompose(all -> {
            List<Seen> parents = all.stream()
                    .filter(one ->
                            one.isOpen() && one.info.getToCell() < one.range().getToCell())
                    .toList();
            return metadata.edit(deadline(), seen -> {
                        PlacementDraft layout = new PlacementDraft(seen, Map.of(), _ -> true);
                        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
                        for (Seen one : parents) {
                            String kind = one.range().getKind();
                            Optional<GroupEntry> donor =
                                    MissedMerges.donorAt(kind, one.info.getToCell(), seen, found::holders);
                            layout.enterSuccessor(one.group.getId(), one.info, donor);
                            // Its ledgers are out of date, even if it elects a leader by itself.
                            donor.ifPresent(back -> Recoveries.note(
                                    cluster,
                                    Forced.newBuilder()
                                            .setGroup(back.getId())
                                            .setHolds(kind)
                                            .build()));
                        }
                        List<Entry> entries = new ArrayList<>(layout.changes());
                        entries.add(Entries.of(cluster));
                        return entries;
                    })
                    .thenApply(_ -> !parents.isEmpty());
        });
    }

    /** Gives the lines for the operator. {@code found} is the run's last look at the groups. */
    CompletableFuture<List<String>> finish(long epoch, Diagnosis found) {
        long firstEpoch = recoveryIn(metadata.topology()).getEpoch();
        return placed(epoch)
                .thenCompose(this::look)
                .thenCompose(all -> metadata.edit(deadline(), seen -> withEmptied(epoch, seen, all, found))
                        .thenCompose(held -> refit(held, all).thenCompose(done -> end(held, done, firstEpoch))));
    }

    private CompletableFuture<List<String>> end(Topology held, Reconciliation done, long firstEpoch) {
        return announcer
                .outliveCounts()
                .thenCompose(_ -> metadata.edit(deadline(), seen -> ending(held, seen, done)))
                .thenCompose(ended ->
                        announcer.announce(ended).thenApply(_ -> RecoveryReport.lines(ended, firstEpoch, done)));
    }

    private CompletableFuture<Reconciliation> refit(Topology held, List<Seen> all) {
        long sensors = all.stream().mapToLong(one -> one.info.getSensors()).sum();
        boolean shardsLost = ofKindsAtRisk(held, all).anyMatch(one -> isForced(held, one.group));
        return directory
                .fenceForRecovery(held, deadline())
                .thenCompose(_ -> forEach(all, one -> fit(held, one, all)))
                .thenCompose(_ -> directory.reconciler().run(held, sensors, shardsLost))
                .thenCompose(done -> forEach(all, one -> release(held, one)).thenApply(_ -> done));
    }

    /** The metadata, once every group in it has been created and no split or merge is under way. */
    private CompletableFuture<Topology> placed(long epoch) {
        return new RetryDeadline(host, PLACING_NANOS)
                .retry(() -> metadata.edit(RecoveryFinalizer::withoutPlannedSplits)
                        .thenApply(seen -> {
                            if (seen.epoch() != epoch) {
                                throw Recoveries.overtaken();
                            }
                            if (seen.groups().stream()
                                    .anyMatch(group -> !group.getCreated()
                                            || group.getShard().getParent() != 0
                                            || group.getShard().hasMerge())) {
                                throw RetryDeadline.notYet("a group is still being created, split or merged");
                            }
                            return seen;
                        }));
    }

    /** A plan that the metadata leader made before the recovery began can arrive at any time, and would never be carried out. */
    private static List<Entry> withoutPlannedSplits(Topology seen) {
        PlacementDraft layout = new PlacementDraft(seen, Map.of(), _ -> true);
        layout.cutSplitsShort(List.of());
        return seen.isRecovering() ? layout.changes() : List.of();
    }

    private CompletableFuture<List<Seen>> look(Topology topology) {
        ShardRead.Builder read =
                ShardRead.newBuilder().setTraces(AskTraces.newBuilder().setKindModel(true));
        List<Seen> all = new ArrayList<>();
        return Futures.inTurn(
                        topology.groups().stream().filter(GroupEntry::hasShard).toList(),
                        group -> deadline()
                                .retry(() -> shards.read(group.getId(), read))
                                .thenAccept(reply -> all.add(new Seen(
                                        group,
                                        reply.getInfo(),
                                        shared(reply.getTraces().getKindModel(), all)))))
                .thenApply(_ -> all);
    }

    /** A model can take megabytes, and most shards have the same. */
    private static UploadKindModel shared(UploadKindModel model, List<Seen> others) {
        return others.stream()
                .map(Seen::kindModel)
                .filter(model::equals)
                .findFirst()
                .orElse(model);
    }

    /** Saved before any shard is opened or cut back, since nothing shows it afterwards. */
    private static List<Entry> withEmptied(long epoch, Topology seen, List<Seen> all, Diagnosis found) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
        Recovery.Builder recovery = cluster.getRepairsBuilder().getRecoveryBuilder();
        ofKindsAtRisk(seen, all)
                .filter(one -> hasLostADonor(seen, one)
                        || (wasEmptied(seen, one, found) && all.stream().noneMatch(other -> other.covers(one))))
                .map(one -> one.group.getId())
                .filter(id -> !recovery.getEmptiedList().contains(id))
                .forEach(recovery::addEmptied);
        return List.of(Entries.of(cluster));
    }

    /**
     * The shards of the kinds that can have lost sensors. The first shard of a new kind looks like a replacement, but has lost
     * nothing. Such a kind is outside a local recovery's scope. In any recovery, it has no shard from before, and none that was forced.
     */
    private static Stream<Seen> ofKindsAtRisk(Topology seen, List<Seen> all) {
        ClosedParts closed = new ClosedParts(seen);
        long firstNewGroup = Recoveries.groupFloor(recoveryIn(seen).getEpoch());
        Set<String> established = Stream.concat(
                        recoveryIn(seen).getGroupsList().stream().map(Forced::getHolds),
                        all.stream()
                                .filter(one -> one.group.getId() < firstNewGroup)
                                .map(one -> one.range().getKind()))
                .collect(Collectors.toSet());
        return all.stream()
                .filter(one -> established.contains(one.range().getKind())
                        && closed.includesSomeOf(one.range().getKind()));
    }

    /**
     * A survivor that held anything has applied its first command. A replacement holds at most the writes that were under
     * way. A shard that elected a leader after an interrupted run has had no first command, and may simply have no sensors.
     */
    private static boolean wasEmptied(Topology seen, Seen shard, Diagnosis found) {
        long floor = Recoveries.versionFloor(recoveryIn(seen).getEpoch());
        boolean isReplacement =
                shard.group.getId() >= Recoveries.groupFloor(recoveryIn(seen).getEpoch());
        boolean wasNotForced =
                isNoted(seen, forced -> forced.getGroup() == shard.group.getId() && found.hasElectedInstead(forced));
        return !shard.isOpen()
                || isNoted(seen, forced -> forced.getGroup() == shard.group.getId() && forced.getIncomplete())
                || (isForced(seen, shard.group)
                        && shard.info.getVersionFloor() < floor
                        && (isReplacement || (shard.info.getSensors() == 0 && !wasNotForced)));
    }

    /** A survivor that missed a merge lacks all that the donor held, just as an emptied shard does, unless the donor has been brought back. */
    private static boolean hasLostADonor(Topology seen, Seen shard) {
        return isForced(seen, shard.group) && shard.info.getAbsorbedVersion() < seen.lastMergeInto(shard.group.getId());
    }

    private static boolean isForced(Topology seen, GroupEntry group) {
        return Recoveries.isForced(group.getId(), seen);
    }

    private static boolean isNoted(Topology seen, Predicate<Forced> test) {
        return recoveryIn(seen).getGroupsList().stream().anyMatch(test);
    }

    private static Recovery recoveryIn(Topology seen) {
        return seen.cluster().getRepairs().getRecovery();
    }

    private CompletableFuture<Void> fit(Topology held, Seen shard, List<Seen> all) {
        List<Command.Builder> steps = new ArrayList<>();
        if (!shard.isOpen()) {
            steps.add(GroupTasks.open(held, shard.range()));
        }
        steps.add(hold(held, shard.group, isForced(held, shard.group)));
        steps.add(step(held, Recover.newBuilder().setFitToCell(shard.range().getToCell())));
        all.stream()
                .filter(other -> other.range().getKind().equals(shard.range().getKind()))
                .map(Seen::kindModel)
                .max(Comparator.comparingLong(UploadKindModel::getVersion))
                .filter(newest -> newest.getVersion() > shard.kindModel.getVersion())
                .ifPresent(newest -> steps.add(Command.newBuilder().setUploadKindModel(newest)));
        return Futures.inTurn(steps, command -> submit(shard, command));
    }

    private CompletableFuture<Void> release(Topology held, Seen shard) {
        ShardEntry range = shard.range();
        GroupEntry next =
                held.group(held.shardAt(range.getKind(), range.getToCell()).group());
        CompletableFuture<?> trimmed = next != null && next.getShard().getFromCell() == range.getToCell()
                ? submit(shard, Split.drop(next, held.version()))
                : Futures.done();
        return trimmed.thenCompose(
                        _ -> submit(shard, step(held, Recover.newBuilder().setRelease(true))))
                .thenAccept(applied -> {
                    ShardInfo info = applied.getInfo();
                    if (info.getVersionFloor() != Recoveries.versionFloor(held.epoch())) {
                        throw Recoveries.overtaken();
                    }
                    if (info.getFromCell() != range.getFromCell()
                            || info.getToCell() != range.getToCell()
                            || info.getWritableToCell() != range.getToCell()) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                "shard " + shard.group.getId() + " does not have its range yet; run this again");
                    }
                });
    }

    private static List<Entry> ending(Topology held, Topology seen, Reconciliation done) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(held.epoch(), seen);
        if (!seen.isRecovering()) {
            return List.of();
        }
        Repairs.Builder repairs = cluster.getRepairsBuilder();
        Recovery recovery = repairs.getRecovery().toBuilder()
                .setTurnedBack(done.turnedBack().size())
                .build();
        // Whatever is lost was added before the shards were refitted. Writes since then may have taken the mark away.
        long markAtLoss = BackupMark.in(held);
        if (Recoveries.isForced(Topology.METADATA_GROUP, seen)) {
            // The lost servers may have taken the mark away, and added sensors, unknown to the survivors.
            repairs.clearBackupMark();
            markAtLoss = BackupMark.NONE;
        }
        // Only the directory names the sensors of an emptied shard, and those that an earlier recovery found missing.
        boolean namesLost = (recovery.getEmptiedCount() > 0 || repairs.hasLoss())
                && seen.directoryGroups().stream().anyMatch(group -> isForced(seen, group));
        boolean unnamed = namesLost || repairs.getLoss().getUnnamed();
        if (unnamed || !done.missing().isEmpty()) {
            Loss loss = repairs.hasLoss()
                    ? repairs.getLoss()
                    : Loss.newBuilder().setSinceEpoch(recovery.getEpoch()).build();
            repairs.setLoss(RecoveryReport.naming(loss, done.missing())
                    .setUnnamed(unnamed)
                    .clearAreas()
                    .addAllAreas(new ClosedParts(seen).areasOfLoss())
                    .setCoveringMark(namesLost ? markAtLoss : loss.getCoveringMark()));
            cluster.setRestoring(true);
        } else if (repairs.hasLoss()) {
            // All have been registered again, so only a restore that is under way still keeps answers incomplete.
            cluster.setRestoring(repairs.clearLoss().getPausesNewGateways());
        }
        repairs.setRecovery(recovery.getGroupsCount() > 0 ? recovery : repairs.getEarlier())
                .clearEarlier();
        return Stream.concat(Stream.of(Entries.of(cluster.setRecovering(false))), MissedMerges.settled(seen).stream())
                .toList();
    }

    private static Command.Builder step(Topology held, Recover.Builder step) {
        return Command.newBuilder()
                .setRangeVersion(held.version())
                .setRecover(step.setVersionFloor(Recoveries.versionFloor(held.epoch())));
    }

    private static CompletableFuture<Void> forEach(List<Seen> all, Function<Seen, CompletableFuture<Void>> call) {
        return Futures.discard(Futures.each(all, call));
    }

    private CompletableFuture<Applied> submit(Seen shard, Command.Builder command) {
        return deadline().retry(() -> shards.submit(shard.group.getId(), command));
    }

    private RetryDeadline deadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
