package org.harbinger.index.directory;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterException;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.RefusedRow;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.Sources;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/**
 * Takes pushed readings to their shards. The directory is only read, for each sensor's home. A shard takes a push only while it owns
 * the sensor, and what it has taken follows the sensor, so a move or a split in between costs a repeat and no more.
 *
 * <p>Pushes need no ticket, since each states its own time. They may arrive in any order, and any number of times.
 */
final class PushWriter {
    private static final String UNSETTLED =
            "a sensor is moving or being restored or recovered, or its shard or directory has no leader, or a shard is being split";

    /** No kind takes an older reading as evidence. */
    private static final long OLDEST_MILLIS = 1_000L * Kind.LONGEST_MAX_AGE_SECONDS;

    /** For the steps of a wave, which belongs to no one request. Each request tries again for as long as it likes. */
    private static final long TRY_NANOS = 5_000_000_000L;

    /** A wave goes on without a partition of the directory that takes longer. */
    private static final long LOOK_UP_NANOS = 100_000_000;

    /** What became of a push. With no refusal, it was saved or was known. */
    private record Verdict(boolean newest, @Nullable Refusal refusal) {
        static final Optional<Verdict> NEWEST = Optional.of(new Verdict(true, null));
        static final Optional<Verdict> KNOWN = Optional.of(new Verdict(false, null));

        static Optional<Verdict> refused(Refusal why) {
            return Optional.of(new Verdict(false, why));
        }
    }

    /** A shard sees only numbers, so a boolean is judged here. */
    private record Offer(Push push, boolean isBoolean) {}

    /** One try at a push. It has no verdict if it is to be tried again. */
    private record Pending(
            Push push, boolean isBoolean, RequestArrival request, CompletableFuture<Optional<Verdict>> verdict) {}

    private record Addressed(
            Push push,
            boolean isBoolean,
            RequestArrival request,
            Row row,
            CompletableFuture<Optional<Verdict>> verdict) {}

    private final Host host;
    private final AtomicInteger openRequests = new AtomicInteger();
    private final PushWaves<Pending> waves;

    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final Handover handover;
    private final MetadataCache metadata;
    private final PushQueues queues;

    PushWriter(
            Host host,
            DirectoryCalls directory,
            ShardCalls shards,
            Handover handover,
            MetadataCache metadata,
            Clock clock) {
        this.host = host;
        this.waves = new PushWaves<>(
                host,
                wave -> Futures.attempt(() -> sendWave(wave)).whenComplete((_, bug) -> {
                    if (bug != null) {
                        wave.forEach(one -> one.verdict.completeExceptionally(bug));
                    }
                }));
        this.directory = directory;
        this.shards = shards;
        this.handover = handover;
        this.metadata = metadata;
        this.queues = new PushQueues(shards, metadata, clock);
    }

    /** As {@link Registry#push}. */
    CompletableFuture<BulkResult> push(
            List<PushedReading> readings, String gateway, String source, long nowMillis, RetryDeadline deadline) {
        BulkRows.requireBatch(readings.size());
        List<Optional<Verdict>> early = readings.stream()
                .map(reading -> refuseAtOnce(reading, nowMillis))
                .toList();
        boolean takesUnusable = shards.takeUnusable();
        // A line that is refused for being ahead still shows that its sensor has said something newer.
        int[] sent = IntStream.range(0, readings.size())
                .filter(i -> early.get(i).isEmpty() || (takesUnusable && isAhead(readings.get(i), nowMillis)))
                .toArray();
        Push sender = Push.newBuilder()
                .setGateway(gateway)
                .setSource(takesUnusable ? Sources.numberOf(source) : 0)
                .build();
        List<Offer> pushes = IntStream.of(sent)
                .mapToObj(i -> offerOf(
                        takesUnusable ? readings.get(i) : readings.get(i).takenUntil(0), sender, nowMillis))
                .toList();
        openRequests.incrementAndGet();
        return deadline.untilAll(pushes, UNSETTLED, open -> tryAll(open, deadline.arrival()))
                .whenComplete((_, _) -> openRequests.decrementAndGet())
                .thenApply(verdicts -> {
                    List<Optional<Verdict>> all = new ArrayList<>(early);
                    for (int i = 0; i < sent.length; i++) {
                        all.set(sent[i], Optional.of(early.get(sent[i]).orElse(verdicts.get(i))));
                    }
                    return resultOf(all.stream().map(Optional::orElseThrow).toList());
                });
    }

