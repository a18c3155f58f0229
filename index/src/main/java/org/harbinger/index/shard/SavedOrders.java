package org.harbinger.index.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import org.harbinger.api.Refusal;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.core.table.UplinkSchedules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Interval;
import org.harbinger.index.shard.wire.LatestPush;
import org.harbinger.index.shard.wire.Pushed;
import org.harbinger.index.shard.wire.SavedOrder;

/** Takes a sensor's place in the {@link ReadingOrder}, and whether a push is waiting, through a backup. */
public final class SavedOrders {
    public static final SavedOrder NONE = SavedOrder.getDefaultInstance();

    /** Far beyond any date, and safe to add to. */
    private static final long LATEST_MILLIS = 1L << 52;

    private SavedOrders() {}

    /** It is {@link #NONE} before cluster version 9, so the last release can restore a backup from then. */
    public static SavedOrder of(Carried carried) {
        if (!carried.hasNewest()) {
            return Restatements.isStated(carried.getPushed().getAsOfMs()) ? onlyAsOf(carried.getPushed()) : NONE;
        }
        SavedOrder.Builder saved =
                SavedOrder.newBuilder().setNewest(carried.getNewest()).setMissedSinceOut(carried.getMissedSinceOut());
        if (carried.hasOutOfServiceAt()) {
            saved.setOutOfServiceAt(carried.getOutOfServiceAt());
        }
        if (carried.hasPushed()) {
            saved.setPushed(carried.getPushed().toBuilder().clearNumbers().clearReport());
        }
        return saved.build();
    }

    /** Release 0.4.0 refuses an order with no time at all, and ignores that of an "out of service" for a sensor that is in service. */
    private static SavedOrder onlyAsOf(Pushed pushed) {
        return SavedOrder.newBuilder()
                .setOutOfServiceAt(Interval.getDefaultInstance())
                .setPushed(Pushed.newBuilder().setAsOfMs(-Math.abs(pushed.getAsOfMs())))
                .build();
    }

    /** For a model whose sensor has said something itself, no later than the model's end. */
    public static SavedOrder endingIn(Habits.LastValue end) {
        NewestObservation newest = new NewestObservation(
                Observation.Source.HISTORY, TimeInterval.at(end.atMillis()), (float) end.value(), false);
        return SavedOrder.newBuilder().setNewest(newest.stored()).build();
    }

    /** An order that says only that an "out of service" was no later than a time, by a clock that may be a little behind. */
    public static byte[] outOfServiceBy(long millis) {
        return SavedOrder.newBuilder()
                .setOutOfServiceAt(Interval.newBuilder().setLatestMs(millis + EvidenceAge.SKEW_MILLIS))
                .build()
                .toByteArray();
    }

    /** Throws a {@link Refusal} if the bytes are damaged. A shard takes what a sensor carries on trust. */
    public static SavedOrder parse(byte[] bytes) {
        SavedOrder saved;
        try {
            saved = SavedOrder.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damaged) {
            throw Refusal.invalid("order", "is damaged");
        }
        Pushed pushed = saved.getPushed();
        Refusal.require(
                (saved.hasNewest() || saved.hasOutOfServiceAt())
                        && Integer.compareUnsigned(saved.getNewest().getSource(), Observation.Source.values().length)
                                < 0
                        && isSound(saved.getNewest().getWhen())
                        && isSound(saved.getOutOfServiceAt())
                        && isDate(pushed.getLastMs())
                        && isDate(pushed.getAsOfMs())
                        && pushed.getLatestList().stream().allMatch(SavedOrders::isSound)
                        && UplinkSchedules.isPossible(pushed.getPeriodMs(), pushed.getTrust()),
                "order",
                "is damaged");
        return saved;
    }

    /** Replaces the order that a tombstone left, since the readings are the backup's too. */
    public static void restore(SavedOrder saved, Carried.Builder carried) {
        carried.clearNewest().setMissedSinceOut(saved.getMissedSinceOut() && carried.getAnsweredOut());
        if (saved.hasNewest()) {
            carried.setNewest(saved.getNewest());
        }
        boolean saysMore = saved.hasNewest()
                || saved.getOutOfServiceAt().getLatestMs()
                        < carried.getOutOfServiceAt().getLatestMs();
        if (saved.hasOutOfServiceAt() && carried.getAnsweredOut() && saysMore) {
            carried.setOutOfServiceAt(saved.getOutOfServiceAt());
        }
        if (saved.hasPushed() || carried.hasPushed()) {
            carried.setPushed(saved.getPushed().toBuilder()
                    .clearReport()
                    .setNumbers(carried.getPushed().getNumbers()));
        }
    }

    private static boolean isSound(Interval interval) {
        return !interval.hasEarliestMs()
                || (isDate(interval.getEarliestMs()) && interval.getEarliestMs() <= interval.getLatestMs());
    }

    private static boolean isSound(LatestPush push) {
        return isDate(push.getTakenAtMs()) && push.getSpanMs() >= 0 && isDate(push.getSpanMs());
    }

    private static boolean isDate(long millis) {
        return -LATEST_MILLIS < millis && millis < LATEST_MILLIS;
    }
}
