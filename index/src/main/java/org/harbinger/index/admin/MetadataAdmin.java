package org.harbinger.index.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Cluster;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.HeapRoom;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.index.placement.Presplit;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.SplitReply;
import org.harbinger.index.placement.wire.SplitRequest;
import org.harbinger.runtime.Host;

/** The {@link Admin} of one server. Most operations are one checked edit of the metadata. */
public final class MetadataAdmin implements Admin {
    private static final int MAX_KINDS = 1_000;
    private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(10);

    /** A lost partition of the directory must not keep the operator from replacing a leaked token. */
    private static final long TOKEN_FENCE_NANOS = 5_000_000_000L;

    private final Host host;
    private final Rpc rpc;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Surveys surveys;
    private final ShardCalls shards;
    private final Directory directory;
    private final MetadataWriter writer;
    private final Replicas replicas;
    private final Restores restores;
    private final ShardNotices notices;
    private final Removals removals;

    public MetadataAdmin(
            Host host,
            Cluster cluster,
            MetadataCache metadata,
            MetadataWatch watch,
            Surveys surveys,
            ShardCalls shards,
            Directory directory) {
        this.host = host;
        this.rpc = cluster.rpc();
        this.metadata = metadata;
        this.watch = watch;
        this.surveys = surveys;
        this.shards = shards;
        this.directory = directory;
        this.writer = directory.metadataWriter();
        this.replicas = cluster.replicas();
        Announcer announcer = new Announcer(host, metadata, watch);
        this.restores = new Restores(host, metadata, shards, directory, announcer);
        this.notices = new ShardNotices(announcer, shards);
        this.removals = new Removals(host, replicas, surveys, shards, directory);
        removals.sweepFromNowOn();
    }

