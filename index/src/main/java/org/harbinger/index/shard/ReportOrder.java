package org.harbinger.index.shard;

import org.harbinger.core.arm.HeldArm;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.LastReport;

/**
 * Puts a push in order with its sensor's last report, which was made seconds after the cautious date that it is stored with. If the
 * gateway was unsure of the report's age, nothing may show which came first.
 */
final class ReportOrder {
    private ReportOrder() {}

    /** Call it for each report that is taken. It keeps nothing for a sensor that has never pushed, so older logs apply as they did. */
    static void note(ShardState state, int slot, Close report, Observation seen) {
        if (state.uplinks.lastMillis(slot) != 0 && seen.when().isDated()) {
            long earliestMillis = seen.dateMillis() + Observations.SLOWEST_RADIO_MILLIS;
            LastReport.Builder last = LastReport.newBuilder()
                    .setSeq(report.getSeq())
                    .setValue(seen.value())
                    .setEarliestMs(earliestMillis)
                    .setLatestMs(earliestMillis + Integer.toUnsignedLong(report.getDoubtMs()));
            state.pushNumbers.setLastReport(slot, last.build());
        }
    }

    /** Dates cannot show this, since a repeat may seem later than its first copy. */
    static boolean isRepeat(ShardState state, int slot, Close report) {
        LastReport last = state.pushNumbers.lastReport(slot);
        return last != null && last.getSeq() == report.getSeq();
    }

    /** Says whether a push must give way. If it differs from the report and may be the later one, the sensor is left unchecked. */
    static boolean holdsBack(ShardState state, int slot, Observation push) {
        return byLastReport(state, slot, push) || byShownReading(state, slot, push);
    }

    private static boolean byLastReport(ShardState state, int slot, Observation push) {
        LastReport report = state.pushNumbers.lastReport(slot);
        if (report == null) {
            return false;
        }
        boolean misdated = report.getLatestMs() > push.heardMillis() + EvidenceAge.SKEW_MILLIS;
        if (misdated || push.dateMillis() > report.getLatestMs()) {
            state.pushNumbers.setLastReport(slot, null);
            return false;
        }
        // A read may have settled the matter since.
        if (push.dateMillis() <= Math.max(report.getEarliestMs(), Pushes.knownMillis(state, slot))) {
            return true;
        }
        if (push.isOutOfService() ? Double.isNaN(report.getValue()) : push.value() == report.getValue()) {
            return false;
        }
        if (state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            state.table.setAnsweredOut(
                    slot, TimeInterval.noLaterThan(Math.max(report.getLatestMs(), push.heardMillis())));
        } else {
            Pushes.trustNeither(state, slot);
        }
        return true;
    }

    /** A report from before the sensor's first push was not noted. Its arm or its number shows that the reading is one. */
    private static boolean byShownReading(ShardState state, int slot, Observation seen) {
        long earliestMillis = Observations.readingMillis(state, slot, seen) + Observations.SLOWEST_RADIO_MILLIS;
        HeldArm arm = state.arms.get(slot);
        if (arm == null || !arm.byReport()) {
            return state.table.seq(slot) > state.highestSeq(slot) && seen.dateMillis() <= earliestMillis;
        }
        if (seen.dateMillis() > arm.wordMillis()) {
            return false;
        }
        boolean unordered = seen.dateMillis() > earliestMillis;
        boolean differs = seen.value() != state.table.value(slot);
        if (unordered && differs) {
            Pushes.trustNeither(state, slot);
        }
        return !unordered || differs;
    }
}
