package org.harbinger.core.plan;

import java.util.Arrays;
import org.harbinger.core.plan.wire.PriceList;

/**
 * The controller: a {@link Multiplier} for each {@link Constraint}, and what they make a wrong answer cost. One thread
 * writes; any may read.
 */
final class Prices {
    private static final Constraint[] CONSTRAINTS = Constraint.values();

    private final Multiplier[] multipliers =
            Arrays.stream(CONSTRAINTS).map(Multiplier::new).toArray(Multiplier[]::new);
    private volatile double pollSeconds = Aim.LEGAL_POLL_SECONDS;
    private volatile float price;
    /** The part of the two payments that is for false claims. */
    private volatile float tilt;

    private volatile float uncheckedCost;
    private volatile float countBoost;
    private volatile float[] boosts = new float[0];

    Prices() {
        publish();
    }

    /** The wrong answers that a read must prevent. */
    float price() {
        return price;
    }

    /** How many times over the answers of a part count. */
    float boost(Part part) {
        return boosts[part.ordinal()];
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

    /** How much an unchecked answer counts. */
    float uncheckedCost() {
        return uncheckedCost;
    }

    /** The period of the poller that we are to match. */
    double pollSeconds() {
        return pollSeconds;
    }

    void setPollSeconds(double pollSeconds) {
        this.pollSeconds = pollSeconds;
    }

    /** On the leader, with the answers of the last few seconds. */
    void steer(Tally[] tallies, double seconds) {
        for (Constraint constraint : CONSTRAINTS) {
            multipliers[constraint.ordinal()].step(tallies[constraint.part.ordinal()], seconds, pollSeconds);
        }
        publish();
    }

    private void publish() {
        double forMissed = of(Constraint.MISSED) * Math.max(1, of(Constraint.HOURLY_MISSED));
        double forFalse = of(Constraint.FALSE) * Math.max(1, of(Constraint.HOURLY_FALSE));
        // What a read prevents grows with the square of the age, so a changed setting acts at once.
        double slower = pollSeconds / Aim.LEGAL_POLL_SECONDS;
        price = (float) (2 * slower * slower / (forMissed + forFalse));
        tilt = (float) (forFalse / (forMissed + forFalse));
        uncheckedCost = (float) of(Constraint.UNCHECKED);
        countBoost = (float) of(Constraint.COUNTS);
        float[] next = new float[Part.values().length];
        Arrays.fill(next, 1);
        for (Constraint constraint : CONSTRAINTS) {
            if (constraint.part != Part.ALL) {
                next[constraint.part.ordinal()] = (float) Math.max(next[constraint.part.ordinal()], of(constraint));
            }
        }
        boosts = next;
    }

    private double of(Constraint constraint) {
        return multipliers[constraint.ordinal()].value();
    }

    PriceList list() {
        return PriceList.newBuilder()
                .setPollS(pollSeconds)
                .addAllMultipliers(
                        Arrays.stream(multipliers).map(Multiplier::state).toList())
                .build();
    }

    void adopt(PriceList list) {
        for (int i = 0; i < Math.min(CONSTRAINTS.length, list.getMultipliersCount()); i++) {
            multipliers[i].adopt(list.getMultipliers(i));
        }
        if (list.getPollS() > 0) {
            pollSeconds = list.getPollS();
        } else if (list.getForMissed() > 0) {
            multipliers[Constraint.MISSED.ordinal()].set(list.getForMissed());
            multipliers[Constraint.FALSE.ordinal()].set(list.getForWrong());
        }
        publish();
    }
}
