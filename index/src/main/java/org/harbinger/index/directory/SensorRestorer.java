package org.harbinger.index.directory;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.SensorWriter.Call;
import org.harbinger.index.directory.SensorWriter.Plan;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.shard.ReadCaps;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The writes of a restore to sensors. {@link RestoredRow} says what each needs, and the {@link SensorWriter} carries it out. */
record SensorRestorer(SensorWriter writer, Resolver resolver, Assumptions assumptions, MetadataCache metadata) {
    private static final Logger LOG = LoggerFactory.getLogger(SensorRestorer.class);

    /**
     * Saves those of a backup's sensors that are not registered, and that no later write has removed. One whose share of its device
     * has gone to others since the backup comes back without a budget, so that it does not stop the restore.
     */
    CompletableFuture<List<Outcome>> restore(
            List<BackedUp> sensors, boolean own, long seqFloor, RetryDeadline deadline) {
        return restoreAsTheyAre(sensors, own, seqFloor, deadline)
                .thenCompose(outcomes -> againIfRefused(ShareClaims.PARAMETER, sensors, outcomes, crowdedOut -> {
                    crowdedOut.forEach(one -> LOG.warn(
                            "Restoring sensor {} with reads_per_hour 0, since its device has no room",
                            one.sensor().id()));
                    return restoreAsTheyAre(
                            crowdedOut.stream().map(BackedUp::withoutShare).toList(), own, seqFloor, deadline);
                }));
    }

    /**
     * A later write that has removed a sensor stands. So does one that has changed it, but the sensor still needs what that write left
     * out. Completing it undoes no write, so that takes no place in their order.
     */
    private CompletableFuture<List<Outcome>> restoreAsTheyAre(
            List<BackedUp> sensors, boolean own, long seqFloor, RetryDeadline deadline) {
        return restoreBy(writer.new Call(deadline, sensors.size()), sensors, own, seqFloor)
                .thenCompose(outcomes -> againIfRefused(
                        Ticket.HEADER,
                        sensors,
                        outcomes,
                        overtaken -> restoreBy(writer.new Call(deadline), overtaken, own, seqFloor)));
    }

    private CompletableFuture<List<Outcome>> restoreBy(Call call, List<BackedUp> sensors, boolean own, long seqFloor) {
        boolean joins = assumptions.versions().has(ClusterVersion.RELEASE_0_6);
        return call.deadline.untilAll(
                sensors,
                SensorWriter.CONTENDED,
                open -> resolver.resolve(
                                open.stream().map(one -> one.sensor().id()).toList(), joins, call.deadline)
                        .thenCompose(found -> tryRestoring(
                                IntStream.range(0, open.size())
                                        .mapToObj(i -> new RestoredRow(
                                                open.get(i),
                                                found.get(i),
                                                own,
                                                seqFloor,
                                                metadata.topology(),
                                                assumptions))
                                        .toList(),
                                call)));
    }

    private CompletableFuture<List<Optional<Outcome>>> tryRestoring(List<RestoredRow> rows, Call call) {
        Map<String, String> left = rows.stream()
                .filter(RestoredRow::hasAnotherGatewayHere)
                .map(row -> row.line().sensor())
                .collect(Collectors.toMap(Sensor::id, Sensor::gateway));
        List<Found> found =
                rows.stream().map(RestoredRow::withAssumptionsSettled).toList();
        List<Plan> plans = rows.stream()
                .map(row -> call.isUnordered && row.found().sensor() == null ? Plan.PASSED_OVER : plan(row))
                .toList();
        return writer.noteStrays(left, metadata.topology(), call.deadline)
                .thenCompose(_ -> writer.tryAll(found, plans, call));
    }

    /** The {@code outcomes}, with those of a second try in place of the refusals for {@code parameter}. */
    private static CompletableFuture<List<Outcome>> againIfRefused(
            String parameter,
            List<BackedUp> sensors,
            List<Outcome> outcomes,
            Function<List<BackedUp>, CompletableFuture<List<Outcome>>> secondTry) {
        List<BackedUp> refused = IntStream.range(0, sensors.size())
                .filter(i -> isRefusedFor(parameter, outcomes.get(i)))
                .mapToObj(sensors::get)
                .toList();
        if (refused.isEmpty()) {
            return CompletableFuture.completedFuture(outcomes);
        }
        return secondTry.apply(refused).thenApply(again -> {
            Iterator<Outcome> next = again.iterator();
            return outcomes.stream()
                    .map(first -> isRefusedFor(parameter, first) ? next.next() : first)
                    .toList();
        });
    }

    private static boolean isRefusedFor(String parameter, Outcome outcome) {
        return outcome.refusal() != null && parameter.equals(outcome.refusal().parameter());
    }

    private static Plan plan(RestoredRow restored) {
        Found found = restored.found();
        Intent intent = restored.intent();
        return intent == null || found.sensor() == null
                ? Plan.of(found, intent, intent == null ? HeapRoom.NONE : HeapRoom.LASTING)
                : new Plan(
                        Outcome.of(new Saved(Change.UNCHANGED, found.row().getEpoch() + 1L)), intent, HeapRoom.LASTING);
    }

    /** Lowers the read caps of ids, or those of their tombstones if they are not registered. */
    CompletableFuture<List<Outcome>> cap(Map<String, Integer> caps, RetryDeadline deadline) {
        Call call = writer.new Call(deadline);
        return deadline.untilAll(
                List.copyOf(caps.keySet()),
                SensorWriter.CONTENDED,
                open -> resolver.resolve(open, false, deadline)
                        .thenCompose(found -> writer.tryAll(
                                found,
                                found.stream()
                                        .map(one -> planWithCap(
                                                one, caps.getOrDefault(one.row().getId(), ReadCaps.NONE)))
                                        .toList(),
                                call)));
    }

    private static Plan planWithCap(Found found, int cap) {
        int known = found.carried().getReadCap();
        if (ReadCaps.lower(known, cap) == known) {
            return Plan.PASSED_OVER;
        }
        Intent.Builder intent = found.rewritten().getIntent().toBuilder();
        intent.getSensorBuilder().getOwedBuilder().setReadCap(cap);
        return Plan.of(found, intent.build(), HeapRoom.NONE);
    }
}
