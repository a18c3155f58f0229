package org.harbinger.index.shard.old;

import static org.harbinger.index.shard.Observation.SLOWEST_RADIO_MILLIS;

import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.Pushes;
import org.harbinger.index.shard.Readings;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.ShownReadings;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Push;
import org.jspecify.annotations.Nullable;

/**
 * Takes answers, reports and pushes as 0.3.0 did, by {@link PointOrder}, for entries from before cluster version 9. Some replicas hold
 * their results in snapshots, so never change what it does.
 */
final class PointReadings {
    private PointReadings() {}

    static void learnAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        Planner planner = state.contents.planner();
        SensorTable table = state.table;
        long askedMillis = charge.getChargedAtMs();
        state.locationEpochs.correct(slot, askedMillis);
        Observation seen = Readings.ifUsable(
                state, slot, close, answerIn(close, askedMillis, latestKnownMillis(state, slot, askedMillis)));
        if (seen != null && isOvertaken(state, slot, seen)) {
            planner.onRepeat(slot, askedMillis);
        } else if (seen == null || seen.isOutOfService()) {
            planner.onOutcome(slot, Double.NaN, askedMillis);
            miss(table, slot, seen);
        } else if (Pushes.hasPassedCharge(state, slot)) {
            planner.onOutcome(slot, seen.value(), askedMillis);
            take(state, slot, seen, Pushes.Use.SETS_VALUE);
        } else if (seen.source() == Source.MEASURED_ON_REQUEST || PointOrder.isLatest(state, slot, seen)) {
            learn(state, slot, seen);
            boolean verifies = seen.source() == Source.MEASURED_ON_REQUEST && !table.has(slot, SensorTable.MARKED_OUT);
            ShownReadings.store(
                    state, slot, seen.value(), close.getSeq(), seen.dateMillis(), verifies ? charge.getTickMs() : 0);
        } else {
            planner.onRepeat(slot, askedMillis);
            table.setFlag(slot, SensorTable.ANSWERED_OUT, false);
            table.setMisses(slot, 0);
        }
    }

    private static void learn(ShardState state, int slot, Observation seen) {
        state.contents.planner().onOutcome(slot, seen.value(), seen.dateMillis());
        // Otherwise the forecast rests on a push from after the probe was sent.
        if (!state.pushNumbers.isWaiting(slot) || seen.dateMillis() >= PointOrder.historyMillis(state, slot, seen)) {
            Readings.teach(state, slot, seen);
        }
    }

    static boolean learnReport(ShardState state, int slot, Close report, long heardMillis) {
        Observation seen = Readings.ifUsable(state, slot, report, reportIn(state, slot, report, heardMillis));
        if (seen != null && isOvertaken(state, slot, seen)) {
            return false;
        }
        if (seen != null) {
            PointOrder.noteReport(state, slot, report, seen);
        }
        if (seen == null || seen.isOutOfService()) {
            miss(state.table, slot, seen);
            return false;
        }
        long madeMillis = ReportReadings.madeMillis(report, heardMillis);
        long takenMillis = Math.max(seen.dateMillis(), PointOrder.readingMillis(state, slot, seen) + 1);
        Forecaster forecaster = state.contents.forecaster();
        long historyMillis = PointOrder.historyMillis(state, slot, seen);
        // Its gateway is unsure of its age, so a push may have come before it or after.
        boolean unordered = state.pushNumbers.isWaiting(slot)
                && historyMillis >= seen.dateMillis() + SLOWEST_RADIO_MILLIS
                && historyMillis < madeMillis;
        boolean disputed = unordered && forecaster.lastValue(slot) != seen.value();
        if (madeMillis > historyMillis && !unordered) {
            forecaster.observe(slot, seen.value(), takenMillis);
        }
        ShownReadings.store(state, slot, seen.value(), report.getSeq(), takenMillis, 0);
        if (disputed) {
            PointOrder.trustNeither(state, slot);
        }
        return true;
    }

    /** Takes a report whose number a push has passed, if it is surely later than all that is known. */
    static void learnPassedReport(ShardState state, int slot, Close report, long heardMillis) {
        Observation seen = Readings.ifUsable(state, slot, report, reportIn(state, slot, report, heardMillis));
        if (seen != null
                && !PointOrder.isRepeatedReport(state, slot, report)
                && take(state, slot, seen, Pushes.Use.SETS_VALUE)) {
            PointOrder.noteReport(state, slot, report, seen);
        }
    }

    /** Whether a value gives way to a later "out of service", or the other way round. */
    private static boolean isOvertaken(ShardState state, int slot, Observation seen) {
        return seen.isOutOfService()
                ? PointOrder.isBeforeReading(state, slot, seen)
                : PointOrder.yieldsToOutOfService(state, slot, seen);
    }

    /** A contact has brought no value. It may have brought an "out of service". */
    private static void miss(SensorTable table, int slot, @Nullable Observation outOfService) {
        table.setMisses(slot, table.misses(slot) + 1);
        if (outOfService != null) {
            PointOrder.storeOutOfService(table, slot, outOfService);
        }
    }

    /** A stored sample's age counts back from before its probe. So its date may be early, as may the one that it is compared with. */
    private static Observation answerIn(Close close, long askedMillis, long nowMillis) {
        if (close.getEnding() == Ending.ENDING_READING) {
            return Readings.observation(
                    Source.MEASURED_ON_REQUEST, close, TimeInterval.at(askedMillis), askedMillis, nowMillis);
        }
        long dateMillis = askedMillis - close.getAgeMs();
        TimeInterval when = new TimeInterval(dateMillis - SLOWEST_RADIO_MILLIS, dateMillis + SLOWEST_RADIO_MILLIS);
        return Readings.observation(Source.STORED, close, when, dateMillis, nowMillis);
    }

    /** No probe times a report's journey, so its date allows for the slowest radio. */
    private static Observation reportIn(ShardState state, int slot, Close report, long heardMillis) {
        long madeMillis = ReportReadings.madeMillis(report, heardMillis);
        long dateMillis = madeMillis - SLOWEST_RADIO_MILLIS - Integer.toUnsignedLong(report.getDoubtMs());
        // In doubt a sensor is taken out of service, since that never makes it a match.
        long latestMillis = madeMillis + (Readings.isOutOfService(report) ? SLOWEST_RADIO_MILLIS : 0);
        return Readings.observation(
                Source.REPORTED,
                report,
                new TimeInterval(dateMillis, latestMillis),
                dateMillis,
                latestKnownMillis(state, slot, heardMillis));
    }

    /**
     * An answer's entry does not say when it was logged, which may be long after it was asked for. A push that came in between must not
     * be taken for one from a clock that was ahead.
     */
    private static long latestKnownMillis(ShardState state, int slot, long heardMillis) {
        return Math.max(heardMillis, state.uplinks.lastMillis(slot));
    }

    /** Takes a push that is later than the sensor's last, and says whether it was the newest. */
    static boolean takePush(ShardState state, int slot, Push push, double value, long nowMillis) {
        long dateMillis = dateOf(state, slot, push);
        Observation seen = new Observation(Source.PUSHED, value, TimeInterval.at(dateMillis), dateMillis, nowMillis);
        return take(state, slot, seen, Pushes.note(state, slot, push, value));
    }

    /** Its arrival bounds the date of a push whose clock is ahead. Two that arrive together still keep their order. */
    private static long dateOf(ShardState state, int slot, Push push) {
        long knownMillis = PointOrder.knownMillis(state, slot);
        long arrivedMillis = push.getTakenAtMs() - push.getAheadMs();
        return knownMillis <= state.uplinks.lastMillis(slot) ? Math.max(arrivedMillis, knownMillis + 1) : arrivedMillis;
    }

    /** Whether the newest that is known of the sensor has this push's time, and says something else. */
    static boolean contradicts(ShardState state, int slot, Push push, double value) {
        if (state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            return push.hasValue() && state.table.outOfServiceTime(slot).earliestMillis() == push.getTakenAtMs();
        }
        Forecaster forecaster = state.contents.forecaster();
        return forecaster.lastReadMillis(slot) == push.getTakenAtMs() && forecaster.lastValue(slot) != value;
    }

    private static boolean takeOutOfService(ShardState state, int slot, Observation seen) {
        // With no reading, the table holds the date of the last move.
        boolean elsewhere = state.locationEpochs.rulesOut(slot, seen.dateMillis())
                || (state.table.seq(slot) == 0 && seen.dateMillis() <= PointOrder.readingMillis(state, slot, seen));
        if (elsewhere || PointOrder.isBeforeReading(state, slot, seen)) {
            return false;
        }
        PointOrder.storeOutOfService(state.table, slot, seen);
        return state.table.outOfServiceTime(slot).earliestMillis() == seen.dateMillis();
    }

    /** Takes an observation that has no number of its own, and says whether it was the newest. */
    private static boolean take(ShardState state, int slot, Observation seen, Pushes.Use use) {
        if (seen.source() == Source.PUSHED && PointOrder.reportHoldsBack(state, slot, seen)) {
            return false;
        }
        if (seen.isOutOfService()) {
            return takeOutOfService(state, slot, seen);
        }
        if (!PointOrder.isLatest(state, slot, seen) || PointOrder.yieldsToOutOfService(state, slot, seen)) {
            return false;
        }
        Pushes.learn(state, slot, seen, use);
        return true;
    }
}
