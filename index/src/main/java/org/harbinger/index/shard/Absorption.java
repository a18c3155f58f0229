package org.harbinger.index.shard;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Absorb;
import org.harbinger.index.shard.wire.Absorbing;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.DonorRows;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.Step;
import org.harbinger.index.shard.wire.StoredSensor;
import org.harbinger.index.shard.wire.Successor;

/**
 * Applies one {@code Absorb}: the lower shard's side of a merge. The donor's sensors go straight into this shard's table, a few hundred
 * at a time, so nothing is built twice and no entry takes long.
 *
 * <pre>
 * open --rows--> filling --complete--> readable --activate--> open, with a larger range
 * </pre>
 *
 * While it fills, those sensors are <i>guests</i>: they lie beyond the range, so no search shows them. Until it is activated, nothing
 * writes to them or reads them. It keeps no count of what has come, since a row that it has already is passed over.
 */
final class Absorption {
    private static final int STORM_LOOKS = 256;
    private static final float CALM_DISTURBANCE = 0.1f;

    private final ShardState state;
    private final SensorTable table;
    private final Absorb command;
    private final long nowNanos;

    private record DepartureRecord(String id, long placedChange) {}

    Absorption(ShardState state, Absorb command, long nowNanos) {
        this.state = state;
        this.table = state.table;
        this.command = command;
        this.nowNanos = nowNanos;
    }

    /** {@code version} names the merge, and is no lower than the shard's {@code range_version}. Gives {@code Applied.absorbed}. */
    boolean apply(long version) {
        if (state.contents.toCell() == command.getFromCell() && !command.hasActivate()) {
            begin(version);
            if (command.hasRows()) {
                add(command.getRows());
            } else {
                complete(command.getComplete());
            }
        } else if (command.hasActivate()
                && state.time.hasAbsorbing()
                && state.contents.toCell() == command.getToCell()) {
            activate(version);
        }
        return state.time.hasAbsorbing() && state.time.getRangeVersion() == version;
    }

    /** For a forced recovery: ends any merge, and leaves what has come as a sealed range, from which sensors may yet be saved. */
    static void cancel(ShardState state) {
        Contents contents = state.contents;
        if (state.time.hasAbsorbing()) {
            state.contents = contents.withRange(state.heldToCell(), contents.successors(), contents.pinFloors());
            state.time = state.time.toBuilder().clearAbsorbing().build();
        }
    }

    /** How many live sensors lie beyond the range. */
    static int guests(ShardState state) {
        int guests = 0;
        for (int slot = state.contents.firstGuestSlot().get(); slot < state.table.slots(); slot++) {
            guests += state.table.isLive(slot) && state.table.cell(slot) >= state.contents.toCell() ? 1 : 0;
        }
        return guests;
    }

    /** Whether a merge had better wait: it carries each sensor's model, but not what the donor knows of its districts' moves. */
    static boolean wouldLoseAStorm(ShardState state) {
        int step = Math.max(1, state.table.slots() / STORM_LOOKS);
        for (int slot = 0; slot < state.table.slots(); slot += step) {
            if (state.contents.forecaster().disturbance(slot) > CALM_DISTURBANCE) {
                return true;
            }
        }
        return false;
    }

    private void begin(long version) {
        if (!state.time.hasAbsorbing()) {
            state.time = state.time.toBuilder()
                    .setRangeVersion(version)
                    .setAbsorbing(Absorbing.newBuilder()
                            .setToCell(command.getToCell())
                            .setDonorSteps(command.getDonorSteps()))
                    .build();
            // The metadata has no split of this shard, so a seal can only be left from one that was given up.
            state.setWritableToCell(command.getFromCell());
        }
        state.contents.firstGuestSlot().accumulateAndGet(table.slots(), Math::min);
        // Each row keeps the numbers of the donor's changes, which listings have pinned. Ours go on from above those.
        table.publish(Math.max(table.change() + 1, command.getDonorChange()));
    }

    private void add(DonorRows rows) {
        List<StoredSensor> gone = rows.getSensorsList().stream()
                .filter(row -> row.getRemovedChange() != 0 || !takeLive(row))
                .toList();
        Set<DepartureRecord> held = gone.isEmpty() ? Set.of() : departureRecords();
        for (StoredSensor row : gone) {
            Registration sensor = row.getRegistration();
            if (!held.contains(new DepartureRecord(sensor.getId(), row.getPlacedChange()))) {
                state.retire(
                        state.install(sensor.toBuilder().clearCarried().build(), row.getPlacedChange(), 0),
                        row.getRemovedChange() != 0 ? row.getRemovedChange() : command.getDonorChange());
            }
        }
        rows.getFencesList().forEach(state.fences::raise);
        table.publish();
    }

