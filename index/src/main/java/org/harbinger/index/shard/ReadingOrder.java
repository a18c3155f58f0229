package org.harbinger.index.shard;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Precision;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.ClockError;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that puts a sensor's reads, stored samples, reports, pushes, histories and "out of service" in order.
 *
 * <p>Each {@link Observation} was made in some interval of time, and is compared with the sensor's {@link NewestObservation}. If both came by a
 * channel that keeps its own order, that decides. Otherwise what is surely later replaces, and what is surely earlier is dropped. If
 * the intervals overlap and the values differ, the sensor is unchecked until something is surely later than both.
 *
 * <p>The newest is kept apart from the reading and the model, so whatever forgets those leaves the order as it is.
 *
 * <p>Replicas must agree on all of this, so a change needs a new cluster version. See journal/reading-order.md.
 */
public final class ReadingOrder {
    /** How far a server's clock may be off before the others outvote it. */
    static final long MOST_CLOCK_ERROR_MILLIS = 2_000;

    /** Values that differ by more are two samples, even if one rounds to the other. Some quantities are measured in hundredths. */
    private static final double MOST_ROUNDED_SHARE = 0.05;

    /** How an observation compares with all that its sensor had said. */
    public enum Order {
        LATER,
        /** Either may be the later, and they say the same. */
        ALIKE,
        /** Either may be the later, and they differ. */
        DISPUTED,
        /** Something later is known, or it may be from the sensor's former place. */
        EARLIER
    }

    private ReadingOrder() {}

    /** Gives an observation its place, and stores a dispute or an "out of service". The caller stores a value. */
    public static Order admit(ShardState state, int slot, Observation seen) {
        return admit(state, slot, seen, false);
    }

    /** @param askedSince whether it was measured for a probe that was sent after all that is known, whatever the clocks say */
    static Order admit(ShardState state, int slot, Observation seen, boolean askedSince) {
        Order order = place(state, slot, seen, askedSince);
        state.feed.admitted(seen, order);
        return order;
    }

    private static Order place(ShardState state, int slot, Observation seen, boolean askedSince) {
        NewestObservation known = correctsHistory(state, slot, seen) ? null : known(state, slot, seen.heardMillis());
        if (known != null && !askedSince && followsOnlyByServers(state, seen, known)) {
            // The read stays the newest, so that the pushes after this one are compared with it too.
            boolean agrees = known.says(seen.value());
            if (!agrees) {
                noteRace(state, slot, seen);
                dispute(state, slot, known);
            }
            return agrees ? Order.EARLIER : Order.DISPUTED;
        }
        Order order = known == null || askedSince ? Order.LATER : compare(state, slot, seen, known);
        float value = (float) seen.value();
        if (known != null && order == Order.DISPUTED && isRoundedCopy(seen, known)) {
            // The push's figure is kept, since its repeats are compared with it.
            value = seen.source() == Source.PUSHED ? value : known.value();
            known = new NewestObservation(known.source(), known.when(), value, false);
            order = Order.ALIKE;
        }
        NewestObservation next =
                new NewestObservation(sourceOf(seen, state.newest.get(slot)), seen.when(), value, false);
        if (known != null) {
            next = order == Order.LATER ? next.saidIn(after(known.when(), seen.when())) : known.or(next);
        }
        if (order == Order.EARLIER || (order == Order.LATER && mayPrecedeMove(state, slot, next, seen))) {
            return Order.EARLIER;
        }
        state.newest.set(slot, next);
        noteRace(state, slot, seen);
        if (seen.isOutOfService() || next.disputed()) {
            withholdForecast(state, slot, seen, next);
            withholdIfDisputed(state, slot);
        }
        if (state.table.sentTickMillis(slot) != 0 && !askedSince && !next.says(state.table.value(slot))) {
            state.unvouch(slot);
        }
        return order;
    }

    private static void noteRace(ShardState state, int slot, Observation seen) {
        boolean unasked = seen.source() == Source.PUSHED || seen.source() == Source.HISTORY;
        if (unasked && state.table.has(slot, SensorTable.CHARGED)) {
            state.openCharges.computeIfPresent(
                    state.table.id(slot),
                    (_, open) -> open.toBuilder().setRaced(true).build());
        }
    }

