package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWatch;
import org.harbinger.index.map.ShardRange;
import org.harbinger.index.map.Surveys;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Change;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.placement.GroupTasks;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.index.placement.Split;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.runtime.Host;

/**
 * Going on after history may have been lost: a forced recovery, or a restore from backup.
 *
 * <p>Lost entries may have charged ledgers and numbered readings. So both first raise the cluster's sequence floor
 * above any number that can have been given out, and then tell each affected shard to count its ledgers as spent and to
 * number from that floor. An interrupted run is finished by running it again.
 */
final class ForcedRecovery {
    /** More readings than a sensor's budget allows in 60 years. */
    private static final long SEQ_LEAP = 1L << 24;
    /** Sequence numbers must stay exact in JSON. */
    private static final long MAX_SEQ = 1L << 52;
    /** Long enough for any election that can succeed. */
    private static final long ELECTION_NANOS = 5_000_000_000L;

    private static final int MOST_ROUNDS = 3;

    private final Host host;
    private final Replicas replicas;
    private final MapCache map;
    private final MapWatch watch;
    private final Surveys surveys;
    private final ShardCalls shards;
    private final Directory directory;

    /** Two looks at the cluster. Recovery can destroy data, so it acts only on what both show. */
    private record Findings(Diagnosis first, Diagnosis last) {
        /** The groups that have neither had a leader nor changed, in order of id. */
        List<GroupEntry> stuck() {
            return last.leaderless().stream()
                    .filter(Set.copyOf(first.leaderless())::contains)
                    .toList();
        }

        boolean isGone(GroupEntry group) {
            return first.holders(group).isEmpty() && last.holders(group).isEmpty();
        }
    }

    ForcedRecovery(
            Host host,
            Replicas replicas,
            MapCache map,
            MapWatch watch,
            Surveys surveys,
            ShardCalls shards,
            Directory directory) {
        this.host = host;
        this.replicas = replicas;
        this.map = map;
        this.watch = watch;
        this.surveys = surveys;
        this.shards = shards;
        this.directory = directory;
    }

    /** See {@link Admin#beginRestore}. */
    CompletableFuture<Void> distrustAll(long highestSeq) {
        Refusal.require(highestSeq >= 0 && highestSeq < MAX_SEQ, "highest_seq", "must be from 0 to 2^52");
        return map.edit(
                        patience(),
                        seen -> seen.cluster().getSeqFloor() >= highestSeq + SEQ_LEAP
                                ? List.of()
                                : List.of(Entries.of(raisedFloor(seen, highestSeq))))
                .thenCompose(topology -> Futures.discard(Futures.each(
                        topology.kinds(),
                        kind -> shards.submitToAll(kind.name(), distrustForRestore(topology), patience()))));
    }

    /** See {@link Admin#forceRecovery}. The map goes first, since other groups may be waiting only for it. */
    CompletableFuture<List<String>> force(List<String> lost) {
        map.topology().requireJoined();
        lost.forEach(map.topology()::requireServer);
        List<String> log = Collections.synchronizedList(new ArrayList<>());
        return Futures.each(
                        map.topology().serverNames(),
                        server -> watch.consult(server).handle((_, _) -> server))
                .thenCompose(_ -> recoverStuck(lost, log, MOST_ROUNDS))
                .thenCompose(_ -> Futures.inTurn(map.topology().groups(), this::restoreRange))
                .thenCompose(_ -> directory.reconcile())
                .thenApply(relearnt -> {
                    log.add("Every group has a leader. The directory agrees with the shards, and relearnt " + relearnt
                            + " ids.");
                    return List.copyOf(log);
                });
    }

    /** A group that changed or lost its leader between the two looks is left for the next round. */
    private CompletableFuture<Void> recoverStuck(List<String> lost, List<String> log, int roundsLeft) {
        return examine(lost)
                .thenCompose(found -> recoverMap(found, lost, log))
                .thenCompose(found -> (found.stuck().isEmpty() ? Futures.done() : recoverGroups(found, lost, log))
                        .thenCompose(_ -> {
                            if (found.stuck().equals(found.last().leaderless())) {
                                return Futures.done();
                            }
                            if (roundsLeft == 1) {
                                throw new Refusal(
                                        Refusal.Code.CONFLICT, "groups keep losing their leaders; see status");
                            }
                            return recoverStuck(lost, log, roundsLeft - 1);
                        }));
    }

