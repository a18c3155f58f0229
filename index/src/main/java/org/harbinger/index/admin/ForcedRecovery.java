package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.store.WrittenOffFiles;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.DirectoryMachine;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.Absence;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.OperatorTokens;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Change;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Forced;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Outset;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Host;

/**
 * One run of a forced recovery: going on after history may have been lost.
 *
 * <ol>
 *   <li>The metadata enters a new epoch, as {@code recovering}. No split begins then. In its {@link ClosedParts},
 *       writes wait and no answer is complete. If the metadata itself is forced, its {@link Succession} is settled next, and the operator's
 *       token is {@linkplain OperatorTokens replaced}.
 *   <li>Each stuck group is entered in the metadata as forced, and goes on from a survivor, or is replaced.
 *   <li>{@link RecoveryFinalizer} makes the groups agree with each other and with the metadata, and ends that state.
 * </ol>
 *
 * <p>What the last step must know is in the metadata before it happens, so an interrupted run is finished by another. Its
 * later epoch shuts the first one out.
 */
final class ForcedRecovery {
    /** Long enough for any election that can succeed. */
    private static final long ELECTION_NANOS = 5_000_000_000L;

    /** Well under the 5 s for which a server must run before its next stop counts from then. */
    private static final long WATCH_NANOS = 1_000_000_000;

    private static final int MOST_ROUNDS = 8;

    private final Host host;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Surveys surveys;
    private final Directory directory;
    private final Announcer announcer;
    private final RecoveryFinalizer refitting;
    private final Succession succession;
    private final List<String> lost;
    /** Empty if the caller gave none. */
    private final String newTokenHash;

    private final RequestArrival arrival;
    /** By group. */
    private final Map<Long, String> survivors = new ConcurrentHashMap<>();

    /** 0 until the run has begun in the metadata. */
    private volatile long epoch;

    /** Two looks at the cluster. Recovery can destroy data, so it acts only on what both show. */
    private record Findings(Diagnosis first, Diagnosis last) {
        /** The groups that have not changed, and could not elect at either look, in order of id. */
        List<GroupEntry> stuck() {
            return last.leaderless().stream()
                    .filter(Set.copyOf(first.leaderless())::contains)
                    .filter(group -> first.cannotElect(group) && last.cannotElect(group))
                    .toList();
        }

        boolean isMetadataStuck() {
            return stuck().stream().anyMatch(ForcedRecovery::isMetadata);
        }

        boolean isGone(GroupEntry group) {
            return first.holders(group).isEmpty() && last.holders(group).isEmpty();
        }
    }

    ForcedRecovery(
            Host host,
            Replicas replicas,
            MetadataCache metadata,
            MetadataWatch watch,
            Surveys surveys,
            ShardCalls shards,
            Directory directory,
            Succession succession,
            List<String> lost,
            String newTokenHash) {
        this.host = host;
        this.replicas = replicas;
        this.metadata = metadata;
        this.watch = watch;
        this.surveys = surveys;
        this.directory = directory;
        this.announcer = new Announcer(host, metadata, watch);
        this.refitting = new RecoveryFinalizer(host, metadata, shards, directory, announcer);
        this.succession = succession;
        this.lost = lost;
        this.newTokenHash = newTokenHash;
        this.arrival = deadline().arrival();
    }

    /** See {@link Admin#forceRecovery}. */
    CompletableFuture<List<String>> run() {
        return recover().thenCompose(report -> succession.conclude(report, deadline(), this::requireCaller));
    }

    private CompletableFuture<List<String>> recover() {
        metadata.topology().requireJoined();
        lost.forEach(metadata.topology()::requireServer);
        long startNanos = host.clock().monotonicNanos();
        return Futures.each(
                        metadata.topology().serverNames(),
                        server -> watch.consult(server).handle((_, _) -> server))
                .thenCompose(_ -> lookTwice())
                .thenCompose(found -> {
                    requireJudgeable(found.last());
                    if (found.last().isMetadataInDoubt()
                            && Collections.disjoint(lost, found.last().silentHolders())) {
                        return resume(found.last());
                    } else if (lost.isEmpty() && found.stuck().isEmpty()) {
                        requireRoom(found.last());
                        return deadline()
                                .retry(metadata::refresh)
                                .thenCompose(now -> mayNeedRepair(now.cluster())
                                        ? force(checked(found), startNanos)
                                        : CompletableFuture.completedFuture(RecoveryReport.needless(
                                                now.cluster().getRepairs(),
                                                found.last().leaderless().size())));
                    }
                    return force(checked(found), startNanos);
                });
    }

