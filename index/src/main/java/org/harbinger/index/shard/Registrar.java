package org.harbinger.index.shard;

import java.util.List;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.Mover;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.shard.wire.Step;
import org.harbinger.index.shard.wire.UploadKindModel;
import org.harbinger.index.shard.wire.UploadModels;
import org.jspecify.annotations.Nullable;

/** Applies the directory's commands, which say what sensors a shard has and what models. shard.proto has the rules. */
final class Registrar {
    private static final RowResult OK = RowResult.getDefaultInstance();
    private static final RowResult WRONG_SHARD = status(RowStatus.ROW_STATUS_WRONG_SHARD);
    private static final RowResult NOT_FOUND = status(RowStatus.ROW_STATUS_NOT_FOUND);
    private static final RowResult OUTDATED = status(RowStatus.ROW_STATUS_OUTDATED);

    private final ShardState state;
    private final SensorTable table;
    private final long nowNanos;
    /** The number under which this command's adds and removes are published. */
    private final long change;

    /** For one command. */
    Registrar(ShardState state, long nowNanos) {
        this.state = state;
        this.table = state.table;
        this.nowNanos = nowNanos;
        this.change = table.change() + 1;
    }

    /** Whether {@link #apply} is for this command. */
    static boolean takes(Command command) {
        return command.hasPlace()
                || command.hasFreeze()
                || command.hasDepart()
                || command.hasUploadModels()
                || command.hasUploadKindModel();
    }

    List<RowResult> apply(Command command) {
        return switch (command.getCommandCase()) {
            case PLACE -> place(command.getPlace());
            case FREEZE -> freeze(command.getFreeze());
            case DEPART -> depart(command.getDepart());
            case UPLOAD_MODELS -> upload(command.getUploadModels());
            case UPLOAD_KIND_MODEL -> upload(command.getUploadKindModel());
            default -> throw new IllegalArgumentException(command.getCommandCase() + " is not the directory's");
        };
    }

    List<RowResult> place(Place command) {
        return published(command.getRowsList().stream()
                .map(row -> place(state.hasArms() ? row : OldRules.withoutArms(row), command))
                .toList());
    }

    List<RowResult> freeze(Freeze command) {
        return command.getRowsList().stream().map(this::freeze).toList();
    }

    List<RowResult> depart(Depart command) {
        return published(command.getRowsList().stream().map(this::depart).toList());
    }

    List<RowResult> upload(UploadModels command) {
        return command.getRowsList().stream()
                .map(row -> upload(row, command.getSparesUndated()))
                .toList();
    }

    List<RowResult> upload(UploadKindModel command) {
        if (command.getVersion() > state.kindModel.getVersion()) {
            byte[] model = command.getModel().toByteArray();
            try {
                Forecaster.validateKindModel(state.contents.kind(), model);
            } catch (Refusal | IllegalArgumentException problem) {
                return List.of(invalid(problem));
            }
            state.contents.forecaster().uploadKindModel(model);
            state.kindModel = command;
        }
        return List.of(OK);
    }

    private List<RowResult> published(List<RowResult> results) {
        table.publish(change);
        return results;
    }

