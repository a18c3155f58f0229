package org.harbinger.index.shard.old;

import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.Observation;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.LastReport;

/**
 * How 0.3.0 put observations in order, mostly by a single date each. Only {@link PointReadings} uses it, for entries from before
 * cluster version 9. Some replicas hold their results in snapshots, so never change it. {@link ReadingOrder} has today's rule.
 */
final class PointOrder {
    /** A history may be uploaded while a probe is out. One that ends later than this after the probe began is misdated. */
    private static final long LATEST_HISTORY_MILLIS = 60_000;

    private PointOrder() {}

    /** Whether a value's date is later than the sensor's last reading, the end of its model and its last move. */
    static boolean isLatest(ShardState state, int slot, Observation seen) {
        return seen.dateMillis() > readingMillis(state, slot, seen)
                && seen.dateMillis() > historyMillis(state, slot, seen)
                && !state.locationEpochs.rulesOut(slot, seen.dateMillis());
    }

    /**
     * The date of the last reading, or 0 if that counts for nothing: it is from a clock that has since been set back, or the shard has
     * {@linkplain Misdating given up its dates}.
     */
    static long readingMillis(ShardState state, int slot, Observation seen) {
        long takenMillis = state.table.takenAtMillis(slot);
        return isInTheFuture(takenMillis, seen) || Misdating.isUndated(state, slot) ? 0 : takenMillis;
    }

    /** When the model ends, if an uploaded history or a waiting push takes it past the last reading; or {@link Long#MIN_VALUE}. */
    static long historyMillis(ShardState state, int slot, Observation seen) {
        long endMillis = state.contents.forecaster().lastReadMillis(slot);
        boolean counts = endMillis > state.table.takenAtMillis(slot)
                && endMillis <= seen.heardMillis() + LATEST_HISTORY_MILLIS
                && !state.table.has(slot, SensorTable.OUTDATED);
        return counts ? endMillis : Long.MIN_VALUE;
    }

    /**
     * Says whether a value must give way, because the sensor is out of service and may have said so later. Unless it surely did, that
     * is put in doubt too.
     */
    static boolean yieldsToOutOfService(ShardState state, int slot, Observation seen) {
        SensorTable table = state.table;
        if (!table.has(slot, SensorTable.ANSWERED_OUT)) {
            return false;
        }
        TimeInterval out = table.outOfServiceTime(slot);
        boolean misdated = !out.isUnknown() && isInTheFuture(out.latestMillis(), seen);
        if (seen.source() == Source.MEASURED_ON_REQUEST) {
            // Only a push can have come since the probe was sent.
            return !misdated && out.earliestMillis() > seen.dateMillis() && state.uplinks.lastMillis(slot) != 0;
        }
        // The last reading came before the "out of service", and a repeat of it may seem later than it is.
        boolean repeats = seen.source() != Source.PUSHED
                && seen.dateMillis() <= readingMillis(state, slot, seen) + Observation.SLOWEST_RADIO_MILLIS;
        if (!repeats && (misdated || !seen.when().mayPrecede(out))) {
            return false;
        }
        if (misdated || out.isUnknown()) {
            table.setAnsweredOut(slot, TimeInterval.noLaterThan(seen.heardMillis()));
        } else if (out.mayPrecede(seen.when())) {
            table.setAnsweredOut(slot, TimeInterval.noLaterThan(out.latestMillis()));
        }
        return true;
    }

    /** Whether an "out of service" is surely from before a value that the sensor has given since. */
    static boolean isBeforeReading(ShardState state, int slot, Observation outOfService) {
        long valueMillis = state.pushNumbers.isWaiting(slot)
                ? historyMillis(state, slot, outOfService)
                : state.table.seq(slot) != 0 ? readingMillis(state, slot, outOfService) : Long.MIN_VALUE;
        return !state.table.has(slot, SensorTable.ANSWERED_OUT)
                && outOfService.when().isDated()
                && outOfService.when().latestMillis() < valueMillis;
    }

    /** Takes a sensor out of service. If it is out already, the later time stands. */
    static void storeOutOfService(SensorTable table, int slot, Observation seen) {
        TimeInterval said = seen.when().isDated() ? TimeInterval.at(seen.dateMillis()) : seen.when();
        TimeInterval known = table.outOfServiceTime(slot);
        boolean knownIsLater = said.latestMillis() < known.latestMillis() && !isInTheFuture(known.latestMillis(), seen);
        table.setAnsweredOut(slot, knownIsLater ? known : said);
    }

    private static boolean isInTheFuture(long millis, Observation seen) {
        return millis > seen.heardMillis() + EvidenceAge.SKEW_MILLIS;
    }

    /** Call it for each report that is taken. It keeps nothing for a sensor that has never pushed, so older logs apply as they did. */
    static void noteReport(ShardState state, int slot, Close report, Observation seen) {
        if (state.uplinks.lastMillis(slot) != 0 && seen.when().isDated()) {
            long earliestMillis = seen.dateMillis() + Observation.SLOWEST_RADIO_MILLIS;
            LastReport.Builder last = LastReport.newBuilder()
                    .setSeq(report.getSeq())
                    .setValue(seen.value())
                    .setEarliestMs(earliestMillis)
                    .setLatestMs(earliestMillis + Integer.toUnsignedLong(report.getDoubtMs()));
            state.pushNumbers.setLastReport(slot, last.build());
        }
    }

    /** Dates cannot show this, since a repeat may seem later than its first copy. */
    static boolean isRepeatedReport(ShardState state, int slot, Close report) {
        LastReport last = state.pushNumbers.lastReport(slot);
        return last != null && last.getSeq() == report.getSeq();
    }

    /** Says whether a push must give way. If it differs from the report and may be the later one, the sensor is left unchecked. */
    static boolean reportHoldsBack(ShardState state, int slot, Observation push) {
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
        if (push.dateMillis() <= Math.max(report.getEarliestMs(), knownMillis(state, slot))) {
            return true;
        }
        if (push.isOutOfService() ? Double.isNaN(report.getValue()) : push.value() == report.getValue()) {
            return false;
        }
        if (state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            state.table.setAnsweredOut(
                    slot, TimeInterval.noLaterThan(Math.max(report.getLatestMs(), push.heardMillis())));
        } else {
            trustNeither(state, slot);
        }
        return true;
    }

    /** A report from before the sensor's first push was not noted. Its arm or its number shows that the reading is one. */
    private static boolean byShownReading(ShardState state, int slot, Observation seen) {
        long earliestMillis = readingMillis(state, slot, seen) + Observation.SLOWEST_RADIO_MILLIS;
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
            trustNeither(state, slot);
        }
        return !unordered || differs;
    }

    /** The date of the sensor's newest value or "out of service". */
    static long knownMillis(ShardState state, int slot) {
        return Math.max(
                state.contents.forecaster().lastReadMillis(slot),
                state.table.outOfServiceTime(slot).earliestMillis());
    }

    /** Leaves a sensor unchecked until its next value, since two that differ may have come in either order. */
    static void trustNeither(ShardState state, int slot) {
        state.table.setFlag(slot, SensorTable.OUTDATED, true);
        state.pushNumbers.setWaiting(slot, false);
    }
}
