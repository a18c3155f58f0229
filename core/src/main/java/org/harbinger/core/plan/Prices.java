package org.harbinger.core.plan;

import org.harbinger.core.plan.Tally.Tolerance;
import org.harbinger.core.plan.wire.PriceList;
import org.harbinger.core.plan.wire.Sample;

/**
 * Finds the price of a read: the highest at which answers are as good as a poller's. One thread writes; any may read.
 *
 * <p>Both sides of that comparison come from the forecasts, corrected by the {@link Trust} that readings have earned
 * them. Each aim has its own Lagrange multiplier, which rises while the aim is missed:
 *
 * <ul>
 *   <li>over the day, missed matches and false claims are each within a tenth of the poller's, plus 0.2 points;
 *   <li>in any hour they are within twice that tolerance, and few sensors are left unchecked;
 *   <li>at quiet and at crowded places, which one price for all would neglect, they are within twice that tolerance too.
 * </ul>
 */
final class Prices {
    // Each aims a little inside its tolerance, since what it steers by is an estimate.
    private static final Tolerance DAILY = new Tolerance(K.d("times", 1.08), K.d("share", 0.0016));
    private static final Tolerance HOURLY = new Tolerance(K.d("htimes", 1.04), K.d("hshare", 0.0027));
    private static final Tolerance QUIET = new Tolerance(K.d("qtimes", 1.05), K.d("qshare", 0.003));
    private static final Tolerance CROWDED = new Tolerance(1.05, 0.002);
    private static final double LEGAL_POLL_SECONDS = 121;
    /** At the legal poll. An operator who accepts a slower one accepts as many times more. */
    private static final double MOST_UNCHECKED = K.d("unchecked", 0.06);

    /** The contacts paid to prevent one wrong answer. */
    private static final double FIRST_PAYMENT = 1 / K.d("price", 0.02);

    private static final double LEAST_PAYMENT = 0.5;
    private static final double MOST_PAYMENT = 3000;
    /** One sort of error is never priced further below the other than this. */
    private static final double MOST_TILT = K.d("mtilt", 2);

    private static final double MOST_URGENCY = 10;
    private static final float FIRST_STORM_WEIGHT = (float) K.d("storm0", 0.25);
    private static final double MOST_STORM_WEIGHT = K.d("stormw", 6);
    private static final double STORM_GROWTH_SECONDS = 55;
    private static final double STORM_OVER_SECONDS = 30;

    private static final double PRESSING = 1.5;
    private static final double MOST_BOOST = 50;

    /** A young planner moves quickly, and slows down as it finds the price. */
    private static final double FIRST_SETTLING_SECONDS = K.d("first", 300);

    private static final double SETTLING_SECONDS = K.d("settle", 2000);
    private static final double URGENT_SETTLING_SECONDS = K.d("usettle", 300);
    private static final double CROWDED_SETTLING_SECONDS = 120;
    private static final double QUIET_SETTLING_SECONDS = K.d("qsettle", 2000);

    private final Tally everywhere = new Tally(K.d("tally", 240));
    private final Tally quiet = new Tally(1200);
    private final Tally crowded = new Tally(300);
    private final Account missed = new Account();
    private final Account wrong = new Account();
    private final Trust inClaims = new Trust();
    private final Trust inRejections = new Trust();
    private double forMissed = FIRST_PAYMENT;
    private double forWrong = FIRST_PAYMENT;
    private double urgency = 1;
    private double pollSeconds = LEGAL_POLL_SECONDS;
    private double settlingSeconds = FIRST_SETTLING_SECONDS;
    private volatile float price = (float) (1 / FIRST_PAYMENT);
    private volatile float tilt = 0.5f;
    private volatile float quietBoost = (float) K.d("boost", 1.5);
    private volatile float crowdedBoost = 1;
    private volatile float stormWeight = FIRST_STORM_WEIGHT;
    private double calmSeconds = STORM_OVER_SECONDS;
    private static final boolean TRACE = K.d("trace", 0) > 0; // TRACE
    private Tally hour = new Tally(1); // TRACE
    private double traced; // TRACE

    /** The wrong answers that a read must prevent. */
    float price() {
        return price;
    }

    /** How many times over a query counts. */
    float boost(Standing standing) {
        return switch (standing) {
            case QUIET -> quietBoost;
            case USUAL -> 1;
            case CROWDED -> crowdedBoost;
        };
    }

    /** How much a wrong answer counts. In a nearest-k answer, a false claim also pushes out a true match. */
    float cost(boolean claimed, float topShare) {
        float ofMissed = 2 * (1 - tilt);
        return claimed ? 2 * tilt + topShare * ofMissed : ofMissed;
    }

    /** The period of the poller that we are to match. */
    double pollSeconds() {
        return pollSeconds;
    }

    void setPollSeconds(double pollSeconds) {
        this.pollSeconds = pollSeconds;
    }

    /** How many times over a storm sensor's errors count: little at first, which spreads the re-reading out. */
    float stormWeight() {
        return stormWeight;
    }

    /** The leader has come across a sensor in a storm. */
    void noteStorm() {
        calmSeconds = 0;
    }