    private RowResult place(Registration row, Place command) {
        Sensor sensor;
        try {
            sensor = state.sensorOf(row);
        } catch (Refusal problem) {
            return invalid(problem);
        }
        if (isOutdated(row.getVersion())) {
            return OUTDATED;
        }
        if (!state.isWritable(Cells.of(row.getLat(), row.getLon()))) {
            return WRONG_SHARD;
        }
        int slot = table.slotOf(row.getId());
        long held = slot == SensorTable.NO_SLOT ? 0 : table.version(slot);
        long highest = Math.max(
                held,
                state.fences
                        .getOrDefault(row.getId(), Leaver.getDefaultInstance())
                        .getVersion());
        if (row.getVersion() <= highest) {
            return row.getVersion() == held
                    ? OK
                    : RowResult.newBuilder().setOvertakenBy(highest).build();
        }
        if (slot == SensorTable.NO_SLOT && isForDeletedKind(row.getCarried())) {
            return invalid(new IllegalArgumentException("it was registered for a kind that has been deleted"));
        }
        if (slot == SensorTable.NO_SLOT) {
            arrive(row, command);
            ImpossibleValues.forgetOverCapacity(state, table.slotOf(row.getId()));
            settle(row, command);
            return OK;
        }
        if (!state.isWritable(table.cell(slot))) {
            return WRONG_SHARD;
        }
        if (table.has(slot, SensorTable.FROZEN)) {
            Point place = point(row.getLat(), row.getLon());
            // After a merge, a query may have had the new place's part from the donor, and a split may take the arrival
            // away.
            if (state.time.getRangeVersion() > 0) {
                note(row.getId(), row.getVersion(), Step.STEP_DEPARTED, point(table.lat(slot), table.lon(slot)), place);
            }
            note(row.getId(), row.getVersion(), Step.STEP_ARRIVED, place, null);
        }
        TimeInterval outOfService = table.outOfServiceTime(slot);
        boolean listened = isStillListenedTo(slot, row);
        int dailyLimit = table.readsPerDay(slot);
        // A place and attributes decide a search's scope, so listings under way must still find the old ones.
        if (table.lat(slot) == row.getLat()
                && table.lon(slot) == row.getLon()
                && table.attributes(slot).equals(sensor.attributes())) {
            boolean sameGateway = table.gatewayId(slot).equals(row.getGateway());
            if (!sameGateway || row.getReadsPerHour() < table.readsPerHour(slot)) {
                state.distrustArm(slot);
            }
            if (!sameGateway) {
                table.setFlag(slot, SensorTable.UNARMABLE, false);
            }
            boolean sameCapacity = table.capacity(slot) == sensor.capacity();
            table.update(slot, sensor, row.getVersion());
            if (!sameCapacity) {
                state.contents.forecaster().forgetChances(slot);
            }
            SensorChanges.edit(state, slot, () -> state.forgetImpossibleReading(slot));
            state.followGateway(slot);
            table.setFlag(slot, SensorTable.FROZEN, false);
        } else {
            moveWithin(slot, row, command);
        }
        ImpossibleValues.forgetOverCapacity(state, table.slotOf(row.getId()));
        table.setFlag(table.slotOf(row.getId()), SensorTable.LISTENED, listened);
        if (!state.uses(ClusterVersion.RELEASE_0_6) && dailyLimit != 0 && dailyLimit != row.getReadsPerDay()) {
            boundDebt(table.slotOf(row.getId()));
        }
        if (!row.getReports()) {
            table.setFlag(table.slotOf(row.getId()), SensorTable.UNARMABLE | SensorTable.OFFENDER, false);
            OldRules.forgetEndedArm(state, table.slotOf(row.getId()));
        }
        if (row.getOutOfService()) {
            state.unvouch(table.slotOf(row.getId()));
        }
        keepOutOfServiceTime(table.slotOf(row.getId()), outOfService, command.getAtMs());
        settle(row, command);
        forgetUntil(table.slotOf(row.getId()), row.getElsewhereUntilMs());
        return OK;
    }

    /** Every sensor that is placed ends here, whether it has just arrived or was here already. */
    private void settle(Registration row, Place command) {
        if (state.uses(ClusterVersion.RELEASE_0_6)) {
            forgetUntil(table.slotOf(row.getId()), row.getElsewhereUntilMs());
            takeSavedEvidence(row, command);
            boundDebt(table.slotOf(row.getId()));
        }
        settleLedger(row);
    }

    /** Installs a registered sensor anew, as one from a backup is installed, if the backup knows anything more of it. */
    private void takeSavedEvidence(Registration row, Place command) {
        Carried saved = row.getOwed();
        if (!saved.getKind().equals(state.kindSpec.getName()) || isForDeletedKind(saved)) {
            return;
        }
        int slot = table.slotOf(row.getId());
        numberWaitingPush(slot);
        Carried here = carried(slot);
        Carried joined = new SavedEvidence(state.contents.kind(), here, saved, command.getAtMs()).joined();
        if (joined.equals(here)) {
            return;
        }
        reinstall(slot, row, joined, 0, command);
        int installed = table.slotOf(row.getId());
        if (here.getModelVersion() > 0 && !joined.getModel().equals(here.getModel())) {
            // An upload here was acknowledged, so its habits stay.
            byte[] habits = Habits.alone(state.contents.kind(), here.getModel().toByteArray());
            if (!Habits.isBlank(state.contents.kind(), habits)) {
                state.contents.forecaster().uploadModel(installed, habits);
            }
        }
        ImpossibleValues.forgetOverCapacity(state, installed);
    }

