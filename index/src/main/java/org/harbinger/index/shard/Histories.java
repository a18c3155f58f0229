package org.harbinger.index.shard;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.core.table.UplinkSchedules.Schedule;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.ReadingOrder.Order;
import org.harbinger.index.shard.wire.Pushed;
import org.harbinger.index.shard.wire.SavedOrder;

/** Takes an uploaded model. Its habits always count, and its last value is an {@link Observation} like any other. */
final class Histories {
    /** An upload does not say when it was logged, so it shows no date to be in the future. It is safe to add to. */
    private static final long HEARD_MILLIS = Long.MAX_VALUE / 2;

    private Histories() {}

    /** The model must be valid. shard.proto explains {@code saved} and {@code sparesUndated}. */
    static void take(ShardState state, int slot, byte[] uploaded, SavedOrder saved, boolean sparesUndated) {
        Kind kind = state.contents.kind();
        Forecaster forecaster = state.contents.forecaster();
        byte[] model = withoutFalseEvidence(state, slot, uploaded, saved, sparesUndated);
        long lastReadMillis = forecaster.lastReadMillis(slot);
        Habits.LastValue end = state.saferRules() ? Habits.lastValue(kind, model) : null;
        boolean counts = true;
        if (state.saferRules() && saved.hasNewest() && takeOrder(state, slot, saved)) {
            counts = NewestObservation.of(saved.getNewest()).isValue();
        } else if (end != null) {
            Observation seen = new Observation(
                    Source.HISTORY, end.value(), TimeInterval.at(end.atMillis()), end.atMillis(), HEARD_MILLIS);
            if (ReadingOrder.correctsHistory(state, slot, seen) && lastReadMillis == end.atMillis()) {
                state.keepOnlyHabits(slot);
                lastReadMillis = Long.MIN_VALUE;
            }
            Order order = ReadingOrder.admit(state, slot, seen);
            counts = order == Order.LATER || order == Order.ALIKE;
            boolean closedSince = order == Order.EARLIER && state.table.has(slot, SensorTable.ANSWERED_OUT);
            if (!counts && !closedSince && end.atMillis() > lastReadMillis) {
                model = Habits.alone(kind, model);
            }
        }
        forecaster.uploadModel(slot, model);
        if (forecaster.lastReadMillis(slot) > lastReadMillis) {
            state.table.setFlag(slot, SensorTable.OUTDATED, false);
            state.pushNumbers.setWaiting(slot, false);
            if (state.saferRules() && counts) {
                ShownReadings.storeInService(state.table, slot);
            }
        }
        if (state.uses(ClusterVersion.RELEASE_0_5) && !saved.hasNewest()) {
            Restatements.keepLatest(state, slot, saved.getPushed().getAsOfMs());
        }
        ReadingOrder.withholdIfDisputed(state, slot);
    }

    /** For a sensor that was registered before its restore. Says whether the backup has the newest that it has said. */
    private static boolean takeOrder(ShardState state, int slot, SavedOrder saved) {
        NewestObservation newest = NewestObservation.of(saved.getNewest());
        TimeInterval when = newest.when();
        double value = saved.hasOutOfServiceAt() ? Double.NaN : newest.value();
        Observation seen = new Observation(Source.MIXED, value, when, when.earliestMillis(), HEARD_MILLIS);
        if (ReadingOrder.admit(state, slot, seen) != Order.LATER) {
            return false;
        }
        state.newest.set(slot, newest);
        if (saved.hasOutOfServiceAt()) {
            state.table.setAnsweredOut(slot, StoredIntervals.read(saved.getOutOfServiceAt()));
            state.table.setFlag(slot, SensorTable.MISSED_SINCE_OUT, saved.getMissedSinceOut());
        } else if (!seen.isOutOfService()) {
            // What the shard holds is older, and the backup's model may have no readings to replace it.
            ShownReadings.storeInService(state.table, slot);
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
        }
        Pushed pushed = saved.getPushed();
        if (pushed.getLastMs() > state.uplinks.lastMillis(slot)) {
            state.uplinks.set(
                    slot,
                    new Schedule(
                            pushed.getLastMs(),
                            pushed.getPeriodMs(),
                            pushed.getTrust(),
                            pushed.getAsOfMs(),
                            pushed.getSecondTaken()));
        }
        return true;
    }

    /** Leaves only the habits of a model that ends before the sensor's last move, or in a value that it cannot have measured. */
    private static byte[] withoutFalseEvidence(
            ShardState state, int slot, byte[] uploaded, SavedOrder saved, boolean sparesUndated) {
        SensorTable table = state.table;
        Kind kind = state.contents.kind();
        byte[] model = uploaded;
        // With no reading, the date is that of a move. Older logs give a move none.
        boolean moved = table.seq(slot) == 0 && table.takenAtMillis(slot) > 0;
        if (moved || (sparesUndated && Misdating.isUndated(state, slot))) {
            model = Habits.aloneUnlessReadAfter(kind, model, table.takenAtMillis(slot));
        }
        if (state.locationEpochs.has(slot)) {
            model = Habits.aloneUnlessReadAfter(
                    kind, model, state.locationEpochs.get(slot).getSinceMs());
        }
        int capacity =
                ImpossibleValues.bindingCapacity(state, slot, saved.getPushed().getAsOfMs());
        return state.kindSpec.getJudgesModels() ? Habits.aloneUnlessPossible(kind, model, capacity) : model;
    }
}
