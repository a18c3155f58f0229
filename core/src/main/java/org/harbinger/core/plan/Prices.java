package org.harbinger.core.plan;

import org.harbinger.core.plan.ErrorTally.Tolerance;
import org.harbinger.core.plan.wire.PriceList;
import org.harbinger.core.plan.wire.Sample;

/**
 * Finds the price of a read: the highest at which answers are as good as a poller's. One thread writes; any may read.
 *
 * <p>Both sides of that comparison come from the forecasts, corrected by the {@link Trust} that readings have earned
 * them. Each aim has its own Lagrange multiplier, which rises while the aim is missed:
 *
 * <ul>
 *   <li>over the day, missed matches and false claims are each at most 1.1 times the poller's, plus 0.2 points, and
 *       at most 3% of the sensors in answers are unchecked;
 *   <li>in any hour they are within twice that tolerance;
 *   <li>at quiet and at crowded places, which one price for all would neglect, they are within twice that tolerance too;
 *   <li>the error of counts, which {@link Counts} measures, is within the day's tolerance of the poller's.
 * </ul>
 */
final class Prices {
    // Each aims inside its tolerance, since it steers by an estimate; an hour is mostly luck, so far inside.
    private static final Tolerance DAILY_MISSED = new Tolerance(1.015, 0.002);
    private static final Tolerance DAILY_WRONG = new Tolerance(1.06, 0.002);
    private static final Tolerance HOURLY = new Tolerance(0.99, 0.0031);
    private static final Tolerance QUIET = new Tolerance(0.96, 0.0037);
    private static final Tolerance CROWDED = new Tolerance(1.05, 0.002);
    private static final Tolerance COUNTS = new Tolerance(1, 0.002);
    private static final double ROOM_FOR_LUMPS = 0.7;
    private static final double STALER_IN_LUMPS = 0.45;
    private static final double DOUBT_IN_LUMPS = 0.08;
    private static final double LEGAL_POLL_SECONDS = 121;
    /** At the legal poll. An operator who accepts a slower one accepts as many times more. */
    private static final double MOST_UNCHECKED = 0.028;

    /** One sort of error is never priced further below the other than this. */
    private static final double MOST_TILT = 4;

    private static final float FIRST_STORM_WEIGHT = 0.25f;
    private static final double MOST_STORM_WEIGHT = 6;
    private static final double STORM_GROWTH_SECONDS = 55;
    private static final double STORM_OVER_SECONDS = 30;

    /** Sensors that are read as often as allowed can still be unchecked, so that aim may be out of reach. */
    private static final double MOST_FOR_UNCHECKED = 3;
    /** A herd is far more queries than it counts for, so its reads are the cheapest way to leave fewer unchecked. */
    private static final double CROWDS_PART_OF_UNCHECKED = 0.75;

    private static final double MOST_FOR_UNCHECKED_CROWDS = 8;

    /**
     * The share of a count's scope that stands for one allowance in its {@link Urgency}. It is fixed and large, since
     * most of a day's error comes in spikes, which a ratio to the moment's allowance would cut off.
     */
    private static final double COUNT_ERROR_UNIT = 0.02;

    private static final double MOST_FOR_COUNTS = 24;

    /** Where nothing matches, the usual doubt of rejections would be nearly all of the errors, and be chased all day. */
    private static final double LEAST_DOUBT_WHEN_SCARCE = 0.1;

    private static final double MOST_BOOST = 50;
    private static final double CROWDED_SETTLING_SECONDS = 120;
    private static final double RECENT_SECONDS = 120;

    /** One sensor's unseen change may spoil this share of an hour's matches, or this many whole answers. */
    private static final double LARGEST_LUMP = 0.0015;

    private static final double LARGEST_LUMP_ANSWERS = 20;

