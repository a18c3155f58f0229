package org.harbinger.core.forecast;

import org.harbinger.api.Family;

/**
 * What a reading taken in a storm shows of the sensor's own shift.
 *
 * <p>Its distance from the value before the storm is part shift and part ordinary movement. So the estimate lies between
 * that distance and the storm's usual size, nearer to whichever is the surer: a river gauge shows its own rise exactly,
 * and a busy dock hardly at all. Amounts are in the storm's direction, and are logarithms if the shift multiplies.
 */
final class Displacement {
    /** How many usual movements a sensor may have made since it was last read in calm. */
    private static final float DRIFT_UNITS = 3;

    /** How far the last reading was from the value in calm. */
    final float shown;
    /** The size of the sensor's usual movement. */
    final float unit;

    final float usualSize;

    private final float[] sizes;
    private final float scale;
    private final float sizeSpread;
    private final boolean pinned;

    /** The shift must have sizes. */
    Displacement(int direction, Shift shift, SensorModel model, float usualMovement) {
        Track track = model.track;
        shown = Profile.sign(direction) * shift.between(track.calmValue, track.value);
        unit = Math.max(1e-9f, shift.between(track.value, track.value + usualMovement));
        sizes = shift.sizes();
        scale = shift.scaleFor(model);
        usualSize = scale * sizes[sizes.length / 2];
        float middleSpan = scale * (sizes[sizes.length * 7 / 8] - sizes[sizes.length / 8]);
        sizeSpread = Math.max(0.2f * Math.abs(usualSize), middleSpan / 2);
        pinned = model.kind.family() == Family.COUNT
                && (direction == Profile.UP ? track.value >= model.size() : track.value == model.wall(direction));
    }

    /** Whether the sensor has moved by clearly more than it might have in calm. */
    boolean isClear() {
        return shown > 2 * DRIFT_UNITS * unit;
    }

    /** The chance that the storm has reached the sensor, given the chance {@code cover} from where it is. */
    float reach(float strength, float cover) {
        if (pinned) {
            return 1;
        }
        float drift = DRIFT_UNITS * unit;
        float reached = cover * student(shown - strength * usualSize, hypot(strength * sizeSpread, drift));
        return reached / (reached + (1 - cover) * student(shown, drift) + Float.MIN_NORMAL);
    }

    /** From 0 to 1, how far to go by the reading, which was taken at a strength known to within {@code slack}. */
    float trust(float strength, float slack) {
        float signal = strength * sizeSpread;
        float noise = DRIFT_UNITS * unit + Math.abs(usualSize) * slack;
        // A reading far from any shift that has been seen is more likely to hold a large move of the sensor's own.
        float oddness = Math.max(1, Math.abs(shown - strength * usualSize) / hypot(signal, noise));
        return signal * signal / (signal * signal + noise * noise * oddness * oddness);
    }

    /** The likeliest size of the whole shift. */
    float size(float strength, float trust) {
        return strength > 0 ? usualSize + trust * (shown / strength - usualSize) : usualSize;
    }

    /** How far the size may be from the likeliest. */
    float spread(float trust) {
        return sizeSpread * Maths.sqrt(1 - trust);
    }

    /**
     * The size in one of the {@link Shift#QUANTILES} scenarios. A count at the end of its range can give back no more
     * than the shift, and has gone on moving unseen: {@code luck}, from -1 to 1, says how far.
     */
    float sizeIn(int scenario, float strength, float luck) {
        float aside = scale * sizes[scenario] - usualSize;
        if (pinned) {
            float unseen = luck * (DRIFT_UNITS * unit + 0.5f * usualSize * luck * luck);
            return Math.max(0, Math.min(shown + unseen, usualSize + 0.8f * aside));
        }
        float trust = trust(strength, 0);
        return size(strength, trust) + Maths.sqrt(1 - trust) * aside;
    }

    static float hypot(float first, float second) {
        return Maths.sqrt(first * first + second * second);
    }

    /** Student's density with three degrees of freedom, but for a constant factor. */
    static float student(float error, float scale) {
        float ratio = Maths.limit(error / scale, 1e6f);
        float base = 1 + ratio * ratio / 3;
        return 1 / (scale * base * base);
    }
}
