package org.harbinger.core.forecast.model;

import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Precision;
import org.jspecify.annotations.Nullable;

/** What a sensor did lately: its last readings, its time in state, its trend and its swing. */
public final class Track {
    /** {@link #lastMillis} before the first reading. */
    public static final long NEVER = Long.MIN_VALUE;

    static final int LAGS = 3;
    static final int EARLIER = 3;
    private static final float[] MEAN_SECONDS = {1200, 7200, 43_200};
    private static final float[] EXTREME_SECONDS = {7200, 86_400};
    private static final float[] SWING_SECONDS = {1800, 14_400};
    /** The share of a swing that outlives a reading however soon it comes. */
    private static final float[] SWING_KEPT = {0.8f, 0.97f};

    private static final float PERIOD_JITTER = 0.1f;

    static final int MEANS = MEAN_SECONDS.length;
    static final int SWINGS = SWING_SECONDS.length;

    public long lastMillis = NEVER;
    public double value;
    /** The reading before, or the last from before its district moved, and how long before the last reading that was. */
    public float anchorValue;

    public float anchorSeconds;
    /** The times between the last readings, newest first, and zero where there was none. */
    final float[] gapSeconds = new float[LAGS];
    /** The changes over those gaps. */
    final float[] steps = new float[LAGS];
    /** From the first to the last reading that had this value, less the outages between them. */
    public float heldSeconds;
    /** The gap in which the value last changed, then how long each of the two values before it lasted. */
    final float[] earlierSeconds = new float[EARLIER];
    /** The value less its moving mean, over short to long times. */
    final float[] aboveMean = new float[MEANS];
    /** Fading sums, fast and slow, of the movement seen, its exposure, and what the profile expected of it. */
    final float[] moved = new float[SWINGS];

    final float[] exposed = new float[SWINGS];
    final float[] expected = new float[SWINGS];

    /**
     * How far the value is above its recent lowest and below its recent highest, over a short and a long time. A dock
     * with two broken bikes never goes under two. Empty for two states.
     */
    final float[] aboveLow;

    final float[] belowHigh;

    /** All zero unless the value is continuous. */
    final Texture texture = new Texture();

    private final Family family;
    private final float[][] fields;

    public Track(Family family) {
        this.family = family;
        aboveLow = new float[extremes(family)];
        belowHigh = new float[extremes(family)];
        fields = new float[][] {
            gapSeconds, steps, earlierSeconds, aboveMean, moved, exposed, expected, aboveLow, belowHigh, texture.numbers
        };
    }

    static int extremes(Family family) {
        return family == Family.TWO_STATE ? 0 : EXTREME_SECONDS.length;
    }

    public boolean isEmpty() {
        return lastMillis == NEVER;
    }

    /** The time from the last reading. A clock that went back makes a reading old, never fresh. */
    public long ageMillis(long nowMillis) {
        return Math.abs(nowMillis - lastMillis);
    }

    void observe(double next, long timeMillis, Profile profile) {
        if (!isEmpty()) {
            long gapMillis = Math.max(1000, ageMillis(timeMillis));
            float gap = gapMillis / 1000f;
            float step = Maths.narrow(next - value);
            System.arraycopy(gapSeconds, 0, gapSeconds, 1, LAGS - 1);
            System.arraycopy(steps, 0, steps, 1, LAGS - 1);
            gapSeconds[0] = gap;
            steps[0] = step;
            updateTimeInState(gap, next != value);
            for (int i = 0; i < MEANS; i++) {
                // The exact moving mean of a value that went straight from one reading to the next.
                float spans = gap / MEAN_SECONDS[i];
                float kept = Maths.exp(-spans);
                aboveMean[i] = aboveMean[i] * kept + step * (spans < 0.01f ? 1 : (1 - kept) / spans);
            }
            for (int i = 0; i < aboveLow.length; i++) {
                float kept = Maths.exp(-gap / EXTREME_SECONDS[i]);
                aboveLow[i] = Math.max(0, aboveLow[i] * kept + step);
                belowHigh[i] = Math.max(0, belowHigh[i] * kept - step);
            }
            if (family == Family.CONTINUOUS) {
                texture.observe(step, steps[1], gap, moved[1] / (exposed[1] + 1e-3f));
            }
            updateSwing(step, gapMillis, timeMillis - gapMillis / 2, profile);
        }
        advance(next, timeMillis);
    }