    private final ErrorTally everywhere = new ErrorTally(RECENT_SECONDS);
    private final ErrorTally quiet = new ErrorTally(600);
    private final ErrorTally crowded = new ErrorTally(300);
    private final Payment forMissed = new Payment();
    private final Payment forWrong = new Payment();
    private final Account ofQuiet = new Account();
    private final Urgency unchecked = new Urgency(1000, 8 * 3600, MOST_FOR_UNCHECKED);
    private final Urgency ofCounts = new Urgency(360, 500, MOST_FOR_COUNTS);
    private final Lumpiness lumpiness = new Lumpiness();
    private final Trust inClaims = new Trust();
    private final Trust inRejections = new Trust();
    private double pollSeconds = LEGAL_POLL_SECONDS;
    private volatile float price;
    private volatile float tilt;
    private volatile float quietBoost = 2;
    private volatile float crowdedBoost = 1;
    private volatile float countBoost = 1;
    private volatile float stormWeight = FIRST_STORM_WEIGHT;
    /** Falls only slowly, since a new leader's tally starts empty. */
    private double largestLump = 50 * LARGEST_LUMP_ANSWERS;

    private double calmSeconds = STORM_OVER_SECONDS;

    Prices() {
        publish();
    }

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

    /** How many times over a count's usual weight counts. */
    float countBoost() {
        return countBoost;
    }

    /** How much a wrong answer counts. In a nearest-k answer, a false claim also pushes out a true match. */
    float cost(boolean claimed, float topShare) {
        float ofMissed = 2 * (1 - tilt);
        return claimed ? 2 * tilt + topShare * ofMissed : ofMissed;
    }

