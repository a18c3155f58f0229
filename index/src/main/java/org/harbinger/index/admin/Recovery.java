package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Change;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.placement.GroupTasks;
import org.harbinger.index.placement.Layout;
import org.harbinger.index.placement.Reporter;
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
final class Recovery {
    /** More readings than a sensor's budget allows in 60 years. */
    private static final long SEQ_LEAP = 1L << 24;
    /** Sequence numbers must stay exact in JSON. */
    private static final long MAX_SEQ = 1L << 52;
    /** Long enough for any election that can succeed. */
    private static final long ELECTION_NANOS = 5_000_000_000L;

    private final Host host;
    private final Replicas replicas;
    private final MapCache map;
    private final MapWatch watch;
    private final Reporter reporter;
    private final ShardCalls shards;
    private final Directory directory;

    Recovery(
            Host host,
            Replicas replicas,
            MapCache map,
            MapWatch watch,
            Reporter reporter,
            ShardCalls shards,
            Directory directory) {
        this.host = host;
        this.replicas = replicas;
        this.map = map;
        this.watch = watch;
        this.reporter = reporter;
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
                                : List.of(raisedFloor(seen, highestSeq)))
                .thenCompose(topology -> Futures.discard(Futures.each(
                        topology.kinds(), kind -> shards.submitToAll(kind.name(), distrust(), patience()))));
    }

    /** See {@link Admin#forceRecovery}. The map goes first, since other groups may be waiting only for it. */
    CompletableFuture<List<String>> force(List<String> lost) {
        map.topology().requireJoined();
        lost.forEach(map.topology()::requireServer);
        List<String> log = Collections.synchronizedList(new ArrayList<>());
        return Futures.each(
                        map.topology().serverNames(),
                        server -> watch.consult(server).handle((_, _) -> server))
                .thenCompose(_ -> examine(lost))
                .thenCompose(found -> recoverMap(found, lost, log))
                .thenCompose(found -> found.leaderless().isEmpty() ? Futures.done() : recoverGroups(found, lost, log))
                .thenCompose(_ -> Futures.inTurn(map.topology().groups(), this::restoreRange))
                .thenCompose(_ -> directory.reconcile())
                .thenApply(relearnt -> {
                    log.add("Every group has a leader. The directory agrees with the shards, and relearnt " + relearnt
                            + " ids.");
                    return List.copyOf(log);
                });
    }

    /** Finds the groups that stay without a leader, and refuses unless all their silent servers are named as lost. */
    private CompletableFuture<Diagnosis> examine(List<String> lost) {
        return survey().thenCompose(first -> first.leaderless().isEmpty()
                        ? CompletableFuture.completedFuture(first)
                        : Futures.after(map.loop(), ELECTION_NANOS).thenCompose(_ -> survey()))
                .thenApply(found -> {
                    List<String> running = lost.stream().filter(found::answers).toList();
                    if (!running.isEmpty()) {
                        throw new Refusal(Refusal.Code.CONFLICT, "lost", "these servers still answer: " + running);
                    }
                    List<String> silent = found.silentServersOf(found.leaderless());
                    if (!lost.containsAll(silent)) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "lost",
                                "these servers do not answer; start each, or stop it and name it as lost: " + silent);
                    }
                    return found;
                });
    }

    private CompletableFuture<Diagnosis> survey() {
        return reporter.survey(map.topology().serverNames())
                .thenApply(reports -> new Diagnosis(map.topology(), reports));
    }

    private CompletableFuture<Diagnosis> recoverMap(Diagnosis found, List<String> lost, List<String> log) {
        GroupEntry group = map.topology().group(Topology.MAP_GROUP);
        if (group == null || !found.leaderless().contains(group)) {
            return CompletableFuture.completedFuture(found);
        }
        if (found.holders(group).isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, "no replica of the map is left; create a cluster and restore a backup");
        }
        Change newestCopy =
                Change.newBuilder().setRecovered(map.topology().since(0)).build();
        return revive(group, found, newestCopy.toByteString(), log).thenCompose(_ -> examine(lost));
    }

    private CompletableFuture<Void> recoverGroups(Diagnosis found, List<String> lost, List<String> log) {
        List<GroupEntry> gone = found.leaderless().stream()
                .filter(group -> found.holders(group).isEmpty())
                .toList();
        List<GroupEntry> left = found.leaderless().stream()
                .filter(group -> !gone.contains(group))
                .toList();
        return map.edit(patience(), seen -> writeOff(seen, found, lost, gone))
                .thenCompose(_ -> Futures.each(
                        left,
                        group -> revive(
                                group,
                                found,
                                group.hasShard() ? distrust().build().toByteString() : ByteString.EMPTY,
                                log)))
                .thenRun(() -> gone.forEach(group -> log.add(title(group) + " had no replica left, and starts empty."
                        + (group.hasShard() ? " Import or restore its sensors again." : ""))));
    }

    /** Raises the floor, marks the lost servers as down, and replaces the groups that are wholly gone. */
    private List<Entry> writeOff(Topology seen, Diagnosis found, List<String> lost, List<GroupEntry> gone) {
        Layout layout = new Layout(seen, Map.of(), found::answers);
        List<Long> goneIds = gone.stream().map(GroupEntry::getId).toList();
        for (GroupEntry group : seen.groups()) {
            if (goneIds.contains(group.getShard().getParent())) {
                layout.abandon(group);
            } else if (goneIds.contains(group.getId())) {
                layout.replace(group);
            }
        }
        List<Entry> entries = new ArrayList<>(layout.changes());
        entries.add(raisedFloor(seen, 0));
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
                new ArrayList<>(List.of(GroupTasks.open(topology, group.getShard()), Split.activate()));
        if (upper != null) {
            steps.addAll(List.of(Split.seal(upper), Split.drop(upper)));
        }
        return Futures.inTurn(steps, step -> retry(() -> shards.submit(group.getId(), step)));
    }

    /**
     * The wall clock is in the floor for one case: a backup that is restored twice. The second cluster knows nothing
     * of the first's floor, but starts later, and microseconds pass faster than readings are taken.
     */
    private Entry raisedFloor(Topology seen, long highestSeq) {
        long floor = Math.max(
                Math.max(seen.cluster().getSeqFloor(), highestSeq) + SEQ_LEAP,
                Math.min(MAX_SEQ, host.clock().wallMillis() * 1_000));
        return Entries.of(seen.cluster().toBuilder().setSeqFloor(floor));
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