    Trust trust(boolean claimed) {
        return claimed ? inClaims : inRejections;
    }

    void note(Sample sample, double pollerRisk, Standing standing) {
        everywhere.add(sample, pollerRisk);
        hour.add(sample, pollerRisk); // TRACE
        if (standing != Standing.USUAL) {
            (standing == Standing.QUIET ? quiet : crowded).add(sample, pollerRisk);
        }
    }

    void steer(double seconds) {
        calmSeconds += seconds;
        double grown = stormWeight * StrictMath.exp(seconds / STORM_GROWTH_SECONDS);
        stormWeight =
                calmSeconds > STORM_OVER_SECONDS ? FIRST_STORM_WEIGHT : (float) Math.min(grown, MOST_STORM_WEIGHT);
        inClaims.update(seconds);
        inRejections.update(seconds);
        double evident = seconds * everywhere.evidence();
        if (evident > 0) {
            settlingSeconds = Math.min(SETTLING_SECONDS, settlingSeconds + evident / 6);
            double m = forMissed
                    * missed.steer(everywhere.missed, everywhere.allowedMissed(DAILY), evident, settlingSeconds);
            double w =
                    forWrong * wrong.steer(everywhere.wrong, everywhere.allowedWrong(DAILY), evident, settlingSeconds);
            if (urgency > PRESSING) {
                // Otherwise what a bad hour's care saves would be spent at once, and call for more care.
                m = Math.max(m, forMissed);
                w = Math.max(w, forWrong);
            }
            forMissed = Math.clamp(Math.max(m, w / MOST_TILT), LEAST_PAYMENT, MOST_PAYMENT);
            forWrong = Math.clamp(Math.max(w, m / MOST_TILT), LEAST_PAYMENT, MOST_PAYMENT);
        }
        double mostUnchecked = MOST_UNCHECKED * pollSeconds / LEGAL_POLL_SECONDS;
        double excess = Math.max(everywhere.excess(HOURLY), everywhere.uncheckedShare() / mostUnchecked);
        urgency = follow(urgency, excess, evident / URGENT_SETTLING_SECONDS, MOST_URGENCY);
        double speed = seconds * quiet.evidence() / QUIET_SETTLING_SECONDS;
        quietBoost = (float) follow(quietBoost, quiet.excess(QUIET), speed, MOST_BOOST);
        speed = seconds * Math.max(0.2, crowded.evidence()) / CROWDED_SETTLING_SECONDS;
        crowdedBoost = (float) follow(crowdedBoost, crowded.excess(CROWDED), speed, MOST_BOOST);
        publish();
        crowded.fade(seconds);
        everywhere.fade(seconds);
        quiet.fade(seconds);
        trace(seconds); // TRACE
    }

    private void trace(double seconds) {
        traced += seconds;
        if (TRACE && traced >= K.d("trace", 0)) {
            traced = 0;
            System.out.printf(
                    "T price %.4f urg %.1f tilt %.2f boost %.1f %.1f missed %.2f/%.2f false %.2f/%.2f un %.2f trust %.2f %.4f %.2f %.4f%n",
                    price,
                    urgency,
                    tilt,
                    quietBoost,
                    crowdedBoost,
                    100 * hour.missed / hour.matches,
                    100 * hour.pollerMissed / hour.matches,
                    100 * hour.wrong / hour.claims,
                    100 * hour.pollerWrong / hour.claims,
                    100 * hour.uncheckedShare(),
                    inClaims.doubt().getFactor(),
                    inClaims.doubt().getPerHour(),
                    inRejections.doubt().getFactor(),
                    inRejections.doubt().getPerHour());
            hour = new Tally(1);
        }
    }

    private static double follow(double multiplier, double excess, double speed, double most) {
        return Math.clamp(multiplier * StrictMath.pow(Math.clamp(excess, 0.5, 2), speed), 1, most);
    }

    private void publish() {
        price = (float) (2 / (urgency * (forMissed + forWrong)));
        tilt = (float) (forWrong / (forMissed + forWrong));
    }

    PriceList list() {
        return PriceList.newBuilder()
                .setForMissed(forMissed)
                .setForWrong(forWrong)
                .setUrgency(urgency)
                .setQuietBoost(quietBoost)
                .setCrowdedBoost(crowdedBoost)
                .setStormWeight(stormWeight)
                .setSettlingSeconds(settlingSeconds)
                .setOfClaims(inClaims.doubt())
                .setOfRejections(inRejections.doubt())
                .build();
    }

    void adopt(PriceList list) {
        forMissed = list.getForMissed();
        forWrong = list.getForWrong();
        urgency = list.getUrgency();
        quietBoost = (float) list.getQuietBoost();
        crowdedBoost = (float) list.getCrowdedBoost();
        stormWeight = list.getStormWeight();
        calmSeconds = stormWeight > FIRST_STORM_WEIGHT ? 0 : STORM_OVER_SECONDS;
        settlingSeconds = list.getSettlingSeconds();
        inClaims.adopt(list.getOfClaims());
        inRejections.adopt(list.getOfRejections());
        publish();
    }
}