    /** Leaves the sensor unchecked, with no probability, until it says something that is surely later than {@code known}. */
    static void dispute(ShardState state, int slot, NewestObservation known) {
        state.newest.set(slot, new NewestObservation(known.source(), known.when(), known.value(), true));
        if (state.table.sentTickMillis(slot) != 0) {
            state.unvouch(slot);
        }
        if (state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            state.table.setAnsweredOut(
                    slot, TimeInterval.noLaterThan(known.when().latestMillis()));
        }
        state.table.setFlag(slot, SensorTable.OUTDATED, true);
    }

    /** Takes the probability from a sensor whose newest is disputed. Before cluster version 10, a disputed closure kept its 0. */
    static void withholdIfDisputed(ShardState state, int slot) {
        NewestObservation known = state.newest.get(slot);
        if (known != null && known.disputed() && state.uses(ClusterVersion.RELEASE_0_5)) {
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
        }
    }

    private static Source sourceOf(Observation seen, @Nullable NewestObservation before) {
        boolean saidNothing = before == null || before.source() == Source.ONLY_HISTORY;
        return seen.source() == Source.HISTORY && saidNothing ? Source.ONLY_HISTORY : seen.source();
    }

    private static Order compare(ShardState state, int slot, Observation seen, NewestObservation known) {
        if (followsInItsChannel(seen, known) && !mayBeTheSameSample(state, seen, known)) {
            return Order.LATER;
        }
        if (precedes(known.when(), seen.when())) {
            boolean doubted = !known.says(seen.value())
                    && (mayPrecedeLastPush(state, slot, seen, known) || mayPrecedeByGateways(state, seen, known));
            return doubted ? Order.DISPUTED : Order.LATER;
        }
        if (precedes(seen.when(), known.when())) {
            return !known.says(seen.value()) && skewMayHideLaterPush(state, seen, known)
                    ? Order.DISPUTED
                    : Order.EARLIER;
        }
        return known.says(seen.value()) ? Order.ALIKE : Order.DISPUTED;
    }

    /** A stored sample is dated by its age, so its date varies with the delay of each read that brings it. */
    private static boolean mayBeTheSameSample(ShardState state, Observation seen, NewestObservation known) {
        return state.uses(ClusterVersion.RELEASE_0_6)
                && seen.source() == Source.STORED
                && known.says(seen.value())
                && !precedes(known.when(), seen.when());
    }

    /** A device may store the sample that it pushes with more or fewer decimals. One is the least, so counts never pass for copies. */
    private static boolean isRoundedCopy(Observation seen, NewestObservation known) {
        boolean mayBeOneSample = seen.source() == Source.PUSHED
                ? known.source() == Source.STORED
                : seen.source() == Source.STORED && (known.source() == Source.PUSHED || known.source() == Source.MIXED);
        return mayBeOneSample
                && !known.disputed()
                && Math.abs(known.value() - seen.value()) <= MOST_ROUNDED_SHARE * Math.abs(seen.value())
                && Precision.mayDifferByRounding(known.value(), (float) seen.value());
    }

    /** An answer is dated by its leader, whose clock may be ahead. So a push that seems just earlier may have followed it. */
    private static boolean skewMayHideLaterPush(ShardState state, Observation seen, NewestObservation known) {
        boolean answered = known.source() == Source.MEASURED_ON_REQUEST || known.source() == Source.STORED;
        long aheadMillis = mayBeAheadMillis(state) + (answered ? MOST_CLOCK_ERROR_MILLIS : 0);
        return seen.source() == Source.PUSHED
                && !known.source().isHistory()
                && seen.when().latestMillis() > known.when().earliestMillis() - aheadMillis;
    }

    /** The same, where the push came first and the answer or report seems to follow it. */
    private static boolean mayPrecedeLastPush(ShardState state, int slot, Observation seen, NewestObservation known) {
        boolean today = state.uses(ClusterVersion.RELEASE_0_5);
        long aheadMillis = today || seen.source() == Source.MEASURED_ON_REQUEST
                ? mayBeAheadMillis(state)
                : state.time.getClockError().getGuessedAheadMs();
        // A push that only disputed a read has left no time in the newest.
        boolean disputedByPush = today && known.disputed();
        return (aheadMillis > 0 || disputedByPush)
                && seen.source().hasNumber()
                && (disputedByPush || known.source() == Source.PUSHED || known.source() == Source.MIXED)
                && seen.when().isDated()
                && state.uplinks.lastMillis(slot) > seen.when().earliestMillis() - aheadMillis;
    }