    @Override
    public CompletableFuture<Topology> currentTopology() {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh));
    }

    @Override
    public CompletableFuture<Void> putKind(Kind kind) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh)
                .thenCompose(removals.ofKind(kind.name(), deadline)::finish)
                .thenCompose(_ -> removals.runningServers())
                .thenCompose(alive -> writeKind(kind.name(), _ -> kind, alive, deadline))
                .thenCompose(_ -> awaitFirstShard(kind.name(), deadline)));
    }

    @Override
    public CompletableFuture<Void> replaceKind(Kind kind) {
        return metadata.serve(deadline -> removals.ofKind(kind.name(), deadline)
                .run(kind)
                .thenCompose(existed -> existed
                        ? Futures.done()
                        : removals.runningServers()
                                .thenCompose(alive -> writeKind(kind.name(), _ -> kind, alive, deadline))
                                .thenAccept(_ -> {}))
                .thenCompose(_ -> awaitFirstShard(kind.name(), deadline)));
    }

    private CompletableFuture<Void> awaitFirstShard(String kind, RetryDeadline deadline) {
        return awaitNone(
                group -> !group.getCreated() && group.getShard().getKind().equals(kind),
                "the kind's first shard is not created yet",
                deadline);
    }

    @Override
    public CompletableFuture<Kind> changeKind(String name, UnaryOperator<Kind> change) {
        return metadata.serve(
                deadline -> writeKind(name, seen -> change.apply(seen.requireKind(name)), List.of(), deadline)
                        .thenApply(topology -> topology.requireKind(name)));
    }

    /** The shards are told even of a write that changes nothing, since it may repeat one that they never heard of. */
    private CompletableFuture<Topology> writeKind(
            String name, Function<Topology, Kind> kind, List<String> alive, RetryDeadline deadline) {
        AtomicBoolean existed = new AtomicBoolean();
        return writer.edit(deadline, MetadataWriter.kind(name), seen -> {
                    existed.set(seen.kind(name) != null);
                    return kindEntries(seen, kind.apply(seen), alive);
                })
                .thenCompose(saved -> (existed.get() ? notices.redefine(name, saved, deadline) : Futures.done())
                        .thenApply(_ -> saved));
    }

    @Override
    public CompletableFuture<Integer> expect(String kind, Expected expected) {
        return metadata.serve(deadline -> new Presplit(metadata, kind, expected).run(deadline));
    }

    @Override
    public CompletableFuture<Boolean> deleteKind(String name) {
        return metadata.serve(deadline -> removals.ofKind(name, deadline).run(null));
    }

    @Override
    public CompletableFuture<Void> putGateways(List<Gateway> gateways) {
        Set<String> paused =
                gateways.stream().filter(Gateway::paused).map(Gateway::id).collect(Collectors.toSet());
        return Futures.discard(changeGateways(_ -> gateways, paused));
    }

    @Override
    public CompletableFuture<List<Gateway>> changeGateways(
            Function<Topology, List<Gateway>> change, Set<String> toldToPause) {
        return writeGateways(seen -> GatewayWrite.of(change.apply(seen), toldToPause, seen));
    }

    @Override
    public CompletableFuture<Void> restoreGateways(List<Gateway> saved, boolean mayRun) {
        return Futures.discard(writeGateways(seen -> GatewayWrite.ofBackup(saved, mayRun, seen)));
    }

    private CompletableFuture<List<Gateway>> writeGateways(Function<Topology, GatewayWrite> plan) {
        return metadata.serve(deadline -> {
            AtomicReference<List<Gateway>> saved = new AtomicReference<>(List.of());
            AtomicBoolean anyExisted = new AtomicBoolean();
            return writer.check(deadline, seen -> plan.apply(seen).edit(seen))
                    .thenCompose(
                            seen -> SharedGateways.resumesAny(plan.apply(seen).gateways(), seen)
                                    ? restores.distrustAgain(deadline)
                                    : Futures.done())
                    .thenCompose(_ -> writer.edit(deadline, seen -> {
                        GatewayWrite write = plan.apply(seen);
                        if (!write.gateways().stream().allMatch(Gateway::relays)) {
                            rpc.versions().require(ClusterVersion.PUSHED_READINGS);
                        }
                        saved.set(write.gateways());
                        // One that is as it was counts too, since this may repeat a write that a shard never heard of.
                        anyExisted.set(write.gateways().stream().anyMatch(one -> seen.gateway(one.id()) != null));
                        return write.edit(seen);
                    }))
                    .thenCompose(
                            written -> anyExisted.get() ? notices.bindToMetadata(written, deadline) : Futures.done())
                    .thenApply(_ -> saved.get());
        });
    }

    @Override
    public CompletableFuture<Boolean> deleteGateway(String id) {
        return metadata.serve(deadline -> removals.ofGateway(id, deadline).run());
    }

    @Override
    public CompletableFuture<Settings> changeSettings(UnaryOperator<Settings> change) {
        return metadata.serve(deadline -> writer.edit(
                        deadline,
                        MetadataWriter.SETTINGS,
                        topology -> List.of(Entries.of(
                                Entries.withSettings(topology.cluster(), change.apply(topology.settings())))))
                .thenCompose(
                        saved -> (setsQualityPoll(change) ? notices.bindToMetadata(saved, deadline) : Futures.done())
                                .thenApply(_ -> saved.settings())));
    }

    /** The usual limits on ages follow from it. True of a repeat too, which finds nothing left to change. */
    private static boolean setsQualityPoll(UnaryOperator<Settings> change) {
        Settings slower = Settings.DEFAULT.withQualityPollSeconds(2 * Settings.DEFAULT.qualityPollSeconds());
        return Stream.of(Settings.DEFAULT, slower)
                .anyMatch(old -> change.apply(old).qualityPollSeconds() != old.qualityPollSeconds());
    }

    @Override
    public CompletableFuture<Void> putKey(ApiKey key) {
        return Futures.discard(changeKey(key.name(), _ -> key));
    }

    @Override
    public CompletableFuture<ApiKey> changeKey(String name, Function<Optional<ApiKey>, ApiKey> change) {
        return metadata.serve(deadline -> new KeyWriter(writer, name, deadline).change(change.andThen(this::allowed)));
    }

    @Override
    public CompletableFuture<Boolean> restoreKey(ApiKey key) {
        return metadata.serve(deadline -> new KeyWriter(writer, key.name(), deadline).restore(allowed(key)));
    }

    private ApiKey allowed(ApiKey key) {
        if (key.mayPush()) {
            rpc.versions().require(ClusterVersion.PUSHED_READINGS);
        }
        return key;
    }

    @Override
    public CompletableFuture<Boolean> deleteKey(String name) {
        return metadata.serve(deadline -> new KeyWriter(writer, name, deadline).revoke());
    }

    /** The fence stops a write to a sensor that was judged by the old token, and has yet to commit. */
    @Override
    public CompletableFuture<Void> setOperatorTokenHash(String hash) {
        return metadata.serve(deadline -> writer.edit(
                        deadline,
                        MetadataWriter.TOKEN,
                        topology -> List.of(
                                Entries.of(topology.cluster().toBuilder().setOperatorTokenHash(hash))))
                .thenCompose(saved -> directory
                        .fenceAll(saved.version(), new RetryDeadline(host, TOKEN_FENCE_NANOS))
                        .exceptionally(_ -> null)));
    }

    @Override
    public CompletableFuture<Void> drain(String name, boolean draining) {
        return edit("server " + name, topology -> {
            Server server = topology.requireServer(name);
            List<Server> others = topology.servers().stream()
                    .filter(other -> other.isAvailable() && !other.name().equals(name))
                    .limit(Replicas.SMALLEST_SIZE)
                    .toList();
            if (draining && others.size() < Replicas.SMALLEST_SIZE) {
                throw conflict("draining " + name + " would leave " + others.size()
                        + " servers for 3 copies; start another first");
            }
            List<Entry> entries = new ArrayList<>(List.of(Entries.of(server.withDraining(draining))));
            // A drain of one of those may be under way on another server.
            others.forEach(other -> entries.add(
                    Entries.of(other).toBuilder().setOnlyCompared(true).build()));
            return entries;
        });
    }

    @Override
    public CompletableFuture<Void> removeServer(String name) {
        return metadata.serve(deadline -> surveys.of(List.of(name), Service.REPORT, Heartbeat.parser())
                .thenCompose(reports -> writer.edit(
                        deadline, "server " + name, topology -> removal(topology, name, !reports.isEmpty())))
                // After a power cut the metadata chooses whom to wait for by the newest stored copy.
                .thenCompose(_ -> metadata.flush().exceptionally(_ -> null)));
    }

    @Override
    public CompletableFuture<Integer> splitBusiest(int count) {
        return metadata.serve(deadline -> {
            Refusal.require(count >= 1, "count", "must be at least 1");
            return deadline.retry(() -> metadata.refresh().thenCompose(topology -> askToSplit(topology, count)))
                    .thenCompose(children ->
                            deadline.retry(metadata::refresh).thenCompose(_ -> awaitSplits(children, deadline)));
        });
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return Diagnosis.of(metadata.topology(), surveys).thenApplyAsync(Diagnosis::status, host.background());
    }

    @Override
    public CompletableFuture<List<String>> forceRecovery(List<String> lostServers) {
        return forceRecovery(
                lostServers, "no token, since version " + metadata.topology().version(), true);
    }

    @Override
    public CompletableFuture<List<String>> forceRecovery(
            List<String> lostServers, String newTokenHash, boolean oldClusterStopped) {
        Succession succession = new Succession(metadata, watch, restores, oldClusterStopped);
        return Futures.attempt(() -> new ForcedRecovery(
                        host,
                        replicas,
                        metadata,
                        watch,
                        surveys,
                        shards,
                        directory,
                        succession,
                        lostServers,
                        newTokenHash)
                .run());
    }

    @Override
    public CompletableFuture<Void> beginRestore(long highestSeq) {
        return Futures.attempt(() -> restores.distrustAll(highestSeq));
    }

    @Override
    public CompletableFuture<Boolean> markRestore(boolean underWay, String backup) {
        return restores.mark(underWay, backup);
    }

    @Override
    public CompletableFuture<List<String>> endRestore(String backup, long backupMark, long epoch) {
        return restores.end(backup, backupMark, epoch);
    }

    @Override
    public CompletableFuture<Long> beginBackup() {
        return restores.beginBackup();
    }

    @Override
    public CompletableFuture<Registry.BulkResult> restoreSensors(List<BackedUp> sensors) {
        return directory.restore(sensors);
    }

    private static List<Entry> kindEntries(Topology topology, Kind kind, List<String> alive) {
        if (KindRemoval.isDoomed(topology, kind.name())) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "kind " + kind.name() + " is being deleted; put it again");
        }
        List<Entry> entries = new ArrayList<>(List.of(Entries.of(kind)));
        entries.addAll(KindRemoval.reopening(topology, kind.name()));
        Kind old = topology.kind(kind.name());
        if (old == null) {
            Refusal.require(topology.kinds().size() < MAX_KINDS, "kind", "cannot be added: the limit is " + MAX_KINDS);
            HeapRoom.GROUP.require(topology);
            PlacementDraft layout = new PlacementDraft(topology, Map.of(), alive::contains);
            layout.addKind(kind);
            entries.addAll(layout.changes());
        } else if (old.family() != kind.family()) {
            throw conflict("the family of " + kind.name() + " is fixed; delete the kind first, or add another");
        }
        return entries;
    }

    private CompletableFuture<List<Long>> askToSplit(Topology topology, int count) {
        String leader = watch.leader();
        if (leader == null) {
            throw RetryDeadline.notYet("the metadata has no leader");
        }
        SplitRequest request = SplitRequest.newBuilder()
                .setCount(count)
                .setMetadataVersion(topology.version())
                .build();
        return rpc.call(leader, Service.SPLIT_BUSIEST.number(), request.toByteString(), SPLIT_TIMEOUT)
                .thenApply(reply -> Futures.parse(SplitReply.parser(), reply).getNewGroupsList());
    }

    /** Gives the number of {@code children} that took over a range; the others were abandoned. */
    private CompletableFuture<Integer> awaitSplits(List<Long> children, RetryDeadline deadline) {
        return awaitNone(
                        group -> children.contains(group.getId())
                                && group.getShard().getParent() != 0,
                        "the split has begun, and will finish by itself",
                        deadline)
                .thenApply(_ -> (int) children.stream()
                        .filter(child -> metadata.topology().group(child) != null)
                        .count());
    }

    private CompletableFuture<Void> awaitNone(Predicate<GroupEntry> unready, String why, RetryDeadline deadline) {
        return deadline.retry(() -> metadata.topology().groups().stream().anyMatch(unready)
                ? CompletableFuture.failedFuture(RetryDeadline.notYet(why))
                : Futures.done());
    }

    private static List<Entry> removal(Topology topology, String name, boolean running) {
        Server server = topology.requireServer(name);
        long replicas = topology.groups().stream()
                .filter(group -> Diagnosis.isOn(group, name))
                .count();
        if (replicas > 0) {
            throw conflict(name + " still has " + replicas + " replicas; "
                    + (running ? "drain it" : "keep three other servers running")
                    + ", and wait until status shows none");
        }
        if (running) {
            throw conflict(name + " is still running; stop it first");
        }
        return List.of(Entries.deleted(Entries.of(server)));
    }

    private CompletableFuture<Void> edit(String thing, Function<Topology, Collection<Entry>> change) {
        return metadata.serve(deadline -> Futures.discard(writer.edit(deadline, thing, change)));
    }

    private static Refusal conflict(String message) {
        return new Refusal(Refusal.Code.CONFLICT, message);
    }
}
