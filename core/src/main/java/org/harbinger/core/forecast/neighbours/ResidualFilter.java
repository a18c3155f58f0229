package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Maths;

/**
 * How an area's sensors have lately differed from their own forecasts, in one respect: a drift one way, or a wider
 * spread. It is a Kalman filter on the slope of the log loss, and fades when nothing is read. Any thread may read it.
 */
final class ResidualFilter {
    static final int BYTES = 2 * Float.BYTES + Long.BYTES;

    private static final float MOST_INFORMATION = 3;

    private volatile float level;
    private float variance = Float.MAX_VALUE;
    private volatile long learntMillis;

    float at(long nowMillis, float fadeMillis) {
        return level * kept(nowMillis, fadeMillis);
    }

    private float kept(long nowMillis, float fadeMillis) {
        return Maths.exp(-Math.abs(nowMillis - learntMillis) / fadeMillis);
    }

    /** Takes the slope of a reading's log loss in this level, which varies by {@code usualVariance} over the days. */
    void learn(float slope, long takenMillis, long heardMillis, float fadeMillis, float usualVariance) {
        if (takenMillis < learntMillis && learntMillis <= heardMillis) {
            // What fades is the late reading's say, and not what has been learnt since.
            learn(slope * kept(takenMillis, fadeMillis), learntMillis, fadeMillis, usualVariance);
        } else {
            learn(slope, takenMillis, fadeMillis, usualVariance);
        }
    }

    private void learn(float slope, long nowMillis, float fadeMillis, float usualVariance) {
        float kept = kept(nowMillis, fadeMillis);
        variance = Math.min(usualVariance, usualVariance + kept * kept * (variance - usualVariance));
        level = Maths.limit(level * kept - variance * slope / (1 + variance * slope * slope), 4);
        // A surprise must not make it so sure that it cannot follow the next.
        variance /= 1 + variance * Math.min(slope * slope, MOST_INFORMATION);
        learntMillis = nowMillis;
    }

    void write(ByteBuffer out) {
        out.putFloat(level).putFloat(variance).putLong(learntMillis);
    }

    void read(ByteBuffer in) {
        level = in.getFloat();
        variance = in.getFloat();
        learntMillis = in.getLong();
    }
}
