package org.harbinger.index.shard.old;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.StoredIntervals;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StoredSensor;

/**
 * Applies the answers and reports in the logs of releases up to 0.2.0, exactly as those did. One replica may replay such an entry
 * while another holds its effect in a snapshot, so nothing here may change. {@link Observations} has the present rules.
 *
 * <p>Those releases kept one number for the time of an "out of service", which they called a word. A word of unknown age had that
 * of its arrival, less ten years. This class goes on reckoning with that number, and stores the interval that it stands for.
 */
public final class ReleasedReadings {
    /** The last rules that this class applies. */
    public static final int LAST_RULES = 5;

    /** 1 January 2025. No release ran before 2026, or gave a date to a word that was over a year old. */
    private static final long EARLIEST_DATED_WORD_MILLIS = 1_735_689_600_000L;

    private static final long OLDEST_USEFUL_MILLIS = 3_600_000;
    /** No probe times a report's journey, so its age counts the slowest that gateway.proto allows. */
    private static final long SLOWEST_RADIO_MILLIS = 10_000;

    /** A gateway gives a greater age to an "out of service" that it cannot date, and which may be of this moment. */
    private static final long OLDEST_DATED_WORD_MILLIS = 365 * 86_400_000L;

    /** Such a word is stored as this much older than its arrival. So no search goes by it, yet its arrival is known. */
    private static final long UNDATED_WORD_MILLIS = 3_653 * 86_400_000L;

    /** A history may be uploaded while a probe is out. One that ends later than this after the probe began is misdated. */
    private static final long LATEST_HISTORY_MILLIS = 60_000;

    /** From these rules on, any sample replaces a reading that has lost its date. */
    private static final int UNDATING_RULES = 2;

    /** From these on, a sample that is older than an uploaded history does not replace that. */
    private static final int HISTORY_RULES = 3;

    /** From these on, forecasts learn by {@link LearningRules#UNGUARDED}. */
    private static final int MOVE_KEEPING_RULES = 3;

    /** From these on, a reading and a word that the sensor is out of service count in the order of their dates. */
    private static final int SERVICE_ORDER_RULES = 4;

    /** From these on, a sensor is unchecked if a sample may be earlier or later than such a word. */
    private static final int UNKNOWN_ORDER_RULES = 5;

    private ReleasedReadings() {}

    /** A stored sensor's registration. Their snapshots keep a word's number, negated, in the place of the reading's tick. */
    static Registration registrationOf(StoredSensor row) {
        if (row.getSentTickMs() >= 0 || !row.getRegistration().hasCarried()) {
            return row.getRegistration();
        }
        Registration.Builder dated = row.getRegistration().toBuilder();
        dated.getCarriedBuilder().setOutOfServiceAt(StoredIntervals.of(intervalOf(-row.getSentTickMs())));
        return dated.build();
    }

    private static TimeInterval intervalOf(long wordMillis) {
        return wordMillis < EARLIEST_DATED_WORD_MILLIS
                ? TimeInterval.noLaterThan(wordMillis + UNDATED_WORD_MILLIS)
                : TimeInterval.at(wordMillis);
    }

    /** A word's number, or {@link Long#MIN_VALUE}. */
    private static long wordMillis(SensorTable table, int slot) {
        TimeInterval said = table.outOfServiceTime(slot);
        return said.isDated() || said.isUnknown() ? said.earliestMillis() : said.latestMillis() - UNDATED_WORD_MILLIS;
    }

    /** {@code wordMillis} is 0 for a word with no date. */
    private static void noteObservation(SensorTable table, int slot, long wordMillis) {
        table.setAnsweredOut(slot, wordMillis <= 0 ? TimeInterval.UNKNOWN : intervalOf(wordMillis));
    }

