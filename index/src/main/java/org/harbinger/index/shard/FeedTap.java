package org.harbinger.index.shard;

import java.util.Objects;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.FeedReading.Source;
import org.harbinger.api.FeedReading.Status;
import org.harbinger.api.Precision;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.feed.FeedLog;
import org.harbinger.index.feed.Said;
import org.harbinger.index.feed.wire.FeedState;
import org.harbinger.index.shard.ReadingOrder.Order;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a change to a sensor adds to the feed of readings. It changes nothing else.
 *
 * <p>Each thing that a sensor says gives one line. A reading gets its line when it gets its number. Whatever will never have a number gets
 * a line without one: a closure, an unusable or disputed value, one that comes late, and a waiting push that something replaces.
 * From cluster version 11, {@link PushMemory} says which pushes are owed a line, so one that no other rule gives a line still gets it.
 *
 * <p>Replicas must agree on all of this, so a change needs a new cluster version. For the group's loop.
 */
final class FeedTap {
    private final ShardState state;

    /** Null in a state that is being rebuilt, which applies the same entries a second time. */
    private @Nullable FeedLog log;

    private int depth;
    private int slot;
    private Status statedStatus = Status.OK;
    private long shownMillis;
    private double shownValue;

    /** The push that was waiting for a number, or NaN. */
    private double waitingValue;

    private long waitingMillis;
    private boolean hasWaitingHadALine;

    /** What the sensor has said in this change, until that has its line. */
    private @Nullable Observation said;

    private Order order = Order.LATER;

    /** See {@link #doubtedBy}. The time is 0 if there is none. */
    private double doubtfulValue;

    private long doubtfulMillis;

    /** The line of this change's push, unless it gets a better one. */
    private @Nullable Owed owed;

    private boolean isNumbered;
    private boolean bringsBack;

    /** The date of the closure that this change's push only repeats, or 0. */
    private long repeatedClosureMillis;

    private record Owed(long takenMillis, double value, boolean isLate) {}

    FeedTap(ShardState state) {
        this.state = state;
    }

    void attach(FeedLog shardsLog) {
        log = shardsLog;
    }

    /** Null unless this state's readings go into a feed. */
    @Nullable
    FeedLog log() {
        return state.uses(ClusterVersion.RELEASE_0_5) ? log : null;
    }

    /** For a sensor that leaves: its next shard must stamp its readings later than this. */
    long clock() {
        FeedLog feed = log();
        return feed == null ? 0 : feed.clock();
    }

    void follow(long stamp) {
        FeedLog feed = log();
        if (feed != null) {
            feed.follow(stamp);
        }
    }

    /** See {@link FeedLog#absorb}. */
    void absorb(FeedState donors) {
        FeedLog feed = log();
        if (feed != null) {
            feed.absorb(donors);
        }
    }

    /** Only {@link SensorChanges} calls this and {@link #end}. */
    void begin(int changedSlot) {
        if (log() == null || depth++ > 0) {
            return;
        }
        slot = changedSlot;
        said = null;
        owed = null;
        isNumbered = false;
        bringsBack = false;
        repeatedClosureMillis = 0;
        hasWaitingHadALine = state.pushNumbers.hasWaitingHadALine(slot);
        doubtfulValue = Double.NaN;
        doubtfulMillis = 0;
        statedStatus = status();
        noteShown();
        waitingValue = Double.NaN;
        if (state.pushNumbers.isWaiting(slot)) {
            waitingValue = state.contents.forecaster().lastValue(slot);
            waitingMillis = state.contents.forecaster().lastReadMillis(slot);
        }
    }

    void admitted(Observation seen, Order place) {
        if (depth > 0 && !seen.source().isHistory()) {
            said = seen;
            order = place;
        }
    }

    /** What the line is to say of a push that has no sure place because of a span of time. {@code value} is NaN if it has none. */
    void doubtedBy(double value, long takenMillis) {
        doubtfulValue = value;
        doubtfulMillis = takenMillis;
    }

    /** The change has taken a push that is no repeat, and so must give it a line. {@code value} is NaN if it has none. */
    void pushed(long takenMillis, double value, boolean isLate) {
        owed = isNumbered ? null : new Owed(takenMillis, value, isLate);
    }

    /** The change has taken a push that has had its line. Unless that is the newest anew, as a correction is, only a new status is news. */
    void pushedAgain() {
        if (said == null || order != Order.LATER) {
            disregardPush();
        }
    }

    /** What the change's push says is to have no line. A new status still has one. */
    void disregardPush() {
        said = null;
        doubtedBy(Double.NaN, 0);
    }

    /** The change's push only repeats the sensor's newest word, a closure of that date. If it brings that back, the line is no news. */
    void repeatsClosure(long dateMillis) {
        repeatedClosureMillis = dateMillis;
    }

    /** A repeat is about to bring back a reading that had been dropped. */
    void bringsBack() {
        bringsBack = true;
    }

