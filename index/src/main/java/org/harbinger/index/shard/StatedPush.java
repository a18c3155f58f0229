package org.harbinger.index.shard;

import org.harbinger.index.shard.wire.LatestPush;
import org.harbinger.index.shard.wire.Push;

/**
 * What a push says, by its source's own clock and whenever it arrives.
 *
 * @param spanMillis {@link #NO_SPAN} unless it has a {@code taken_until}
 * @param value NaN for "out of service", or {@link #UNUSABLE}, or {@link #SEVERAL}
 */
record StatedPush(long takenMillis, long spanMillis, float value) {
    static final long NO_SPAN = -1;
    static final float UNUSABLE = (float) UnusableReadings.NO_VALUE;

    /** Stands for pushes of one time that differ. Unlike an unusable one, it is mended by no value of that time. */
    static final float SEVERAL = -Float.MAX_VALUE;

    static StatedPush of(Push push, double value, boolean unusable) {
        return new StatedPush(
                push.getTakenAtMs(),
                push.hasSpanMs() ? push.getSpanMs() : NO_SPAN,
                unusable ? UNUSABLE : (float) value);
    }

    static StatedPush of(LatestPush stored) {
        return new StatedPush(
                stored.getTakenAtMs(), stored.hasSpanMs() ? stored.getSpanMs() : NO_SPAN, stored.getValue());
    }

    LatestPush stored() {
        LatestPush.Builder stored =
                LatestPush.newBuilder().setTakenAtMs(takenMillis).setValue(value);
        return (hasSpan() ? stored.setSpanMs(spanMillis) : stored).build();
    }

    static boolean isSame(float one, float other) {
        return one == other || (Float.isNaN(one) && Float.isNaN(other));
    }

    boolean hasSpan() {
        return spanMillis != NO_SPAN;
    }

    boolean isUsable() {
        return value != UNUSABLE && value != SEVERAL;
    }

    boolean isInWholeSeconds() {
        return takenMillis % 1_000 == 0;
    }

    /** The last moment at which it may have been taken. A time in whole seconds stands for any moment of that second. */
    long untilMillis() {
        return takenMillis + Math.max(spanMillis, isInWholeSeconds() ? 999 : 0);
    }

    /** The time that the feed knows it by. The span of a message with no time and no value may begin a week ago. */
    long lineMillis() {
        return hasSpan() && !isUsable() ? takenMillis + spanMillis : takenMillis;
    }

    boolean agreesWith(StatedPush other) {
        return isUsable() && isSame(value, other.value);
    }

    /**
     * Whether the other is surely the later. Spans keep the order of their starts, and times that only touch are in order. The same
     * line with a mended value follows an unusable one.
     */
    boolean precedes(StatedPush other) {
        if (takenMillis == other.takenMillis) {
            return value == UNUSABLE
                    && other.value != UNUSABLE
                    && (hasSpan() == other.hasSpan() || untilMillis() == takenMillis);
        }
        return takenMillis < other.takenMillis
                && (untilMillis() <= other.takenMillis || (hasSpan() && other.hasSpan()));
    }

    /** Whether one record can stand for both, if neither precedes the other. */
    boolean hasTimeOf(StatedPush other) {
        return takenMillis == other.takenMillis && hasSpan() == other.hasSpan();
    }

    StatedPush or(StatedPush ofSameTime) {
        return new StatedPush(
                takenMillis,
                Math.max(spanMillis, ofSameTime.spanMillis),
                isSame(value, ofSameTime.value) ? value : SEVERAL);
    }
}
