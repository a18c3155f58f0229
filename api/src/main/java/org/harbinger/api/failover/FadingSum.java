package org.harbinger.api.failover;

/** A sum whose terms decay exponentially. Not thread-safe. */
public final class FadingSum {
    private final double memoryNanos;
    private double sum;
    private long atNanos;

    public FadingSum(long memoryNanos) {
        this.memoryNanos = (double) memoryNanos;
    }

    public void add(double term, long nowNanos) {
        sum = at(nowNanos) + term;
        atNanos = nowNanos;
    }

    public double at(long nowNanos) {
        return sum == 0 ? 0 : sum * StrictMath.exp((double) (atNanos - nowNanos) / memoryNanos);
    }
}
