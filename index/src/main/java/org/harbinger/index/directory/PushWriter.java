package org.harbinger.index.directory;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterException;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.RefusedRow;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Topology;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Takes pushed readings to their shards. The directory is only read, for each sensor's home. A shard takes a push only while it owns
 * the sensor, and what it has taken follows the sensor, so a move or a split in between costs a repeat and no more.
 *
 * <p>Pushes need no ticket, since each states its own time. They may arrive in any order, and any number of times.
 */
final class PushWriter {
    private static final String UNSETTLED =
            "a sensor is moving or being restored, or its shard has no leader or is being split";

    /** No kind takes an older reading as evidence. */
    private static final long OLDEST_MILLIS = 1_000L * Kind.LONGEST_MAX_AGE_SECONDS;

    /** What became of a push. With no refusal, it was saved or was known. */
    private record Verdict(boolean newest, @Nullable Refusal refusal) {
        static final Optional<Verdict> NEWEST = Optional.of(new Verdict(true, null));
        static final Optional<Verdict> KNOWN = Optional.of(new Verdict(false, null));

        static Optional<Verdict> refused(Refusal why) {
            return Optional.of(new Verdict(false, why));
        }
    }

    private record Addressed(Push push, Row row) {}

    private final DirectoryCalls directory;
    private final Handover handover;
    private final MapCache map;
    private final PushQueues queues;

    PushWriter(DirectoryCalls directory, ShardCalls shards, Handover handover, MapCache map, Clock clock) {
        this.directory = directory;
        this.handover = handover;
        this.map = map;
        this.queues = new PushQueues(shards, clock);
    }

    /** As {@link Registry#push}. */
    CompletableFuture<BulkResult> push(
            List<PushedReading> readings, String gateway, long nowMillis, Patience patience) {
        BulkRows.requireBatch(readings.size());
        List<Optional<Verdict>> early =
                readings.stream().map(reading -> refuseTime(reading, nowMillis)).toList();
        List<Push> pushes = IntStream.range(0, readings.size())
                .filter(i -> early.get(i).isEmpty())
                .mapToObj(i -> pushOf(readings.get(i), gateway, nowMillis))
                .toList();
        return patience.untilAll(pushes, UNSETTLED, open -> tryAll(open, patience))
                .thenApply(verdicts -> {
                    var late = verdicts.iterator();
                    return resultOf(early.stream()
                            .map(verdict -> verdict.orElseGet(late::next))
                            .toList());
                });
    }

    private static Optional<Verdict> refuseTime(PushedReading reading, long nowMillis) {
        if (reading.takenAtMillis() > nowMillis + EvidenceAge.SKEW_MILLIS) {
            return Verdict.refused(Refusal.invalid(
                    "taken_at", "is over 5 s in the future; check the clock and the time zone of whatever set it"));
        }
        return reading.takenAtMillis() < nowMillis - OLDEST_MILLIS
                ? Verdict.refused(Refusal.invalid("taken_at", "is over a year ago; check the clock of whatever set it"))
                : Optional.empty();
    }

    private static Push pushOf(PushedReading reading, String gateway, long nowMillis) {
        Push.Builder push = Push.newBuilder()
                .setId(reading.id())
                .setTakenAtMs(reading.takenAtMillis())
                .setAheadMs((int) Math.max(0, reading.takenAtMillis() - nowMillis))
                .setGateway(gateway);
        return (reading.isOutOfService() ? push : push.setValue(reading.value())).build();
    }

    private CompletableFuture<List<Optional<Verdict>>> tryAll(List<Push> pushes, Patience patience) {
        Handover.requireNoRecovery(map.topology());
        return directory
                .rows(pushes.stream().map(Push::getId).toList(), patience)
                .thenCompose(rows -> {
                    Topology topology = map.topology();
                    List<Addressed> addressed = IntStream.range(0, rows.size())
                            .mapToObj(i -> new Addressed(pushes.get(i), rows.get(i)))
                            .toList();
                    return Futures.scatter(
                            addressed,
                            one -> one.row.hasHome() && !one.row.hasIntent()
                                    ? ShardCalls.ownerOf(one.row.getHome(), topology)
                                    : 0,
                            PushQueues.ENTRY_PUSHES,
                            (group, batch) ->
                                    group == 0 ? homeless(batch, topology, patience) : send(group, batch, topology));
                });
    }

    /** Sensors that are not registered, or are in the middle of a change. That is finished for the next try. */
    private CompletableFuture<List<Optional<Verdict>>> homeless(
            List<Addressed> batch, Topology topology, Patience patience) {
        List<Optional<Verdict>> verdicts = batch.stream()
                .map(one -> one.row.hasHome()
                                || one.row.hasIntent()
                                || topology.cluster().getRestoring()
                        ? Optional.<Verdict>empty()
                        : Verdict.refused(new Refusal(Refusal.Code.NOT_FOUND, "id", "no sensor has this id")))
                .toList();
        List<Row> changing = batch.stream()
                .map(Addressed::row)
                .filter(Row::hasIntent)
                .distinct()
                .toList();
        return (changing.isEmpty() ? Futures.done() : handover.finish(changing, patience)).thenApply(_ -> verdicts);
    }

    /** A failure that may pass leaves only this shard's pushes for the next try. */
    private CompletableFuture<List<Optional<Verdict>>> send(long group, List<Addressed> batch, Topology topology) {
        return queues.submit(group, batch.stream().map(Addressed::push).toList())
                .thenApply(fates -> IntStream.range(0, batch.size())
                        .mapToObj(i -> verdictOf(fates.get(i), batch.get(i), topology))
                        .toList())
                .exceptionallyCompose(failure -> mayPass(Futures.cause(failure))
                        ? CompletableFuture.completedFuture(
                                Collections.nCopies(batch.size(), Optional.<Verdict>empty()))
                        : CompletableFuture.failedFuture(failure));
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
