package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.PriceList;
import org.harbinger.core.plan.wire.Sample;

/**
 * Finds the price of a read: the highest at which answers are as good as a poller's. One thread writes; any may read.
 *
 * <p>Both sides of that comparison come from the forecasts, which readings and audits keep calibrated. The logarithm
 * of the price integrates the logarithm of our errors over the allowed ones. Quiet places would be the first to suffer
 * from one price for all, so a second loop counts their queries several times over until they pass too.
 */
final class Prices {
    private static final double FIRST_PRICE = K.d("price", 0.02);
    private static final double FIRST_BOOST = K.d("boost", 2);
    private static final double LOWEST_PRICE = 1e-4;
    private static final double HIGHEST_PRICE = 2;
    private static final double HIGHEST_BOOST = 30;

    private static final double TIMES = K.d("times", 1.05);
    private static final double SHARE = K.d("share", 0.0017);
    private static final double QUIET_TIMES = K.d("qtimes", 1.1);
    private static final double QUIET_SHARE = K.d("qshare", 0.0035);
    private static final double MOST_UNCHECKED = K.d("unchecked", 0.04);

    private static final double MEMORY_SECONDS = 120;
    private static final double QUIET_MEMORY_SECONDS = 600;
    private static final double SETTLING_SECONDS = K.d("settle", 400);
    private static final double QUIET_SETTLING_SECONDS = K.d("qsettle", 1200);
    /** With only this many recent queries, prices move at half speed. */
    private static final double FEW_QUERIES = 5;

    private final Tally everywhere = new Tally();
    private final Tally quiet = new Tally();
    private final Trust inClaims = new Trust();
    private final Trust inRejections = new Trust();
    private volatile float tilt = (float) K.d("tilt", 0.5);
    private volatile float price = (float) FIRST_PRICE;
    private volatile float quietBoost = (float) FIRST_BOOST;
    private static final boolean TRACE = K.d("trace", 0) > 0;
    private final Tally hour = new Tally();
    private double traced;

    /** The wrong answers that a read must prevent. */
    float price() {
        return price;
    }

    /** How many times over a query at a quiet place counts. */
    float quietBoost() {
        return quietBoost;
    }

    /** What a wrong answer costs. In a nearest-k answer, a false claim also pushes out a true match. */
    float cost(boolean claimed, float topShare) {
        float missed = 2 * (1 - tilt);
        return claimed ? 2 * tilt + topShare * missed : missed;
    }

    Trust trust(boolean claimed) {
        return claimed ? inClaims : inRejections;
    }

    void note(Sample sample, double pollerRisk, boolean atQuietPlace) {
        everywhere.add(sample, pollerRisk);
        hour.add(sample, pollerRisk);
        if (atQuietPlace) {
            quiet.add(sample, pollerRisk);
        }
    }

    void steer(double seconds) {
        inClaims.update(seconds);
        inRejections.update(seconds);
        double unchecked = everywhere.unchecked / (MOST_UNCHECKED * everywhere.queries + Double.MIN_NORMAL);
        double excess = Math.max(everywhere.excess(TIMES, SHARE), unchecked);
        double fall = step(excess, everywhere, seconds / SETTLING_SECONDS);
        price = (float) Math.clamp(price / fall, LOWEST_PRICE, HIGHEST_PRICE);
        double rise = step(quiet.excess(QUIET_TIMES, QUIET_SHARE), quiet, seconds / QUIET_SETTLING_SECONDS);
        quietBoost = (float) Math.clamp(quietBoost * rise, 1, HIGHEST_BOOST);
        everywhere.fade(StrictMath.exp(-seconds / MEMORY_SECONDS));
        quiet.fade(StrictMath.exp(-seconds / QUIET_MEMORY_SECONDS));
        traced += seconds;
        if (TRACE && traced >= 3600) {
            traced -= 3600;
            System.out.printf(
                    "T price %.4f boost %.1f missed %.2f/%.2f false %.2f/%.2f unchecked %.2f quiet share %.3f%n",
                    price,
                    quietBoost,
                    100 * hour.missed / hour.matches,
                    100 * hour.pollerMissed / hour.matches,
                    100 * hour.wrong / hour.claims,
                    100 * hour.pollerWrong / hour.claims,
                    100 * hour.unchecked / hour.queries,
                    quiet.queries / everywhere.queries / 5);
            System.out.printf(
                    "T   trust %.2f %.4f  %.2f %.4f tilt %.2f%n",
                    inClaims.doubt().getFactor(),
                    inClaims.doubt().getPerHour(),
                    inRejections.doubt().getFactor(),
                    inRejections.doubt().getPerHour(),
                    tilt);
            hour.fade(0);
        }
    }

    private static double step(double excess, Tally tally, double speed) {
        double evidence = tally.queries / (tally.queries + FEW_QUERIES);
        return StrictMath.pow(Math.clamp(excess, 0.5, 2), evidence * speed);
    }

    PriceList list() {
        return PriceList.newBuilder()
                .setPrice(price)
                .setQuietBoost(quietBoost)
                .setTilt(tilt)
                .setOfClaims(inClaims.doubt())
                .setOfRejections(inRejections.doubt())
                .build();
    }

    void adopt(PriceList list) {
        tilt = (float) list.getTilt();
        inClaims.adopt(list.getOfClaims());
        inRejections.adopt(list.getOfRejections());
        price = (float) Math.clamp(list.getPrice(), LOWEST_PRICE, HIGHEST_PRICE);
        quietBoost = (float) Math.clamp(list.getQuietBoost(), 1, HIGHEST_BOOST);
    }
}
