package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.StraySensors;
import org.harbinger.index.metadata.Tickets;
import org.harbinger.index.metadata.Tickets.Admission;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.index.shard.wire.Registration;
import org.jspecify.annotations.Nullable;

/**
 * Registers, changes and removes sensors: reads each row, records the write on the condition that no other has been
 * recorded since, and carries out its intent if it has one. A writer that loses that race reads again, and gives way if
 * the other write has a later ticket: see {@link WriteOrder}.
 */
final class SensorWriter {
    static final String CONTENDED = "others keep changing the same sensor";

    private static final long NO_VERSION = -1;

    private final DirectoryCalls directory;
    private final Resolver resolver;
    private final Handover handover;
    private final ShareClaims shares;
    private final Assumptions assumptions;
    private final MetadataCache metadata;
    private final Tickets tickets;
    private final Executor background;

    /**
     * What will have become of a row once its intent, if it needs one, is carried out.
     *
     * @param room what that needs
     * @param assumesNone whether it is right only if no sensor has the id, even in a backup that has yet to be restored
     */
    record Plan(Outcome outcome, @Nullable Intent intent, HeapRoom room, boolean assumesNone) {
        /** For a row that is left alone, even by the stamp. */
        static final Plan PASSED_OVER =
                new Plan(Outcome.of(new Saved(Change.UNCHANGED, NO_VERSION)), null, HeapRoom.NONE);

        Plan(Outcome outcome, @Nullable Intent intent, HeapRoom room) {
            this(outcome, intent, room, false);
        }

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
            return outcome.refusal() == null && !equals(PASSED_OVER);
        }

        Plan assumingNone(boolean assumes) {
            return new Plan(outcome, intent, room, assumes);
        }