    private Optional<Verdict> refuseAtOnce(PushedReading reading, long nowMillis) {
        if (reading.isUnknown() && !shards.takeUnusable()) {
            return Verdict.refused(Refusal.invalid("unknown", "cannot be used until the upgrade is finalized"));
        }
        if (reading.takenAtMillis() > nowMillis + EvidenceAge.SKEW_MILLIS) {
            return Verdict.refused(Refusal.invalid("taken_at", PushedReading.IS_AHEAD));
        }
        if (reading.asOfMillis() > nowMillis + EvidenceAge.SKEW_MILLIS) {
            return Verdict.refused(Refusal.invalid("as_of", PushedReading.IS_AHEAD));
        }
        return reading.takenAtMillis() < nowMillis - OLDEST_MILLIS
                ? Verdict.refused(Refusal.invalid("taken_at", "is over a year ago; check the clock of whatever set it"))
                : Optional.empty();
    }

    private static boolean isAhead(PushedReading reading, long nowMillis) {
        return Math.max(reading.takenAtMillis(), reading.asOfMillis()) > nowMillis + EvidenceAge.SKEW_MILLIS;
    }

    private static Offer offerOf(PushedReading reading, Push sender, long nowMillis) {
        if (!isAhead(reading, nowMillis)) {
            return new Offer(pushOf(reading, sender, nowMillis), reading.isBoolean());
        }
        if (reading.takenAtMillis() <= nowMillis + EvidenceAge.SKEW_MILLIS) {
            PushedReading unknown = PushedReading.unknown(reading.id(), reading.takenAtMillis());
            return new Offer(pushOf(unknown.takenUntil(reading.takenUntilMillis()), sender, nowMillis), false);
        }
        Push.Builder push = pushOf(reading, sender, nowMillis).toBuilder()
                .setMisdated(true)
                .setUnknown(Double.isNaN(reading.value()) && !reading.isOutOfService())
                .clearTakenAtMs()
                .clearAheadMs()
                .clearAsOfMs();
        return new Offer(push.build(), false);
    }

    private static Push pushOf(PushedReading reading, Push sender, long nowMillis) {
        Push.Builder push = sender.toBuilder()
                .setId(reading.id())
                .setTakenAtMs(reading.takenAtMillis())
                .setAheadMs((int) Math.max(0, reading.takenAtMillis() - nowMillis))
                .setAsOfMs(reading.asOfMillis())
                .setReopens(reading.reopens())
                .setUnknown(reading.isUnknown());
        if (reading.takenUntilMillis() != 0) {
            long untilMillis = Math.min(reading.takenUntilMillis(), nowMillis + EvidenceAge.SKEW_MILLIS);
            push.setSpanMs(Math.max(0, untilMillis - reading.takenAtMillis()));
        }
        return (Double.isNaN(reading.value()) ? push : push.setValue(reading.value())).build();
    }

    private CompletableFuture<List<Optional<Verdict>>> tryAll(List<Offer> pushes, RequestArrival arrival) {
        arrival.requireToken(metadata.topology().operatorTokenHash());
        new ClosedRows(metadata.topology()).requireOpen(List.of());
        List<Pending> pending = pushes.stream()
                .map(offer -> new Pending(offer.push, offer.isBoolean, arrival, new CompletableFuture<>()))
                .toList();
        if (!pending.isEmpty()) {
            arrival.noteSent();
            waves.add(pending, openRequests.get() == 1);
        }
        return Futures.each(pending, Pending::verdict);
    }