    /** Looks twice, an election apart, and refuses unless every silent server of a stuck group is named as lost. */
    private CompletableFuture<Findings> examine(List<String> lost) {
        return Diagnosis.firstHand(map.topology(), surveys)
                .thenCompose(first -> first.leaderless().isEmpty()
                        ? CompletableFuture.completedFuture(new Findings(first, first))
                        : Futures.after(map.loop(), ELECTION_NANOS)
                                .thenCompose(_ -> Diagnosis.firstHand(map.topology(), surveys))
                                .thenApply(last -> new Findings(first, last)))
                .thenApply(found -> {
                    List<String> running =
                            lost.stream().filter(found.last()::answers).toList();
                    if (!running.isEmpty()) {
                        throw new Refusal(Refusal.Code.CONFLICT, "lost", "these servers still answer: " + running);
                    }
                    List<String> full = found.last().fullDisksOf(found.stuck());
                    if (!full.isEmpty()) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "free some space on these servers first, which may be all that is needed: " + full);
                    }
                    List<String> silent = found.last().silentServersOf(found.stuck());
                    if (!lost.containsAll(silent)) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "lost",
                                "these servers do not answer; start each, or stop it and name it as lost: " + silent);
                    }
                    return found;
                });
    }

    private CompletableFuture<Findings> recoverMap(Findings found, List<String> lost, List<String> log) {
        GroupEntry group = found.stuck().isEmpty() ? null : found.stuck().getFirst();
        if (group == null || group.getId() != Topology.MAP_GROUP) {
            return CompletableFuture.completedFuture(found);
        }
        if (found.isGone(group)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, "no replica of the map is left; create a cluster and restore a backup");
        }
        Change newestCopy =
                Change.newBuilder().setRecovered(map.topology().since(0)).build();
        // The survivor's log may end in changes that no cache has seen.
        return revive(group, found.last(), newestCopy.toByteString(), log)
                .thenCompose(_ -> retry(map::refresh))
                .thenCompose(_ -> examine(lost));
    }

    private CompletableFuture<Void> recoverGroups(Findings found, List<String> lost, List<String> log) {
        List<GroupEntry> gone = found.stuck().stream().filter(found::isGone).toList();
        List<GroupEntry> left =
                found.stuck().stream().filter(group -> !gone.contains(group)).toList();
        return map.edit(patience(), seen -> writeOff(seen, found.last(), lost, gone))
                .thenCompose(_ -> Futures.each(
                        left,
                        group -> revive(
                                group,
                                found.last(),
                                group.hasShard() ? distrust().build().toByteString() : ByteString.EMPTY,
                                log)))
                .thenRun(() -> gone.forEach(group -> log.add(title(group) + " had no replica left, and starts empty."
                        + (group.hasShard()
                                ? " No answer is complete until you restore a backup, or import its"
                                        + " sensors again and run: harbinger restore --abandon"
                                : ""))));
    }

    /** Raises the floor, marks the lost servers as down, and replaces the groups that are wholly gone. */
    private List<Entry> writeOff(Topology seen, Diagnosis found, List<String> lost, List<GroupEntry> gone) {
        PlacementDraft layout = new PlacementDraft(seen, Map.of(), found::answers);
        for (GroupEntry group : gone) {
            GroupEntry now = seen.group(group.getId());
            if (now != null && !now.equals(group)) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, title(group) + " changed while it was examined; run this again");
            }
        }
        layout.replaceLost(gone.stream().map(GroupEntry::getId).toList());
        List<Entry> entries = new ArrayList<>(layout.changes());
        // An empty shard would answer wholly that there is nothing, so its sensors are owed as in a restore.
        boolean owed = seen.cluster().getRestoring() || gone.stream().anyMatch(GroupEntry::hasShard);
        entries.add(Entries.of(raisedFloor(seen, 0).setRestoring(owed)));
        lost.forEach(name -> entries.add(Entries.of(seen.requireServer(name).withDown(true))));
        return entries;
    }

    private CompletableFuture<Void> revive(
            GroupEntry group, Diagnosis found, ByteString firstCommand, List<String> log) {
        return replicas.recover(group.getId(), found.holders(group), firstCommand)
                .handle((server, failure) -> {
                    if (failure != null) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                title(group) + " was not recovered ("
                                        + Futures.cause(failure).getMessage() + "); run this again");
                    }
                    return server;
                })
                .thenAccept(server -> log.add(title(group) + " goes on from its replica on " + server + "."
                        + (group.hasShard() ? " Its sensors' budgets count as spent." : "")));
    }

    /** Repeats the steps of a finished split, in case a shard's surviving replica had not seen them. */
    private CompletableFuture<Void> restoreRange(GroupEntry group) {
        if (!group.hasShard() || !group.getCreated() || group.getShard().getParent() != 0) {
            return Futures.done();
        }
        Topology topology = map.topology();
        ShardRange next =
                topology.shardAt(group.getShard().getKind(), group.getShard().getToCell());
        GroupEntry upper = next.fromCell() == group.getShard().getToCell() ? topology.group(next.group()) : null;
        List<Command.Builder> steps =
                new ArrayList<>(List.of(GroupTasks.open(topology, group.getShard()), Split.activate(0)));
        if (upper != null) {
            steps.addAll(List.of(Split.seal(upper), Split.drop(upper)));
        }
        return Futures.inTurn(steps, step -> retry(() -> shards.submit(group.getId(), step)));
    }

    /**
     * The wall clock is in the floor for one case: a backup that is restored twice. The second cluster knows nothing
     * of the first's floor, but starts later, and microseconds pass faster than readings are taken.
     */
    private ClusterEntry.Builder raisedFloor(Topology seen, long highestSeq) {
        long floor = Math.max(
                Math.max(seen.cluster().getSeqFloor(), highestSeq) + SEQ_LEAP,
                Math.min(MAX_SEQ, host.clock().wallMillis() * 1_000));
        return seen.cluster().toBuilder().setSeqFloor(floor);
    }

    private Command.Builder distrustForRestore(Topology restoring) {
        Command.Builder command = distrust();
        command.getDistrustBuilder().setKeepsReadings(true).setMapVersion(restoring.version());
        return command;
    }

    private Command.Builder distrust() {
        return Command.newBuilder()
                .setDistrust(Distrust.newBuilder()
                        .setSeqFloor(map.topology().cluster().getSeqFloor()));
    }

    private static String title(GroupEntry group) {
        return "Group " + group.getId() + " (" + Diagnosis.holds(group) + ")";
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> step) {
        return patience().retry(step);
    }

    private Patience patience() {
        return new Patience(host, Registry.PATIENCE_NANOS);
    }
}