    private static boolean mayNeedRepair(ClusterEntry cluster) {
        return cluster.getRecovering() || cluster.getRepairs().hasLoss() || Recoveries.mayDisagreeAnywhere(cluster);
    }

    /** An earlier run that was interrupted is finished too. */
    private CompletableFuture<List<String>> resume(Diagnosis found) {
        requireCaller(metadata.topology());
        return new Resumption(host, metadata, watch, surveys)
                .run(found)
                .thenCompose(lines -> metadata.topology().isRecovering() || !lost.isEmpty()
                        ? recover()
                        : CompletableFuture.completedFuture(lines));
    }

    private CompletableFuture<List<String>> force(Findings first, long startNanos) {
        if (first.isMetadataStuck() || OperatorTokens.isReplacementDue(metadata.topology())) {
            OperatorTokens.requireNew(newTokenHash, metadata.topology());
        }
        return outlastRestart(first, startNanos)
                .thenCompose(this::begin)
                .thenCompose(found -> recoverStuck(found, MOST_ROUNDS))
                .thenCompose(_ -> refitting.finish(epoch));
    }

    /** Looks twice, an election apart, and refuses unless every silent server of a stuck group is named as lost. */
    private CompletableFuture<Findings> examine() {
        return lookTwice().thenApply(this::checked);
    }

    /** Each step of the metadata's lets an election begin, its own or the other groups', which then gets its full time. */
    private CompletableFuture<Findings> lookTwice() {
        return Diagnosis.firstHand(metadata.topology(), surveys)
                .thenCompose(first -> first.leaderless().isEmpty()
                        ? CompletableFuture.completedFuture(new Findings(first, first))
                        : Futures.after(metadata.loop(), ELECTION_NANOS)
                                .thenCompose(_ -> Diagnosis.firstHand(metadata.topology(), surveys))
                                .thenCompose(last -> metadataMovedOn(first, last)
                                        ? lookTwice()
                                        : CompletableFuture.completedFuture(new Findings(first, last))));
    }

    private static boolean metadataMovedOn(Diagnosis first, Diagnosis last) {
        return (first.isMetadataInDoubt() && !last.isMetadataInDoubt())
                || (lacksMetadata(first) && !lacksMetadata(last));
    }

    private static boolean lacksMetadata(Diagnosis found) {
        return found.leaderless().stream().anyMatch(ForcedRecovery::isMetadata);
    }

    /**
     * Servers that have only been restarted go on without asking whether they were written off. Even one may, as one of two
     * voters, and no survivor can be sure who votes in its log. So the metadata is not forced until the lost ones have been
     * stopped for too long for that: see {@link Absence}.
     */
    private CompletableFuture<Findings> outlastRestart(Findings found, long startNanos) {
        if (lost.isEmpty() || !lacksMetadata(found.last())) {
            return CompletableFuture.completedFuture(found);
        }
        return watchLost(startNanos + TimeUnit.MILLISECONDS.toNanos(Absence.LONG_MILLIS))
                .thenCompose(_ -> Diagnosis.firstHand(metadata.topology(), surveys))
                .thenApply(last -> checked(new Findings(found.last(), last)));
    }

    private CompletableFuture<Void> watchLost(long untilNanos) {
        long leftNanos = untilNanos - host.clock().monotonicNanos();
        return leftNanos <= 0
                ? Futures.done()
                : Futures.after(metadata.loop(), Math.min(leftNanos, WATCH_NANOS))
                        .thenCompose(_ -> surveys.of(lost, Service.REPORT, Heartbeat.parser()))
                        .thenAccept(reports -> requireNone(List.copyOf(reports.keySet())))
                        .thenCompose(_ -> watchLost(untilNanos));
    }

