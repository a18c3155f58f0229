package org.harbinger.index.shard;

import static org.harbinger.index.shard.Observation.SLOWEST_RADIO_MILLIS;

import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.LastReport;
import org.jspecify.annotations.Nullable;

/** Works out the {@link NewestObservation} of a sensor that has none on record, as in the shards and backups of releases up to 0.3.0. */
final class InferredOrder {
    private InferredOrder() {}

    static @Nullable NewestObservation of(ShardState state, int slot) {
        SensorTable table = state.table;
        Forecaster forecaster = state.contents.forecaster();
        boolean pushes = state.uplinks.lastMillis(slot) != 0;
        boolean outdated = table.has(slot, SensorTable.OUTDATED);
        NewestObservation newest = null;
        long modelMillis = forecaster.lastReadMillis(slot);
        if (modelMillis > table.takenAtMillis(slot) && !outdated) {
            double value = forecaster.lastValue(slot);
            // A recovery drops a reading, and leaves it in the model.
            boolean isFromContactOrPush =
                    state.pushNumbers.isWaiting(slot) || (table.seq(slot) == 0 && state.highestSeq(slot) != 0);
            Source history = pushes || state.highestSeq(slot) != 0 ? Source.HISTORY : Source.ONLY_HISTORY;
            newest = isFromContactOrPush
                    ? datedAt(state, slot, value, modelMillis)
                    : new NewestObservation(history, TimeInterval.at(modelMillis), (float) value, false);
        } else if (table.seq(slot) != 0) {
            newest = datedAt(state, slot, table.value(slot), table.takenAtMillis(slot));
        }
        if (table.has(slot, SensorTable.ANSWERED_OUT)) {
            TimeInterval said = table.outOfServiceTime(slot);
            newest = said.isDated()
                    ? datedAt(state, slot, Double.NaN, said.earliestMillis())
                    : new NewestObservation(Source.MIXED, said, Float.NaN, false);
        } else if (newest != null && pushes && outdated) {
            // Those releases marked a dispute between a push and a report in this way.
            newest = newest.or(
                    new NewestObservation(Source.MIXED, TimeInterval.at(state.uplinks.lastMillis(slot)), 0, true));
        }
        return newest;
    }

    /** Only a push's date is exact. Any other is early by up to a radio's journey, and a report's by its gateway's doubt too. */
    private static NewestObservation datedAt(ShardState state, int slot, double value, long dateMillis) {
        long pushedMillis = state.uplinks.lastMillis(slot);
        if (dateMillis == pushedMillis) {
            return new NewestObservation(Source.PUSHED, TimeInterval.at(dateMillis), (float) value, false);
        }
        long latestMillis = dateMillis + SLOWEST_RADIO_MILLIS;
        latestMillis = Math.max(latestMillis, OldRules.lastReportMillis(state, slot));
        LastReport report = state.pushNumbers.lastReport(slot);
        if (report != null) {
            latestMillis = Math.max(latestMillis, report.getLatestMs());
        }
        Source source = pushedMillis == 0 ? Source.MEASURED_ON_REQUEST : Source.MIXED;
        return new NewestObservation(source, new TimeInterval(dateMillis, latestMillis), (float) value, false);
    }
}