        /** This plan, or a refusal if it takes a sensor that may be missing for one that is not registered. */
        Plan unlessMissing(Row row, Topology topology) {
            if (!assumesNone) {
                return this;
            }
            MissingSensors missing = new MissingSensors(topology);
            if (intent == null) {
                return missing.mayBeLost(row) ? refused(missing.absenceOf(row)) : this;
            }
            Refusal refusal = missing.refusalOfDefaults(row, intent.getTarget());
            return refusal == null ? this : refused(refusal);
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

        /** This plan, or a refusal if it has a field that servers of 0.4.0 would drop. */
        Plan under(Versions versions) {
            Registration sensor = intent == null ? Registration.getDefaultInstance() : intent.getSensor();
            String field = sensor.getHeartbeatS() > 0
                    ? "heartbeat_s"
                    : sensor.getOnWake() ? "reach" : sensor.getReadsPerDay() > 0 ? "reads_per_day" : null;
            return field == null || versions.has(ClusterVersion.RELEASE_0_5)
                    ? this
                    : refused(
                            new Refusal(
                                    Refusal.Code.CONFLICT,
                                    field,
                                    field
                                            + " cannot be used until the upgrade is finalized; run `harbinger upgrade finalize`"));
        }

        /** This plan, which must have an intent, with a note that the sensor is not to be read for an hour. */
        Plan resting() {
            Intent.Builder noted = Objects.requireNonNull(intent).toBuilder();
            noted.getSensorBuilder().setRestsAnHour(true);
            return new Plan(outcome, noted.build(), room);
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

    /** One call, over all of its rounds, which follow one another. */
    final class Call {
        final RetryDeadline deadline;
        /** For each id whose intent has been sent, the epoch that the first would have given its row. */
        private final Map<String, Long> intended = new HashMap<>();

        private final Supplier<CompletableFuture<Admission>> admission;
        final boolean isUnordered;

        /** For writes that undo no other. They give way to none, and leave each row's stamp as it is. */
        Call(RetryDeadline deadline) {
            this.deadline = deadline;
            this.isUnordered = true;
            this.admission = () -> deadline.retry(metadata::refresh)
                    .thenApply(topology -> new Admission(
                            new WriteOrder(topology.epoch(), 0, 0, Long.MAX_VALUE, true), topology, _ -> {}));
        }

        Call(RetryDeadline deadline, int rows) {
            this.deadline = deadline;
            this.isUnordered = false;
            this.admission = rows == 1 ? tickets.admitSoon(deadline) : () -> tickets.admit(deadline);
            tickets.prepare(deadline);
        }

        /** This plan, or a refusal if a later write has overtaken it, or its precondition is false. */
        Plan judge(Plan plan, Found found, Admission admission) {
            WriteOrder order = admission.order();
            WriteStamp last = admission.counted(found.row().getLastWrite());
            Precondition precondition = deadline.arrival().terms().precondition();
            Refusal refusal = null;
            if (order.isOvertakenBy(last)) {
                refusal = admission.overtaken(Registry.thing(found.row().getId()), last);
            } else if (!precondition.equals(Precondition.NONE) && plan.isTaken() && !order.repeats(last)) {
                Registered sensor = found.sensor();
                refusal = precondition.refusalAt(sensor == null ? null : Long.toString(sensor.version()));
            }
            if (refusal == null) {
                return plan;
            }
            if (refusal.code() == Refusal.Code.UNAVAILABLE || mayHaveSaved(plan, found.row())) {
                throw refusal.inDoubt();
            }
            return Plan.refused(refusal);
        }

        /** An intent can commit though its reply is lost. It did not if the change that took its epoch is another. */
        private boolean mayHaveSaved(Plan plan, Row row) {
            Long epoch = intended.get(row.getId());
            return epoch != null && (row.getEpoch() > epoch || (row.getEpoch() == epoch && plan.intent == null));
        }
    }

    SensorWriter(
            DirectoryCalls directory,
            Resolver resolver,
            Handover handover,
            ShareClaims shares,
            Assumptions assumptions,
            MetadataWriter writer,
            Executor background) {
        this.background = background;
        this.metadata = writer.metadata();
        this.directory = directory;
        this.resolver = resolver;
        this.handover = handover;
        this.shares = shares;
        this.assumptions = assumptions;
        this.tickets = writer.tickets();
    }

    static Refusal beingDeleted(String what, String name) {
        return Refusal.invalid(what, name + " is being deleted; put it again to use it");
    }

    /** Saves sensors with distinct ids, but those that cannot be laid over what is registered. */
    CompletableFuture<List<Outcome>> put(List<SensorWrite> sensors, RetryDeadline deadline) {
        Call call = new Call(deadline, sensors.size());
        return deadline.untilAll(
                sensors,
                CONTENDED,
                open -> resolve(open, deadline)
                        .thenCompose(found -> tryAll(
                                IntStream.range(0, open.size())
                                        .mapToObj(i -> assumptions.registering(
                                                found.get(i), DefaultedField.givenBy(open.get(i))))
                                        .toList(),
                                plans(open, found),
                                call)));
    }

    CompletableFuture<Saved> change(String id, int givenFields, UnaryOperator<Sensor> change, RetryDeadline deadline) {
        return changeBy(id, givenFields, (old, found) -> plan(change.apply(old.sensor()), found), deadline);
    }

    CompletableFuture<Saved> clearReadCap(String id, RetryDeadline deadline) {
        return changeBy(id, 0, SensorWriter::planWithoutCap, deadline);
    }

    private static Plan planWithoutCap(Registered old, Found found) {
        if (old.liabilities().readCap() == null) {
            return plan(old.sensor(), found);
        }
        Intent.Builder intent = Registrations.intentFor(old.sensor()).toBuilder();
        intent.getSensorBuilder().setClearsReadCap(true);
        return Plan.of(found, intent.build(), HeapRoom.NONE);
    }

    private CompletableFuture<Saved> changeBy(
            String id, int givenFields, BiFunction<Registered, Found, Plan> planner, RetryDeadline deadline) {
        Call call = new Call(deadline, 1);
        return deadline.retry(() -> resolver.resolve(List.of(id), false, deadline)
                .thenCompose(found -> {
                    Registered old = found.getFirst().sensor();
                    if (old == null) {
                        Refusal absence = new MissingSensors(metadata.topology())
                                .absenceOf(found.getFirst().row());
                        throw call.intended.isEmpty() ? absence : absence.inDoubt();
                    }
                    return tryAll(
                                    List.of(Assumptions.giving(found.getFirst(), givenFields)),
                                    List.of(planner.apply(old, found.getFirst())),
                                    call)
                            .thenApply(done -> done.getFirst()
                                    .orElseThrow(() -> RetryDeadline.notYet(CONTENDED))
                                    .savedOrThrow());
                }));
    }

    /** What {@link #put} would do. */
    CompletableFuture<List<Outcome>> check(List<SensorWrite> sensors, DryShares dryRun, RetryDeadline deadline) {
        return resolve(sensors, deadline)
                .thenCompose(found -> deadline.retry(() -> withShares(
                        found,
                        allowed(plans(sensors, found), found, metadata.topology()),
                        metadata.topology(),
                        deadline,
                        null,
                        dryRun)))
                .thenApply(plans -> plans.stream().map(Plan::outcome).toList());
    }

    /** Removes a sensor, and says whether it was registered at some time during the call. */
    CompletableFuture<Boolean> remove(String id, RetryDeadline deadline) {
        Call call = new Call(deadline, 1);
        AtomicBoolean existed = new AtomicBoolean();
        return deadline.retry(() -> resolver.resolve(List.of(id), false, deadline)
                .thenCompose(all -> {
                    Found found = all.getFirst();
                    existed.compareAndSet(false, found.sensor() != null);
                    Plan plan = Plan.of(
                                    found, found.row().hasHome() ? Intent.getDefaultInstance() : null, HeapRoom.NONE)
                            .assumingNone(!found.row().hasHome());
                    return tryAll(
                                    List.of(Assumptions.giving(found, DefaultedField.ATTRIBUTES.bit())),
                                    List.of(plan),
                                    call)
                            .thenApply(done -> {
                                var _ = done.getFirst()
                                        .orElseThrow(() -> RetryDeadline.notYet(CONTENDED))
                                        .savedOrThrow();
                                return existed.get();
                            });
                }));
    }

    /**
     * Records a write that goes to each row's shard without an intent. Gives no result for a row that had changed first,
     * and a refusal for one that a later write has.
     */
    CompletableFuture<List<Optional<Outcome>>> stamp(List<Found> found, RetryDeadline deadline) {
        return tryAll(
                found,
                found.stream().map(one -> Plan.of(one, null, HeapRoom.NONE)).toList(),
                new Call(deadline, found.size()));
    }

    /** Carries out the plan for each row that was found; gives no result where that has changed since. */
    CompletableFuture<List<Optional<Outcome>>> tryAll(List<Found> found, List<Plan> plans, Call call) {
        return call.admission.get().thenComposeAsync(admission -> tryAll(found, plans, admission, call), background);
    }

    /** The token is judged by the current metadata, and replacing it fences all that are older. */
    private CompletableFuture<List<Optional<Outcome>>> tryAll(
            List<Found> found, List<Plan> plans, Admission admission, Call call) {
        Topology topology = admission.topology();
        RetryDeadline deadline = call.deadline;
        deadline.arrival().requireToken(topology.operatorTokenHash());
        List<Plan> allowed = allowed(plans, found, topology);
        List<Plan> judged = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            Plan plan = call.judge(allowed.get(i), found.get(i), admission)
                    .leaving(found.get(i).sensor(), topology);
            if (plan.intent != null) {
                plan.room.require(topology, found.get(i).row().getId(), plan.intent.getTarget());
            }
            judged.add(plan);
        }
        return withShares(found, judged, topology, deadline, call, null)
                .thenCompose(granted -> write(found, granted, admission, call));
    }

    /** The same plans, but a refusal for each that the metadata rules out. */
    private List<Plan> allowed(List<Plan> plans, List<Found> found, Topology topology) {
        return IntStream.range(0, plans.size())
                .mapToObj(i -> plans.get(i)
                        .under(assumptions.versions())
                        .in(topology)
                        .unlessMissing(found.get(i).row(), topology))
                .toList();
    }

    /** The same plans, but a refusal for each whose device has no room for it. {@code call} is null for a dry run. */
    private CompletableFuture<List<Plan>> withShares(
            List<Found> found,
            List<Plan> plans,
            Topology topology,
            RetryDeadline deadline,
            @Nullable Call call,
            @Nullable DryShares dryRun) {
        Stream<ShareClaims.Write> writes = IntStream.range(0, plans.size())
                .boxed()
                .flatMap(i -> Stream.ofNullable(plans.get(i).intent)
                        .map(intent -> new ShareClaims.Write(
                                found.get(i),
                                intent.getSensor(),
                                leapt(found.get(i).row().getEpoch(), topology) + 1)));
        return shares.claim(writes, dryRun, deadline)
                .thenApply(grants -> IntStream.range(0, plans.size())
                        .mapToObj(i -> {
                            Row row = found.get(i).row();
                            Refusal refusal = grants.refusals().get(row.getId());
                            if (refusal != null && call != null && call.mayHaveSaved(plans.get(i), row)) {
                                throw refusal.inDoubt();
                            }
                            if (refusal != null) {
                                return Plan.refused(refusal);
                            }
                            return grants.resting().contains(row.getId())
                                    ? plans.get(i).resting()
                                    : plans.get(i);
                        })
                        .toList());
    }

    private CompletableFuture<List<Optional<Outcome>>> write(
            List<Found> found, List<Plan> plans, Admission admission, Call call) {
        Topology topology = admission.topology();
        RetryDeadline deadline = call.deadline;
        List<Row> writes = new ArrayList<>();
        List<Outcome> outcomes = new ArrayList<>();
        Map<String, String> left = new HashMap<>();
        for (int i = 0; i < found.size(); i++) {
            Plan plan = plans.get(i);
            Registered old = found.get(i).sensor();
            if (old != null && plan.intent != null && plan.intent.getSensor().getWasShared()) {
                left.put(old.sensor().id(), old.sensor().gateway());
            }
            outcomes.add(plan.outcomeIn(topology));
            if (plan.isTaken()) {
                Row.Builder row = found.get(i).row().toBuilder();
                row.setKeepsLastWrite(admission.order().keepsTicketOf(admission.counted(row.getLastWrite())));
                writes.add((plan.intent == null ? row : row.setIntent(plan.intent)).build());
            }
        }
        boolean adds = writes.stream()
                .anyMatch(row -> !row.hasHome() && row.getIntent().hasTarget());
        return (adds ? BackupMark.clear(metadata, topology, deadline) : Futures.done())
                .thenCompose(_ -> shareGateways(writes, topology, deadline))
                .thenCompose(_ -> noteStrays(left, topology, deadline))
                .thenCompose(_ -> carryOut(writes, admission, call))
                .thenApply(overtaken -> IntStream.range(0, found.size())
                        .mapToObj(i -> Optional.of(outcomes.get(i))
                                .filter(_ ->
                                        !overtaken.contains(found.get(i).row().getId())))
                        .toList());
    }

    /** A lost ledger refills behind a paused gateway, while the other cluster may still be reading the sensor. */
    private CompletableFuture<?> shareGateways(List<Row> writes, Topology topology, RetryDeadline deadline) {
        Set<String> gateways = writes.stream()
                .filter(row -> row.getIntent().getSensor().getWasShared()
                        || row.getTombstone().getLedgerLost())
                .map(row -> row.getIntent().getSensor().getGateway())
                .collect(Collectors.toSet());
        return gateways.isEmpty()
                        || SharedGateways.handingTo(gateways, topology).isEmpty()
                ? Futures.done()
                : metadata.edit(deadline, seen -> SharedGateways.handingTo(gateways, seen));
    }

    /** {@code left} gives the gateway that each id is no longer behind. */
    CompletableFuture<?> noteStrays(Map<String, String> left, Topology topology, RetryDeadline deadline) {
        return left.isEmpty()
                        || !assumptions.versions().has(ClusterVersion.RELEASE_0_6)
                        || StraySensors.leaving(left, topology).isEmpty()
                ? Futures.done()
                : metadata.edit(deadline, seen -> StraySensors.leaving(left, seen));
    }

    /** Records each row's write and finishes its intent. Gives the ids of those rows that had changed first. */
    private CompletableFuture<Set<String>> carryOut(List<Row> rows, Admission admission, Call call) {
        Topology topology = admission.topology();
        RetryDeadline deadline = call.deadline;
        new ClosedRows(topology).requireOpen(rows);
        deadline.requireStillWanted();
        deadline.arrival().noteSent();
        rows.stream()
                .filter(Row::hasIntent)
                .forEach(row -> call.intended.putIfAbsent(row.getId(), leapt(row.getEpoch(), topology) + 1));
        WriteStamp stamp = admission.order().stamp();
        return directory.intend(rows, stamp, topology, deadline).thenCompose(applied -> {
            List<Row> intents = new ArrayList<>();
            Set<String> overtaken = new HashSet<>();
            for (int i = 0; i < rows.size(); i++) {
                if (!applied.get(i)) {
                    overtaken.add(rows.get(i).getId());
                } else if (rows.get(i).hasIntent()) {
                    intents.add(rows.get(i).toBuilder()
                            .setEpoch(leapt(rows.get(i).getEpoch(), topology))
                            .setLastWrite(
                                    rows.get(i).getKeepsLastWrite()
                                            ? rows.get(i).getLastWrite()
                                            : stamp)
                            .clearKeepsLastWrite()
                            .build());
                }
            }
            return handover.finish(intents, topology, deadline).thenApply(_ -> overtaken);
        });
    }

    /** The epoch of a row once it has taken an intent. */
    private static long leapt(long epoch, Topology topology) {
        return Math.max(epoch, Recoveries.versionFloorOfWrites(topology));
    }

    private CompletableFuture<List<Found>> resolve(List<SensorWrite> sensors, RetryDeadline deadline) {
        return resolver.resolve(sensors.stream().map(SensorWrite::id).toList(), false, deadline);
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
        if (sensor.reports() && (old == null || !old.sensor().reports())) {
            return Plan.refused(Refusal.invalid(
                    "reports",
                    "must be off: Harbinger no longer asks devices to report. They can push their readings"));
        }
        boolean same = old != null
                && old.sensor().equals(sensor)
                && old.version() == found.row().getEpoch();
        return same
                ? Plan.of(found, null, HeapRoom.NONE)
                : Plan.of(
                                found,
                                Registrations.intentFor(sensor),
                                HeapRoom.of(old == null ? null : old.sensor(), sensor))
                        .assumingNone(old == null && DefaultedField.anyLeftOutBy(write));
    }
}