    /**
     * A sensor that is moving between the two shards can be in both, frozen where it has the lower version. An id has one slot, so
     * that copy departs now. Gives false if it is the donor's.
     */
    private boolean takeLive(StoredSensor row) {
        Registration sensor = row.getRegistration();
        int slot = table.slotOf(sensor.getId());
        if (slot != SensorTable.NO_SLOT && !state.isWritable(table.cell(slot))) {
            return true;
        }
        if (slot != SensorTable.NO_SLOT) {
            depart(slot, sensor);
            if (table.isLive(slot)) {
                return false;
            }
        }
        install(row);
        return true;
    }

    /** As the directory is about to ask. It leaves a copy that is no older than {@code moved}. */
    private void depart(int slot, Registration moved) {
        if (table.version(slot) < moved.getVersion()) {
            Leaver.Builder leaver = Leaver.newBuilder()
                    .setId(moved.getId())
                    .setVersion(moved.getVersion())
                    .setCell(table.cell(slot))
                    .setMoves(true)
                    .setDestination(Point.newBuilder().setLat(moved.getLat()).setLon(moved.getLon()));
            new Registrar(state, nowNanos)
                    .depart(Depart.newBuilder().addRows(leaver).build());
        }
    }

    /** The two shards' clocks differ, so as after a sensor's move, its debt waits for a fresh tick and its reading verifies nothing. */
    private void install(StoredSensor row) {
        Registration.Builder sensor = row.getRegistration().toBuilder();
        if (sensor.getCarried().hasOpenCharge()) {
            sensor.getCarriedBuilder().getOpenChargeBuilder().clearTickMs();
        }
        int slot = state.install(sensor.build(), row.getPlacedChange(), 0);
        table.setFlag(slot, SensorTable.FROZEN, row.getFrozen());
        table.setFlag(slot, SensorTable.LISTENED, row.getListened());
        state.partings.forget(sensor.getId());
        if (sensor.getCarried().getDebtMs() > 0) {
            state.owe(slot, sensor.getCarried().getDebtMs(), table.change());
        }
        Misdating.catchUp(state, slot, command.getDonorSteps().getAtMs());
        // A restore passes over a sealed donor, and will find that this shard has its floor already.
        if (sensor.getCarried().getLastSeq() < state.time.getRestoredSeqFloor()) {
            LostLedgers.distrust(state, slot, state.time.getRestoredSeqFloor(), true, true);
        }
    }

    /** Those that have come from the donor. */
    private Set<DepartureRecord> departureRecords() {
        Set<DepartureRecord> held = new HashSet<>();
        for (int slot = state.contents.firstGuestSlot().get(); slot < table.slots(); slot++) {
            if (!table.isLive(slot) && !state.isWritable(table.cell(slot))) {
                held.add(new DepartureRecord(table.id(slot), table.placedChange(slot)));
            }
        }
        return held;
    }

    private void complete(StateHeader donor) {
        state.feed.absorb(donor.getFeed());
        Contents before = state.contents;
        donor.getMoversList().reversed().stream()
                .filter(mover -> mover.getStep() != Step.STEP_FROZEN || isFrozen(mover.getId()))
                .forEach(mover -> before.movers().adopt(mover, nowNanos));
        donor.getPartingsList().stream()
                .filter(left -> table.slotOf(left.getId()) == SensorTable.NO_SLOT)
                .forEach(state.partings::keepIfNewer);
        state.time = state.time.toBuilder()
                .setAbsorbedVersion(state.time.getRangeVersion())
                .setLeastMetadataVersion(Math.max(
                        state.time.getLeastMetadataVersion(), donor.getTime().getLeastMetadataVersion()))
                .build();
        before.planner().absorb(donor.getPlanner().toByteArray(), command.getFromCell());
        List<Successor> beyond = Stream.concat(
                        before.successors().stream(), donor.getInfo().getSuccessorsList().stream())
                .filter(next -> next.getFromCell() >= command.getToCell())
                .toList();
        PinFloors floors = before.pinFloors()
                .joined(
                        new PinFloors(donor.getOldestChange(), donor.getPinFloorsList()),
                        before.fromCell(),
                        command.getFromCell(),
                        command.getToCell());
        state.contents = before.withRange(command.getToCell(), beyond, floors);
    }

    private boolean isFrozen(String id) {
        int slot = table.slotOf(id);
        return slot != SensorTable.NO_SLOT && table.has(slot, SensorTable.FROZEN);
    }

    private void activate(long version) {
        Absorbing merge = state.time.getAbsorbing();
        table.publish(Math.max(table.change(), command.getDonorChange()));
        state.writableToCell = command.getToCell();
        state.time = state.time.toBuilder()
                .clearAbsorbing()
                .setRangeVersion(version + 1)
                .build();
        Misdating.catchUp(state, merge.getDonorSteps(), command.getDonorSteps());
    }
}
