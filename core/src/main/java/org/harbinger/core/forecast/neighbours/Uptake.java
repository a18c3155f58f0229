package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;

/**
 * How a district's sensors follow a {@link ChangepointHypothesis}: which of them, how soon, and how alike. Within one district the edge
 * of a storm and its front are nearly straight, so both the log odds of following and the delay are planes.
 * Places are east and north of the district's centre, in its radii.
 */
final class Uptake {
    static final int BYTES = 9 * Float.BYTES;

    /** The share that follows rests on about this many readings, so that it can change as a front passes. */
    private static final float MOST_WITNESSES = 40;

    private static final float FIRST_VARIETY = 0.08f;
    /** A few close readings can take it lower, and ordinary scatter then passes for further moves. */
    private static final float LEAST_VARIETY = 0.015f;

    private static final float RELEASED_LEAST_VARIETY = 0.002f;
    private static final float EDGE_RATE = 0.4f;
    private static final float EDGE_KEPT = 0.99f;
    private static final float STAGGER_RATE = 0.15f;
    /** The share of the stagger that one reading may put down to the front's direction. */
    private static final float DELAY_RATE = 0.3f;

    /** Counts of the sensors that followed and that did not, each with its prior. */
    private float followers = 1.5f;

    private float bystanders = 0.5f;
    /** The variance between followers, over the square of the move. */
    private float variety = FIRST_VARIETY;
    /** About how far apart in time a slope begins for them, once their places are allowed for. */
    private float staggerSeconds = 5;

    private float edgeLogOdds;
    private float edgeEast;
    private float edgeNorth;
    private float delayEastSeconds;
    private float delayNorthSeconds;

    Uptake copy() {
        Uptake copy = new Uptake();
        copy.set(numbers());
        return copy;
    }

    /** Of the whole district. */
    float share() {
        return followers / (followers + bystanders);
    }

    /** The chance that a sensor follows, if only its place is known. */
    float shareAt(float east, float north) {
        float odds = followers / bystanders * Maths.exp(edgeLogOdds + edgeEast * east + edgeNorth * north);
        return Math.clamp(odds / (1 + odds), 0.003f, 0.997f);
    }

    long delayMillis(float east, float north) {
        return (long) (1000 * (delayEastSeconds * east + delayNorthSeconds * north));
    }

    float variety() {
        return variety;
    }

    /** Sensors that move alike on one scale need not on another. */
    void doubtVariety() {
        variety = Math.max(variety, FIRST_VARIETY);
    }

    float staggerSeconds() {
        return staggerSeconds;
    }

    /** That of a step is taken to be more, since no reading measures it and a mistake costs the whole step. */
    float stepStaggerSeconds() {
        return 3 * staggerSeconds;
    }

    /** Counts a sensor that followed with this chance, and how far it strayed if so, as a squared share of the move. */
    void witness(float east, float north, float followed, float strayed, LearningRules rules) {
        float surprise = EDGE_RATE * (followed - shareAt(east, north));
        edgeLogOdds = EDGE_KEPT * edgeLogOdds + surprise / 2;
        edgeEast = EDGE_KEPT * edgeEast + surprise * east;
        edgeNorth = EDGE_KEPT * edgeNorth + surprise * north;
        float kept = Math.min(1, MOST_WITNESSES / (followers + bystanders));
        followers = Math.max(0.1f, followers * kept + followed);
        bystanders = Math.max(0.1f, bystanders * kept + 1 - followed);
        float least = rules.guardsMoves() ? LEAST_VARIETY : RELEASED_LEAST_VARIETY;
        variety = Math.max(least, variety + followed * (strayed - variety) / (followers + 4));
    }

    /** Takes the slopes of a reading's log likelihood in its sensor's delay, and in the logarithm of the stagger. */
    void time(float east, float north, float delaySlope, float staggerSlope) {
        float step = Maths.limit(DELAY_RATE * staggerSeconds * staggerSeconds * delaySlope, staggerSeconds);
        delayEastSeconds = Maths.limit(delayEastSeconds + step * east, 300);
        delayNorthSeconds = Maths.limit(delayNorthSeconds + step * north, 300);
        staggerSeconds = Math.clamp(staggerSeconds * Maths.exp(STAGGER_RATE * staggerSlope), 2, 120);
    }

    boolean isSound() {
        return Float.isFinite(followers + variety + staggerSeconds + edgeLogOdds + delayEastSeconds);
    }

    private float[] numbers() {
        return new float[] {
            followers,
            bystanders,
            variety,
            staggerSeconds,
            edgeLogOdds,
            edgeEast,
            edgeNorth,
            delayEastSeconds,
            delayNorthSeconds
        };
    }

    private void set(float[] numbers) {
        followers = numbers[0];
        bystanders = numbers[1];
        variety = numbers[2];
        staggerSeconds = numbers[3];
        edgeLogOdds = numbers[4];
        edgeEast = numbers[5];
        edgeNorth = numbers[6];
        delayEastSeconds = numbers[7];
        delayNorthSeconds = numbers[8];
    }

    void write(ByteBuffer out) {
        Floats.write(out, numbers());
    }

    void read(ByteBuffer in) {
        float[] numbers = numbers();
        Floats.read(in, numbers);
        set(numbers);
    }
}
