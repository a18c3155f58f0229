package org.harbinger.client;

/** A sum whose terms decay exponentially. Not thread-safe. */
final class FadingSum {
    private final double memoryNanos;
    private double sum;
    private long atNanos;

    FadingSum(long memoryNanos) {
        this.memoryNanos = (double) memoryNanos;
    }

    void add(double term, long nowNanos) {
        sum = at(nowNanos) + term;
        atNanos = nowNanos;
    }

    double at(long nowNanos) {
        return sum == 0 ? 0 : sum * StrictMath.exp((double) (atNanos - nowNanos) / memoryNanos);
    }
}
