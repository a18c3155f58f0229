package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.map.BackupMark;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWriter;
import org.harbinger.index.map.Precedence;
import org.harbinger.index.map.Recoveries;
import org.harbinger.index.map.SharedGateways;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.WriteStamp;
import org.jspecify.annotations.Nullable;

/**
 * Registers, changes and removes sensors: reads each row, records the write on the condition that no other has been
 * recorded since, and carries out its intent if it has one. A writer that loses that race reads again, and gives way if
 * the other write arrived after it: see {@link Precedence}.
 */
final class SensorWriter {
    private static final String CONTENDED = "others keep changing the same sensor";

    private final DirectoryCalls directory;
    private final Resolver resolver;
    private final Handover handover;
    private final MapCache map;
    private final Precedence precedence;
    private final Executor background;

    /**
     * What will have become of a row once its intent, if it needs one, is carried out.
     *
     * @param room what that needs
     */
    private record Plan(Outcome outcome, @Nullable Intent intent, HeapRoom room) {
        static Plan of(Found found, @Nullable Intent intent, HeapRoom room) {
            Change change =
                    intent == null ? Change.UNCHANGED : found.sensor() == null ? Change.CREATED : Change.UPDATED;
            Saved saved = new Saved(change, found.row().getEpoch() + (intent == null ? 0L : 1L));
            return new Plan(Outcome.of(saved), intent, room);
        }

        static Plan refused(Refusal refusal) {
            return new Plan(Outcome.of(refusal), null, HeapRoom.NONE);
        }

        Outcome outcomeIn(Topology topology) {
            if (intent == null) {
                return outcome;
            }
            Saved saved = outcome.savedOrThrow();
            return Outcome.of(new Saved(saved.change(), leapt(saved.version() - 1, topology) + 1));
        }

        /** Whether the row is written to, if only with a stamp. */
        boolean isTaken() {
            return outcome.refusal() == null;
        }

        /** This plan, or a refusal if its kind or gateway is being deleted or is gone. */
        Plan in(Topology topology) {
            if (intent == null || !intent.hasTarget()) {
                return this;
            }
            String kind = intent.getTarget().getKind();
            String gateway = intent.getSensor().getGateway();
            if (topology.kind(kind) == null || topology.cluster().containsClosedKinds(kind)) {
                return refused(beingDeleted("kind", kind));
            }
            boolean gone =
                    topology.gateway(gateway) == null || topology.cluster().containsClosedGateways(gateway);
            return gone && !gateway.isEmpty() ? refused(beingDeleted("gateway", gateway)) : this;
        }

        /** This plan, with a note to give up the ledger if it takes the sensor away from a shared gateway. */
        Plan leaving(@Nullable Registered old, Topology topology) {
            if (intent == null
                    || old == null
                    || old.sensor().gateway().equals(intent.getSensor().getGateway())
                    || !SharedGateways.includes(old.sensor().gateway(), topology)) {
                return this;
            }
            Intent.Builder noted = intent.toBuilder();
            noted.getSensorBuilder().setWasShared(true);
            return new Plan(outcome, noted.build(), room);
        }
    }

    /** The map that allows a write, and how the stamps on its rows stand to it. */
    private record Standing(Topology topology, Precedence.Order order) {
        void requireNoLaterWrite(Row row) {
            if (order.later().contains(row.getLastWrite())) {
                throw Precedence.overtaken("sensor " + row.getId());
            }
        }

        Row asAsked(Row row) {
            return order.kept().contains(row.getLastWrite())
                    ? row.toBuilder().setKeepsLastWrite(true).build()
                    : row;
        }
    }

    SensorWriter(
            DirectoryCalls directory, Resolver resolver, Handover handover, MapWriter writer, Executor background) {
        this.background = background;
        this.map = writer.map();
        this.directory = directory;
        this.resolver = resolver;
        this.handover = handover;
        this.precedence = writer.precedence();
    }

