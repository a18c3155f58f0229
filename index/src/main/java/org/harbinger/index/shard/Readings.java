package org.harbinger.index.shard;

import static java.util.Objects.requireNonNull;
import static org.harbinger.index.shard.Observation.SLOWEST_RADIO_MILLIS;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Family;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.ReadingOrder.Order;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.ClockError;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.jspecify.annotations.Nullable;

/**
 * Takes what a gateway brought from a sensor, as an {@link Observation}, into the table, the forecasts and the planner.
 * {@link ReadingOrder} says whether it is the newest.
 *
 * <p>A value measured before its probe, or with none, is learnt and shown but never verified. One of unknown or great
 * age teaches no more than silence does, and a fault code goes to {@link UnusableReadings}. A stored sample that is known already, or is older
 * than what is, teaches nothing either, but shows that its sensor answers.
 */
public final class Readings {
    /**
     * Goes into each {@link Close} that holds an answer. Before cluster version 9, it says which release's rules apply: {@code
     * old.PointReadings} has these, and {@code old.ReleasedReadings} the lower ones.
     */
    public static final int RULES = 6;

    private static final long OLDEST_USEFUL_MILLIS = 3_600_000;

    /** A gateway gives a greater age to an "out of service" that it cannot date, and which may be of this moment. */
    private static final long OLDEST_DATED_MILLIS = 365 * 86_400_000L;

    /** The gateways' lead is measured on other journeys than a read's, and is the least that those allow. */
    private static final long JITTER_MILLIS = 50;

    private Readings() {}