    /** A wave holds several requests' pushes, so none of them waits for a partition or a shard that only another's need. */
    private CompletableFuture<Integer> sendWave(List<Pending> wave) {
        int partitions = metadata.topology().directoryGroups().size();
        if (partitions == 0) {
            // The server has set its folder aside, and its metadata with it, since these were let in.
            wave.forEach(one -> one.verdict.complete(Optional.empty()));
            return CompletableFuture.completedFuture(0);
        }
        Map<Long, List<Pending>> byPartition = wave.stream()
                .collect(Collectors.groupingBy(
                        one -> Partitions.partitionOf(one.push.getId(), partitions),
                        TreeMap::new,
                        Collectors.toList()));
        List<CompletableFuture<List<Addressed>>> lookUps =
                byPartition.values().stream().map(this::lookUp).toList();
        return CompletableFuture.anyOf(
                        CompletableFuture.allOf(lookUps.toArray(CompletableFuture[]::new)),
                        Futures.after(host.loops().getFirst(), LOOK_UP_NANOS))
                .thenApplyAsync(
                        _ -> {
                            List<Addressed> found = new ArrayList<>(wave.size());
                            for (CompletableFuture<List<Addressed>> lookUp : lookUps) {
                                if (lookUp.isDone()) {
                                    found.addAll(lookUp.join());
                                } else {
                                    var _ = lookUp.thenAccept(this::dispatch);
                                }
                            }
                            return dispatch(found);
                        },
                        host.background());
    }

    /** Gives nothing if it fails, and fails those pushes. A sensor is looked up once, so that all its pushes go the same way. */
    private CompletableFuture<List<Addressed>> lookUp(List<Pending> pushes) {
        List<String> ids =
                pushes.stream().map(one -> one.push.getId()).distinct().toList();
        return Futures.attempt(() -> directory.rows(ids, RetryDeadline.ofSharedStep(host, TRY_NANOS)))
                .handle((rows, failure) -> {
                    if (failure != null && lacksMajority(failure)) {
                        pushes.forEach(one -> one.verdict.completeExceptionally(Futures.cause(failure)));
                        return List.of();
                    }
                    if (failure != null) {
                        pushes.forEach(one -> one.verdict.complete(Optional.empty()));
                        return List.of();
                    }
                    Map<String, Row> byId = HashMap.newHashMap(ids.size());
                    IntStream.range(0, ids.size()).forEach(i -> byId.put(ids.get(i), rows.get(i)));
                    return pushes.stream()
                            .map(one -> new Addressed(
                                    one.push,
                                    one.isBoolean,
                                    one.request,
                                    requireNonNull(byId.get(one.push.getId())),
                                    one.verdict))
                            .toList();
                });
    }

    /** Gives the number of shards that they go to. */
    private int dispatch(List<Addressed> pushes) {
        Topology topology = metadata.topology();
        ClosedRows closed = new ClosedRows(topology);
        Map<Boolean, List<Addressed>> byClosure =
                pushes.stream().collect(Collectors.partitioningBy(one -> closed.includes(one.row)));
        byClosure.getOrDefault(true, List.of()).forEach(one -> one.verdict.complete(Optional.empty()));
        Map<Long, List<Addressed>> byShard = byClosure.getOrDefault(false, List.of()).stream()
                .collect(Collectors.groupingBy(
                        one -> one.row.hasHome() && !one.row.hasIntent()
                                ? ShardCalls.ownerOf(one.row.getHome(), topology)
                                : 0,
                        TreeMap::new,
                        Collectors.toList()));
        byShard.forEach((group, offered) -> {
            if (group == 0) {
                byChange(offered, topology).forEach(alike -> inBatches(alike, batch -> homeless(batch, topology)));
            } else {
                Set<String> heldBack = ConcurrentHashMap.newKeySet();
                inBatches(refuseUnfitBooleans(offered, topology), batch -> send(group, batch, heldBack, topology));
            }
        });
        return byShard.size();
    }

    private static void inBatches(
            List<Addressed> all, Function<List<Addressed>, CompletableFuture<List<Optional<Verdict>>>> step) {
        for (int from = 0; from < all.size(); from += PushQueues.ENTRY_PUSHES) {
            List<Addressed> batch = all.subList(from, Math.min(all.size(), from + PushQueues.ENTRY_PUSHES));
            var _ = Futures.attempt(() -> step.apply(batch))
                    .whenComplete((verdicts, failure) -> settle(batch, verdicts, failure));
        }
    }

