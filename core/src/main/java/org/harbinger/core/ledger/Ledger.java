package org.harbinger.core.ledger;

import org.harbinger.api.Sensor;

/**
 * The arithmetic of a sensor's budget: a small bucket, kept as the one moment at which it is full again.
 *
 * <p>A sensor has at most one open charge. Closing it at time t moves that moment to max(moment, t) plus one
 * interval, and a charge may open up to 260 s before the moment. A contact lies between the opening and the closing
 * of its charge, so any n + 1 contacts span at least n intervals less 260 s. With an interval of 3,900 s / n, that
 * is 3,640 s: an hour, and 40 s for clock drift and the radio. For n = 30 the bucket holds 3 reads and gains one
 * every 130 s.
 *
 * <p>A daily limit of d only makes the interval longer, where it must be, so that d + 1 contacts span 24 such hours. One moment keeps
 * both limits. The price is that a day's reads cannot be saved up. See journal/devices-that-sleep.md.
 *
 * <p>Times are milliseconds on any clock that never runs faster than the true one.
 */
public final class Ledger {
    private static final long EARLY_MILLIS = 260_000;
    public static final long WINDOW_MILLIS = 3_640_000;

    /** A reading answers every query for five seconds, so another sooner would be wasted. */
    private static final long REST_MILLIS = 5_500;

    /** The most reads that a bucket holds. */
    public static final int BURST = (int) (1 + EARLY_MILLIS / intervalMillis(Sensor.MAX_READS_PER_HOUR));

    private Ledger() {}

    public static boolean allows(long fullAtMillis, long nowMillis) {
        return waitMillis(fullAtMillis, nowMillis) == 0;
    }

    /** Whether it is too soon for another read. {@code sentMillis} is when the last reading was asked for, or 0. */
    public static boolean isResting(long sentMillis, long nowMillis) {
        return sentMillis > 0 && nowMillis - sentMillis < REST_MILLIS;
    }

    /** How long until a charge may open. */
    public static long waitMillis(long fullAtMillis, long nowMillis) {
        return Math.max(0, fullAtMillis - EARLY_MILLIS - nowMillis);
    }

    /** When the bucket is full again, once a charge that may have been transmitted closes now. */
    public static long afterContact(long fullAtMillis, long nowMillis, int readsPerHour) {
        return afterContact(fullAtMillis, nowMillis, readsPerHour, 0);
    }

    /** The same under a daily limit, if that is not 0. */
    public static long afterContact(long fullAtMillis, long nowMillis, int readsPerHour, int readsPerDay) {
        return Math.max(fullAtMillis, nowMillis) + intervalMillis(readsPerHour, readsPerDay);
    }

    /** The moment that keeps the next charge out of every hour that has begun. No past contact needs a greater debt. */
    public static long afterQuietHour(long nowMillis) {
        return nowMillis + WINDOW_MILLIS + EARLY_MILLIS;
    }

    /** The debt to assume when a ledger is lost: the most that one can owe, an empty bucket and an open charge. */
    public static long spentMillis(int readsPerHour) {
        return EARLY_MILLIS + 2 * intervalMillis(readsPerHour);
    }

    /** The same under a daily limit, if that is not 0. */
    public static long spentMillis(int readsPerHour, int readsPerDay) {
        return EARLY_MILLIS + intervalMillis(readsPerHour) + intervalMillis(readsPerHour, readsPerDay);
    }

    /** The reads in the bucket, fractions included. A read needs 1. */
    public static double available(long fullAtMillis, long nowMillis, int readsPerHour) {
        return available(fullAtMillis, nowMillis, readsPerHour, 0);
    }

    /** The same under a daily limit, if that is not 0. */
    public static double available(long fullAtMillis, long nowMillis, int readsPerHour, int readsPerDay) {
        long debtMillis = Math.max(0, fullAtMillis - nowMillis);
        return Math.max(0, 1 + (double) (EARLY_MILLIS - debtMillis) / intervalMillis(readsPerHour, readsPerDay));
    }

    private static long intervalMillis(int readsPerHour, int readsPerDay) {
        long dailyMillis = readsPerDay == 0 ? 0 : Math.ceilDiv(24 * WINDOW_MILLIS + EARLY_MILLIS, readsPerDay);
        return Math.max(intervalMillis(readsPerHour), dailyMillis);
    }

    /** A sensor with no budget is never charged, but it may still owe for the time when it had one. */
    private static long intervalMillis(int readsPerHour) {
        return Math.ceilDiv(WINDOW_MILLIS + EARLY_MILLIS, Math.max(1, readsPerHour));
    }
}