    private static void requireNone(List<String> running) {
        if (!running.isEmpty()) {
            throw new Refusal(Refusal.Code.CONFLICT, "lost", "these servers still answer: " + running);
        }
    }

    private void requireJudgeable(Diagnosis found) {
        // Once it is written off, a lost server comes back empty.
        if (epoch == 0) {
            requireNone(lost.stream().filter(found::answers).toList());
        }
        List<String> outdated = found.outdatedHoldersOf(found.leaderless());
        if (!outdated.isEmpty() && !found.isMetadataInDoubt()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "a recovery needs all survivors on one release; start these with this one first: " + outdated);
        }
    }

    private static void requireRoom(Diagnosis found) {
        List<String> full = found.fullDisksOf(found.leaderless());
        if (!full.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "free some space on these servers first, which may be all that is needed: " + full);
        }
    }

    private Findings checked(Findings found) {
        requireJudgeable(found.last());
        requireRoom(found.last());
        List<String> silent = found.last().silentServersOf(found.stuck());
        if (!lost.containsAll(silent)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "lost",
                    "these servers do not answer; start each, or stop it and name it as lost: " + silent);
        }
        return found;
    }

    /** A stuck metadata goes first, since other groups may be waiting only for it. */
    private CompletableFuture<Findings> begin(Findings found) {
        Outset outset = Outset.newBuilder()
                .addAllLostServers(lost)
                .setWallMs(directory.civilMillis())
                .setReplacesToken(true)
                .build();
        GroupEntry group = found.stuck().isEmpty() ? null : found.stuck().getFirst();
        if (group == null || !isMetadata(group)) {
            return enter(outset, found.stuck()).thenCompose(_ -> replaceToken()).thenApply(_ -> found);
        }
        List<Holder> sources = found.last().holders(group).stream()
                .map(name -> metadata.topology().requireServer(name).holder())
                .toList();
        // The survivor's log may end in changes that no cache has seen.
        Change newestCopy = Change.newBuilder()
                .setRecovered(metadata.topology().since(0))
                .setOutset(watch.withHistory(outset, host.newRandom().nextLong(), sources, arrival.isByCredentials()))
                .build();
        List<String> answering = metadata.topology().serverNames().stream()
                .filter(found.last()::answers)
                .toList();
        return succession
                .countSeats(answering, deadline())
                .thenCompose(_ -> found.isGone(group)
                        ? foundEmptyMetadata()
                        : CompletableFuture.completedFuture(found.last().holders(group)))
                .thenCompose(holders -> revive(group, holders, newestCopy.toByteString()))
                .thenCompose(_ -> deadline().retry(metadata::refresh))
                .thenCompose(revived -> {
                    if (!survivors.containsKey(Topology.METADATA_GROUP)) {
                        return enter(outset, List.of());
                    }
                    epoch = revived.epoch();
                    return succession.inform(revived);
                })
                .thenCompose(_ -> replaceToken())
                .thenCompose(_ -> examine());
    }

    /**
     * This is a step of its own, so that the caller is judged by the revived metadata. Its log may end in a replacement that no
     * server had heard of, and the token that this replaced must not choose the next.
     */
    private CompletableFuture<Void> replaceToken() {
        if (!OperatorTokens.isReplacementDue(metadata.topology())) {
            return Futures.done();
        }
        return editWhileTokenIsDue(seen -> succession.precautions(epoch, seen))
                .thenCompose(_ -> editWhileTokenIsDue(seen -> OperatorTokens.replace(epoch, seen, newTokenHash)))
                .thenCompose(announcer::announce);
    }

    private CompletableFuture<Topology> editWhileTokenIsDue(Function<Topology, List<Entry>> change) {
        return metadata.edit(deadline(), seen -> {
            if (!OperatorTokens.isReplacementDue(seen)) {
                return List.of();
            }
            arrival.requireToken(seen.operatorTokenHash());
            return change.apply(seen);
        });
    }

    /** A step that gives something up. */
    private CompletableFuture<Topology> editAsCaller(Function<Topology, List<Entry>> change) {
        return metadata.edit(deadline(), seen -> {
            requireCaller(seen);
            return change.apply(seen);
        });
    }

    /** Refuses unless the caller's token is in force, or else the next that the caller chose. */
    private void requireCaller(Topology seen) {
        try {
            if (!seen.operatorTokenHash().equals(newTokenHash)) {
                arrival.requireToken(seen.operatorTokenHash());
            }
        } catch (Refusal replaced) {
            throw epoch == 0 ? replaced : replaced.inDoubt();
        }
    }

    /**
     * Gives this server a replica of the metadata to go on from, if it runs only so that its written-off files can be read. In
     * a real cluster, a server's copy of the metadata may be too far behind to go on from.
     */
    private CompletableFuture<List<String>> foundEmptyMetadata() {
        List<String> self = List.of(watch.self().name());
        return WrittenOffFiles.areBeingRead(host).thenCompose(isCopy -> {
            if (!isCopy) {
                throw new Refusal(
                        Refusal.Code.CONFLICT,
                        "no replica of the metadata is left; create a cluster and restore a backup");
            }
            // It gets no leader until it is forced, since its witnesses are silent.
            return replicas.create(Topology.METADATA_GROUP, GroupRole.MAP.descriptor(), self, Duration.ofSeconds(1))
                    .handle((_, _) -> self);
        });
    }

    private CompletableFuture<Void> enter(Outset outset, List<GroupEntry> stuck) {
        return editAsCaller(seen -> {
                    List<Entry> entries = Recoveries.outset(seen, outset, stuck);
                    epoch = entries.getFirst().getCluster().getEpoch();
                    return entries;
                })
                .thenCompose(announcer::announce);
    }

    /** A group that changed between the two looks, that is still electing, or that the metadata had forgotten, waits a round. */
    private CompletableFuture<Void> recoverStuck(Findings found, int roundsLeft) {
        return close(found.stuck())
                .thenCompose(_ -> recoverGroups(found))
                .thenCompose(_ -> found.stuck().equals(found.last().leaderless())
                        ? refitting.findForgottenShards(epoch)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(again -> {
                    if (!again) {
                        return Futures.done();
                    }
                    if (roundsLeft == 1) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "some groups can elect a leader, and have none yet; run this again when status shows one for each");
                    }
                    return examine().thenCompose(next -> recoverStuck(next, roundsLeft - 1));
                });
    }

    /** Writers may have begun changes in what was still open. Closing more takes a new epoch, which ends those. */
    private CompletableFuture<Void> close(List<GroupEntry> stuck) {
        Topology seen = metadata.topology();
        if (seen.epoch() != epoch) {
            throw Recoveries.overtaken();
        }
        return stuck.stream().allMatch(new ClosedParts(seen)::includes)
                ? Futures.done()
                : enter(Outset.newBuilder().setWallMs(directory.civilMillis()).build(), stuck);
    }

    private CompletableFuture<?> recoverGroups(Findings found) {
        List<GroupEntry> left =
                found.stuck().stream().filter(group -> !found.isGone(group)).toList();
        return editAsCaller(seen -> {
                    List<Entry> entries = new ArrayList<>(List.of(Entries.of(Recoveries.heldBy(epoch, seen))));
                    entries.addAll(endOfDrains(seen, found.last()));
                    entries.addAll(withHoldersFirst(seen, left, found.last()));
                    return entries;
                })
                .thenCompose(_ -> editAsCaller(seen -> writeOff(seen, found)))
                .thenCompose(marked -> announcer
                        .announce(marked)
                        .thenCompose(_ -> Futures.each(
                                left,
                                group -> revive(group, found.last().holders(group), firstCommand(group, marked)))))
                .thenCompose(_ -> metadata.edit(deadline(), this::withSurvivors));
    }

    /** No group gets a copy on a draining server, so drains are called off if they would leave it with one, or none. */
    private static List<Entry> endOfDrains(Topology seen, Diagnosis found) {
        List<Server> left = seen.servers().stream()
                .filter(server -> found.answers(server.name()))
                .toList();
        long staying = left.stream()
                .filter(server -> !server.draining() && found.hasRoom(server.name()))
                .count();
        return staying < 2
                ? left.stream()
                        .filter(Server::draining)
                        .map(server -> Entries.of(server.withDraining(false)))
                        .toList()
                : List.of();
    }

    /** Calls try a group's members in order, and a survivor may have left them, or have been on its way in. */
    private static List<Entry> withHoldersFirst(Topology seen, List<GroupEntry> groups, Diagnosis found) {
        return groups.stream()
                .map(group -> seen.group(group.getId()))
                .filter(Objects::nonNull)
                .map(group -> Entries.of(group.toBuilder()
                        .clearMembers()
                        .addAllMembers(Stream.concat(found.holders(group).stream(), group.getMembersList().stream())
                                .distinct()
                                .toList())))
                .toList();
    }

    /** Enters the stuck groups as forced, raises the floor of numbers, and replaces the groups that are wholly gone. */
    private List<Entry> writeOff(Topology seen, Findings found) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
        for (GroupEntry group : found.stuck()) {
            GroupEntry now = seen.group(group.getId());
            if (found.isGone(group) && now != null && !now.equals(group)) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, title(group) + " changed while it was examined; run this again");
            }
            Recoveries.note(
                    cluster,
                    Forced.newBuilder()
                            .setGroup(group.getId())
                            .setHolds(Diagnosis.holds(group))
                            .setGone(found.isGone(group))
                            .setIncomplete(found.last().hasNoWholeReplica(group))
                            .build());
        }
        if (!found.stuck().isEmpty()) {
            cluster.setSeqFloor(Recoveries.seqFloorAbove(cluster.getSeqFloor(), directory.civilMillis()));
        }
        PlacementDraft layout = new PlacementDraft(seen, Map.of(), found.last()::answers);
        layout.cutSplitsShort(cluster.getRepairs().getRecovery().getGroupsList().stream()
                .map(Forced::getGroup)
                .toList());
        layout.untangleRanges();
        layout.replaceLost(found.stuck().stream()
                .filter(found::isGone)
                .map(GroupEntry::getId)
                .toList());
        List<Entry> entries = new ArrayList<>(layout.changes());
        entries.add(Entries.of(cluster));
        return entries;
    }

    private List<Entry> withSurvivors(Topology seen) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
        survivors.forEach((group, server) -> Recoveries.note(
                cluster, Forced.newBuilder().setGroup(group).setSurvivor(server).build()));
        return survivors.isEmpty() ? List.of() : List.of(Entries.of(cluster));
    }

    /** What shuts out earlier changes before the group serves anything. */
    private static ByteString firstCommand(GroupEntry group, Topology marked) {
        if (isMetadata(group)) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the metadata has lost its leader; run this again");
        }
        return group.hasShard()
                ? RecoveryFinalizer.hold(marked, group, true).build().toByteString()
                : DirectoryMachine.fenceOfAll(marked.version());
    }

    /** A group that was waiting only for another may elect a leader meanwhile, and that will do. */
    private CompletableFuture<Void> revive(GroupEntry group, List<String> holders, ByteString firstCommand) {
        return replicas.recover(group.getId(), holders, firstCommand)
                .thenAccept(server -> survivors.put(group.getId(), server))
                .exceptionallyCompose(failure -> Diagnosis.firstHand(metadata.topology(), surveys)
                        .thenAccept(now -> {
                            if (!now.hasLeader(group)) {
                                throw new Refusal(
                                        Refusal.Code.UNAVAILABLE,
                                        title(group) + " was not recovered ("
                                                + Futures.cause(failure).getMessage() + "); run this again");
                            }
                        }));
    }

    private static boolean isMetadata(GroupEntry group) {
        return group.getId() == Topology.METADATA_GROUP;
    }

    private static String title(GroupEntry group) {
        return RecoveryReport.title(group.getId(), Diagnosis.holds(group));
    }

    private RetryDeadline deadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
