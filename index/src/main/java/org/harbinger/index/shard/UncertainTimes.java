package org.harbinger.index.shard;

import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Push;

/**
 * Orders the pushes whose source knows only a span of time in which they were taken, as for a message that is dated by its arrival.
 *
 * <p>Pushes with spans come from a source that knows their order, which is that of their earliest times. A push with an exact time inside
 * another's span may be the earlier or the later. If the two differ, the sensor is unchecked, whichever came first.
 *
 * <p>Only for entries of cluster version 10 and later. See journal/what-a-source-cannot-know.md.
 */
final class UncertainTimes {
    private UncertainTimes() {}

    /** Whether a push has no sure place beside the sensor's last, and has left the sensor unchecked. It must then not be taken. */
    static boolean disputes(ShardState state, int slot, Push push, double value, boolean unusable, long nowMillis) {
        NewestObservation known = state.newest.get(slot);
        if (known == null) {
            return false;
        }
        long lastMillis = state.uplinks.lastMillis(slot);
        long storedMillis = state.uplinks.untilMillis(slot);
        // One in the future is from a clock that has been set back.
        long lastUntilMillis = storedMillis > nowMillis + 2 * EvidenceAge.SKEW_MILLIS ? 0 : storedMillis;
        // As in UnusableReadings.
        long fromMillis = push.getTakenAtMs() - (unusable ? 1 : 0);
        long untilMillis = untilMillis(push);
        // Neither a repeat nor a correction of an exact push shows whether it followed the span around it.
        boolean restates = !push.hasSpanMs()
                && known.disputed()
                && push.getTakenAtMs() == lastMillis
                && lastMillis > known.when().earliestMillis();
        // A span that ends no later than the last is a repeat, or one that its source had sent before.
        boolean overlaps = push.hasSpanMs()
                ? fromMillis <= lastMillis && lastMillis <= untilMillis && lastUntilMillis < untilMillis
                : (lastMillis < push.getTakenAtMs() || restates) && push.getTakenAtMs() <= lastUntilMillis;
        long skewMillis = known.source() == Source.PUSHED ? 0 : ReadingOrder.MOST_CLOCK_ERROR_MILLIS;
        if (!overlaps || known.when().earliestMillis() > Math.max(untilMillis, lastUntilMillis) + skewMillis) {
            return false;
        }
        state.uplinks.setUntilMillis(slot, Math.max(untilMillis, lastUntilMillis));
        if (!unusable && known.says(value)) {
            return false;
        }
        if (!unusable && !restates) {
            state.feed.admitted(
                    Pushes.observationIn(push, Source.PUSHED, value, nowMillis), ReadingOrder.Order.DISPUTED);
            if (!push.hasSpanMs()) {
                noteWithoutTaking(state, slot, push);
            }
        }
        ReadingOrder.dispute(state, slot, known);
        return true;
    }

    /** A disputed push becomes the sensor's last, so that its repeat is known, and no span that may be earlier ends the doubt. */
    static void noteWithoutTaking(ShardState state, int slot, Push push) {
        state.uplinks.setLastMillis(slot, push.getTakenAtMs());
        state.uplinks.setSecondTaken(slot, false);
        Restatements.notePlainPush(state, slot);
    }

    /** Call it when a push has become the sensor's last. */
    static void noteLast(ShardState state, int slot, Push push) {
        if (push.hasSpanMs()) {
            state.uplinks.setUntilMillis(slot, untilMillis(push));
        }
    }

    private static long untilMillis(Push push) {
        return push.getTakenAtMs() + push.getSpanMs();
    }
}
