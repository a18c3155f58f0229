package org.harbinger.core.ledger;

/**
 * How a budget of n contacts an hour is kept while its sensor may hold an arm. The arm holds a few tokens, for reports and
 * their repeats, as an open charge. The next probe closes that, and pays for all of them, since any may have been lost.
 */
public final class SharedBudget {
    private static final int HELD = Integer.getInteger("harbinger.held", 2);

    /** A smaller budget cannot pay for one probe and two arms' tokens. */
    public static final int LEAST_BUDGET = 1 + 2 * HELD;

    private SharedBudget() {}

    /** Each brings its tokens, and those of the arm before the hour may be spent within it. */
    public static int readsPerHour(int budget) {
        return Math.max(1, (budget - HELD) / (1 + HELD));
    }

    /** How many transmissions an arm allows. */
    public static int burst(int budget) {
        return Math.min(budget, HELD);
    }

    /** The sensor earns nothing. */
    public static int leastGapMillis(int budget) {
        return 0;
    }

    /** When the whole budget's bucket is full again, once a sensor has confirmed a cancel. */
    public static long afterCancel(long fullAtMillis, long nowMillis, int budget) {
        long afterMillis = fullAtMillis;
        for (int saved = burst(budget); saved > 0; saved--) {
            afterMillis = Ledger.afterContact(afterMillis, nowMillis, budget);
        }
        return afterMillis;
    }
}