    /** The sensor's reading has just been given a number. */
    void numbered() {
        if (depth == 0) {
            return;
        }
        SensorTable table = state.table;
        double value = table.value(slot);
        long takenMillis = table.takenAtMillis(slot);
        boolean repeats = bringsBack || bringsStoredSampleBack();
        if (said == null && takenMillis == waitingMillis) {
            repeats |= hasWaitingHadALine;
            waitingValue = Double.NaN;
        }
        settleWaiting();
        boolean late = repeats || (said == null ? status() == Status.OUT_OF_SERVICE : order == Order.EARLIER);
        boolean corrects = takenMillis == shownMillis && value != shownValue;
        add(table.seq(slot), takenMillis, value, said == null ? Source.PUSH : sourceOf(said), late, corrects);
        said = null;
        isNumbered = true;
        noteShown();
    }

    /** The order still has the sample as a stored one, and the reading that it gave has been dropped, as by a removal. */
    private boolean bringsStoredSampleBack() {
        NewestObservation newest = state.newest.get(slot);
        return state.uses(ClusterVersion.RELEASE_0_6)
                && said != null
                && order == Order.ALIKE
                && shownMillis == Long.MIN_VALUE
                && newest != null
                && newest.source() == Observation.Source.STORED;
    }

    /** For a push or an answer, which came at that time. {@code source} is null if the sensor had no part in the change. */
    void end(@Nullable Source source, long heardMillis) {
        if (depth == 0 || --depth > 0) {
            return;
        }
        boolean waitedBefore = stillWaits();
        settleWaiting();
        if (source == null) {
            return;
        }
        Observation seen = said;
        if (seen != null && state.pushNumbers.isWaiting(slot) && !waitedBefore && isNewestValue(seen)) {
            return; // It is the one that waits now.
        }
        if (seen != null && isWorthALine(seen)) {
            add(
                    0,
                    doubtfulMillis != 0 ? doubtfulMillis : dateOf(seen),
                    valueOf(seen),
                    sourceOf(seen),
                    order == Order.EARLIER,
                    false);
        } else if (owed != null) {
            add(0, owed.takenMillis, owed.value, source, owed.isLate && status() == statedStatus, false);
        } else if (status() != statedStatus && repeatedClosureMillis != 0) {
            add(0, repeatedClosureMillis, Double.NaN, source, true, false);
        } else if (status() != statedStatus) {
            add(0, doubtfulMillis != 0 ? doubtfulMillis : heardMillis, doubtfulValue, source, false, false);
        }
    }

    private boolean isNewestValue(Observation seen) {
        return (order == Order.LATER || order == Order.ALIKE) && !Double.isNaN(valueOf(seen));
    }

    /** A device gives its stored sample to every read, and a push from before a move is refused. */
    private boolean isWorthALine(Observation seen) {
        if (seen.source() == Observation.Source.STORED) {
            return order == Order.LATER || status() != statedStatus;
        }
        return order != Order.EARLIER
                || (!Double.isNaN(valueOf(seen))
                        && !ReadingOrder.precedesMove(state, slot, seen.dateMillis(), seen.heardMillis()));
    }

    private boolean stillWaits() {
        Forecaster forecaster = state.contents.forecaster();
        return state.pushNumbers.isWaiting(slot)
                && forecaster.lastValue(slot) == waitingValue
                && forecaster.lastReadMillis(slot) == waitingMillis;
    }

    /** A waiting push that has been replaced will never be numbered. What replaced it has yet to have its line. */
    private void settleWaiting() {
        if (!Double.isNaN(waitingValue) && !stillWaits()) {
            if (!hasWaitingHadALine) {
                write(new Said(
                        0, waitingMillis, Precision.asWritten(waitingValue), Source.PUSH, statedStatus, false, false));
            }
            waitingValue = Double.NaN;
        }
    }

    private void add(long seq, long takenMillis, double value, Source source, boolean late, boolean corrects) {
        statedStatus = status();
        write(new Said(seq, takenMillis, value, source, statedStatus, late, corrects));
    }

    private void write(Said line) {
        Objects.requireNonNull(log).add(state.table.idUtf8(slot), line);
    }

    private void noteShown() {
        shownMillis = state.table.seq(slot) == 0 ? Long.MIN_VALUE : state.table.takenAtMillis(slot);
        shownValue = state.table.value(slot);
    }

    private Status status() {
        NewestObservation newest = state.newest.get(slot);
        if (newest != null && newest.disputed()) {
            return Status.IN_DOUBT;
        }
        return state.table.has(slot, SensorTable.ANSWERED_OUT) ? Status.OUT_OF_SERVICE : Status.OK;
    }

    private static double valueOf(Observation seen) {
        return seen.value() == UnusableReadings.NO_VALUE ? Double.NaN : seen.value();
    }

    /** An unusable push has its place just before its own time, and a closure may have no date. */
    private static long dateOf(Observation seen) {
        if (seen.dateMillis() == Long.MIN_VALUE) {
            return seen.heardMillis();
        }
        boolean unusablePush = seen.source() == Observation.Source.PUSHED && seen.value() == UnusableReadings.NO_VALUE;
        return seen.dateMillis() + (unusablePush ? 1 : 0);
    }

    private static Source sourceOf(Observation seen) {
        return switch (seen.source()) {
            case MEASURED_ON_REQUEST -> Source.READ;
            case STORED -> Source.STORED;
            case MIXED, REPORTED, PUSHED, HISTORY, ONLY_HISTORY -> Source.PUSH;
        };
    }
}
