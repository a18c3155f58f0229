package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Names;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorWrite;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Versions;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.AskEstimate;
import org.harbinger.index.directory.wire.KindFence;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.directory.wire.ShardReply;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Tickets;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Registry} of one server. The server that takes a call does all of its work, in the background, so a bulk
 * load reaches each shard in large batches and leaves the event loops to queries.
 */
public final class Directory implements Registry {
    private static final int MAX_MODEL_BYTES = 16 << 10;
    private static final int MAX_KIND_MODEL_BYTES = 4 << 20;
    private static final int SLICE_ROWS_PER_SERVER = 1_700;

    private final Host host;
    private final Versions versions;
    private final ServerClock clock;
    private final MetadataCache metadata;
    private final ShardCalls shards;
    private final DirectoryCalls partitions;
    private final Handover handover;
    private final Resolver resolver;
    private final SensorWriter sensors;
    private final SensorRestorer restorer;
    private final ModelWriter models;
    private final PushWriter pushes;
    private final Reconciler reconciler;
    private final VersionLeap leap;
    private final ShareRecount recount;
    private final MetadataWriter metadataWriter;
    private final BulkPacer pacer;

    /** Starts serving the directory's reads, and finishing the intents that others abandon. */
    public Directory(
            Host host,
            ServerClock clock,
            Rpc rpc,
            Replicas replicas,
            MetadataCache metadata,
            ShardCalls shards,
            BooleanSupplier queriesQueue) {
        this.host = host;
        this.pacer = new BulkPacer(host, queriesQueue);
        this.versions = rpc.versions();
        this.clock = clock;
        this.metadata = metadata;
        this.shards = shards;
        this.partitions = new DirectoryCalls(rpc, replicas, metadata, host.background());
        this.handover = new Handover(partitions, shards, metadata, clock, versions);
        this.resolver = new Resolver(partitions, shards, handover, metadata);
        this.metadataWriter = new MetadataWriter(metadata, new Tickets(host.clock(), rpc, replicas, metadata));
        this.recount = new ShareRecount(host, metadata, partitions, resolver);
        this.sensors = new SensorWriter(
                partitions,
                resolver,
                handover,
                new ShareClaims(partitions, recount),
                new Assumptions(versions, clock),
                metadataWriter,
                host.background());
        this.restorer = new SensorRestorer(sensors, resolver, new Assumptions(versions, clock), metadata);
        this.models = new ModelWriter(resolver, sensors, shards, metadataWriter, host.background());
        this.pushes = new PushWriter(host, partitions, shards, handover, metadata, clock);
        this.reconciler = new Reconciler(host, clock, partitions, shards, metadata);
        this.leap = new VersionLeap(host, metadata, partitions, resolver, reconciler);
        new IntentSweeper(
                        host,
                        replicas,
                        metadata,
                        handover,
                        new ShareSweeper(host, metadata, partitions, resolver, recount))
                .start();
    }

    @Override
    public CompletableFuture<List<String>> tickets(int count) {
        return metadata.serve(deadline -> metadataWriter.tickets().issue(count, deadline));
    }

    @Override
    public CompletableFuture<Saved> put(SensorWrite sensor) {
        return withSensors(List.of(sensor), sensors::put, BulkRows::only);
    }