    private boolean isStillListenedTo(int slot, Registration row) {
        return table.has(slot, SensorTable.LISTENED)
                && table.heartbeatSeconds(slot) == row.getHeartbeatS()
                && table.gatewayId(slot).equals(row.getGateway())
                && table.lat(slot) == row.getLat()
                && table.lon(slot) == row.getLon();
    }

    /** No past contact needs a greater debt than this under the sensor's present limits, whatever limits it had then. */
    private void boundDebt(int slot) {
        long mostMillis = Math.max(
                Ledger.afterQuietHour(0), Ledger.spentMillis(state.readsPerHour(slot), table.readsPerDay(slot)));
        if (state.debtMillis(slot) > mostMillis) {
            state.owe(slot, mostMillis, change);
        }
    }

    /** Notes a move that this cluster did not see, and forgets a sample that it has taken from before it. */
    private void forgetUntil(int slot, long movedMillis) {
        if (movedMillis <= state.locationEpochs.get(slot).getSinceMs()) {
            return;
        }
        state.locationEpochs.set(
                slot,
                state.locationEpochs.get(slot).toBuilder()
                        .setSinceMs(movedMillis)
                        .build());
        if (Math.max(table.takenAtMillis(slot), state.contents.forecaster().lastReadMillis(slot)) <= movedMillis) {
            state.forgetReadings(slot);
        }
        NewestObservation newest = state.newest.get(slot);
        if (newest != null && newest.when().earliestMillis() <= movedMillis) {
            state.forgetReadings(slot);
            forgetNewest(slot);
        }
    }

    /** What a sensor said elsewhere has no place in the order here. The date of its move rules that out. */
    private void forgetNewest(int slot) {
        state.newest.set(slot, null);
        table.setFlag(slot, SensorTable.ANSWERED_OUT, false);
        table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
    }

    /** A mark or a lower capacity forgets when the sensor said that it is out of service. Only older entries leave it so. */
    private void keepOutOfServiceTime(int slot, TimeInterval when, long atMillis) {
        if (atMillis != 0 && table.has(slot, SensorTable.ANSWERED_OUT)) {
            table.setOutOfServiceTime(slot, when);
        }
    }

    private void settleLedger(Registration row) {
        if (!state.hasArms() && row.hasOwed()) {
            ReadCaps.inherit(state, table.slotOf(row.getId()), row.getOwed(), change);
        } else if (state.saferRules() && row.hasOwed()) {
            OldRules.inherit(state, table.slotOf(row.getId()), row.getOwed(), change);
        }
        if (row.getClearsReadCap()) {
            ReadCaps.clear(state, table.slotOf(row.getId()), change);
        }
        if (row.getRestsAnHour()) {
            LostLedgers.restDevice(state, table.slotOf(row.getId()), change);
        }
        if (row.getWasShared() || (row.getHeedsFloor() && row.getCarried().getLastSeq() < state.time.getSeqFloor())) {
            LostLedgers.spend(state, table.slotOf(row.getId()), change);
        }
    }

    /** An older release could send a row to the next kind of that name, and its log may still hold the entry. */
    private boolean isForDeletedKind(Carried carried) {
        return carried.getKind().equals(state.kindSpec.getName())
                && !carried.getModel().isEmpty()
                && Forecaster.familyOf(carried.getModel().toByteArray())
                        != state.contents.kind().family();
    }

    private boolean isOutdated(long version) {
        return version <= state.time.getVersionFloor();
    }

