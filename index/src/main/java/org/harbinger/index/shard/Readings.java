package org.harbinger.index.shard;

import static org.harbinger.index.shard.Observations.SLOWEST_RADIO_MILLIS;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;
import org.harbinger.core.arm.HeldArm;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.jspecify.annotations.Nullable;

/**
 * Takes what a gateway brought from a sensor, as an {@link Observation}, into the table, the forecasts and the planner.
 *
 * <p>A value measured before its probe, or with none, is learnt and shown but never verified. One of unknown or great
 * age, or that is a fault code, teaches no more than silence does. A stored sample that is known already, or is older
 * than what is, teaches nothing either, but shows that its sensor answers.
 */
public final class Readings {
    /**
     * Goes into each {@link Close} that holds an answer. An entry with lower rules is applied as its release did, by {@link
     * ReleasedReadings}, since some replicas hold it in their snapshots.
     */
    public static final int RULES = 6;

    private static final long OLDEST_USEFUL_MILLIS = 3_600_000;

    /** A gateway gives a greater age to an "out of service" that it cannot date, and which may be of this moment. */
    private static final long OLDEST_DATED_MILLIS = 365 * 86_400_000L;

    private Readings() {}

    static void learnAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        if (close.getRules() <= ReleasedReadings.LAST_RULES) {
            ReleasedReadings.learnAnswer(state, slot, close, charge);
            return;
        }
        Planner planner = state.contents.planner();
        SensorTable table = state.table;
        long askedMillis = charge.getChargedAtMs();
        state.locationEpochs.correct(slot, askedMillis);
        Observation seen =
                ifUsable(state, slot, close, answerIn(close, askedMillis, latestKnownMillis(state, slot, askedMillis)));
        if (seen != null && isOvertaken(state, slot, seen)) {
            planner.onRepeat(slot, askedMillis);
        } else if (seen == null || seen.isOutOfService()) {
            planner.onOutcome(slot, Double.NaN, askedMillis);
            miss(table, slot, seen);
        } else if (Pushes.hasPassedCharge(state, slot)) {
            planner.onOutcome(slot, seen.value(), askedMillis);
            Pushes.take(state, slot, seen, Pushes.Use.SETS_VALUE);
        } else if (seen.source() == Source.MEASURED_ON_REQUEST || Observations.isLatest(state, slot, seen)) {
            learn(state, slot, seen, charge.getGateway());
            boolean verifies = seen.source() == Source.MEASURED_ON_REQUEST && !table.has(slot, SensorTable.MARKED_OUT);
            Observations.storeReading(
                    state, slot, seen.value(), close.getSeq(), seen.dateMillis(), verifies ? charge.getTickMs() : 0);
        } else {
            planner.onRepeat(slot, askedMillis);
            table.setFlag(slot, SensorTable.ANSWERED_OUT, false);
            table.setMisses(slot, 0);
        }
    }

    private static void learn(ShardState state, int slot, Observation seen, String gateway) {
        double value = seen.value();
        long takenMillis = seen.dateMillis();
        state.contents.planner().onOutcome(slot, value, takenMillis);
        if (state.pushNumbers.isWaiting(slot) && takenMillis < Observations.historyMillis(state, slot, seen)) {
            return; // The forecast rests on a push from after the probe was sent.
        }
        HeldArm arm = state.arms.get(slot);
        if (arm != null && arm.wasWatched()) {
            state.armLosses.note(gateway, state.armedOdds.test(slot, value, takenMillis, false), takenMillis);
            state.contents.forecaster().observe(slot, value, takenMillis);
        } else {
            state.contents.forecaster().learn(slot, value, takenMillis);
        }
    }

    /**
     * Says whether it held a reading. That came because it had changed, so the forecasts are not trained on it. Its number has shown
     * that it follows the last reading, whatever their dates say.
     */
    static boolean learnReport(ShardState state, int slot, Close report, long heardMillis) {
        if (report.getRules() <= ReleasedReadings.LAST_RULES) {
            return ReleasedReadings.learnReport(state, slot, report, heardMillis);
        }
        Observation seen = ifUsable(state, slot, report, reportIn(state, slot, report, heardMillis));
        if (seen != null && isOvertaken(state, slot, seen)) {
            return false;
        }
        if (seen != null) {
            ReportOrder.note(state, slot, report, seen);
        }
        if (seen == null || seen.isOutOfService()) {
            miss(state.table, slot, seen);
            return false;
        }
        long madeMillis = madeMillis(report, heardMillis);
        state.contents.planner().onReport(slot, seen.value(), madeMillis);
        state.armedOdds.test(slot, seen.value(), madeMillis, true);
        long takenMillis = Math.max(seen.dateMillis(), Observations.readingMillis(state, slot, seen) + 1);
        Forecaster forecaster = state.contents.forecaster();
        long historyMillis = Observations.historyMillis(state, slot, seen);
        // Its gateway is unsure of its age, so a push may have come before it or after.
        boolean unordered = state.pushNumbers.isWaiting(slot)
                && historyMillis >= seen.dateMillis() + SLOWEST_RADIO_MILLIS
                && historyMillis < madeMillis;
        boolean disputed = unordered && forecaster.lastValue(slot) != seen.value();
        if (madeMillis > historyMillis && !unordered) {
            forecaster.observe(slot, seen.value(), takenMillis);
        }
        Observations.storeReading(state, slot, seen.value(), report.getSeq(), takenMillis, 0);
        if (disputed) {
            Pushes.trustNeither(state, slot);
        }
        return true;
    }

    /** Takes a report whose number a push has passed, if it is surely later than all that is known. */
    static void learnPassedReport(ShardState state, int slot, Close report, long heardMillis) {
        Observation seen = ifUsable(state, slot, report, reportIn(state, slot, report, heardMillis));
        if (seen != null
                && !ReportOrder.isRepeat(state, slot, report)
                && Pushes.take(state, slot, seen, Pushes.Use.SETS_VALUE)) {
            ReportOrder.note(state, slot, report, seen);
        }
    }

    /** When a report was most likely made. */
    static long madeMillis(Close report, long heardMillis) {
        return heardMillis - report.getAgeMs();
    }

    /** Whether a value gives way to a later "out of service", or the other way round. */
    private static boolean isOvertaken(ShardState state, int slot, Observation seen) {
        return seen.isOutOfService()
                ? Observations.isBeforeReading(state, slot, seen)
                : Observations.yieldsToOutOfService(state, slot, seen);
    }

    /** A contact has brought no value. It may have brought an "out of service". */
    private static void miss(SensorTable table, int slot, @Nullable Observation outOfService) {
        table.setMisses(slot, table.misses(slot) + 1);
        if (outOfService != null) {
            Observations.storeOutOfService(table, slot, outOfService);
        }
    }

    /** A stored sample's age counts back from before its probe. So its date may be early, as may the one that it is compared with. */
    private static Observation answerIn(Close close, long askedMillis, long nowMillis) {
        if (close.getEnding() == Ending.ENDING_READING) {
            return observation(Source.MEASURED_ON_REQUEST, close, TimeInterval.at(askedMillis), askedMillis, nowMillis);
        }
        long dateMillis = askedMillis - close.getAgeMs();
        TimeInterval when = new TimeInterval(dateMillis - SLOWEST_RADIO_MILLIS, dateMillis + SLOWEST_RADIO_MILLIS);
        return observation(Source.STORED, close, when, dateMillis, nowMillis);
    }

    /** No probe times a report's journey, so its date allows for the slowest radio. */
    private static Observation reportIn(ShardState state, int slot, Close report, long heardMillis) {
        long madeMillis = madeMillis(report, heardMillis);
        long dateMillis = madeMillis - SLOWEST_RADIO_MILLIS - Integer.toUnsignedLong(report.getDoubtMs());
        // In doubt a sensor is taken out of service, since that never makes it a match.
        long latestMillis = madeMillis + (isOutOfService(report) ? SLOWEST_RADIO_MILLIS : 0);
        return observation(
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

    private static Observation observation(
            Source source, Close close, TimeInterval when, long dateMillis, long heardMillis) {
        if (!isOutOfService(close)) {
            return new Observation(source, Precision.asWritten(close.getValue()), when, dateMillis, heardMillis);
        }
        // An age too great for a long has turned negative.
        return 0 <= close.getAgeMs() && close.getAgeMs() < OLDEST_DATED_MILLIS
                ? new Observation(source, Double.NaN, when, dateMillis, heardMillis)
                : new Observation(
                        source, Double.NaN, TimeInterval.noLaterThan(heardMillis), Long.MIN_VALUE, heardMillis);
    }

    /** Null if the contact brought nothing, a sample of unknown or great age, or a value that the sensor cannot have measured. */
    private static @Nullable Observation ifUsable(ShardState state, int slot, Close close, Observation seen) {
        Kind kind = state.contents.kind();
        boolean dated = seen.source() == Source.MEASURED_ON_REQUEST
                || (close.getEnding() == Ending.ENDING_STALE_READING
                        && close.hasAgeMs()
                        && 0 <= close.getAgeMs()
                        && close.getAgeMs() <= OLDEST_USEFUL_MILLIS);
        boolean possible = kind.accepts(seen.value(), state.table.capacity(slot))
                && (!close.getIsBoolean() || kind.family() == Family.TWO_STATE);
        return isOutOfService(close) || (dated && possible) ? seen : null;
    }

    private static boolean isOutOfService(Close close) {
        return close.getEnding() == Ending.ENDING_OUT_OF_SERVICE;
    }
}
