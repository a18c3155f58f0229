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
 *   <li>over the day, missed matches and false claims are each at most 1.1 times the poller's, plus 0.2 points;
 *   <li>in any hour they are within twice that tolerance, and few sensors are left unchecked;
 *   <li>at quiet and at crowded places, which one price for all would neglect, they are within twice that tolerance too.
 * </ul>
 */
final class Prices {
    // Each aims inside its tolerance, since it steers by an estimate; an hour is mostly luck, so far inside.
    private static final Tolerance DAILY = new Tolerance(1.09, 0.0017);
    private static final Tolerance HOURLY = new Tolerance(1.065, 0.0027);
    private static final Tolerance QUIET = new Tolerance(1.05, 0.003);
    private static final Tolerance CROWDED = new Tolerance(1.05, 0.002);
    private static final double LEGAL_POLL_SECONDS = 121;
    /** At the legal poll. An operator who accepts a slower one accepts as many times more. */
    private static final double MOST_UNCHECKED = 0.06;

    /** The contacts paid to prevent one wrong answer. */
    private static final double FIRST_PAYMENT = 50;

    private static final double LEAST_PAYMENT = 0.5;
    private static final double MOST_PAYMENT = 3000;
    /** One sort of error is never priced further below the other than this. */
    private static final double MOST_TILT = 2;

    private static final float FIRST_STORM_WEIGHT = 0.25f;
    private static final double MOST_STORM_WEIGHT = 6;
    private static final double STORM_GROWTH_SECONDS = 55;
    private static final double STORM_OVER_SECONDS = 30;

    private static final double MOST_URGENCY = 10;
    private static final double PRESSING_URGENCY = 1.5;
    private static final double MOST_BOOST = 50;

    /** A young planner moves quickly, and slows down as it finds the price. */
    private static final double FIRST_SETTLING_SECONDS = 300;

    private static final double SETTLING_SECONDS = 2000;
    private static final double URGENT_SETTLING_SECONDS = 500;
    private static final double CROWDED_SETTLING_SECONDS = 120;
    private static final double QUIET_SETTLING_SECONDS = 2000;

    private final Tally everywhere = new Tally(240);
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
    private volatile float quietBoost = 1.5f;
    private volatile float crowdedBoost = 1;
    private volatile float stormWeight = FIRST_STORM_WEIGHT;
    private double calmSeconds = STORM_OVER_SECONDS;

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
        if (standing != Standing.USUAL) {
            (standing == Standing.QUIET ? quiet : crowded).add(sample, pollerRisk);
        }
    }

    void steer(double seconds) {
        inClaims.update(seconds);
        inRejections.update(seconds);
        calmSeconds += seconds;
        double evidentSeconds = seconds * everywhere.evidence();
        if (calmSeconds <= STORM_OVER_SECONDS) {
            // A storm says nothing about the usual price, so the accounts stand still.
            stormWeight =
                    (float) Math.min(stormWeight * StrictMath.exp(seconds / STORM_GROWTH_SECONDS), MOST_STORM_WEIGHT);
        } else {
            stormWeight = FIRST_STORM_WEIGHT;
            settleAccounts(evidentSeconds);
        }
        double mostUnchecked = MOST_UNCHECKED * pollSeconds / LEGAL_POLL_SECONDS;
        double excess = Math.max(everywhere.excess(HOURLY), everywhere.uncheckedShare() / mostUnchecked);
        urgency = follow(urgency, excess, evidentSeconds / URGENT_SETTLING_SECONDS, MOST_URGENCY);
        double speed = seconds * quiet.evidence() / QUIET_SETTLING_SECONDS;
        quietBoost = (float) follow(quietBoost, quiet.excess(QUIET), speed, MOST_BOOST);
        // This one fades with no evidence at all, since herds leave.
        speed = seconds * Math.max(0.2, crowded.evidence()) / CROWDED_SETTLING_SECONDS;
        crowdedBoost = (float) follow(crowdedBoost, crowded.excess(CROWDED), speed, MOST_BOOST);
        publish();
        everywhere.fade(seconds);
        quiet.fade(seconds);
        crowded.fade(seconds);
    }

    private void settleAccounts(double seconds) {
        if (seconds == 0) {
            return;
        }
        settlingSeconds = Math.min(SETTLING_SECONDS, settlingSeconds + seconds / 6);
        // Otherwise what a bad hour's care saves would be spent at once, and call for more care.
        double leastMove = urgency > PRESSING_URGENCY ? 1 : 0;
        double missedMove = missed.steer(everywhere.missed, everywhere.allowedMissed(DAILY), seconds, settlingSeconds);
        double wrongMove = wrong.steer(everywhere.wrong, everywhere.allowedWrong(DAILY), seconds, settlingSeconds);
        double nextForMissed = forMissed * Math.max(leastMove, missedMove);
        double nextForWrong = forWrong * Math.max(leastMove, wrongMove);
        forMissed = Math.clamp(Math.max(nextForMissed, nextForWrong / MOST_TILT), LEAST_PAYMENT, MOST_PAYMENT);
        forWrong = Math.clamp(Math.max(nextForWrong, nextForMissed / MOST_TILT), LEAST_PAYMENT, MOST_PAYMENT);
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
