package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Registers, changes and removes sensors: reads each row, records an intent on the condition that the row has not
 * changed since, and carries it out. A writer that loses that race reads again. Because of the condition, a copy of a
 * write that the network delivers late cannot undo a later one.
 */
final class SensorWriter {
    private static final String CONTENDED = "others keep changing the same sensor";

    private final DirectoryCalls directory;
    private final Resolver resolver;
    private final Handover handover;
    private final MapCache map;

    /** What will have become of a row once its intent, if it needs one, is carried out. */
    private record Plan(Outcome outcome, @Nullable Intent intent) {
        static Plan of(Found found, @Nullable Intent intent) {
            Change change =
                    intent == null ? Change.UNCHANGED : found.sensor() == null ? Change.CREATED : Change.UPDATED;
            return new Plan(Outcome.of(new Saved(change, found.row().getEpoch() + (intent == null ? 0L : 1L))), intent);
        }

        /** This plan, or a refusal if its kind is being deleted or is gone. */
        Plan in(Topology topology) {
            String kind = intent == null ? null : intent.getTarget().getKind();
            return kind == null
                            || (topology.kind(kind) != null
                                    && !topology.cluster().containsClosedKinds(kind))
                    ? this
                    : new Plan(
                            Outcome.of(Refusal.invalid("kind", kind + " is being deleted; put it again to use it")),
                            null);
        }
    }

    SensorWriter(DirectoryCalls directory, Resolver resolver, Handover handover, MapCache map) {
        this.map = map;
        this.directory = directory;
        this.resolver = resolver;
        this.handover = handover;
    }

    /** Saves sensors with distinct ids, but those that cannot be laid over what is registered. */
    CompletableFuture<List<Outcome>> put(List<SensorWrite> sensors, Patience patience) {
        return patience.untilAll(
                sensors,
                CONTENDED,
                open -> resolve(open, patience).thenCompose(found -> tryAll(found, plans(open, found), patience)));
    }

    CompletableFuture<Saved> change(String id, UnaryOperator<Sensor> change, Patience patience) {
        return patience.retry(() -> resolver.resolve(List.of(id), false, patience)
                .thenCompose(found -> {
                    Registered old = found.getFirst().sensor();
                    if (old == null) {
                        throw Resolver.noSuchSensor(id);
                    }
                    return tryAll(found, plans(List.of(change.apply(old.sensor())), found), patience)
                            .thenApply(done -> done.getFirst()
                                    .orElseThrow(() -> Patience.notYet(CONTENDED))
                                    .savedOrThrow());
                }));
    }

    /** Saves those of a backup's sensors that are not registered. */
    CompletableFuture<List<Outcome>> restore(List<BackedUp> sensors, long seqFloor, Patience patience) {
        return patience.untilAll(
                sensors,
                CONTENDED,
                open -> resolve(open.stream().<SensorWrite>map(BackedUp::sensor).toList(), patience)
                        .thenCompose(found -> tryAll(
                                found,
                                IntStream.range(0, open.size())
                                        .mapToObj(i -> plan(open.get(i), found.get(i), seqFloor))
                                        .toList(),
                                patience)));
    }

    /** What {@link #put} would do. */
    CompletableFuture<List<Outcome>> check(List<SensorWrite> sensors, Patience patience) {
        return resolve(sensors, patience)
                .thenApply(found ->
                        plans(sensors, found).stream().map(Plan::outcome).toList());
    }

    /** Removes a sensor, and says whether it was registered at some time during the call. */
    CompletableFuture<Boolean> remove(String id, Patience patience) {
        AtomicBoolean existed = new AtomicBoolean();
        return patience.retry(() -> resolver.resolve(List.of(id), false, patience)
                .thenCompose(all -> {
                    Found found = all.getFirst();
                    existed.compareAndSet(false, found.sensor() != null);
                    List<Row> intents =
                            found.row().hasHome() ? List.of(withIntent(found, Intent.getDefaultInstance())) : List.of();
                    return carryOut(intents, 0, patience).thenApply(overtaken -> {
                        if (!overtaken.isEmpty()) {
                            throw Patience.notYet(CONTENDED);
                        }
                        return existed.get();
                    });
                }));
    }

    /** Carries out the plan for each row that was found; gives no result where that has changed since. */
    private CompletableFuture<List<Optional<Outcome>>> tryAll(List<Found> found, List<Plan> plans, Patience patience) {
        Topology topology = map.topology();
        List<Row> intents = new ArrayList<>();
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            Plan plan = plans.get(i).in(topology);
            outcomes.add(plan.outcome);
            if (plan.intent != null) {
                intents.add(withIntent(found.get(i), plan.intent));
            }
        }
        return carryOut(intents, topology.version(), patience)
                .thenApply(overtaken -> IntStream.range(0, found.size())
                        .mapToObj(i -> Optional.of(outcomes.get(i))
                                .filter(_ ->
                                        !overtaken.contains(found.get(i).row().getId())))
                        .toList());
    }

    /** Records and finishes each row's intent, and gives the ids of those rows that had changed first. */
    private CompletableFuture<Set<String>> carryOut(List<Row> rows, long mapVersion, Patience patience) {
        patience.requireStillWanted();
        return directory.intend(rows, mapVersion, patience).thenCompose(applied -> {
            List<Row> recorded = new ArrayList<>();
            Set<String> overtaken = new HashSet<>();
            for (int i = 0; i < rows.size(); i++) {
                if (applied.get(i)) {
                    recorded.add(rows.get(i));
                } else {
                    overtaken.add(rows.get(i).getId());
                }
            }
            return handover.finish(recorded, patience).thenApply(_ -> overtaken);
        });
    }

    private CompletableFuture<List<Found>> resolve(List<SensorWrite> sensors, Patience patience) {
        return resolver.resolve(sensors.stream().map(SensorWrite::id).toList(), false, patience);
    }

    private static List<Plan> plans(List<SensorWrite> writes, List<Found> found) {
        return IntStream.range(0, writes.size())
                .mapToObj(i -> plan(writes.get(i), found.get(i)))
                .toList();
    }

    private static Plan plan(SensorWrite write, Found found) {
        Registered old = found.sensor();
        Sensor sensor;
        try {
            sensor = write.over(old == null ? null : old.sensor());
        } catch (Refusal refusal) {
            return new Plan(Outcome.of(refusal), null);
        }
        boolean same = old != null
                && old.sensor().equals(sensor)
                && old.version() == found.row().getEpoch();
        return Plan.of(found, same ? null : Registrations.intentFor(sensor));
    }

    private static Plan plan(BackedUp saved, Found found, long seqFloor) {
        return Plan.of(
                found, found.sensor() != null ? null : saved.intent(found.row().getTombstone(), seqFloor));
    }

    private static Row withIntent(Found found, Intent intent) {
        return found.row().toBuilder().setIntent(intent).build();
    }
}