    /** Sorts pushes by the shards that their sensors leave and join, so that a shard which is stuck fails only its own. */
    private static Collection<List<Addressed>> byChange(List<Addressed> pushes, Topology topology) {
        return pushes.stream()
                .collect(Collectors.groupingBy(
                        one -> List.of(
                                one.row.hasHome() ? ShardCalls.ownerOf(one.row.getHome(), topology) : 0,
                                one.row.getIntent().hasTarget()
                                        ? ShardCalls.ownerOf(one.row.getIntent().getTarget(), topology)
                                        : 0),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    private static boolean lacksMajority(Throwable failure) {
        return Futures.cause(failure) instanceof ClusterException cause
                && cause.reason() == ClusterException.Reason.NO_MAJORITY;
    }

    /** Gives the pushes to send. A refused one goes as a push with no value, if shards take those. */
    private List<Addressed> refuseUnfitBooleans(List<Addressed> pushes, Topology topology) {
        List<Addressed> others = new ArrayList<>(pushes.size());
        for (Addressed one : pushes) {
            if (one.isBoolean
                    && topology.requireKind(one.row.getHome().getKind()).family() != Family.TWO_STATE) {
                CompletableFuture<Optional<Verdict>> saved = new CompletableFuture<>();
                var _ = saved.whenComplete((verdict, failure) -> {
                    if (failure == null) {
                        one.verdict.complete(verdict.flatMap(_ -> Verdict.refused(Refusal.invalid(
                                "state", "is true or false, which only a kind with two states takes"))));
                    } else {
                        one.verdict.completeExceptionally(failure);
                    }
                });
                if (shards.takeUnusable()) {
                    Push unknown =
                            one.push.toBuilder().clearValue().setUnknown(true).build();
                    others.add(new Addressed(unknown, false, one.request, one.row, saved));
                } else {
                    saved.complete(Verdict.KNOWN);
                }
            } else {
                others.add(one);
            }
        }
        return others;
    }

    private static void settle(List<Addressed> batch, List<Optional<Verdict>> verdicts, @Nullable Throwable failure) {
        for (int i = 0; i < batch.size(); i++) {
            if (failure == null) {
                batch.get(i).verdict.complete(verdicts.get(i));
            } else {
                batch.get(i).verdict.completeExceptionally(failure);
            }
        }
    }

    /** Sensors that are not registered, or are in the middle of a change. That is finished for the next try. */
    private CompletableFuture<List<Optional<Verdict>>> homeless(List<Addressed> batch, Topology topology) {
        if (!topology.gateways().isEmpty()) {
            return homeless(batch, topology, false);
        }
        // Sensors that only push need no gateway, so only the directory can show that the cluster is empty.
        return Futures.gather(
                        topology.directoryGroups(),
                        group -> Futures.attempt(() -> directory.page(group.getDirectoryPartition(), 0, 1)))
                .handle((rows, failure) ->
                        failure != null || metadata.topology().version() != topology.version()
                                ? CompletableFuture.completedFuture(
                                        Collections.nCopies(batch.size(), Optional.<Verdict>empty()))
                                : homeless(batch, topology, rows.isEmpty()))
                .thenCompose(verdicts -> verdicts);
    }

    private CompletableFuture<List<Optional<Verdict>>> homeless(
            List<Addressed> batch, Topology topology, boolean isEmpty) {
        List<Optional<Verdict>> verdicts = batch.stream()
                .map(one -> one.row.hasHome() || one.row.hasIntent() || new ClosedParts(topology).isRestoreUnderWay()
                        ? Optional.<Verdict>empty()
                        : Verdict.refused(absenceOf(one.row, topology, isEmpty)))
                .toList();
        List<Row> changing = batch.stream()
                .map(Addressed::row)
                .filter(Row::hasIntent)
                .distinct()
                .toList();
        return changing.isEmpty()
                ? CompletableFuture.completedFuture(verdicts)
                : handover.finish(changing, RetryDeadline.ofSharedStep(host, TRY_NANOS))
                        .exceptionallyCompose(failure ->
                                lacksMajority(failure) ? CompletableFuture.failedFuture(failure) : Futures.done())
                        .thenApply(_ -> verdicts);
    }

    private static Refusal absenceOf(Row row, Topology topology, boolean isEmpty) {
        MissingSensors missing = new MissingSensors(topology);
        return missing.mayBeLost(row)
                ? missing.absenceOf(row)
                : new Refusal(
                        Refusal.Code.NOT_FOUND,
                        "id",
                        isEmpty ? PushedReading.CLUSTER_IS_EMPTY : "no sensor has this id");
    }

    /** A failure that may pass leaves only this shard's pushes for the next try. */
    private CompletableFuture<List<Optional<Verdict>>> send(
            long group, List<Addressed> batch, Set<String> heldBack, Topology topology) {
        return queues.submit(
                        group,
                        batch.stream().map(one -> asSentBy(topology, one.push)).toList(),
                        batch.stream().map(Addressed::request).toList(),
                        heldBack)
                .thenApply(fates -> IntStream.range(0, batch.size())
                        .mapToObj(i -> verdictOf(fates.get(i), batch.get(i), topology))
                        .toList())
                .exceptionallyCompose(failure -> mayPass(Futures.cause(failure))
                        ? CompletableFuture.completedFuture(
                                Collections.nCopies(batch.size(), Optional.<Verdict>empty()))
                        : CompletableFuture.failedFuture(failure));
    }

    /** During a recovery, a shard takes only pushes whose senders have seen that their sensors are not closed. */
    private static Push asSentBy(Topology topology, Push push) {
        return topology.isRecovering()
                ? push.toBuilder()
                        .setBesideRecovery(Recoveries.versionFloor(topology.epoch()))
                        .build()
                : push;
    }

    private static boolean mayPass(Throwable failure) {
        return failure instanceof ClusterException cause
                && switch (cause.reason()) {
                    case FAILED, DISK_FULL, NO_MAJORITY -> false;
                    default -> true;
                };
    }

    private static Optional<Verdict> verdictOf(PushFate fate, Addressed one, Topology topology) {
        return switch (fate) {
            case PUSH_FATE_NEWEST -> Verdict.NEWEST;
            case PUSH_FATE_KNOWN -> Verdict.KNOWN;
            case PUSH_FATE_OTHER_GATEWAY ->
                Verdict.refused(Refusal.invalid(
                        "id", "is not a sensor of gateway " + one.push.getGateway() + ", which this key serves"));
            case PUSH_FATE_IMPOSSIBLE ->
                Verdict.refused(impossible(
                        one.push.getValue(),
                        topology.requireKind(one.row.getHome().getKind())));
            case PUSH_FATE_CONTRADICTS ->
                Verdict.refused(new Refusal(
                        Refusal.Code.CONFLICT,
                        "taken_at",
                        "taken_at is that of a reading which says something else, and which stays"));
            case PUSH_FATE_BEFORE_MOVE ->
                Verdict.refused(new Refusal(Refusal.Code.CONFLICT, "taken_at", PushedReading.IS_BEFORE_MOVE));
            case PUSH_FATE_NOT_HERE, UNRECOGNIZED -> Optional.empty();
        };
    }

    private static Refusal impossible(double value, Kind kind) {
        if (!kind.accepts(value)) {
            String number = kind.family() == Family.CONTINUOUS ? "a number" : "a whole number";
            return Refusal.invalid(
                    "value",
                    "must be %s from %s to %s for kind %s"
                            .formatted(number, plain(kind.min()), plain(kind.max()), kind.name()));
        }
        return Refusal.invalid(
                "value",
                kind.accepts(value, 0)
                        ? "is far more than the sensor's capacity"
                        : "is a fault code of kind " + kind.name());
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    private static BulkResult resultOf(List<Verdict> verdicts) {
        List<RefusedRow> refused = new ArrayList<>();
        int newest = 0;
        for (int i = 0; i < verdicts.size(); i++) {
            Verdict verdict = verdicts.get(i);
            newest += verdict.newest ? 1 : 0;
            if (verdict.refusal != null) {
                refused.add(new RefusedRow(i, verdict.refusal));
            }
        }
        return new BulkResult(newest, 0, verdicts.size() - newest - refused.size(), refused);
    }
}
