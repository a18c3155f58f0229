package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;

/** An extended Kalman filter on some shifts of log odds, which fade toward zero. For one thread. */
final class LogOddsFilter {
    final float[] shifts;

    private final float[][] usual;
    private final float fadeMillis;
    private final float[][] covariance;
    /** Each shift's covariance with the outcome in hand. */
    private final float[] reach;

    /** With no evidence, the shifts' covariance is {@code usual}. */
    LogOddsFilter(float[][] usual, long fadeMillis) {
        this.usual = usual;
        this.fadeMillis = (float) fadeMillis;
        shifts = new float[usual.length];
        reach = new float[usual.length];
        covariance = new float[usual.length][usual.length];
        fade(Long.MAX_VALUE);
    }

    /** Learns from {@code weight} like outcomes, whose log odds take each shift times its share. */
    void learn(float[] shares, float logOdds, boolean happened, float weight) {
        float shifted = logOdds;
        Arrays.fill(reach, 0);
        for (int i = 0; i < shifts.length; i++) {
            if (shares[i] != 0) {
                shifted += shares[i] * shifts[i];
                add(reach, covariance[i], shares[i]);
            }
        }
        float variance = 0;
        for (int i = 0; i < shifts.length; i++) {
            variance += shares[i] * reach[i];
        }
        float chance = Maths.sigmoid(shifted);
        float information = weight * chance * (1 - chance);
        float damping = 1 / (1 + variance * information);
        add(shifts, reach, weight * ((happened ? 1 : 0) - chance) * damping);
        for (int i = 0; i < shifts.length; i++) {
            add(covariance[i], reach, -reach[i] * information * damping);
        }
    }

    private static void add(float[] sum, float[] row, float factor) {
        for (int i = 0; i < sum.length; i++) {
            sum[i] += row[i] * factor;
        }
    }

    void fade(long millis) {
        float kept = Maths.exp(-(float) millis / fadeMillis);
        for (int i = 0; i < shifts.length; i++) {
            shifts[i] *= kept;
            add(covariance[i], covariance[i], kept * kept - 1);
            add(covariance[i], usual[i], 1 - kept * kept);
        }
    }

    static int bytes(int shifts) {
        return shifts * (shifts + 1) * Float.BYTES;
    }

    void write(ByteBuffer out) {
        Floats.write(out, shifts);
        Floats.write(out, covariance);
    }

    void read(ByteBuffer in) {
        Floats.read(in, shifts);
        Floats.read(in, covariance);
    }
}