    static void learnAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        Contents contents = state.contents;
        SensorTable table = state.table;
        boolean fresh = close.getEnding() == Ending.ENDING_READING;
        long askedMillis = charge.getChargedAtMs();
        long takenMillis = askedMillis - (fresh ? 0 : close.getAgeMs());
        double value = fresh || isDated(close) ? valueOf(state, slot, close) : Double.NaN;
        state.locationEpochs.correct(slot, askedMillis);
        boolean news = fresh
                || ((takenMillis > table.takenAtMillis(slot) || isMisdated(state, slot, close, askedMillis))
                        && !state.locationEpochs.rulesOut(slot, takenMillis)
                        && takenMillis > historyMillis(state, slot, close, askedMillis));
        if (Double.isNaN(value) && news && wasTakenByFirstRelease(state, close)) {
            state.forgetReadings(slot);
            table.setMisses(slot, 0);
            return;
        }
        boolean overtaken = Double.isNaN(value)
                ? isOutOfServiceBeforeReading(state, slot, close, askedMillis)
                : !fresh
                        && (mayBeBeforeOutOfService(state, slot, close, takenMillis, askedMillis)
                                || followsWordClosely(table, slot, close, takenMillis, askedMillis));
        if (overtaken) {
            if (!Double.isNaN(value)) {
                doubtWordUnlessLater(table, slot, close, takenMillis + SLOWEST_RADIO_MILLIS, askedMillis);
            }
            contents.planner().onRepeat(slot, askedMillis);
            return;
        }
        if (Double.isNaN(value) || (!news && isReleased(close))) {
            contents.planner().onOutcome(slot, Double.NaN, askedMillis);
            miss(state, slot, close, takenMillis, askedMillis);
            return;
        }
        if (!news) {
            contents.planner().onRepeat(slot, askedMillis);
            table.setFlag(slot, SensorTable.ANSWERED_OUT, false);
            table.setMisses(slot, 0);
            return;
        }
        contents.planner().onOutcome(slot, value, takenMillis);
        HeldArm arm = state.arms.get(slot);
        if (arm != null && arm.wasWatched()) {
            contents.forecaster().observe(slot, value, takenMillis);
        } else {
            contents.forecaster().learn(slot, value, takenMillis, learningRules(close));
        }
        boolean verifies = fresh && !table.has(slot, SensorTable.MARKED_OUT);
        keep(table, slot, value, close.getSeq(), takenMillis, verifies ? charge.getTickMs() : 0);
    }

    /** Says whether it held a reading. That came because it had changed, so the forecasts are not trained on it. */
    static boolean learnReport(ShardState state, int slot, Close report, long heardMillis) {
        SensorTable table = state.table;
        long earliestMillis =
                madeMillis(report, heardMillis) - SLOWEST_RADIO_MILLIS - Integer.toUnsignedLong(report.getDoubtMs());
        double value = isDated(report) ? valueOf(state, slot, report) : Double.NaN;
        if (Double.isNaN(value)) {
            if (!isOutOfServiceBeforeReading(state, slot, report, heardMillis)) {
                miss(state, slot, report, earliestMillis, heardMillis);
            }
            return false;
        }
        long madeMillis = madeMillis(report, heardMillis);
        if (mayBeBeforeOutOfService(state, slot, report, earliestMillis, heardMillis)) {
            doubtWordUnlessLater(table, slot, report, madeMillis, heardMillis);
            return false;
        }
        long afterMillis = isMisdated(state, slot, report, heardMillis) ? 0 : table.takenAtMillis(slot);
        long takenMillis = Math.max(earliestMillis, afterMillis + 1);
        if (madeMillis > historyMillis(state, slot, report, heardMillis)) {
            state.contents.forecaster().observe(slot, value, takenMillis);
        }
        keep(table, slot, value, report.getSeq(), takenMillis, 0);
        return true;
    }

    /** When a report was most likely made. */
    private static long madeMillis(Close report, long heardMillis) {
        return heardMillis - report.getAgeMs();
    }

    /** When a history that was uploaded since the sensor's last reading ends, or {@link Long#MIN_VALUE}. */
    private static long historyMillis(ShardState state, int slot, Close close, long nowMillis) {
        long endMillis = state.contents.forecaster().lastReadMillis(slot);
        boolean counts = close.getRules() >= HISTORY_RULES
                && endMillis > state.table.takenAtMillis(slot)
                && endMillis <= nowMillis + LATEST_HISTORY_MILLIS
                && !state.table.has(slot, SensorTable.OUTDATED);
        return counts ? endMillis : Long.MIN_VALUE;
    }

    /** Whether it is a stored word from before the last reading. Its date may be early by a radio's journey. */
    private static boolean isOutOfServiceBeforeReading(ShardState state, int slot, Close close, long nowMillis) {
        return close.getRules() >= SERVICE_ORDER_RULES
                && close.getEnding() == Ending.ENDING_OUT_OF_SERVICE
                && state.table.seq(slot) != 0
                && !state.table.has(slot, SensorTable.ANSWERED_OUT)
                && !isMisdated(state, slot, close, nowMillis)
                && isDatedWord(close)
                && close.getAgeMs() > nowMillis - state.table.takenAtMillis(slot) + SLOWEST_RADIO_MILLIS;
    }

    /**
     * A repeat of the last reading may seem to follow that by a radio's journey. A word that has lost its date, as in a
     * restore, may be of any time until now.
     */
    private static boolean mayBeBeforeOutOfService(
            ShardState state, int slot, Close close, long takenMillis, long nowMillis) {
        SensorTable table = state.table;
        boolean repeats = takenMillis <= table.takenAtMillis(slot) + SLOWEST_RADIO_MILLIS
                && !isMisdated(state, slot, close, nowMillis);
        boolean dateLost = close.getRules() >= UNKNOWN_ORDER_RULES && wordMillis(table, slot) == Long.MIN_VALUE;
        return close.getRules() >= SERVICE_ORDER_RULES
                && table.has(slot, SensorTable.ANSWERED_OUT)
                && (repeats || dateLost || takenMillis < outOfServiceMillis(table, slot, close, nowMillis));
    }

    /** The word's date may be early by a radio's journey too. */
    private static boolean followsWordClosely(
            SensorTable table, int slot, Close close, long takenMillis, long nowMillis) {
        return close.getRules() >= UNKNOWN_ORDER_RULES
                && table.has(slot, SensorTable.ANSWERED_OUT)
                && takenMillis - SLOWEST_RADIO_MILLIS < outOfServiceMillis(table, slot, close, nowMillis);
    }

    /**
     * A sample that was passed over may yet be later than the word. That then counts as one of unknown age, which rejects
     * nothing, and which a sample from after it undoes.
     */
    private static void doubtWordUnlessLater(
            SensorTable table, int slot, Close close, long latestSampleMillis, long nowMillis) {
        long saidMillis = outOfServiceMillis(table, slot, close, nowMillis);
        if (close.getRules() >= UNKNOWN_ORDER_RULES && saidMillis < latestSampleMillis) {
            noteObservation(table, slot, undated(saidMillis == Long.MIN_VALUE ? nowMillis : saidMillis));
        }
    }

    private static long undated(long arrivedMillis) {
        return Math.max(1, arrivedMillis - UNDATED_WORD_MILLIS);
    }

    /** How late the sensor may have said that it is out of service, or {@link Long#MIN_VALUE} if no such date counts for this entry. */
    private static long outOfServiceMillis(SensorTable table, int slot, Close close, long nowMillis) {
        long saidMillis = wordMillis(table, slot);
        long latestMillis = nowMillis + EvidenceAge.SKEW_MILLIS;
        if (close.getRules() < SERVICE_ORDER_RULES || saidMillis == Long.MIN_VALUE || saidMillis > latestMillis) {
            return Long.MIN_VALUE;
        }
        long arrivedMillis = saidMillis + UNDATED_WORD_MILLIS;
        return arrivedMillis <= latestMillis ? arrivedMillis : saidMillis;
    }

    private static boolean isDatedWord(Close close) {
        return 0 <= close.getAgeMs() && close.getAgeMs() < OLDEST_DATED_WORD_MILLIS;
    }

    private static LearningRules learningRules(Close close) {
        if (isReleased(close)) {
            return LearningRules.RELEASED;
        }
        return close.getRules() < MOVE_KEEPING_RULES ? LearningRules.FORGETFUL : LearningRules.UNGUARDED;
    }

    private static boolean isReleased(Close close) {
        return close.getRules() == 0;
    }

    /**
     * 47b4fe5 took any value in the kind's range, so apps have seen its number, and its snapshot opens with no reading. Every
     * later release logs news of its gateways, which is how their entries are told apart.
     */
    private static boolean wasTakenByFirstRelease(ShardState state, Close close) {
        return isReleased(close)
                && state.gateways.isEmpty()
                && (close.getEnding() == Ending.ENDING_READING || isDated(close))
                && state.contents.kind().accepts(close.getValue());
    }

    /** Whether the sensor's last reading was dated by a clock that has since been set back. */
    private static boolean isMisdated(ShardState state, int slot, Close close, long nowMillis) {
        return (!isReleased(close) && state.table.takenAtMillis(slot) > nowMillis + EvidenceAge.SKEW_MILLIS)
                || (close.getRules() >= UNDATING_RULES && Misdating.isUndated(state, slot));
    }

    private static boolean isDated(Close close) {
        return close.getEnding() == Ending.ENDING_STALE_READING
                && close.hasAgeMs()
                && 0 <= close.getAgeMs()
                && close.getAgeMs() <= OLDEST_USEFUL_MILLIS;
    }

    /** NaN unless the sensor could have measured it. */
    private static double valueOf(ShardState state, int slot, Close close) {
        Kind kind = state.contents.kind();
        double value = Precision.asWritten(close.getValue());
        boolean real = kind.accepts(value, state.table.capacity(slot))
                && (!close.getIsBoolean() || kind.family() == Family.TWO_STATE);
        return real ? value : Double.NaN;
    }

    private static void keep(
            SensorTable table, int slot, double value, long seq, long takenMillis, long sentTickMillis) {
        // A search that sees the reading must not see the word that it replaces.
        table.setFlag(slot, SensorTable.ANSWERED_OUT, false);
        table.setFlag(slot, SensorTable.OUTDATED, false);
        table.setReading(slot, value, seq, takenMillis, sentTickMillis);
        table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
        table.setMisses(slot, 0);
    }

    private static void miss(ShardState state, int slot, Close close, long saidMillis, long nowMillis) {
        state.table.setMisses(slot, state.table.misses(slot) + 1);
        if (close.getEnding() == Ending.ENDING_OUT_OF_SERVICE) {
            // 0 would say that it has no date. An age too great for a long has turned negative.
            long dateMillis = close.getAgeMs() < 0 ? 1 : Math.max(1, saidMillis);
            boolean undated = close.getRules() >= SERVICE_ORDER_RULES && !isDatedWord(close);
            if ((undated ? nowMillis : dateMillis) < outOfServiceMillis(state.table, slot, close, nowMillis)) {
                dateMillis = wordMillis(state.table, slot);
            } else if (undated) {
                dateMillis = undated(nowMillis);
            }
            noteObservation(state.table, slot, isReleased(close) ? 0 : dateMillis);
        }
    }
}
