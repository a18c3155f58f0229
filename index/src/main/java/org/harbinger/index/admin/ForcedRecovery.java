package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.store.WrittenOffFiles;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.Absence;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.Change;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Outset;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code servers recover}. It forces only the groups that {@linkplain Diagnosis#cannotElect cannot elect}, and so goes on
 * after history may have been lost. These are its states, and all the transitions between them:
 *
 * <pre>
 * EXAMINING   -> WAIVING      the metadata waits only for the operator's word
 *             -> OUTLASTING   the metadata is stuck, and there are enough {@link Survivors}
 *             -> ENTERING     another group is stuck, a server is named as lost, or an earlier run left work
 *             -> DONE         there is nothing to do
 * WAIVING     -> EXAMINING    a server is named as lost, or an earlier run left work
 *             -> DONE
 * OUTLASTING  -> STOPPING
 *             -> ENTERING     the metadata is no longer stuck
 * STOPPING    -> TAKING_OVER
 * TAKING_OVER -> SPREADING
 *             -> ENTERING     the metadata has a leader, though this run did not hear that it made one
 * ENTERING    -> SPREADING    an earlier run of this recovery forced the metadata
 *             -> FORCING
 * SPREADING   -> FORCING
 * FORCING     -> FORCING      a group is still without a leader, or was found only now
 *             -> FINALIZING
 * FINALIZING  -> DONE
 * </pre>
 *
 * <p>Any state can end the run with a refusal, and a crash can end it anywhere. Another run then finishes the work: what the last
 * states must know is in the metadata before it happens, and the later epoch shuts the first run out.
 */
final class ForcedRecovery {
    private enum State {
        /** Looks at the cluster, and changes nothing. */
        EXAMINING,
        /** Passes on the operator's word that the metadata went on nowhere else: see {@link Resumption}. */
        WAIVING,
        /** Waits until the lost servers cannot take their stop for a mere restart. */
        OUTLASTING,
        /** Has every surviving replica of the metadata stop for good, so that the lost servers can elect nobody with them. */
        STOPPING,
        /** Has the best of them go on alone, in a new epoch that writes the lost servers off. */
        TAKING_OVER,
        /** Begins a new epoch in metadata that has a leader. In its {@link ClosedParts}, writes wait and no answer is complete. */
        ENTERING,
        /** Turns the keys off, and has the survivors save the epoch, so that the lost servers hear of it from whichever they meet. */
        SPREADING,
        /** Enters each stuck group in the metadata as forced, and has it go on from a survivor, or replaces it. */
        FORCING,
        /** Makes the groups agree with each other and with the metadata: see {@link RecoveryFinalizer}. */
        FINALIZING,
        DONE
    }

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
    private final List<String> lost;

    /** Whether the servers are a rescue's copies, which can reach nobody and so may go on however few they are. */
    private final boolean ofCopies;

    private final RequestArrival arrival;
    /** By group. */
    private final Map<Long, String> survivors = new ConcurrentHashMap<>();

    /** 0 until the run has begun in the metadata. */
    private volatile long epoch;

    // Each state begins only when the one before has ended.
    private volatile long startNanos;
    private volatile @Nullable Findings findings;
    private volatile int roundsLeft = MOST_ROUNDS;
    private volatile List<String> report = List.of();

    ForcedRecovery(
            Host host,
            Replicas replicas,
            MetadataCache metadata,
            MetadataWatch watch,
            Surveys surveys,
            ShardCalls shards,
            Directory directory,
            List<String> lost,
            boolean ofCopies) {
        this.host = host;
        this.replicas = replicas;
        this.metadata = metadata;
        this.watch = watch;
        this.surveys = surveys;
        this.directory = directory;
        this.announcer = new Announcer(host, metadata, watch);
        this.refitting = new RecoveryFinalizer(host, metadata, shards, directory, announcer);
        this.lost = lost;
        this.ofCopies = ofCopies;
        this.arrival = deadline().arrival();
    }

    /** See {@link Admin#forceRecovery}. */
    CompletableFuture<List<String>> run() {
        metadata.topology().requireJoined();
        lost.forEach(metadata.topology()::requireServer);
        return runFrom(State.EXAMINING);
    }

    private CompletableFuture<List<String>> runFrom(State state) {
        return switch (state) {
            case EXAMINING -> examine().thenCompose(this::runFrom);
            case WAIVING -> waive().thenCompose(this::runFrom);
            case OUTLASTING -> outlastRestart().thenCompose(this::runFrom);
            case STOPPING -> stopMetadata().thenCompose(this::runFrom);
            case TAKING_OVER -> takeOverMetadata().thenCompose(this::runFrom);
            case ENTERING -> enter().thenCompose(this::runFrom);
            case SPREADING -> spread().thenCompose(this::runFrom);
            case FORCING -> forceGroups().thenCompose(this::runFrom);
            case FINALIZING -> finish().thenCompose(this::runFrom);
            case DONE -> CompletableFuture.completedFuture(report);
        };
    }

    private CompletableFuture<State> examine() {
        startNanos = host.clock().monotonicNanos();
        return Survivors.find(metadata, watch)
                .thenCompose(_ -> Findings.take(metadata, surveys))
                .thenCompose(found -> {
                    requireNone(lost.stream().filter(found.last()::answers).toList());
                    if (found.last().isMetadataInDoubt()
                            && Collections.disjoint(lost, found.last().silentHolders())) {
                        findings = found;
                        return CompletableFuture.completedFuture(State.WAIVING);
                    }
                    accept(found);
                    if (found.isMetadataStuck()) {
                        return requireSurvivors().thenApply(_ -> State.OUTLASTING);
                    } else if (hasForcedMetadata()) {
                        return requireSurvivors().thenApply(_ -> State.ENTERING);
                    }
                    return lost.isEmpty() && found.stuck().isEmpty()
                            ? deadline().retry(metadata::refresh).thenApply(now -> endUnlessDue(now.cluster()))
                            : CompletableFuture.completedFuture(State.ENTERING);
                });
    }

    /** Whether a recovery that is unfinished has. */
    private boolean hasForcedMetadata() {
        Topology seen = metadata.topology();
        return seen.isRecovering() && Recoveries.isForced(Topology.METADATA_GROUP, seen);
    }

    private CompletableFuture<Void> requireSurvivors() {
        return ofCopies
                ? Futures.done()
                : Survivors.find(metadata, watch).thenAccept(left -> {
                    requireCaller(left.newest());
                    left.requireMostServers();
                    if (found().isMetadataStuck()) {
                        left.requireEnoughVoters(found().last());
                    }
                });
    }

    private State endUnlessDue(ClusterEntry cluster) {
        if (cluster.getRecovering() || cluster.getRepairs().hasLoss() || Recoveries.mayDisagreeAnywhere(cluster)) {
            return State.ENTERING;
        }
        report = RecoveryReport.needless(
                cluster.getRepairs(), found().last().leaderless().size());
        return State.DONE;
    }

    private CompletableFuture<State> waive() {
        requireCaller(metadata.topology());
        Resumption resumption = new Resumption(host, metadata, watch, surveys);
        // If the only voter's folder is a copy, the lost servers are the real cluster, so as many must survive as for
        // forcing it.
        boolean leavesServersBehind = resumption.requireAnswersBesideLoneVoter(found().last(), lost);
        return (leavesServersBehind && !ofCopies
                        ? Survivors.find(metadata, watch).thenAccept(Survivors::requireMostServers)
                        : Futures.done())
                .thenCompose(_ -> resumption.run(found().last()))
                .thenApply(lines -> {
                    report = lines;
                    return metadata.topology().isRecovering() || !lost.isEmpty() ? State.EXAMINING : State.DONE;
                });
    }

    /**
     * Servers that have only been restarted go on without asking whether they were written off. Even one may, as one of two
     * voters, and no survivor can be sure who votes in its log. So the metadata is not forced until the lost ones have been
     * stopped for too long for that: see {@link Absence}.
     */
    private CompletableFuture<State> outlastRestart() {
        if (lost.isEmpty()) {
            return CompletableFuture.completedFuture(State.STOPPING);
        }
        return watchLost(startNanos + TimeUnit.MILLISECONDS.toNanos(Absence.LONG_MILLIS))
                .thenCompose(_ -> Diagnosis.firstHand(metadata.topology(), surveys))
                .thenApply(last -> {
                    requireNone(lost.stream().filter(last::answers).toList());
                    accept(new Findings(found().last(), last));
                    return found().isMetadataStuck() ? State.STOPPING : State.ENTERING;
                });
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

    private CompletableFuture<State> stopMetadata() {
        GroupEntry group = found().stuck().getFirst();
        return requireSurvivors()
                .thenCompose(_ -> replicas.stop(group.getId(), found().last().holders(group))
                        .exceptionally(failure -> {
                            throw notRecovered(group, failure);
                        }))
                .thenApply(_ -> State.TAKING_OVER);
    }

    private CompletableFuture<State> takeOverMetadata() {
        GroupEntry group = found().stuck().getFirst();
        List<String> holders = found().last().holders(group);
        List<Holder> sources = holders.stream()
                .map(name -> metadata.topology().requireServer(name).holder())
                .toList();
        // The survivor's log may end in changes that no cache has seen.
        Change newestCopy = Change.newBuilder()
                .setRecovered(metadata.topology().since(0))
                .setOutset(watch.withHistory(outset(), host.newRandom().nextLong(), sources, arrival.isByCredentials()))
                .build();
        return (found().isGone(group) ? foundEmptyMetadata() : CompletableFuture.completedFuture(holders))
                .thenCompose(servers -> revive(group, servers, newestCopy.toByteString()))
                .thenCompose(_ -> deadline().retry(metadata::refresh))
                .thenApply(revived -> {
                    if (!survivors.containsKey(Topology.METADATA_GROUP)) {
                        return State.ENTERING;
                    }
                    epoch = revived.epoch();
                    return State.SPREADING;
                });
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

    private CompletableFuture<State> enter() {
        boolean wasStuck = found().isMetadataStuck();
        return beginEpoch(outset(), wasStuck ? List.of() : found().stuck())
                .thenApply(_ -> wasStuck || hasForcedMetadata() ? State.SPREADING : State.FORCING);
    }

    private Outset outset() {
        return Outset.newBuilder()
                .addAllLostServers(lost)
                .setWallMs(directory.civilMillis())
                .build();
    }

    private CompletableFuture<Void> beginEpoch(Outset outset, List<GroupEntry> stuck) {
        return editAsCaller(seen -> {
                    List<Entry> entries = Recoveries.outset(seen, outset, stuck);
                    epoch = entries.getFirst().getCluster().getEpoch();
                    return entries;
                })
                .thenCompose(announcer::announce);
    }

    private CompletableFuture<State> spread() {
        return metadata.edit(
                        deadline(),
                        seen -> List.of(Entries.of(UnconfirmedKeys.turnOff(Recoveries.heldBy(epoch, seen)))))
                .thenCompose(this::saveOnSurvivors)
                .thenCompose(_ -> examineAgain());
    }

    /** Each is asked, and most of all servers are enough: one full disk among a thousand must not stop a recovery. */
    private CompletableFuture<Void> saveOnSurvivors(Topology forced) {
        // Servers may have joined since the takeover. The lost ones do not know of them, and would not ask them.
        List<String> known = found().last().serverNames();
        List<String> servers = known.stream().filter(found().last()::answers).toList();
        int needed = ofCopies ? 1 : known.size() / 2 + 1;
        Set<String> unsaved = new ConcurrentSkipListSet<>(servers);
        return deadline()
                .retry(() -> Futures.each(
                                List.copyOf(unsaved),
                                server -> watch.saveOn(server, forced)
                                        .handle((_, failure) -> failure == null && unsaved.remove(server)))
                        .thenRun(() -> {
                            if (servers.size() - unsaved.size() < needed) {
                                throw RetryDeadline.notYet("these servers have not saved the recovery: " + unsaved);
                            }
                        }));
    }

    /** A group that changed between the two looks, that is still electing, or that the metadata had forgotten, waits a round. */
    private CompletableFuture<State> forceGroups() {
        Findings found = found();
        return close(found.stuck())
                .thenCompose(_ -> recoverGroups(found))
                .thenCompose(_ -> found.stuck().equals(found.last().leaderless())
                        ? refitting.findForgottenShards(epoch, found.last())
                        : CompletableFuture.completedFuture(true))
                .thenCompose(again -> again ? examineAgain() : CompletableFuture.completedFuture(State.FINALIZING));
    }

    /** Lost servers may answer by now, since one that is written off comes back empty. */
    private CompletableFuture<State> examineAgain() {
        int left = roundsLeft;
        if (left == 0) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "some groups can elect a leader, and have none yet; run this again when status shows one for each");
        }
        roundsLeft = left - 1;
        return Findings.take(metadata, surveys).thenApply(found -> {
            accept(found);
            return State.FORCING;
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
                : beginEpoch(
                        Outset.newBuilder().setWallMs(directory.civilMillis()).build(), stuck);
    }

    private CompletableFuture<?> recoverGroups(Findings found) {
        List<GroupEntry> left =
                found.stuck().stream().filter(group -> !found.isGone(group)).toList();
        return editAsCaller(seen -> ForcedGroups.preparation(epoch, seen, left, found.last()))
                .thenCompose(
                        _ -> editAsCaller(seen -> ForcedGroups.writeOff(epoch, seen, found, directory.civilMillis())))
                .thenCompose(marked -> announcer
                        .announce(marked)
                        .thenCompose(_ -> Futures.each(
                                left,
                                group -> revive(
                                        group, found.last().holders(group), ForcedGroups.firstCommand(group, marked)))))
                .thenCompose(
                        _ -> metadata.edit(deadline(), seen -> ForcedGroups.withSurvivors(epoch, seen, survivors)));
    }

    /** A group that was waiting only for another may elect a leader meanwhile, and that will do. */
    private CompletableFuture<Void> revive(GroupEntry group, List<String> holders, ByteString firstCommand) {
        return replicas.recover(group.getId(), holders, firstCommand)
                .thenAccept(server -> survivors.put(group.getId(), server))
                .exceptionallyCompose(failure -> Diagnosis.firstHand(metadata.topology(), surveys)
                        .thenAccept(now -> {
                            if (!now.hasLeader(group)) {
                                throw notRecovered(group, failure);
                            }
                        }));
    }

    private static Refusal notRecovered(GroupEntry group, Throwable failure) {
        return new Refusal(
                Refusal.Code.UNAVAILABLE,
                ForcedGroups.title(group) + " was not recovered ("
                        + Futures.cause(failure).getMessage() + "); run this again");
    }

    private CompletableFuture<State> finish() {
        return refitting.finish(epoch, found().last()).thenApply(lines -> {
            report = lines;
            return State.DONE;
        });
    }

    /** Goes on with these findings, unless they call for a refusal. */
    private void accept(Findings found) {
        found.requireNoSimplerCause();
        found.requireNamed(lost);
        findings = found;
    }

    private Findings found() {
        return Objects.requireNonNull(findings);
    }

    /** A step that gives something up. */
    private CompletableFuture<Topology> editAsCaller(Function<Topology, List<Entry>> change) {
        return metadata.edit(deadline(), seen -> {
            requireCaller(seen);
            return change.apply(seen);
        });
    }

    /** Refuses unless the caller's token is in force. */
    private void requireCaller(Topology seen) {
        try {
            arrival.requireToken(seen.operatorTokenHash());
        } catch (Refusal replaced) {
            throw epoch == 0 ? replaced : replaced.inDoubt();
        }
    }

    private RetryDeadline deadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
