package org.harbinger.core.table;

/** When something happened, as far as is known: Unix times, both included. An end that is not known is infinite. */
public record TimeInterval(long earliestMillis, long latestMillis) {
    public static final TimeInterval UNKNOWN = new TimeInterval(Long.MIN_VALUE, Long.MAX_VALUE);

    public static TimeInterval at(long millis) {
        return new TimeInterval(millis, millis);
    }

    public static TimeInterval noLaterThan(long millis) {
        return new TimeInterval(Long.MIN_VALUE, millis);
    }

    /** Whether its age has a bound. Only then can it count as recent. */
    public boolean isDated() {
        return earliestMillis != Long.MIN_VALUE;
    }

    public boolean isUnknown() {
        return !isDated() && latestMillis == Long.MAX_VALUE;
    }

    /** Whether some moment of this is earlier than some moment of the other. */
    public boolean mayPrecede(TimeInterval other) {
        return earliestMillis < other.latestMillis;
    }
}
