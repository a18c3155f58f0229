package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Evidence that sensors of two states are being taken to one of them, around a district. One reading of a state says so little
 * that a district would need most of a minute to be sure by itself. So every reading of the shard adds to a CUSUM (Page, 1954)
 * for each state in each district, weighted by how near it is. It tests the reading against the forecast as that stood, so it
 * drains away once the courses have the move. Writer thread only.
 */
final class PooledEvidence {
    static final int STATES = 2;
    static final int BYTES = STATES * (Float.BYTES + Long.BYTES);

    /** The shares of sensors that are taken if there is a move, and by an hour of mere weather. */
    private static final float MOVE_SHARE = StateFollower.USUAL_SHARE;

    private static final float WEATHER_SHARE = MOVE_SHARE / 2;
    /** No one reading counts for more than one that was given this chance. */
    private static final float LEAST_CHANCE = 0.01f;

    // Log likelihood ratios.
    private static final float NOISE = 1;
    private static final float SURE = 4.5f;
    private static final float AFTER_WARNING = 2;

    private static final long LONGEST_UNSEEN_MILLIS = 60_000;

    /** A move to one state, upward if {@code sign} is 1, that probably began at that time. */
    record Warning(float sign, long startMillis) {}

    private final float[] sums = new float[STATES];
    /** When each sum was last no more than noise. */
    private final long[] quietMillis = new long[STATES];

    /** The log likelihood ratio of a move to a state, from a reading of which that chance was stated. */
    static float of(int state, double value, float stated, long ageMillis) {
        float weather = WEATHER_SHARE * Math.min(1, (float) ageMillis / Profile.HOUR_MILLIS);
        float ifTaken = value == state ? 1 / Math.max(LEAST_CHANCE, stated) : 0;
        return Maths.log((1 + MOVE_SHARE * (ifTaken - 1)) / (1 + weather * (ifTaken - 1)));
    }

    /** Returns a warning if the evidence has become strong enough. */
    @Nullable
    Warning add(int state, float evidence, long nowMillis) {
        sums[state] = Math.max(0, sums[state] + evidence);
        if (sums[state] < NOISE) {
            quietMillis[state] = nowMillis;
        }
        if (sums[state] <= SURE) {
            return null;
        }
        long startMillis = Math.clamp(quietMillis[state], nowMillis - LONGEST_UNSEEN_MILLIS, nowMillis);
        sums[state] = AFTER_WARNING;
        quietMillis[state] = nowMillis;
        return new Warning(state == 0 ? -1 : 1, startMillis);
    }

    void write(ByteBuffer out) {
        for (int state = 0; state < STATES; state++) {
            out.putFloat(sums[state]).putLong(quietMillis[state]);
        }
    }

    void read(ByteBuffer in) {
        for (int state = 0; state < STATES; state++) {
            sums[state] = in.getFloat();
            quietMillis[state] = in.getLong();
        }
    }
}
