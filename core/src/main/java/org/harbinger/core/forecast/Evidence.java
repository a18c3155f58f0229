package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.Onset.Warning;

/**
 * The rival explanations of an area's surprising readings: a shift up, a shift down, or unrest, in which each sensor
 * goes its own way. Unrest is no storm, and is left to {@link Liveliness}.
 */
final class Evidence {
    static final int BYTES = 3 * Onset.BYTES;
    private static final int UNREST = 2;

    private final Onset[] onsets = {new Onset(), new Onset(), new Onset()};

    /** Takes a pair of readings in calm, with how much likelier a shift each way makes it. */
    void add(long earlierMillis, long laterMillis, float upRatio, float downRatio) {
        onsets[UP].add(earlierMillis, laterMillis, upRatio);
        onsets[DOWN].add(earlierMillis, laterMillis, downRatio);
        onsets[UNREST].add(earlierMillis, laterMillis, (upRatio + downRatio) / 2);
    }

    Onset of(int direction) {
        return onsets[direction];
    }

    /** The logarithm of the odds that a shift must beat: those of calm and of unrest together. */
    float rivalLogOdds(long nowMillis, float usualPerHour) {
        float unrest =
                onsets[UNREST].posterior(nowMillis, usualPerHour, Warning.NONE).logOdds();
        return unrest > 20 ? unrest : Maths.log(1 + Maths.exp(unrest));
    }

    /** The chance that a shift up and a shift down both fit better than calm does, which only unrest explains. */
    float unrestChance(long nowMillis, float usualPerHour) {
        float up = onsets[UP].posterior(nowMillis, usualPerHour, Warning.NONE).logOdds();
        return Maths.sigmoid(Math.min(
                up,
                onsets[DOWN].posterior(nowMillis, usualPerHour, Warning.NONE).logOdds()));
    }

    void clear() {
        for (Onset onset : onsets) {
            onset.clear();
        }
    }

    void write(ByteBuffer out) {
        for (Onset onset : onsets) {
            onset.write(out);
        }
    }

    void read(ByteBuffer in) {
        for (Onset onset : onsets) {
            onset.read(in);
        }
    }
}
