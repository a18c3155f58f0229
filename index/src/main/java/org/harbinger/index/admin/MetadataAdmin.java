package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.EndedSecrets;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.LoadedBackup;
import org.harbinger.index.placement.Merge;
import org.harbinger.index.placement.Presplit;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/** The {@link Admin} of one server. It passes each operation to the class that carries it out, unless it is one edit of the cluster's entry. */
public final class MetadataAdmin implements Admin {
    /** A lost shard or partition of the directory must not keep the operator from hearing soon that a leaked token is replaced. */
    private static final long SECRET_FENCE_NANOS = 5_000_000_000L;

    private final Host host;
    private final Rpc rpc;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Surveys surveys;
    private final ShardCalls shards;
    private final Directory directory;
    private final MetadataWriter writer;
    private final Replicas replicas;
    private final Announcer announcer;
    private final Restores restores;
    private final ShardNotices notices;
    private final Removals removals;
    private final KindWriter kinds;
    private final GatewayWriter gatewayWriter;
    private final ServerRetirement retirement;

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
        this.announcer = new Announcer(host, metadata, watch);
        this.restores = new Restores(host, metadata, shards, directory, announcer, rpc.versions());
        this.notices = new ShardNotices(announcer, shards);
        this.removals = new Removals(host, replicas, surveys, shards, directory, restores);
        this.kinds = new KindWriter(metadata, writer, removals, notices);
        this.gatewayWriter = new GatewayWriter(host, metadata, writer, rpc.versions(), restores, notices);
        this.retirement = new ServerRetirement(metadata, writer, surveys);
        removals.sweepFromNowOn();
    }

    @Override
    public CompletableFuture<Topology> currentTopology() {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh));
    }

    @Override
    public CompletableFuture<Void> putKind(Kind kind) {
        return kinds.put(kind);
    }

    @Override
    public CompletableFuture<Void> replaceKind(Kind kind) {
        return kinds.replace(kind);
    }

    @Override
    public CompletableFuture<Kind> changeKind(String name, UnaryOperator<Kind> change) {
        return kinds.change(name, change);
    }

    @Override
    public CompletableFuture<Integer> expect(String kind, Expected expected) {
        return metadata.serve(deadline -> new Presplit(metadata, rpc.versions(), kind, expected).run(deadline));
    }

    @Override
    public CompletableFuture<Void> beginMerge(long shard) {
        return metadata.serve(deadline -> {
            rpc.versions().require(ClusterVersion.RELEASE_0_5);
            return Futures.discard(metadata.edit(deadline, seen -> Merge.beginning(seen, shard)));
        });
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
        return gatewayWriter.write(seen -> GatewayWrite.of(change.apply(seen), toldToPause, seen), MAX_GATEWAYS);
    }

    @Override
    public CompletableFuture<List<String>> restoreGateways(List<Gateway> saved, boolean mayRun) {
        return gatewayWriter.restore(saved, mayRun);
    }

    @Override
    public CompletableFuture<Boolean> deleteGateway(String id) {
        // A gateway that is put again seems new, so nothing would then tell a shard to stop reading through this one.
        return metadata.serve(deadline -> removals.ofGateway(id, deadline)
                .run()
                .thenCompose(existed -> deadline.retry(metadata::refresh)
                        .thenCompose(saved -> notices.bindToMetadata(saved, deadline))
                        .thenApply(_ -> existed)));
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
        return Futures.discard(changeKey(key.name(), false, _ -> key));
    }

    @Override
    public CompletableFuture<ApiKey> changeKey(
            String name, boolean forbidsPushes, Function<Optional<ApiKey>, ApiKey> change) {
        return metadata.serve(deadline -> keyWriter(name, deadline).change(forbidsPushes, change));
    }

    @Override
    public CompletableFuture<Boolean> restoreKey(ApiKey key, List<String> otherNames) {
        return metadata.serve(deadline -> keyWriter(key.name(), deadline).restore(key, otherNames));
    }

    @Override
    public CompletableFuture<List<String>> endSecrets(Set<String> hashes) {
        return metadata.serve(deadline -> new KeyBatches(writer, deadline).end(hashes, this::endPushes));
    }

    @Override
    public CompletableFuture<List<String>> confirmKeys(@Nullable Set<String> names) {
        return metadata.serve(deadline -> new KeyBatches(writer, deadline).confirm(names));
    }

    private KeyWriter keyWriter(String name, RetryDeadline deadline) {
        return new KeyWriter(writer, name, deadline, this::endPushes);
    }

    private CompletableFuture<Void> endPushes(Topology saved) {
        return announcer
                .announce(saved)
                .thenCompose(_ -> notices.shutOutEndedSecrets(saved, new RetryDeadline(host, SECRET_FENCE_NANOS)))
                .exceptionally(failure -> {
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            "the change is saved, but if it ends a secret, pushes that were under way with that may still be saved;"
                                    + " repeat this to be sure: "
                                    + Futures.cause(failure).getMessage());
                });
    }

    @Override
    public CompletableFuture<Boolean> deleteKey(String name) {
        return metadata.serve(deadline -> keyWriter(name, deadline).revoke());
    }

    /** The fence stops a write to a sensor that was judged by the old token, and has yet to commit. Pushes and models are judged as they are logged. */
    @Override
    public CompletableFuture<Void> setOperatorTokenHash(String hash) {
        return metadata.serve(deadline -> writer.edit(deadline, seen -> replacingToken(hash, seen))
                // A server that has not heard of it would give way to a recovery with the old token.
                .thenCompose(saved ->
                        new Announcer(host, metadata, watch).announce(saved).thenApply(_ -> saved))
                .thenCompose(saved -> CompletableFuture.allOf(
                                directory.fenceAndFinish(saved.version(), new RetryDeadline(host, SECRET_FENCE_NANOS)),
                                notices.shutOutEndedSecrets(saved, new RetryDeadline(host, SECRET_FENCE_NANOS)))
                        .exceptionally(failure -> {
                            throw new Refusal(
                                    Refusal.Code.UNAVAILABLE,
                                    "the token is replaced, but writes that were under way with the old one may still be saved;"
                                            + " repeat this with the new token to be sure: "
                                            + Futures.cause(failure).getMessage());
                        })
                        .thenCompose(_ -> announcer.announce(saved))));
    }

    private static MetadataWriter.Edit replacingToken(String hash, Topology seen) {
        String old = seen.operatorTokenHash();
        return new MetadataWriter.Edit(
                hash.equals(old)
                        ? List.of(MetadataWriter.TOKEN)
                        : List.of(MetadataWriter.TOKEN, EndedSecrets.thing(old), EndedSecrets.thing(hash)),
                List.of(Entries.of(seen.cluster().toBuilder().setOperatorTokenHash(hash))));
    }

    @Override
    public CompletableFuture<Void> drain(String name, boolean draining) {
        return retirement.drain(name, draining);
    }

    @Override
    public CompletableFuture<Void> removeServer(String name) {
        return retirement.remove(name);
    }

    @Override
    public CompletableFuture<Integer> splitBusiest(int count) {
        return new SplitRequests(rpc, metadata, watch).splitBusiest(count);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return Diagnosis.of(metadata.topology(), surveys).thenApplyAsync(StatusCheck::of, host.background());
    }

    @Override
    public CompletableFuture<List<String>> forceRecovery(List<String> lostServers) {
        return recover(lostServers, false);
    }

    @Override
    public CompletableFuture<List<String>> forceRecoveryOfCopies(List<String> lostServers) {
        return recover(lostServers, true);
    }

    private CompletableFuture<List<String>> recover(List<String> lost, boolean ofCopies) {
        return Futures.attempt(() ->
                new ForcedRecovery(host, replicas, metadata, watch, surveys, shards, directory, lost, ofCopies).run());
    }

    @Override
    public CompletableFuture<Void> beginRestore(long highestSeq, long highestVersion, boolean takesOver) {
        return Futures.attempt(() -> restores.distrustAll(highestSeq, highestVersion, takesOver));
    }

    @Override
    public CompletableFuture<Void> beginTakeOver(long highestSeq, long highestVersion, ClusterGeneration old) {
        return Futures.attempt(() -> restores.takeOver(highestSeq, highestVersion, old));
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
    public CompletableFuture<Void> noteMissingSensors() {
        return restores.noteMissing();
    }

    @Override
    public CompletableFuture<Long> beginBackup() {
        return restores.beginBackup();
    }

    @Override
    public CompletableFuture<Registry.BulkResult> restoreSensors(List<BackedUp> sensors, boolean own) {
        return directory.restore(sensors, own);
    }

    @Override
    public CompletableFuture<Optional<String>> leapVersions(@Nullable String cursor) {
        return directory.leapVersions(cursor);
    }

    @Override
    public CompletableFuture<Void> readMetadataOfCopies(List<String> copies) {
        return replicas.recover(Topology.METADATA_GROUP, copies, ByteString.EMPTY)
                .thenCompose(survivor -> new RetryDeadline(host, RetryDeadline.USUAL_NANOS)
                        .retry(() -> metadata.refresh().thenAccept(Topology::requireJoined))
                        .thenCompose(_ -> replicas.stop(Topology.METADATA_GROUP, List.of(survivor))));
    }

    @Override
    public CompletableFuture<Void> noteBackup(LoadedBackup backup) {
        return Futures.attempt(() -> restores.noteBackup(backup));
    }

    @Override
    public CompletableFuture<Directory.RemovedCaps> removedCaps(@Nullable String cursor) {
        return directory.removedCaps(cursor);
    }

    @Override
    public CompletableFuture<Void> restoreRemovedCaps(Map<String, Integer> caps) {
        return directory.restoreRemovedCaps(caps);
    }
}
