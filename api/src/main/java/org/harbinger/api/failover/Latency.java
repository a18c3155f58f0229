package org.harbinger.api.failover;

/**
 * How long one sort of request takes, over all servers, and so when one is late. It keeps a smoothed mean and deviation, as TCP
 * does for its timeout (RFC 6298). Not thread-safe.
 */
public final class Latency {
    /** A healthy server is held up for less than this all the time, by its collector or a large query. */
    private static final long LEAST_LATE_NANOS = 10_000_000;

    private static final long MOST_LATE_NANOS = 1_000_000_000;

    private final long guessNanos;
    private long meanNanos;
    private long deviationNanos;

    /** A request is late after {@code guessNanos} until some have been measured. */
    public Latency(long guessNanos) {
        this.guessNanos = guessNanos;
        this.deviationNanos = guessNanos / 4;
    }

    void add(long tookNanos) {
        deviationNanos += (Math.abs(tookNanos - meanNanos) - deviationNanos) / 4;
        meanNanos += (tookNanos - meanNanos) / 8;
    }

    /** When to ask another server as well. */
    long lateNanos() {
        return Math.min(Math.max(2 * meanNanos + 4 * deviationNanos, LEAST_LATE_NANOS), MOST_LATE_NANOS);
    }

    /** When to do without a server's answer. Being wrong about that costs more than a needless request. */
    long hopelessNanos() {
        return Math.max(guessNanos, lateNanos());
    }
}