    @Override
    public CompletableFuture<Saved> change(String id, List<String> fields, UnaryOperator<Sensor> change) {
        int given = DefaultedField.named(fields);
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            UnaryOperator<Sensor> checked = old -> {
                Sensor changed = change.apply(old);
                Refusal.require(changed.id().equals(id), "id", "cannot be changed");
                check(changed, metadata.topology());
                return changed;
            };
            // This server's metadata may not have the gateway or the kind yet.
            return sensors.change(id, given, checked, deadline)
                    .exceptionallyCompose(failure ->
                            Futures.cause(failure) instanceof Refusal refusal && refusal.code() == Refusal.Code.INVALID
                                    ? deadline.retry(metadata::refresh)
                                            .thenCompose(_ -> sensors.change(id, given, checked, deadline))
                                    : CompletableFuture.failedFuture(failure));
        });
    }

    @Override
    public CompletableFuture<Saved> clearReadCap(String id) {
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            versions.require(ClusterVersion.RELEASE_0_5);
            return sensors.clearReadCap(id, deadline);
        });
    }

    @Override
    public CompletableFuture<BulkResult> putAll(List<? extends SensorWrite> rows) {
        return withSensors(rows, sensors::put, BulkRows::result);
    }

    @Override
    public Function<List<? extends SensorWrite>, CompletableFuture<BulkResult>> dryRun() {
        DryShares shares = new DryShares(partitions);
        return rows -> withSensors(rows, (slice, deadline) -> sensors.check(slice, shares, deadline), BulkRows::result);
    }

    @Override
    public CompletableFuture<BulkResult> push(List<PushedReading> readings, String gateway, String source) {
        return metadata.serve(deadline -> deadline.retry(() -> CompletableFuture.completedFuture(sureMillis()))
                .thenCompose(_ -> pushes.push(readings, gateway, source, clock.middleMillis(), deadline)));
    }

    @Override
    public CompletableFuture<Registered> get(String id) {
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            return resolver.resolve(List.of(id), true, deadline).thenApply(found -> sensorOf(found.getFirst()));
        });
    }

    private Registered sensorOf(Found found) {
        Registered sensor = found.sensor();
        if (sensor == null) {
            throw new MissingSensors(metadata.topology()).absenceOf(found.row());
        }
        return sensor;
    }

    @Override
    public CompletableFuture<List<Registered>> getAll(List<String> ids, boolean withModels) {
        return metadata.serve(deadline -> {
            BulkRows.requireBatch(ids.size());
            ids.forEach(id -> Names.requireId("id", id));
            return registered(ids, withModels, deadline);
        });
    }

    /** For a search by id. It only reads, so it works while nothing can be written. */
    public CompletableFuture<List<Whereabouts>> whereabouts(List<String> ids, long mostNanos) {
        return RetryDeadline.run(host, mostNanos, deadline -> partitions.rows(ids, deadline))
                .thenApply(rows -> rows.stream()
                        .map(row -> Whereabouts.of(row, metadata.topology()))
                        .toList());
    }

    @Override
    public CompletableFuture<SensorEstimate> estimate(String id, @Nullable Range range, @Nullable LaterTime later) {
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            return deadline.retry(() -> resolver.resolve(List.of(id), false, deadline)
                    .thenCompose(found -> estimate(found.getFirst(), range, later)));
        });
    }

    private CompletableFuture<SensorEstimate> estimate(Found found, @Nullable Range range, @Nullable LaterTime later) {
        String id = sensorOf(found).sensor().id();
        Topology topology = metadata.topology();
        Kind kind = topology.requireKind(found.row().getHome().getKind());
        AskEstimate ask = Estimates.ask(id, range, later, sureMillis(), kind, topology);
        ShardRead.Builder read = ShardRead.newBuilder().setEstimate(ask);
        return shards.read(
                        topology.shardAt(kind.name(), found.row().getHome().getCell())
                                .group(),
                        read)
                .thenApply(reply -> {
                    if (!reply.hasEstimate()) {
                        throw RetryDeadline.notYet(
                                "the sensor is moving, its shard is being split, or this server has yet to hear of a change");
                    }
                    return Estimates.read(ask, kind, range != null, reply.getEstimate());
                });
    }

    @Override
    public CompletableFuture<Charges> charges(String id) {
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            return resolver.resolve(List.of(id), false, deadline)
                    .thenApply(found -> Registrations.charges(found.getFirst().carried()));
        });
    }

    @Override
    public CompletableFuture<Boolean> delete(String id) {
        return metadata.serve(deadline -> {
            Names.requireId("id", id);
            return sensors.remove(id, deadline);
        });
    }

    @Override
    public CompletableFuture<Page> list(Share share, @Nullable String cursor, int limit, boolean withModels) {
        return metadata.serve(deadline -> {
            Refusal.require(limit >= 1 && limit <= MAX_BATCH, "limit", "must be from 1 to " + MAX_BATCH);
            ListCursor at = ListCursor.parse(cursor, share, metadata.topology());
            if (at.partition() >= metadata.topology().directoryGroups().size()) {
                return CompletableFuture.completedFuture(new Page(List.of(), null));
            }
            return deadline.retry(() -> partitions.page(at.partition(), at.row(), limit))
                    .thenCompose(rows -> resolver.list(
                                    rows.stream().map(Row::getId).toList(), withModels, deadline)
                            .thenApply(
                                    found -> new Page(found, at.next(rows.size(), limit, share, metadata.topology()))));
        });
    }

    @Override
    public CompletableFuture<Saved> putModel(ModelUpload upload) {
        return withModels(List.of(upload), BulkRows::only);
    }

    @Override
    public CompletableFuture<BulkResult> putModels(List<ModelUpload> uploads) {
        return withModels(uploads, BulkRows::result);
    }

    @Override
    public CompletableFuture<Void> putKindModel(String kind, ByteString model) {
        return metadata.serve(deadline -> {
            requireSize(model, MAX_KIND_MODEL_BYTES);
            return models.putShared(kind, model, deadline);
        });
    }

    @Override
    public CompletableFuture<ByteString> kindModel(String kind) {
        return metadata.serve(deadline -> deadline.retry(() -> metadata.refresh()
                .thenCompose(topology -> firstModelAmong(
                        topology.shardsOf(topology.requireKind(kind).name()).iterator()))));
    }

    /** A shard whose sensors are never read learns nothing, though others of its kind may have. */
    private CompletableFuture<ByteString> firstModelAmong(Iterator<ShardRange> left) {
        return shards.read(left.next().group(), ShardRead.newBuilder().setKindModel(true))
                .thenApply(ShardReply::getKindModel)
                .thenCompose(model -> model.isEmpty() && left.hasNext()
                        ? firstModelAmong(left)
                        : CompletableFuture.completedFuture(model));
    }

    /** See {@link org.harbinger.index.admin.Admin#restoreSensors}. */
    public CompletableFuture<BulkResult> restore(List<BackedUp> rows, boolean own) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh)
                .thenComposeAsync(
                        topology -> {
                            requireRestore(topology);
                            BulkRows<BackedUp> bulk =
                                    new BulkRows<>(rows, row -> row.sensor().id(), row -> check(row, topology));
                            return pacer.inSlices(
                                            bulk.accepted().stream()
                                                    .map(row -> row.asOf(kindOf(row, topology)))
                                                    .toList(),
                                            sliceRows(),
                                            slice -> restore(slice, own, topology, deadline))
                                    .thenApply(saved -> bulk.result(saved));
                        },
                        host.background()));
    }

    /** Before cluster version 11, a registered sensor that has learnt nothing yet gets its model back by an upload. */
    private CompletableFuture<List<Outcome>> restore(
            List<BackedUp> rows, boolean own, Topology topology, RetryDeadline deadline) {
        boolean uploads = !versions.has(ClusterVersion.RELEASE_0_6);
        return restorer.restore(rows, own, topology.cluster().getSeqFloor(), deadline)
                .thenCompose(saved -> {
                    Map<String, BackedUp> present = new LinkedHashMap<>();
                    for (int i = 0; uploads && i < rows.size(); i++) {
                        if (saved.get(i).savedOrThrow().change() == Change.UNCHANGED
                                && hasLearnt(rows.get(i), topology)) {
                            present.put(rows.get(i).sensor().id(), rows.get(i));
                        }
                    }
                    return unlearnt(List.copyOf(present.keySet()), topology, deadline)
                            .thenCompose(found -> models.put(
                                    found.stream()
                                            .flatMap(now -> Stream.ofNullable(present.get(
                                                            now.sensor().id()))
                                                    .filter(row -> row.modelFits(now.sensor()) && !row.hasOrderOf(now)))
                                            .map(row -> new ModelUpload(
                                                    row.sensor().id(),
                                                    row.modelAlone(kindOf(row, topology)),
                                                    row.orderOfModel(kindOf(row, topology))))
                                            .toList(),
                                    deadline))
                            .thenCompose(_ -> leap.raise(
                                    IntStream.range(0, rows.size())
                                            .filter(i -> leap.isDue(
                                                    saved.get(i).savedOrThrow().version()))
                                            .mapToObj(i -> rows.get(i).sensor().id())
                                            .toList(),
                                    deadline))
                            .thenApply(_ -> saved);
                });
    }

    /** For the end of a restore: the {@link VersionLeap} of the sensors that its backup lacks. */
    public CompletableFuture<?> leapVersions() {
        return leap.raiseAll();
    }

    /** See {@link org.harbinger.index.admin.Admin#leapVersions}. */
    public CompletableFuture<Optional<String>> leapVersions(@Nullable String cursor) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh).thenCompose(topology -> {
            Share all = new Share(0, 1);
            ListCursor at = ListCursor.parse(cursor, all, topology);
            return deadline.retry(() -> partitions.page(at.partition(), at.row(), MAX_BATCH))
                    .thenCompose(rows -> leap.raiseAmong(rows)
                            .thenApply(_ -> Optional.ofNullable(at.next(rows.size(), MAX_BATCH, all, topology))));
        }));
    }

    /** One page of the read caps that removed sensors have left, by id. The cursor is null after the last. */
    public record RemovedCaps(
            Map<String, Integer> caps, @Nullable String nextCursor) {
        /** The ids that a page covers. They fit in the least heap. */
        public static final int PAGE_ROWS = 2_000;
    }

    /** See {@link org.harbinger.index.admin.Admin#removedCaps}. */
    public CompletableFuture<RemovedCaps> removedCaps(@Nullable String cursor) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh).thenCompose(topology -> {
            Share all = new Share(0, 1);
            ListCursor at = ListCursor.parse(cursor, all, topology);
            return deadline.retry(() -> partitions.page(at.partition(), at.row(), RemovedCaps.PAGE_ROWS))
                    .thenApply(rows -> new RemovedCaps(
                            rows.stream()
                                    .filter(row -> row.getTombstone().getReadCap() != ReadCaps.NONE)
                                    .collect(Collectors.toMap(
                                            Row::getId,
                                            row -> row.getTombstone().getReadCap())),
                            at.next(rows.size(), RemovedCaps.PAGE_ROWS, all, topology)));
        }));
    }

    /** See {@link org.harbinger.index.admin.Admin#restoreRemovedCaps}. */
    public CompletableFuture<Void> restoreRemovedCaps(Map<String, Integer> caps) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh).thenCompose(topology -> {
            versions.require(ClusterVersion.RELEASE_0_6);
            requireRestore(topology);
            BulkRows.requireBatch(caps.size());
            return restorer.cap(caps, deadline).thenAccept(done -> done.forEach(Outcome::savedOrThrow));
        }));
    }

    private static void requireRestore(Topology topology) {
        if (!topology.cluster().getRestoring() || topology.cluster().getSeqFloor() == 0) {
            throw new Refusal(Refusal.Code.CONFLICT, "no restore is under way; start it again");
        }
    }

    /** Those with no reading and a blank model. A recovery or a move takes the reading, and leaves what was learnt. */
    private CompletableFuture<List<Registered>> unlearnt(List<String> ids, Topology topology, RetryDeadline deadline) {
        return registered(ids, false, deadline)
                .thenCompose(found -> registered(
                        found.stream()
                                .filter(now -> now.reading() == null)
                                .map(now -> now.sensor().id())
                                .toList(),
                        true,
                        deadline))
                .thenApply(unread -> unread.stream()
                        .filter(now -> now.reading() == null && isBlank(now.sensor(), now.model(), topology))
                        .toList());
    }

    private static boolean hasLearnt(BackedUp row, Topology topology) {
        return !isBlank(row.sensor(), row.model(), topology)
                || ((row.order().hasNewest() || row.order().hasPushed())
                        && !row.model().isEmpty());
    }

    private static boolean isBlank(Sensor sensor, ByteString model, Topology topology) {
        Kind kind = topology.kind(sensor.kind());
        return model.isEmpty() || (kind != null && Habits.isBlank(kind, model.toByteArray()));
    }

    /** Keeps writers with older metadata from adding sensors to a kind, and says whether it has none. */
    public CompletableFuture<Boolean> fence(String kind, long metadataVersion, RetryDeadline deadline) {
        return partitions.fence(
                KindFence.newBuilder()
                        .setKind(kind)
                        .setMetadataVersion(metadataVersion)
                        .build(),
                deadline);
    }

    /** Turns away every write that goes by older metadata, and says whether none under way names the gateway. */
    public CompletableFuture<Boolean> fenceGateway(String gateway, long metadataVersion, RetryDeadline deadline) {
        return partitions.fence(
                KindFence.newBuilder()
                        .setGateway(gateway)
                        .setMetadataVersion(metadataVersion)
                        .build(),
                deadline);
    }

    /** Turns away every write that goes by older metadata. Its writer tries again by a newer one. */
    public CompletableFuture<Void> fenceAll(long metadataVersion, RetryDeadline deadline) {
        return Futures.discard(fenceGateway("", metadataVersion, deadline));
    }

    /** The same, and then finishes the writes that had got past, since their intents cannot be taken back. */
    public CompletableFuture<Void> fenceAndFinish(long metadataVersion, RetryDeadline deadline) {
        List<Integer> all = IntStream.range(
                        0, metadata.topology().directoryGroups().size())
                .boxed()
                .toList();
        return fenceAll(metadataVersion, deadline)
                .thenCompose(_ -> Futures.discard(Futures.each(all, partition -> finishIntents(partition, deadline))));
    }

    private CompletableFuture<Integer> finishIntents(int partition, RetryDeadline deadline) {
        return deadline.retry(() -> partitions
                .unfinished(partition, MAX_BATCH)
                .thenCompose(rows -> (rows.isEmpty() ? Futures.done() : handover.finish(rows, deadline))
                        .thenApply(_ -> {
                            if (rows.size() == MAX_BATCH) {
                                throw RetryDeadline.notYet("many registrations are under way");
                            }
                            return rows.size();
                        })));
    }

    /** The same for the metadata of a forced recovery. No change from before that is finished any more,
     * and the partitions that were forced forget their shares of devices. */
    public CompletableFuture<Void> fenceForRecovery(Topology held, RetryDeadline deadline) {
        KindFence fence = KindFence.newBuilder()
                .setMetadataVersion(held.version())
                .setVersionFloor(Recoveries.versionFloor(held.epoch()))
                .build();
        return partitions.fence(fence, deadline).thenCompose(_ -> Futures.discard(recount.forgetForced(held)));
    }

    /** For the next hour, a sensor that gains a share of a device rests for an hour before it is read. */
    public CompletableFuture<?> doubtShares(RetryDeadline deadline) {
        return recount.doubtPastHour(deadline);
    }

    /** Stamps writes to the metadata as this stamps those to sensors. */
    public MetadataWriter metadataWriter() {
        return metadataWriter;
    }

    /** For forced recoveries and restores. */
    public Reconciler reconciler() {
        return reconciler;
    }

    private <R> CompletableFuture<R> withSensors(
            List<? extends SensorWrite> rows,
            BiFunction<List<SensorWrite>, RetryDeadline, CompletableFuture<List<Outcome>>> write,
            BiFunction<BulkRows<SensorWrite>, List<Outcome>, R> report) {
        return metadata.serve(deadline -> topologyFor(rows, deadline)
                .thenComposeAsync(
                        topology -> {
                            BulkRows<SensorWrite> bulk =
                                    new BulkRows<>(rows, SensorWrite::id, sensor -> check(sensor, topology));
                            return pacer.inSlices(bulk.accepted(), sliceRows(), slice -> write.apply(slice, deadline))
                                    .thenApply(saved -> report.apply(bulk, saved));
                        },
                        host.background()));
    }

    private <R> CompletableFuture<R> withModels(
            List<ModelUpload> uploads, BiFunction<BulkRows<ModelUpload>, List<Outcome>, R> report) {
        return metadata.serve(deadline -> deadline.retry(() -> CompletableFuture.completedFuture(sureMillis()))
                .thenCompose(nowMillis -> {
                    BulkRows<ModelUpload> bulk = new BulkRows<>(uploads, ModelUpload::id, upload -> {
                        Names.requireId("id", upload.id());
                        requireSize(upload.model(), MAX_MODEL_BYTES);
                        Forecaster.validateModelDate(upload.model().toByteArray(), nowMillis);
                    });
                    return pacer.inSlices(bulk.accepted(), sliceRows(), slice -> models.put(slice, deadline))
                            .thenApply(done -> report.apply(bulk, done));
                }));
    }

    /** The time that the servers agree on, which one wrong wall clock does not move. */
    public long civilMillis() {
        return clock.wallMillis();
    }

    private long sureMillis() {
        if (!clock.givesAges()) {
            throw RetryDeadline.notYet("this server's clock has leapt, and no other has told it the time");
        }
        return clock.wallMillis();
    }

    /** A call's rows go a slice at a time, since queries wait behind whatever a loop has yet to apply. */
    private int sliceRows() {
        return SLICE_ROWS_PER_SERVER
                * Math.max(Replicas.SMALLEST_SIZE, metadata.topology().servers().size());
    }

    private CompletableFuture<List<Registered>> registered(
            List<String> ids, boolean withModels, RetryDeadline deadline) {
        return resolver.resolve(ids, withModels, deadline).thenApply(Resolver::sensorsOf);
    }

    /** The cached metadata, unless it lacks a kind or gateway of {@code rows}, which may have just been added elsewhere. */
    private CompletableFuture<Topology> topologyFor(List<? extends SensorWrite> rows, RetryDeadline deadline) {
        Topology cached = metadata.topology();
        return rows.stream()
                        .allMatch(row -> cached.kind(row.kind()) != null
                                && !cached.cluster().containsClosedKinds(row.kind())
                                && (row.gateway().isEmpty() || cached.gateway(row.gateway()) != null)
                                && !cached.cluster().containsClosedGateways(row.gateway()))
                ? CompletableFuture.completedFuture(cached)
                : deadline.retry(metadata::refresh);
    }

    private void check(SensorWrite sensor, Topology topology) {
        topology.requireKind(sensor.kind());
        if (!sensor.gateway().isEmpty() && topology.gateway(sensor.gateway()) == null) {
            throw Refusal.invalid("gateway", sensor.gateway() + " is not known; add the gateway first");
        }
    }

    private void check(BackedUp row, Topology topology) {
        check(row.sensor(), topology);
        requireSize(row.model(), MAX_MODEL_BYTES);
        row.checkModel();
    }

    private static Kind kindOf(BackedUp row, Topology topology) {
        return topology.requireKind(row.sensor().kind());
    }

    private static void requireSize(ByteString model, int maxBytes) {
        if (model.size() > maxBytes) {
            throw new Refusal(Refusal.Code.TOO_LARGE, "model", "model must be at most " + maxBytes + " bytes long");
        }
    }
}