    private void arrive(Registration row, Place command) {
        state.partings.forget(row.getId());
        state.feed.follow(row.getCarried().getFeedStamp());
        Registration.Builder arriving = row.toBuilder();
        if (row.getCarried().hasOpenCharge()) {
            arriving.getCarriedBuilder().getOpenChargeBuilder().clearTickMs();
        }
        int slot = state.install(row.getCarried().hasOpenCharge() ? arriving.build() : row, change, 0);
        OldRules.forgetEndedArm(state, slot);
        if (row.getCarried().getLedgerLost()) {
            state.loseLedger(slot, row.getCarried().getDebtMs(), change);
        } else if (row.getCarried().getDebtMs() > 0) {
            state.owe(slot, row.getCarried().getDebtMs(), change);
        }
        if (row.hasCarried()) {
            forgetIfElsewhere(slot, row.getCarried(), command);
            Misdating.catchUp(state, slot, row.getCarried());
        }
        // A first version, as from a backup, was nowhere before.
        if (row.hasCarried() && row.getVersion() > 1 && !row.getIsNew()) {
            note(row.getId(), row.getVersion(), Step.STEP_ARRIVED, point(row.getLat(), row.getLon()), null);
        }
    }

    private void moveWithin(int oldSlot, Registration row, Place command) {
        numberWaitingPush(oldSlot);
        reinstall(oldSlot, row, carried(oldSlot), table.sentTickMillis(oldSlot), command);
    }

    private void reinstall(int oldSlot, Registration row, Carried carried, long sentTickMillis, Place command) {
        state.retire(oldSlot, change);
        int slot = state.install(row.toBuilder().setCarried(carried).build(), change, sentTickMillis);
        table.setFullAtMillis(slot, table.fullAtMillis(oldSlot));
        forgetIfElsewhere(slot, carried, command);
        state.contents.planner().onMove(oldSlot, slot, command.getAtMs());
    }

    /** A move or a removal would drop a push that is waiting for its number, before the feed had it. */
    private void numberWaitingPush(int slot) {
        if (state.pushNumbers.isWaiting(slot) && state.owns(slot) && state.uses(ClusterVersion.RELEASE_0_5)) {
            Pushes.show(state, slot);
        }
    }

    private Carried carried(int slot) {
        return state.rows().registration(slot, true).getCarried().toBuilder()
                .setPlace(point(table.lat(slot), table.lon(slot)))
                .build();
    }

    /** What a sensor said at another place, or as another kind, is no evidence here. Its budget and numbers carry on. */
    private void forgetIfElsewhere(int slot, Carried carried, Place command) {
        // An arm's reports go to the shard of the cell where it was sent.
        state.distrustArm(slot);
        table.setFlag(slot, SensorTable.UNARMABLE, false);
        Point place = point(table.lat(slot), table.lon(slot));
        boolean same = carried.hasPlace()
                && carried.getKind().equals(state.kindSpec.getName())
                && LocationEpochs.isSamePlace(carried, place);
        if (command.getNotesStays() && carried.hasPlace()) {
            state.locationEpochs.placed(slot, carried, place, same, command.getAtMs(), state.saferRules());
        } else if (state.saferRules() && UnrecordedMoves.hasLostItsPlace(carried) && !state.time.getRecovering()) {
            state.locationEpochs.set(slot, LocationEpochs.since(command.getAtMs()));
        }
        state.openCharges.computeIfPresent(
                table.id(slot),
                (_, open) -> open.toBuilder()
                        .setSuperseded(open.getSuperseded() || !same)
                        .setMoved(true)
                        .build());
        if (!same && !carried.getModel().isEmpty()) {
            state.forgetReadings(slot);
            // Its device may still hold a sample from there, and only one later than this is taken.
            table.setReading(slot, Double.NaN, 0, command.getAtMs(), 0);
            table.setMisses(slot, 0);
            forgetNewest(slot);
        } else if (!same && state.saferRules() && carried.hasPlace()) {
            forgetNewest(slot);
        }
    }