    static Refusal beingDeleted(String what, String name) {
        return Refusal.invalid(what, name + " is being deleted; put it again to use it");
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
                    // Even an id that was never registered gets a row, to keep an earlier write out.
                    HeapRoom room = found.row().getEpoch() == 0 ? HeapRoom.PASSING : HeapRoom.NONE;
                    Plan plan = Plan.of(found, found.row().hasHome() ? Intent.getDefaultInstance() : null, room);
                    return tryAll(all, List.of(plan), patience).thenApply(done -> {
                        if (done.getFirst().isEmpty()) {
                            throw Patience.notYet(CONTENDED);
                        }
                        return existed.get();
                    });
                }));
    }

    /** Records a write that goes to each row's shard without an intent. Gives the ids of the rows that had changed first. */
    CompletableFuture<Set<String>> stamp(List<Found> found, Patience patience) {
        return standing(found, patience).thenCompose(standing -> {
            found.forEach(one -> standing.requireNoLaterWrite(one.row()));
            return carryOut(found.stream().map(Found::row).toList(), standing, patience);
        });
    }

    /** Carries out the plan for each row that was found; gives no result where that has changed since. */
    private CompletableFuture<List<Optional<Outcome>>> tryAll(List<Found> found, List<Plan> plans, Patience patience) {
        return standing(found, patience).thenCompose(standing -> tryAll(found, plans, standing, patience));
    }

    private CompletableFuture<List<Optional<Outcome>>> tryAll(
            List<Found> found, List<Plan> plans, Standing standing, Patience patience) {
        Topology topology = standing.topology;
        List<Row> writes = new ArrayList<>();
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            Plan plan = plans.get(i).in(topology).leaving(found.get(i).sensor(), topology);
            Row row = found.get(i).row();
            outcomes.add(plan.outcomeIn(topology));
            plan.room.require(topology);
            if (plan.isTaken()) {
                standing.requireNoLaterWrite(row);
                writes.add(
                        plan.intent == null
                                ? row
                                : row.toBuilder().setIntent(plan.intent).build());
            }
        }
        boolean adds = writes.stream()
                .anyMatch(row -> !row.hasHome() && row.getIntent().hasTarget());
        return (adds ? BackupMark.clear(map, topology, patience) : Futures.done())
                .thenCompose(_ -> shareGateways(writes, topology, patience))
                .thenCompose(_ -> carryOut(writes, standing, patience))
                .thenApply(overtaken -> IntStream.range(0, found.size())
                        .mapToObj(i -> Optional.of(outcomes.get(i))
                                .filter(_ ->
                                        !overtaken.contains(found.get(i).row().getId())))
                        .toList());
    }

    /** A lost ledger refills behind a paused gateway, while the other cluster may still be reading the sensor. */
    private CompletableFuture<?> shareGateways(List<Row> writes, Topology topology, Patience patience) {
        Set<String> gateways = writes.stream()
                .filter(row -> row.getIntent().getSensor().getWasShared()
                        || row.getTombstone().getLedgerLost())
                .map(row -> row.getIntent().getSensor().getGateway())
                .collect(Collectors.toSet());
        return gateways.isEmpty()
                        || SharedGateways.handingTo(gateways, topology).isEmpty()
                ? Futures.done()
                : map.edit(patience, seen -> SharedGateways.handingTo(gateways, seen));
    }

    private CompletableFuture<Standing> standing(List<Found> found, Patience patience) {
        List<WriteStamp> stamps =
                found.stream().map(one -> one.row().getLastWrite()).toList();
        return precedence
                .order(patience.arrival(), stamps)
                .thenCompose(order ->
                        mapFor(patience).thenApplyAsync(topology -> new Standing(topology, order), background));
    }

    /** The map that a write goes by. A token is judged by the current one, and replacing it fences all that are older. */
    private CompletableFuture<Topology> mapFor(Patience patience) {
        if (!patience.arrival().needsToken()) {
            return CompletableFuture.completedFuture(map.topology());
        }
        return map.refresh().thenApply(topology -> {
            patience.arrival().requireToken(topology.operatorTokenHash());
            return topology;
        });
    }

    /** Records each row's write and finishes its intent. Gives the ids of those rows that had changed first. */
    private CompletableFuture<Set<String>> carryOut(List<Row> rows, Standing standing, Patience patience) {
        Topology topology = standing.topology;
        Handover.requireNoRecovery(topology);
        patience.requireStillWanted();
        WriteStamp stamp = precedence.stampOf(patience.arrival());
        List<Row> asked = rows.stream().map(standing::asAsked).toList();
        return directory.intend(asked, stamp, topology, patience).thenCompose(applied -> {
            List<Row> intents = new ArrayList<>();
            Set<String> overtaken = new HashSet<>();
            for (int i = 0; i < rows.size(); i++) {
                if (!applied.get(i)) {
                    overtaken.add(rows.get(i).getId());
                } else if (rows.get(i).hasIntent()) {
                    intents.add(rows.get(i).toBuilder()
                            .setEpoch(leapt(rows.get(i).getEpoch(), topology))
                            .build());
                }
            }
            return handover.finish(intents, topology, patience).thenApply(_ -> overtaken);
        });
    }

    /** The epoch of a row once it has taken an intent. */
    private static long leapt(long epoch, Topology topology) {
        return Math.max(epoch, Recoveries.versionFloor(topology.epoch()));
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
            return Plan.refused(refusal);
        }
        boolean same = old != null
                && old.sensor().equals(sensor)
                && old.version() == found.row().getEpoch();
        return same
                ? Plan.of(found, null, HeapRoom.NONE)
                : Plan.of(
                        found, Registrations.intentFor(sensor), HeapRoom.of(old == null ? null : old.sensor(), sensor));
    }

    private static Plan plan(BackedUp saved, Found found, long seqFloor) {
        return found.sensor() != null
                ? Plan.of(found, null, HeapRoom.NONE)
                : Plan.of(found, saved.intent(found.row().getTombstone(), seqFloor), HeapRoom.LASTING);
    }
}