    private void advance(double next, long timeMillis) {
        anchorValue = Maths.narrow(isEmpty() ? next : value);
        anchorSeconds = isEmpty() ? 0 : ageMillis(timeMillis) / 1000f;
        value = next;
        lastMillis = timeMillis;
    }

    /** An anchor, and how long before the last reading it was. */
    public record Anchor(float value, float seconds) {}

    public Anchor anchor() {
        return new Anchor(anchorValue, anchorSeconds);
    }

    /** Whether the anchor is the reading before the last, rather than one that has been kept. */
    public boolean isAnchorNew() {
        // Both times are stored roughly.
        return anchorSeconds < 1.02f * gapSeconds[0] + 1;
    }

    /** After a reading, puts back the anchor that the one before had. Null leaves the new one. */
    public void keep(@Nullable Anchor anchor) {
        if (anchor != null) {
            anchorValue = anchor.value;
            anchorSeconds += anchor.seconds;
        }
    }

    /** Gives the last reading another value. The means and extremes move with it. */
    public void correct(double right) {
        if (right == value) {
            return;
        }
        if (gapSeconds[0] == 0) {
            anchorValue = Maths.narrow(right);
        } else {
            float step = Maths.narrow(steps[0] + right - value);
            for (int i = 0; i < SWINGS; i++) {
                moved[i] = Math.max(0, moved[i] - Math.abs(steps[0])) + Math.abs(step);
            }
            steps[0] = step;
        }
        heldSeconds = 0;
        value = right;
    }

    /** Takes a reading of the same value, and leaves the gaps and the swing as they were. */
    public void hold(long timeMillis) {
        updateTimeInState(ageMillis(timeMillis) / 1000f, false);
        advance(value, timeMillis);
    }

    /** The same, for a reading that {@link #mayRepeat} its value. It keeps the reading's decimals, so the next move shows. */
    public void hold(double reading, long timeMillis) {
        value = reading;
        hold(timeMillis);
    }

    /** Whether a reading is its value, or is that with decimals which a history left out. */
    boolean mayRepeat(double reading) {
        return reading == value
                || (family == Family.CONTINUOUS && Precision.mayBeRoundedFrom((float) value, (float) reading));
    }

    /** Whether no reading after a moment has differed from the one before. */
    public boolean hasHeldSince(long millis) {
        return earlierSeconds[0] == 0 || lastMillis - (long) (1000.0 * heldSeconds) <= millis;
    }

    /** Whether it has been read, and never with another value. */
    public boolean hasOnlyRead(double only) {
        return !isEmpty() && value == only && earlierSeconds[0] == 0;
    }

    /** Whether it has kept to one value since another track's last reading, and that value is the other's but for rounding. */
    public boolean endsInRoundedCopyOf(Track other) {
        return !isEmpty()
                && hasHeldSince(other.lastMillis)
                && (mayRepeat(other.value) || Precision.mayDifferByRounding((float) value, (float) other.value));
    }

    /** The time between its readings if they keep to a period, up to one at this time, though some may be lost. Otherwise 0. */
    public long periodKeptAt(long timeMillis) {
        float period = Math.min(gapSeconds[0], Math.min(gapSeconds[1], gapSeconds[2]));
        boolean regular = isNearlyWhole(ageMillis(timeMillis) / (1000 * period));
        for (float gap : gapSeconds) {
            regular &= isNearlyWhole(gap / period);
        }
        return regular ? (long) (1000 * period) : 0;
    }