    /** The stakes that may rest on one reading, however sure its forecast is. The leader's writer thread only. */
    float mostStakesPerReading() {
        return (float) (largestLump * pollSeconds / LEGAL_POLL_SECONDS);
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

    /** As for {@link Lumpiness#variance}. Writer thread only. */
    double lumpiness() {
        return lumpiness.variance();
    }

    Trust trust(boolean claimed) {
        return claimed ? inClaims : inRejections;
    }

    /** A reading has tested a forecast in calm weather. */
    void testForLumps(boolean claimed, float risk, long ageMillis, boolean failed) {
        trust(claimed).testForUpsets(risk, ageMillis, failed);
        lumpiness.test(risk, failed);
    }

    /** The last two are as for {@link ErrorTally#add}. */
    void note(Sample sample, Standing standing, double entered, double left) {
        everywhere.add(sample, entered, left);
        if (standing != Standing.USUAL) {
            (standing == Standing.QUIET ? quiet : crowded).add(sample, entered, left);
        }
    }

    /** On the leader: the errors of counts over some seconds, as shares of their scope. */
    void noteCountErrors(double ours, double pollers, double seconds) {
        double allowed = COUNTS.times() * pollers + COUNTS.share();
        ofCounts.follow(1 + (ours - allowed) / COUNT_ERROR_UNIT, seconds);
        publish();
    }

    /** On every replica: draws conclusions from the tests so far. */
    void update(double seconds) {
        inClaims.update(seconds, 1);
        inRejections.update(seconds, Math.max(LEAST_DOUBT_WHEN_SCARCE, everywhere.plenty()));
        lumpiness.update(seconds);
    }

    /** On the leader. */
    void steer(double seconds) {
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
        hurry(evidentSeconds);
        followCrowds(seconds);
        double hourlyMatches = Math.max(everywhere.matches, everywhere.queries / 4) * 3600 / RECENT_SECONDS;
        largestLump = Math.max(
                Math.max(LARGEST_LUMP_ANSWERS, LARGEST_LUMP * hourlyMatches),
                largestLump * StrictMath.exp(-seconds / RECENT_SECONDS));
        publish();
        everywhere.fade(seconds);
        quiet.fade(seconds);
        crowded.fade(seconds);
    }

    /**
     * Lumps need room in an hour's allowance. They also bound how much staler than the poller's our readings may be,
     * since a lump multiplies the errors of both, and only ours would then pass the allowance.
     */
    private void hurry(double seconds) {
        double lumps = lumpiness.variance();
        Tolerance room = new Tolerance(HOURLY.times(), HOURLY.share() / (1 + ROOM_FOR_LUMPS * lumps));
        Tolerance stale = new Tolerance(1 + STALER_IN_LUMPS / lumps, HOURLY.share() / 8);
        double allowedMissed = Math.min(everywhere.allowedMissed(room), everywhere.allowedMissed(stale));
        double allowedWrong = Math.min(everywhere.allowedWrong(room), everywhere.allowedWrong(stale));
        forMissed.hurry(everywhere.missed / allowedMissed, seconds);
        forWrong.hurry(everywhere.wrong / allowedWrong, seconds);
    }

    /** The boost fades with no evidence at all, since herds leave. */
    private void followCrowds(double seconds) {
        double speed = seconds * Math.max(0.2, crowded.evidence()) / CROWDED_SETTLING_SECONDS;
        double excess = Math.max(
                crowded.excess(CROWDED),
                crowdedBoost < MOST_FOR_UNCHECKED_CROWDS ? uncheckedExcess(crowded) / CROWDS_PART_OF_UNCHECKED : 0);
        crowdedBoost = boosted(crowdedBoost, StrictMath.pow(Math.clamp(excess, 0.5, 2), speed));
    }

    private void settleAccounts(double seconds) {
        if (seconds == 0) {
            return;
        }
        forMissed.settle(everywhere.missed, everywhere.allowedMissed(wary(DAILY_MISSED)), everywhere.queries, seconds);
        forWrong.settle(everywhere.wrong, everywhere.allowedWrong(wary(DAILY_WRONG)), everywhere.queries, seconds);
        forMissed.raiseTo(forWrong.usual() / MOST_TILT);
        forWrong.raiseTo(forMissed.usual() / MOST_TILT);
        // A night's calm counts twice, for the night that will follow the day.
        double excess = uncheckedExcess(everywhere);
        unchecked.follow(excess, excess < 1 ? 2 * seconds : seconds);
        if (quiet.queries > 0) {
            double allowed = quiet.allowedMissed(QUIET);
            double move =
                    ofQuiet.steer(quiet.excess(QUIET) * allowed, allowed, quiet.queries, seconds * quiet.evidence());
            quietBoost = boosted(quietBoost, move);
        }
    }

    /** Where errors are lumpy, the estimate of the poller's is rough too. */
    private Tolerance wary(Tolerance tolerance) {
        return new Tolerance(tolerance.times() - DOUBT_IN_LUMPS * lumpiness.variance(), tolerance.share());
    }

    private double uncheckedExcess(ErrorTally tally) {
        return tally.uncheckedShare() / (MOST_UNCHECKED * pollSeconds / LEGAL_POLL_SECONDS);
    }

    private static float boosted(float boost, double move) {
        return (float) Math.clamp(boost * move, 1, MOST_BOOST);
    }

    private void publish() {
        double both = forMissed.now() + forWrong.now();
        price = (float) (2 / (both * unchecked.multiplier()));
        tilt = (float) (forWrong.now() / both);
        countBoost = (float) ofCounts.multiplier();
    }

    PriceList list() {
        return PriceList.newBuilder()
                .setForMissed(forMissed.usual())
                .setForWrong(forWrong.usual())
                .setMissed(forMissed.books())
                .setWrong(forWrong.books())
                .setQuiet(ofQuiet.books())
                .setUncheckedOverspentS(unchecked.overspentSeconds())
                .setCountsOverspentS(ofCounts.overspentSeconds())
                .setQuietBoost(quietBoost)
                .setCrowdedBoost(crowdedBoost)
                .setStormWeight(stormWeight)
                .setOfClaims(inClaims.doubt())
                .setOfRejections(inRejections.doubt())
                .build();
    }

    void adopt(PriceList list) {
        forMissed.adopt(list.getForMissed(), list.getMissed());
        forWrong.adopt(list.getForWrong(), list.getWrong());
        ofQuiet.adopt(list.getQuiet());
        unchecked.adopt(list.getUncheckedOverspentS());
        ofCounts.adopt(list.getCountsOverspentS());
        quietBoost = (float) list.getQuietBoost();
        crowdedBoost = (float) list.getCrowdedBoost();
        stormWeight = list.getStormWeight();
        calmSeconds = stormWeight > FIRST_STORM_WEIGHT ? 0 : STORM_OVER_SECONDS;
        inClaims.adopt(list.getOfClaims());
        inRejections.adopt(list.getOfRejections());
        publish();
    }
}
