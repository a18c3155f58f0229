package org.harbinger.api;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ends of a range that each sensor has in its own attributes, such as a gauge's warning level.
 *
 * @param lower null if the query's {@link Range} gives that end, as for {@code upper}
 */
public record OwnBounds(@Nullable End lower, @Nullable End upper) {
    public static final OwnBounds NONE = new OwnBounds(null, null);

    /** The attribute that holds one end, and whether a value that equals it matches. */
    public record End(String key, boolean included) {
        public End {
            Refusal.require(Attributes.allows(key, ""), "range", "has an end that names no possible attribute");
        }

        double in(Attributes held) {
            return held.number(key);
        }
    }

    public static OwnBounds atLeast(String key) {
        return new OwnBounds(new End(key, true), null);
    }

    public static OwnBounds atMost(String key) {
        return new OwnBounds(null, new End(key, true));
    }

    public boolean isEmpty() {
        return lower == null && upper == null;
    }

    public Stream<String> keys() {
        return Stream.concat(Stream.ofNullable(lower), Stream.ofNullable(upper)).map(End::key);
    }

    /** One sensor's range, with any other end from {@code shared}. Null if it lacks a number, or if no value lies between its ends. */
    public @Nullable Range of(Attributes held, Range shared) {
        double min = lower == null ? shared.min() : lower.included ? lower.in(held) : Math.nextUp(lower.in(held));
        double max = upper == null ? shared.max() : upper.included ? upper.in(held) : Math.nextDown(upper.in(held));
        return min <= max ? new Range(min, max) : null;
    }

    /** Refuses a range that has one of these ends too. */
    void requireOpenIn(Range shared) {
        Refusal.require(
                (lower == null || shared.min() == Double.NEGATIVE_INFINITY)
                        && (upper == null || shared.max() == Double.POSITIVE_INFINITY),
                "range",
                "has an end that is both a number and an attribute");
    }
}
