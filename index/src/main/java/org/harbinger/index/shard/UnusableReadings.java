package org.harbinger.index.shard;

import static java.util.Objects.requireNonNull;

import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.ReadingOrder.Order;
import org.harbinger.index.shard.wire.Push;

/**
 * Takes what a sensor has said that gives no value, such as a fault code. It has its place in the {@link ReadingOrder} like any other
 * observation, and disagrees with them all. So while it may be the newest, the sensor is unchecked.
 *
 * <p>Only for entries of cluster version 10 and later. See journal/unusable-readings.md.
 */
final class UnusableReadings {
    /** Stands in for the value. It is never shown or learnt, and it is neither "out of service" nor near a true value. */
    static final double NO_VALUE = Float.MAX_VALUE;

    private UnusableReadings() {}

    static void takePush(ShardState state, int slot, Push push, long nowMillis) {
        if (push.getAsOfMs() != 0) {
            Restatements.takeUnusable(state, slot, push, nowMillis);
        }
        // It counts as just before its own time, so that the same line with a mended value replaces it.
        long takenMillis = push.getTakenAtMs() - 1;
        if (takenMillis == state.uplinks.lastMillis(slot)) {
            Restatements.disputeIfPushed(state, slot);
        } else if (takenMillis > state.uplinks.lastMillis(slot)) {
            state.uplinks.setLastMillis(slot, takenMillis);
            state.uplinks.setSecondTaken(slot, false);
            if (push.getAsOfMs() == 0) {
                Restatements.notePlainPush(state, slot);
            }
            state.locationEpochs.correct(slot, nowMillis);
            TimeInterval said = Pushes.observationIn(push, Source.PUSHED, NO_VALUE, nowMillis)
                    .when();
            TimeInterval when = new TimeInterval(said.earliestMillis() - 1, said.latestMillis());
            take(state, slot, new Observation(Source.PUSHED, NO_VALUE, when, when.earliestMillis(), nowMillis), false);
        }
    }

    /** A push from the future has no place in the order, so it only casts doubt on what is known now. */
    static void takeMisdatedPush(ShardState state, int slot, Push push, double value) {
        NewestObservation known = state.newest.get(slot);
        if (known != null && (push.getUnknown() || !known.says(value))) {
            ReadingOrder.dispute(state, slot, known);
        }
    }

    /** {@link ReadingOrder#admit} explains {@code askedSince}. */
    static void take(ShardState state, int slot, Observation seen, boolean askedSince) {
        Observation unusable =
                new Observation(seen.source(), NO_VALUE, seen.when(), seen.dateMillis(), seen.heardMillis());
        if (ReadingOrder.admit(state, slot, unusable, askedSince) != Order.EARLIER) {
            ReadingOrder.dispute(state, slot, requireNonNull(state.newest.get(slot)));
        }
    }
}
