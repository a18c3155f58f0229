package org.harbinger.index.probe;

import java.util.function.Supplier;
import org.harbinger.api.Purpose;
import org.harbinger.api.Reason;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.metadata.StraySensors;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.WantedRead;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.time.ServerClock;
import org.jspecify.annotations.Nullable;

/**
 * The hard limits on a leader's reads. It tells the planner what budgets and gateways allow, and starts the reads that
 * the planner chooses. It belongs to one {@link ShardState}, and only the group's loop may use it.
 */
final class SensorReads implements Reads {
    private static final Purpose[] PURPOSES = Purpose.values();

    private final ShardState state;
    private final SensorTable table;
    private final ContactPipeline pipeline;
    private final ServerClock clock;
    private final Supplier<Topology> topology;
    private String askingApp = "";
    private boolean verifying;
    /** The one sleeping sensor that may be read just now. */
    private int woken = SensorTable.NO_SLOT;

    SensorReads(ShardState state, ContactPipeline pipeline, ServerClock clock, Supplier<Topology> topology) {
        this.state = state;
        this.table = state.contents().table();
        this.pipeline = pipeline;
        this.clock = clock;
        this.topology = topology;
    }

    long wallMillis() {
        return clock.wallMillis();
    }

    SensorTable table() {
        return table;
    }

    /** Returns null if a probe of ours is on its way to the sensor, and otherwise why none is. */
    @Nullable
    Reason offer(int slot, WantedRead read, String app, long wallMillis) {
        String id = read.getId();
        if (pipeline.isUncommitted(slot)) {
            return null;
        }
        if (table.has(slot, SensorTable.CHARGED)) {
            return pipeline.expectsOutcome(id) ? null : Reason.NO_REPLY;
        }
        if (isResting(slot) || pipeline.hasJustAnswered(slot)) {
            return Reason.BUDGET;
        }
        askingApp = app;
        Purpose purpose = PURPOSES[read.getPurpose()];
        verifying = purpose == Purpose.VERIFY;
        Reason refusal = state.contents().planner().request(slot, read.getValue(), purpose, wallMillis, this);
        askingApp = "";
        verifying = false;
        return refusal;
    }

    /** Whether a read that was just refused for a busy gateway is worth offering again. One that must verify pays no price. */
    boolean mayBeAdmittedWithin(long leftMillis, int slot, WantedRead read, String app) {
        askingApp = app;
        boolean may = PURPOSES[read.getPurpose()] == Purpose.VERIFY
                || state.contents().planner().isNearlyAffordable(slot, read.getValue(), leftMillis, this);
        askingApp = "";
        return may;
    }

    /** Lets the planner read a sleeping sensor that has just woken. */
    void offerWoken(int slot) {
        woken = slot;
        state.contents().planner().onWake(slot, clock.wallMillis(), this);
        woken = SensorTable.NO_SLOT;
    }

    @Override
    public @Nullable Reason refusal(int slot) {
        if (!state.owns(slot) || pipeline.isFull()) {
            return Reason.SHARD_UNAVAILABLE;
        }
        if (slot != woken && table.has(slot, SensorTable.ON_WAKE)) {
            return Reason.ASLEEP;
        }
        Reason gateways = linkOf(slot).refusal(pipeline.nowMillis(), verifying);
        if (gateways == Reason.NO_REPLY) {
            return gateways;
        }
        return mayContact(slot) ? gateways : Reason.BUDGET;
    }

    private boolean mayContact(int slot) {
        return !table.has(slot, SensorTable.PAUSED)
                && Ledger.allows(table.fullAtMillis(slot), pipeline.tickMillis())
                && !isResting(slot)
                && !pipeline.hasJustAnswered(slot)
                && !awaitsRecount(slot)
                && !StraySensors.includes(table.id(slot), topology.get());
    }

    /** A forced recovery may have given the sensor back a share of its device that another has taken since. */
    private boolean awaitsRecount(int slot) {
        long seqFloor = topology.get().cluster().getRepairs().getUncountedSeqFloor();
        return seqFloor != 0
                && table.lastSeq(slot) >= seqFloor
                && !table.device(slot).isEmpty();
    }

    boolean isResting(int slot) {
        return Ledger.isResting(table.sentTickMillis(slot), pipeline.tickMillis());
    }

    @Override
    public boolean inFlight(int slot) {
        return table.has(slot, SensorTable.CHARGED) || pipeline.isUncommitted(slot);
    }

    @Override
    public double available(int slot) {
        return Ledger.available(
                table.fullAtMillis(slot), pipeline.tickMillis(), table.readsPerHour(slot), table.readsPerDay(slot));
    }

    @Override
    public double gatewayLoad(int slot) {
        return linkOf(slot).meter().load(pipeline.nowMillis());
    }

    @Override
    public String askingApp() {
        return askingApp;
    }

    @Override
    public boolean read(int slot, Purpose purpose) {
        if (inFlight(slot) || refusal(slot) != null) {
            return false;
        }
        pipeline.charge(
                slot,
                linkOf(slot),
                OpenCharge.newBuilder().setPurpose(purpose.ordinal()).setApp(askingApp));
        return true;
    }

    private GatewayLink linkOf(int slot) {
        return pipeline.links().toSensor(table, slot, pipeline.nowMillis());
    }
}
