package org.harbinger.index.shard;

import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;

/**
 * Puts each {@link Observation} in order with what is known of its sensor, and stores the newest. The caller tells the planner and the
 * forecasts in between, since what they learn depends on why the sensor spoke.
 *
 * <p>Where a value and an "out of service" may have come in either order, neither is trusted. The sensor stays out of service at an
 * unknown age, which leaves it unchecked until an observation that is surely later.
 *
 * <p>Replicas must agree on all of this, so a change needs a higher {@link Readings#RULES}.
 */
final class Observations {
    /** The slowest radio that gateway.proto allows. The date of a stored sample may be early by this much. */
    static final long SLOWEST_RADIO_MILLIS = 10_000;

    /** A history may be uploaded while a probe is out. One that ends later than this after the probe began is misdated. */
    private static final long LATEST_HISTORY_MILLIS = 60_000;

    private Observations() {}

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
                && seen.dateMillis() <= readingMillis(state, slot, seen) + SLOWEST_RADIO_MILLIS;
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

    /**
     * Makes a value the reading that answers show. A push that was waiting goes on doing so only if it is later.
     *
     * @param sentTickMillis 0 unless it may verify
     */
    static void storeReading(
            ShardState state, int slot, double value, long seq, long takenMillis, long sentTickMillis) {
        // A search that sees the reading must not see the "out of service" that it replaces.
        storeInService(state.table, slot);
        state.table.setReading(slot, value, seq, takenMillis, sentTickMillis);
        if (state.contents.forecaster().lastReadMillis(slot) <= takenMillis) {
            state.pushNumbers.setWaiting(slot, false);
        }
    }

    /** The sensor has given a value that the forecasts have taken. */
    static void storeInService(SensorTable table, int slot) {
        table.setFlag(slot, SensorTable.ANSWERED_OUT | SensorTable.OUTDATED, false);
        table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
        table.setMisses(slot, 0);
    }

    private static boolean isInTheFuture(long millis, Observation seen) {
        return millis > seen.heardMillis() + EvidenceAge.SKEW_MILLIS;
    }
}