    static void learnAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        if (state.saferRules()) {
            var _ = SensorChanges.hear(state, slot, FeedReading.Source.READ, charge.getChargedAtMs(), () -> {
                takeAnswer(state, slot, close, charge);
                return true;
            });
        } else {
            OldRules.learnAnswer(state, slot, close, charge);
        }
    }

    private static void takeAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        Planner planner = state.contents.planner();
        SensorTable table = state.table;
        long askedMillis = charge.getChargedAtMs();
        Observation answer = answerIn(state, slot, close, askedMillis);
        state.locationEpochs.correct(slot, answer.heardMillis());
        Observation seen = ifUsable(state, slot, close, answer);
        noteSilenceSinceOut(table, slot, seen == null);
        if (seen == null) {
            takeIfImpossible(
                    state, slot, close, answer, answer.source() == Source.MEASURED_ON_REQUEST && !charge.getRaced());
            planner.onOutcome(slot, Double.NaN, askedMillis);
            miss(table, slot);
            return;
        }
        boolean measured = seen.source() == Source.MEASURED_ON_REQUEST;
        Order order = ReadingOrder.admit(state, slot, seen, measured && !charge.getRaced());
        boolean news = ReadingOrder.isNews(state, slot, seen, order);
        if (seen.isOutOfService() && order != Order.EARLIER) {
            planner.onOutcome(slot, Double.NaN, askedMillis);
            miss(table, slot);
        } else if (seen.isOutOfService() || !(news || (measured && mayBeShown(state, slot, order)))) {
            planner.onRepeat(slot, askedMillis);
            if (!table.has(slot, SensorTable.ANSWERED_OUT)) {
                table.setMisses(slot, 0);
            }
        } else if (Pushes.hasPassedCharge(state, slot)) {
            planner.onOutcome(slot, seen.value(), askedMillis);
            takeAsPush(state, slot, seen, order);
        } else {
            planner.onOutcome(slot, seen.value(), seen.dateMillis());
            if (news) {
                teach(state, slot, seen);
            }
            boolean verifies = measured
                    && requireNonNull(state.newest.get(slot)).says(seen.value())
                    && !table.has(slot, SensorTable.MARKED_OUT);
            ShownReadings.store(
                    state, slot, seen.value(), close.getSeq(), seen.dateMillis(), verifies ? charge.getTickMs() : 0);
        }
    }

    /** After two unanswered reads in a row, an "out of service" loses its date, and so rejects the sensor no longer. */
    private static void noteSilenceSinceOut(SensorTable table, int slot, boolean unanswered) {
        if (!table.has(slot, SensorTable.ANSWERED_OUT)) {
            return;
        }
        TimeInterval said = table.outOfServiceTime(slot);
        if (unanswered && said.isDated() && table.has(slot, SensorTable.MISSED_SINCE_OUT)) {
            table.setOutOfServiceTime(slot, TimeInterval.noLaterThan(said.latestMillis()));
        }
        table.setFlag(slot, SensorTable.MISSED_SINCE_OUT, unanswered);
    }

    /** Gives the forecasts a value that a probe brought. */
    public static void teach(ShardState state, int slot, Observation seen) {
        double value = seen.value();
        long takenMillis = seen.dateMillis();
        if (Heartbeats.read(state, slot, seen) || OldRules.hasChosenSample(state, slot, takenMillis)) {
            state.contents.forecaster().observe(slot, value, takenMillis);
        } else {
            state.contents.forecaster().learn(slot, value, takenMillis, seen.heardMillis());
        }
    }

    /** For an answer that can no longer be shown under its own number. */
    public static void takeAsPush(ShardState state, int slot, Observation seen, Order order) {
        if (!seen.isOutOfService() && ReadingOrder.isNews(state, slot, seen, order)) {
            Pushes.learn(state, slot, seen, Pushes.Use.SETS_VALUE);
        }
    }

    /**
     * Whether a value that follows the shown reading may take its place, though it is no news. That keeps its arm alive while the
     * forecast rests on a later push or history.
     */
    public static boolean mayBeShown(ShardState state, int slot, Order order) {
        return order == Order.ALIKE
                || (order == Order.EARLIER
                        && !state.table.has(slot, SensorTable.ANSWERED_OUT | SensorTable.OUTDATED)
                        && state.contents.forecaster().lastReadMillis(slot) > state.table.takenAtMillis(slot));
    }

    /** A contact has brought no value. */
    public static void miss(SensorTable table, int slot) {
        table.setMisses(slot, table.misses(slot) + 1);
    }

    /** The probe reached the sensor between its charge and its answer. A stored sample's age counts back from then. */
    private static Observation answerIn(ShardState state, int slot, Close close, long askedMillis) {
        long heardMillis = Math.max(askedMillis, close.getHeardAtMs());
        boolean measured =
                close.getEnding() == Ending.ENDING_READING || (isOutOfService(close) && close.getAgeMs() == 0);
        long dateMillis = measured ? askedMillis : askedMillis - close.getAgeMs();
        // A gateway that is unsure of an age gives a greater one.
        long leastAgeMillis = measured ? 0 : Math.max(0, close.getAgeMs() - SLOWEST_RADIO_MILLIS);
        return observation(
                measured ? Source.MEASURED_ON_REQUEST : Source.STORED,
                close,
                byAnyClock(state, dateMillis, heardMillis - leastAgeMillis),
                dateMillis,
                latestKnownMillis(state, slot, heardMillis));
    }

    /**
     * The leader, the other servers or the gateways may have the time that pushes are dated by, so the interval covers all. A greater
     * difference than a push's time may be off is left to {@link ReadingOrder}.
     */
    public static TimeInterval byAnyClock(ShardState state, long earliestMillis, long latestMillis) {
        ClockError error = state.time.getClockError();
        long leadMillis =
                Math.abs(error.getGatewaysAheadMs()) <= EvidenceAge.SKEW_MILLIS ? error.getGatewaysAheadMs() : 0;
        long slackMillis = Long.signum(leadMillis) * JITTER_MILLIS;
        return new TimeInterval(
                earliestMillis - Math.max(error.getAheadMs(), -leadMillis - slackMillis),
                latestMillis + Math.max(error.getBehindMs(), leadMillis + slackMillis));
    }

    /** A contact may be logged long after it was heard. What came in between must not be taken for a date in the future. */
    public static long latestKnownMillis(ShardState state, int slot, long heardMillis) {
        return Math.max(Math.max(heardMillis, state.time.getWallMs()), state.uplinks.lastMillis(slot));
    }

    public static Observation observation(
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
    public static @Nullable Observation ifUsable(ShardState state, int slot, Close close, Observation seen) {
        Kind kind = state.contents.kind();
        boolean possible = kind.accepts(seen.value(), state.table.capacity(slot))
                && (!close.getIsBoolean() || kind.family() == Family.TWO_STATE);
        return isOutOfService(close) || (isDated(close, seen) && possible) ? seen : null;
    }

    private static boolean isDated(Close close, Observation seen) {
        return seen.source() == Source.MEASURED_ON_REQUEST
                || (close.getEnding() == Ending.ENDING_STALE_READING
                        && close.hasAgeMs()
                        && 0 <= close.getAgeMs()
                        && close.getAgeMs() <= OLDEST_USEFUL_MILLIS);
    }

    /** For a contact that brought nothing usable. If it has a date, then it was the value that could not be used. */
    private static void takeIfImpossible(
            ShardState state, int slot, Close close, Observation seen, boolean askedSince) {
        if (isDated(close, seen) && state.uses(ClusterVersion.RELEASE_0_5)) {
            UnusableReadings.take(state, slot, seen, askedSince);
        }
    }

    public static boolean isOutOfService(Close close) {
        return close.getEnding() == Ending.ENDING_OUT_OF_SERVICE;
    }
}