    /** How far the leader's time may be ahead of the true one, beyond what the intervals that it gives allow for. */
    private static long mayBeAheadMillis(ShardState state) {
        ClockError error = state.time.getClockError();
        long byGatewaysMillis = -error.getGatewaysAheadMs();
        return Math.max(error.getGuessedAheadMs(), byGatewaysMillis > EvidenceAge.SKEW_MILLIS ? byGatewaysMillis : 0);
    }

    /** Whether a push follows a read or report by the servers' time, but not by that of most gateways, which is far ahead. */
    private static boolean followsOnlyByServers(ShardState state, Observation seen, NewestObservation known) {
        long leadMillis = state.time.getClockError().getGatewaysAheadMs();
        return leadMillis > EvidenceAge.SKEW_MILLIS
                && state.uses(ClusterVersion.RELEASE_0_5)
                && seen.source() == Source.PUSHED
                && (known.source().hasNumber() || known.source() == Source.MIXED)
                && known.when().isDated()
                && precedes(known.when(), seen.when())
                && seen.when().earliestMillis() < known.when().latestMillis() + leadMillis;
    }

    /**
     * Before cluster version 10. Whether a push is earlier than a read or report by the gateways' time, which is far ahead of the cluster's. That counts only once
     * the read's time by their clocks is near, or each push by the cluster's own time would be disputed meanwhile. For the same reason, only one push disputes each read.
     */
    private static boolean mayPrecedeByGateways(ShardState state, Observation seen, NewestObservation known) {
        long leadMillis = state.time.getClockError().getGatewaysAheadMs();
        long latestMillis = known.when().latestMillis() + leadMillis;
        return leadMillis > EvidenceAge.SKEW_MILLIS
                && seen.source() == Source.PUSHED
                && known.source().hasNumber()
                && known.when().isDated()
                && latestMillis <= seen.heardMillis() + EvidenceAge.SKEW_MILLIS
                && seen.when().earliestMillis() < latestMillis;
    }

    /** A journey takes some time, so intervals that only touch are in order. Two exact times that are equal are not. */
    private static boolean precedes(TimeInterval one, TimeInterval other) {
        return one.mayPrecede(other) && !other.mayPrecede(one);
    }

    /**
     * Callers have dropped a push whose own time, or a report whose number, is not the highest. An "out of service" keeps no number,
     * and a device that returns to service may give its old sample again, so only times show what follows one of those.
     */
    private static boolean followsInItsChannel(Observation seen, NewestObservation known) {
        return switch (seen.source()) {
            case PUSHED -> known.source() == Source.PUSHED;
            case REPORTED ->
                known.source().hasNumber()
                        && known.isValue()
                        && seen.when().latestMillis() + EvidenceAge.SKEW_MILLIS
                                >= known.when().earliestMillis();
            case STORED ->
                known.source() == Source.STORED
                        && known.isValue()
                        && seen.when().earliestMillis() > known.when().earliestMillis();
            case MEASURED_ON_REQUEST, HISTORY, ONLY_HISTORY, MIXED -> false;
        };
    }

    /** What is left of {@code own}, given that it followed {@code earlier}. */
    private static TimeInterval after(TimeInterval earlier, TimeInterval own) {
        if (!earlier.isDated() || own.earliestMillis() > earlier.earliestMillis()) {
            return own;
        }
        long earliestMillis = earlier.earliestMillis() + 1;
        return new TimeInterval(earliestMillis, Math.max(earliestMillis, own.latestMillis()));
    }

    /** A move marks the probe that is out, so an answer that was measured on request needs no date for this. */
    private static boolean mayPrecedeMove(ShardState state, int slot, NewestObservation next, Observation seen) {
        if (seen.source() == Source.MEASURED_ON_REQUEST || !next.when().isDated()) {
            return false;
        }
        return precedesMove(state, slot, next.when().earliestMillis(), seen.heardMillis());
    }

    static boolean precedesMove(ShardState state, int slot, long dateMillis, long nowMillis) {
        // With no reading, the table holds the date of the last move.
        long movedMillis = state.table.seq(slot) == 0 ? state.table.takenAtMillis(slot) : 0;
        return state.locationEpochs.rulesOut(slot, dateMillis)
                || (movedMillis != 0
                        && dateMillis <= movedMillis
                        && movedMillis <= nowMillis + EvidenceAge.SKEW_MILLIS);
    }