    private RowResult freeze(Leaver leaver) {
        if (isOutdated(leaver.getVersion())) {
            return OUTDATED;
        }
        int slot = table.slotOf(leaver.getId());
        if (!isWritable(leaver, slot)) {
            return WRONG_SHARD;
        }
        if (slot == SensorTable.NO_SLOT || leaver.getVersion() <= table.version(slot)) {
            return NOT_FOUND;
        }
        note(leaver.getId(), table.version(slot), Step.STEP_FROZEN, point(table.lat(slot), table.lon(slot)), null);
        numberWaitingPush(slot);
        table.setFlag(slot, SensorTable.FROZEN, true);
        Carried.Builder carried = carried(slot).toBuilder();
        if (state.saferRules()) {
            carried.setSteppedAtMs(state.time.getSteps().getAtMs());
        }
        return RowResult.newBuilder()
                .setCarried(carried.setFeedStamp(state.feed.clock()))
                .build();
    }

    private RowResult depart(Leaver leaver) {
        if (isOutdated(leaver.getVersion())) {
            return OUTDATED;
        }
        String id = leaver.getId();
        int slot = table.slotOf(id);
        if (!isWritable(leaver, slot)) {
            return WRONG_SHARD;
        }
        if (slot != SensorTable.NO_SLOT && leaver.getVersion() > table.version(slot)) {
            Point place = point(table.lat(slot), table.lon(slot));
            note(
                    id,
                    leaver.getVersion(),
                    Step.STEP_DEPARTED,
                    place,
                    leaver.hasDestination() ? leaver.getDestination() : null);
            // What a recovery sends away is stale, and must not crowd out what it may yet need.
            if (leaver.getMoves() && !state.time.getRecovering()) {
                // A recovery trusts no time of an "out of service", and the partings in older snapshots have none.
                Registration.Builder parting = state.rows().registration(slot, true);
                parting.getCarriedBuilder().clearOutOfServiceAt();
                state.partings.keep(parting.build());
            }
            state.retire(slot, change);
            state.openCharges.remove(id);
            state.unanchored.remove(id);
        }
        // A move within this shard needs its fence too, since a split may yet come between the two places.
        Leaver fence = Leaver.newBuilder()
                .setId(id)
                .setVersion(leaver.getVersion())
                .setMoves(leaver.getMoves())
                .build();
        state.fences.raise(fence);
        return OK;
    }

    private boolean isWritable(Leaver leaver, int slot) {
        return state.isWritable(leaver.getCell())
                && (slot == SensorTable.NO_SLOT || state.isWritable(table.cell(slot)));
    }

    private RowResult upload(ModelUpload upload, boolean sparesUndated) {
        int slot = table.slotOf(upload.getId());
        if (slot == SensorTable.NO_SLOT) {
            return state.isWritable(upload.getCell()) ? NOT_FOUND : WRONG_SHARD;
        }
        boolean changed = upload.getSensorVersion() != 0 && upload.getSensorVersion() != table.version(slot);
        if (!state.owns(slot) || changed || upload.getVersion() != state.modelVersions.get(slot) + 1) {
            return WRONG_SHARD;
        }
        byte[] model = upload.getModel().toByteArray();
        try {
            Forecaster.validateModel(state.contents.kind(), model);
        } catch (Refusal | IllegalArgumentException problem) {
            return invalid(problem);
        }
        SensorChanges.edit(state, slot, () -> Histories.take(state, slot, model, upload.getOrder(), sparesUndated));
        state.modelVersions.set(slot, upload.getVersion());
        return RowResult.newBuilder().setModelVersion(upload.getVersion()).build();
    }

    private void note(String id, long version, Step step, Point place, @Nullable Point destination) {
        Mover.Builder mover = Mover.newBuilder()
                .setId(id)
                .setVersion(version)
                .setStep(step)
                .setPlace(place)
                .setChange(change);
        if (destination != null) {
            mover.setDestination(destination);
        }
        state.contents.movers().note(mover.build(), nowNanos);
    }

    private static Point point(double lat, double lon) {
        return Point.newBuilder().setLat(lat).setLon(lon).build();
    }

    private static RowResult status(RowStatus status) {
        return RowResult.newBuilder().setStatus(status).build();
    }

    private static RowResult invalid(RuntimeException problem) {
        return RowResult.newBuilder()
                .setStatus(RowStatus.ROW_STATUS_INVALID)
                .setProblem(String.valueOf(problem.getMessage()))
                .build();
    }
}