    private static boolean isNearlyWhole(float periods) {
        return Math.abs(periods - Math.clamp(Math.round(periods), 1, 3)) < PERIOD_JITTER;
    }

    /** Whether it has had so few readings that it still holds them all. */
    public boolean isYoung() {
        return gapSeconds[LAGS - 1] == 0;
    }

    /** When the first reading of a young track was taken. */
    public long firstMillis() {
        return millisAt(LAGS - 1);
    }

    private long millisAt(int lag) {
        long millis = lastMillis;
        for (int i = 0; i < lag; i++) {
            millis -= (long) (1000 * gapSeconds[i]);
        }
        return millis;
    }

    /** Has another track observe the readings of a young one. All but the last are known to about three digits. */
    public void replayInto(Track other, Profile profile) {
        for (int lag = LAGS - 1; lag >= 0; lag--) {
            if (lag == 0 || gapSeconds[lag - 1] > 0) {
                double then = value;
                for (int i = 0; i < lag; i++) {
                    then -= steps[i];
                }
                other.observe(then, millisAt(lag), profile);
            }
        }
    }

    /** Takes a reading that its neighbours moved with, which is no part of the sensor's own swing, or has scaled it. */
    void jumpTo(double next, long timeMillis, float scale) {
        for (float[] field : new float[][] {steps, aboveMean, aboveLow, belowHigh, moved}) {
            for (int i = 0; i < field.length; i++) {
                field[i] = Maths.narrow(field[i] * scale);
            }
        }
        texture.scale(scale);
        heldSeconds = 0;
        advance(next, timeMillis);
    }

    private void updateTimeInState(float gap, boolean changed) {
        if (changed) {
            earlierSeconds[2] = earlierSeconds[1];
            earlierSeconds[1] = heldSeconds + (earlierSeconds[0] + gap) / 2;
            earlierSeconds[0] = gap;
            heldSeconds = 0;
        } else {
            heldSeconds += Math.min(gap, Profile.LONGEST_PAIR_MILLIS / 1000f);
        }
    }

    private void updateSwing(float step, long gapMillis, long middleMillis, Profile profile) {
        float exposure = profile.exposure(gapMillis, middleMillis);
        float usualRate = 0;
        for (int direction = Profile.UP; direction <= Profile.DOWN; direction++) {
            usualRate += profile.canMove(direction, value) ? profile.rateAt(direction, middleMillis) : 0;
        }
        for (int i = 0; i < SWINGS; i++) {
            float kept = SWING_KEPT[i] / (1 + gapSeconds[0] / SWING_SECONDS[i]);
            moved[i] = moved[i] * kept + Math.abs(step);
            exposed[i] = exposed[i] * kept + exposure;
            expected[i] = expected[i] * kept + exposure * usualRate;
        }
    }

    void clear() {
        lastMillis = NEVER;
        value = 0;
        anchorValue = 0;
        anchorSeconds = 0;
        heldSeconds = 0;
        for (float[] field : fields) {
            Arrays.fill(field, 0);
        }
    }

    boolean isSound() {
        return (isEmpty() || (lastMillis >= 0 && lastMillis < 1L << 50))
                && areSizes(heldSeconds)
                && areSizes(gapSeconds)
                && areSizes(earlierSeconds)
                && areSizes(aboveLow)
                && areSizes(belowHigh)
                && areSizes(moved)
                && areSizes(exposed)
                && areSizes(expected)
                && texture.isSound()
                && Float.isFinite(
                        anchorValue + steps[0] + steps[1] + steps[2] + aboveMean[0] + aboveMean[1] + aboveMean[2]);
    }

    /** Whether all could be sizes, or sums of them. */
    static boolean areSizes(float... values) {
        for (float x : values) {
            if (!(x >= 0 && x < 1e6f * Maths.HUGE)) {
                return false;
            }
        }
        return true;
    }
}
