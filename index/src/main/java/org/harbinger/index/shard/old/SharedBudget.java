package org.harbinger.index.shard.old;

import org.harbinger.core.ledger.Ledger;

/**
 * How a budget of n contacts an hour is split while its sensor may hold an arm. Half goes to reads, which the {@link
 * Ledger} keeps as if that were the whole budget. The rest is the sensor's own bucket, for reports and their repeats.
 *
 * <p>Neither side needs to know what the other has spent, so a lost report, arm, gateway or leader cannot break the
 * budget. Each change of regime is safe too. Together the two earn no faster than the whole ledger did, and the sensor
 * starts with nothing saved. It may have spent its savings just before a cancel, so the ledger then pays for them.
 */
public final class SharedBudget {
    /** A smaller budget cannot be split into reads, a burst and a rate. */
    public static final int LEAST_BUDGET = 4;

    /** What an arm that nobody acknowledges can still cost, at any time: one report and its four repeats. */
    public static final int ABANDONED_ARM_CONTACTS = 5;

    /** What a bucket earns in this time, and what it saves, are the sensor's part of an hour's budget. */
    private static final int HOUR_MILLIS = 3_641_000;
    /** Reads earn their part of it in this time, so reports that do the same are no faster. */
    private static final int EARNING_MILLIS = 3_900_000;

    private SharedBudget() {}

    public static int readsPerHour(int budget) {
        return Math.max(1, budget / 2);
    }

    /** How many transmissions the sensor may save up. */
    public static int burst(int budget) {
        return Math.max(1, budget / 10);
    }

    /** The shortest time in which it may earn one. */
    public static int leastGapMillis(int budget) {
        return (int) Math.ceilDiv(Ledger.WINDOW_MILLIS, armShare(budget) - burst(budget));
    }

    /**
     * The gap, in whole seconds, of a sensor that saves a single report and does not wait to repeat it, under an arm with this gap and
     * burst. Nobody can count the tries that were lost, so each report is taken to use all five. 0 if the arm cannot afford one in an hour.
     */
    static int singleGapMillis(int gapMillis, int burst) {
        int reportsAnHour = (burst + HOUR_MILLIS / Math.max(1, gapMillis)) / ABANDONED_ARM_CONTACTS;
        return reportsAnHour == 0 ? 0 : 1000 * Math.ceilDiv(EARNING_MILLIS / 1000, reportsAnHour);
    }

    private static int armShare(int budget) {
        return budget - readsPerHour(budget);
    }

    /** When a ledger of {@code reads} an hour is full again, once it has paid for an arm's having a greater budget's share. */
    public static long afterLowering(long fullAtMillis, long nowMillis, int reads, int armBudget, int budget) {
        long paidMillis = afterContacts(fullAtMillis, nowMillis, reads, armShare(armBudget) - armShare(budget));
        return Math.min(paidMillis, Ledger.afterQuietHour(nowMillis));
    }

    /** When the whole budget's bucket is full again, once a sensor has confirmed a cancel. */
    public static long afterCancel(long fullAtMillis, long nowMillis, int budget) {
        return afterContacts(fullAtMillis, nowMillis, budget, burst(budget));
    }

    /** The same for a sensor that does not wait to repeat a report, and so may have just made every try of one. */
    public static long afterReportWithRepeats(long fullAtMillis, long nowMillis, int budget) {
        return afterContacts(fullAtMillis, nowMillis, budget, ABANDONED_ARM_CONTACTS);
    }

    private static long afterContacts(long fullAtMillis, long nowMillis, int budget, int contacts) {
        long afterMillis = fullAtMillis;
        for (int contact = 0; contact < contacts; contact++) {
            afterMillis = Ledger.afterContact(afterMillis, nowMillis, budget);
        }
        return afterMillis;
    }
}