    /** An "out of service" rejects a sensor only if it has a date, and is surely the last thing that it said. */
    private static void withholdForecast(ShardState state, int slot, Observation seen, NewestObservation next) {
        TimeInterval when = next.when();
        if (!seen.isOutOfService() && !state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
        } else if (next.disputed() || !seen.when().isDated()) {
            state.table.setAnsweredOut(slot, TimeInterval.noLaterThan(when.latestMillis()));
        } else {
            state.table.setAnsweredOut(slot, TimeInterval.at(when.earliestMillis()));
        }
    }

    /** Whether a value that has been admitted belongs at the end of the sensor's model. */
    public static boolean isNews(ShardState state, int slot, Observation seen, Order order) {
        // Alike samples may overlap in a chain, so the model still takes one that is too late to be its last again.
        long leastGainMillis = seen.source() == Source.STORED && state.uses(ClusterVersion.RELEASE_0_6)
                ? Observation.SLOWEST_RADIO_MILLIS
                : 0;
        return order == Order.LATER
                || (order == Order.ALIKE
                        && (seen.dateMillis() > state.contents.forecaster().lastReadMillis(slot) + leastGainMillis
                                || state.table.has(slot, SensorTable.OUTDATED)));
    }

    /**
     * A date in the future is from a clock that has been set back. All that is left of it is that it is past, so only what is new
     * replaces it. A history's date is all that says when it ended, so such a history counts for nothing.
     */
    private static @Nullable NewestObservation known(ShardState state, int slot, long nowMillis) {
        if (isInTheFuture(state.newest.get(slot), nowMillis)) {
            retractHistory(state, slot);
        }
        NewestObservation known = state.newest.get(slot);
        return known != null && isInTheFuture(known, nowMillis)
                ? known.saidIn(TimeInterval.noLaterThan(nowMillis - EvidenceAge.SKEW_MILLIS - 1))
                : known;
    }

    /** A history gives way to a later upload with the same end, if that differs or its own readings are gone, as after a removal. */
    static boolean correctsHistory(ShardState state, int slot, Observation seen) {
        NewestObservation known = seen.source() == Source.HISTORY ? state.newest.get(slot) : null;
        return known != null
                && known.source().isHistory()
                && known.when().equals(seen.when())
                && (!known.says(seen.value()) || state.contents.forecaster().lastReadMillis(slot) < seen.dateMillis());
    }

    private static boolean isInTheFuture(@Nullable NewestObservation known, long nowMillis) {
        long limitMillis = nowMillis + EvidenceAge.SKEW_MILLIS;
        return known != null
                && (known.when().earliestMillis() > limitMillis
                        || known.when().latestMillis() > limitMillis + Observation.SLOWEST_RADIO_MILLIS);
    }

    /** If the newest is the end of a history, takes that back, since its date has proved to be in the future. */
    static void retractHistory(ShardState state, int slot) {
        NewestObservation known = state.newest.get(slot);
        if (known != null && known.source().isHistory()) {
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
            state.newest.set(slot, InferredOrder.of(state, slot));
        }
    }

    /** The clock that dated the newest has proved wrong. It may be of any age, but was said before this entry. */
    static void undate(ShardState state, int slot) {
        NewestObservation known = state.newest.get(slot);
        if (known == null || known.source().isHistory()) {
            return;
        }
        long nowMillis = state.time.getWallMs() == 0 ? Long.MAX_VALUE : state.time.getWallMs();
        TimeInterval when = TimeInterval.noLaterThan(Math.min(known.when().latestMillis(), nowMillis));
        state.newest.set(slot, known.saidIn(when));
        if (state.table.has(slot, SensorTable.ANSWERED_OUT)) {
            state.table.setAnsweredOut(slot, when);
        }
    }

    /** The clock that dated the newest may have been behind by so much. Pushes and histories bring their own dates. */
    static void allowForGain(ShardState state, int slot, long gainedMillis) {
        NewestObservation known = state.newest.get(slot);
        long nowMillis = state.time.getWallMs();
        if (known != null
                && known.source() != Source.PUSHED
                && !known.source().isHistory()
                && known.when().latestMillis() < nowMillis) {
            long latestMillis = Math.min(known.when().latestMillis() + gainedMillis, nowMillis);
            state.newest.set(slot, known.saidIn(new TimeInterval(known.when().earliestMillis(), latestMillis)));
        }
    }
}
