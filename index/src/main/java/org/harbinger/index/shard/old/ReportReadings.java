package org.harbinger.index.shard.old;

import static java.util.Objects.requireNonNull;
import static org.harbinger.index.shard.Observation.SLOWEST_RADIO_MILLIS;

import org.harbinger.index.shard.Observation;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.Pushes;
import org.harbinger.index.shard.ReadingOrder;
import org.harbinger.index.shard.ReadingOrder.Order;
import org.harbinger.index.shard.Readings;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.ShownReadings;
import org.harbinger.index.shard.wire.Close;

/** As {@link Readings}, for what an armed sensor reported. Only entries from before cluster version 10 hold reports. */
public final class ReportReadings {
    private ReportReadings() {}

    /** Says whether it held a reading. That came because it had changed, so the forecasts are not trained on it. */
    public static boolean learnReport(ShardState state, int slot, Close report, long heardMillis) {
        if (state.saferRules()) {
            return state.replaced.aroundGetting(state, slot, () -> takeReport(state, slot, report, heardMillis));
        }
        return report.getRules() > ReleasedReadings.LAST_RULES
                ? PointReadings.learnReport(state, slot, report, heardMillis)
                : ReleasedReadings.learnReport(state, slot, report, heardMillis);
    }

    /** Takes a report whose number is not the highest. If a push may have passed that, only its time shows whether it is new. */
    static void learnPassedReport(ShardState state, int slot, Close report, long heardMillis) {
        if (!state.saferRules()) {
            PointReadings.learnPassedReport(state, slot, report, heardMillis);
        } else if (Pushes.hasPassedCharge(state, slot) || report.getSeq() <= state.table.lastSeq(slot)) {
            state.replaced.around(state, slot, () -> takePassedReport(state, slot, report, heardMillis));
        }
    }

    private static void takePassedReport(ShardState state, int slot, Close report, long heardMillis) {
        Observation reported = reportIn(state, slot, Source.MIXED, report, heardMillis);
        Observation seen = Readings.ifUsable(state, slot, report, reported);
        if (seen != null) {
            Readings.takeAsPush(state, slot, seen, ReadingOrder.admit(state, slot, seen));
        }
    }

    private static boolean takeReport(ShardState state, int slot, Close report, long heardMillis) {
        Observation reported = reportIn(state, slot, Source.REPORTED, report, heardMillis);
        Observation seen = Readings.ifUsable(state, slot, report, reported);
        if (seen == null) {
            Readings.miss(state.table, slot);
            return false;
        }
        Order order = ReadingOrder.admit(state, slot, seen);
        boolean news = ReadingOrder.isNews(state, slot, seen, order);
        if (seen.isOutOfService() && order != Order.EARLIER) {
            Readings.miss(state.table, slot);
        }
        if (seen.isOutOfService() || !(news || Readings.mayBeShown(state, slot, order))) {
            return false;
        }
        long madeMillis = madeMillis(report, heardMillis);
        // Its number has shown that it follows the last reading.
        long takenMillis = order == Order.LATER
                ? requireNonNull(state.newest.get(slot)).when().earliestMillis()
                : Math.clamp(state.table.takenAtMillis(slot) + 1, seen.dateMillis(), madeMillis);
        if (news) {
            state.contents.forecaster().observe(slot, seen.value(), takenMillis);
        }
        ShownReadings.store(state, slot, seen.value(), report.getSeq(), takenMillis, 0);
        return true;
    }

    /** When a report was most likely made. */
    static long madeMillis(Close report, long heardMillis) {
        return heardMillis - report.getAgeMs();
    }

    /** No probe times a report's journey, so its date allows for the slowest radio. */
    private static Observation reportIn(ShardState state, int slot, Source source, Close report, long heardMillis) {
        long madeMillis = madeMillis(report, heardMillis);
        long dateMillis = madeMillis - SLOWEST_RADIO_MILLIS - Integer.toUnsignedLong(report.getDoubtMs());
        return Readings.observation(
                source,
                report,
                Readings.byAnyClock(state, dateMillis, madeMillis),
                dateMillis,
                Readings.latestKnownMillis(state, slot, heardMillis));
    }
}
