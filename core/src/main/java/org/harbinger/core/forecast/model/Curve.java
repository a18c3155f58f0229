package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * A sensor's forecast for the next hour or so: one distribution at each of a few knots, and between two knots a blend
 * of both. Every range is answered from the same distribution, so probabilities agree with each other.
 *
 * <p>At a knot the value has stayed exactly as it was, or else it has moved. Two states can only flip. Other values
 * move by a mixture of logistic distributions, and what falls outside the kind's range lands on its end.
 *
 * <p>The first curve starts at the last reading. As that ages, a new one starts every {@link #STRIDE_MILLIS}.
 */
public final class Curve {
    static final int[] KNOT_SECONDS = {0, 120, 240, 480, 960, 1920, 3840};
    static final int KNOTS = KNOT_SECONDS.length;
    public static final long FIRST_KNOT_MILLIS = KNOT_SECONDS[1] * 1000L;
    public static final long STRIDE_MILLIS = KNOT_SECONDS[KNOTS - 2] * 1000L;
    static final int PARTS = 3;
    /** A knot's parameters: the log odds of staying, then each part's log weight, log scale and centre in scales. */
    static final int WEIGHT = 1;

    static final int SCALE = WEIGHT + PARTS;
    static final int CENTRE = SCALE + PARTS;

    private static final float LEVELS = 12;
    static final float LARGEST = 127 / LEVELS;
    /** A continuous reading counts as an interval of this many units each way, so that rounding makes no spikes. */
    private static final float BLUR = 0.1f;
    /** Distances beyond about this many units count by their logarithm, which makes the tails fall as a power. */
    private static final float TAIL_UNITS = 3;

    /** Only against absurd readings. A spike's slope is steep, and cutting it short would teach tails that are too thin. */
    private static final float STEEPEST = 30;

    /** What a change at an earlier age will have grown to by a knot. */
    record Growth(float factor, float addition) {
        static final Growth NONE = new Growth(1, 0);

        double of(double change) {
            return factor * change + addition;
        }
    }

    private final Kind kind;
    final int width;
    final float[] parameters;
    /** Which curve since the last reading this is. */
    int stride;
    /** The size of a usual movement, which scales are relative to. */
    public float unit;

    /** The logarithm of the factor by which the weather last widened it. */
    public float widening;
    /** Roughly the middle of the changes at the age last summarised, and how far about it most of them lie. */
    public float centre;

    public float spread;

    private final float[][] knotSlopes;
    private final float[] weights = new float[PARTS];

    /** What {@link #atLeast} needs for every edge alike: the chance of staying, and each part's weight and inverse scale. */
    private final float[] prepared;

    private final float[] tails = new float[KNOTS];
    /** A bit for each knot whose {@link #prepared} values and tail are those of the present parameters. */
    private int preparedKnots;

    public Curve(Kind kind) {
        this.kind = kind;
        width = kind.family() == Family.TWO_STATE ? 1 : CENTRE + PARTS;
        parameters = new float[KNOTS * width];
        prepared = new float[KNOTS * width];
        knotSlopes = new float[2][width];
    }

    /** The first age after another at which a curve has a knot. */
    public static long nextKnotMillis(long ageMillis) {
        long strideMillis = Math.max(0, ageMillis) / STRIDE_MILLIS * STRIDE_MILLIS;
        int knot = 0;
        while (strideMillis + 1000L * KNOT_SECONDS[knot] <= ageMillis) {
            knot++;
        }
        return strideMillis + 1000L * KNOT_SECONDS[knot];
    }

    public static int strideAt(long ageMillis) {
        return (int) Math.min(ageMillis / STRIDE_MILLIS, Integer.MAX_VALUE);
    }

    long ageMillisAt(int knot) {
        return stride * STRIDE_MILLIS + KNOT_SECONDS[knot] * 1000L;
    }

    /** The knot that begins the span holding an age. */
    int knotBefore(long ageMillis) {
        int knot = 0;
        while (knot < KNOTS - 2 && ageMillisAt(knot + 1) <= ageMillis) {
            knot++;
        }
        return knot;
    }

    float shareOfSpan(int knot, long ageMillis) {
        float share = (float) (ageMillis - ageMillisAt(knot)) / (ageMillisAt(knot + 1) - ageMillisAt(knot));
        return Math.max(0, Math.min(1, share));
    }

    /** Adds the network's corrections to the plain forecast that the parameters hold. */
    void correct(float[] outputs) {
        preparedKnots = 0;
        for (int i = 0; i < parameters.length; i++) {
            parameters[i] = Maths.limit(parameters[i] + outputs[i], LARGEST);
        }
    }

    /** Leans the curve upward by {@code drift}, and multiplies its hazards or spreads by the exponential of {@code spread}. */
    public void tilt(double last, float drift, float spread) {
        preparedKnots = 0;
        widening = spread * spreadOnScales();
        for (int knot = 0; knot < KNOTS; knot++) {
            int at = knot * width;
            parameters[at] += drift * driftOnStaying(last) + spread * spreadOnStaying();
            for (int part = 0; width > 1 && part < PARTS; part++) {
                parameters[at + SCALE + part] += spread * spreadOnScales();
                parameters[at + CENTRE + part] += drift * driftOnCentres(knot);
            }
        }
    }

    /** The slope of the log loss in {@link #tilt}'s drift, from its slopes in the parameters. */
    public float driftSlope(double last, float[] slopes) {
        float sum = 0;
        for (int knot = 0; knot < KNOTS; knot++) {
            sum += slopes[knot * width] * driftOnStaying(last)
                    + sumOfParts(slopes, knot, CENTRE) * driftOnCentres(knot);
        }
        return sum;
    }

    public float spreadSlope(float[] slopes) {
        float sum = 0;
        for (int knot = 0; knot < KNOTS; knot++) {
            sum += slopes[knot * width] * spreadOnStaying() + sumOfParts(slopes, knot, SCALE) * spreadOnScales();
        }
        return sum;
    }

    private float sumOfParts(float[] slopes, int knot, int first) {
        int at = knot * width + first;
        return width == 1 ? 0 : slopes[at] + slopes[at + 1] + slopes[at + 2];
    }

    private float driftOnStaying(double last) {
        return width > 1 ? 0 : last > 0 ? 0.5f : -0.5f;
    }

    /** A steady drift outgrows a sensor's own wandering as the root of the time, until it has run its hypothesis. */
    private float driftOnCentres(int knot) {
        return Maths.sqrt(Math.min(1, (float) ageMillisAt(knot) / STRIDE_MILLIS));
    }

    private float spreadOnStaying() {
        return kind.family() == Family.CONTINUOUS ? 0 : -1;
    }

    private float spreadOnScales() {
        return kind.family() == Family.CONTINUOUS ? 1 : 0.5f;
    }

    /** Sets {@link #centre} and {@link #spread} for an age. Not for two states. */
    public void summarise(long ageMillis) {
        int knot = knotBefore(ageMillis) + 1;
        int at = knot * width;
        weigh(at, weights);
        float logScale = 0;
        float scales = 0;
        for (int part = 0; part < PARTS; part++) {
            logScale += weights[part] * parameters[at + SCALE + part];
            scales += weights[part] * parameters[at + CENTRE + part];
        }
        float elapsed = Math.min(1, (float) ageMillis / ageMillisAt(knot));
        float scale = unit * Maths.exp(logScale);
        centre = Maths.limit(scales, 3) * scale * elapsed * Maths.sigmoid(-parameters[at]);
        spread = 1.5f * scale * Maths.sqrt(elapsed);
    }

    /** The chance that a value which was {@code last} is at least {@code edge} at an age. */
    public float atLeast(double last, double edge, long ageMillis) {
        return atLeast(last, edge, ageMillis, Growth.NONE);
    }

    /** The same for an earlier moment, whose change would have had some growth by that age. */
    float atLeast(double last, double edge, long ageMillis, Growth growth) {
        int knot = knotBefore(ageMillis);
        float share = shareOfSpan(knot, ageMillis);
        float before = atLeastAtKnot(last, edge, growth, knot);
        return share == 0 ? before : before + share * (atLeastAtKnot(last, edge, growth, knot + 1) - before);
    }

    private float atLeastAtKnot(double last, double edge, Growth growth, int knot) {
        if (edge <= kind.min() || edge > kind.max()) {
            return edge <= kind.min() ? 1 : 0;
        }
        float ifStayed = last >= edge ? 1 : 0;
        if (ageMillisAt(knot) == 0) {
            return ifStayed;
        }
        if ((preparedKnots & 1 << knot) == 0) {
            prepare(knot);
        }
        int at = knot * width;
        float ifMoved = 1 - ifStayed;
        if (width > 1) {
            float distance =
                    tails[knot] * Maths.squash(Maths.narrow(growth.of(changeTo(last, edge)) / unit / tails[knot]));
            ifMoved = 0;
            for (int part = 0; part < PARTS; part++) {
                float scales = distance * prepared[at + SCALE + part];
                ifMoved += prepared[at + WEIGHT + part] * Maths.sigmoid(parameters[at + CENTRE + part] - scales);
            }
        }
        return Math.min(1, ifMoved + prepared[at] * (ifStayed - ifMoved));
    }

    private void prepare(int knot) {
        int at = knot * width;
        prepared[at] = Maths.sigmoid(parameters[at]);
        if (width > 1) {
            tails[knot] = tailAt(knot);
            weigh(at, weights);
            for (int part = 0; part < PARTS; part++) {
                prepared[at + WEIGHT + part] = weights[part];
                prepared[at + SCALE + part] = Maths.exp(-parameters[at + SCALE + part]);
            }
        }
        preparedKnots |= 1 << knot;
    }

    /** The least change that takes a value to an edge. A count is rounded, so it needs half a step less. */
    public double changeTo(double last, double edge) {
        return kind.family() == Family.COUNT ? edge - 0.5 - last : edge - last;
    }

    private float distance(double change, int knot) {
        float tail = tailAt(knot);
        return tail * Maths.squash(Maths.narrow(change / unit / tail));
    }

    /** The distance in units beyond which a knot's tails fall as a power. */
    private float tailAt(int knot) {
        return TAIL_UNITS * Maths.sqrt((float) (ageMillisAt(knot) + Profile.STEP_MILLIS) / (2 * Profile.STEP_MILLIS));
    }

    /** Gives the parts' weights at the knot whose parameters start {@code at}. */
    private void weigh(int at, float[] weights) {
        float sum = 0;
        for (int part = 0; part < PARTS; part++) {
            weights[part] = Maths.exp(parameters[at + WEIGHT + part]);
            sum += weights[part];
        }
        for (int part = 0; part < PARTS; part++) {
            weights[part] /= sum;
        }
    }

    /** Returns the likelihood of a reading at an age, and adds the slope of its log loss to {@code slopes}. */
    float likelihood(double last, double value, long ageMillis, float[] slopes) {
        return likelihood(last, value, ageMillis, Growth.NONE, slopes);
    }

    /** The same for an earlier reading, whose change would have had some growth by that age. */
    float likelihood(double last, double value, long ageMillis, Growth growth, float[] slopes) {
        int knot = knotBefore(ageMillis);
        float later = shareOfSpan(knot, ageMillis);
        float total = 1e-12f;
        for (int side = 0; side < 2; side++) {
            float share = side == 0 ? 1 - later : later;
            Arrays.fill(knotSlopes[side], 0);
            total += share > 0 ? share * likelihoodAtKnot(last, value, growth, knot + side, knotSlopes[side]) : 0;
        }
        for (int side = 0; side < 2; side++) {
            float factor = (side == 0 ? 1 - later : later) / total;
            for (int i = 0; i < width; i++) {
                int at = (knot + side) * width + i;
                float slope = Maths.limit(-factor * knotSlopes[side][i], STEEPEST);
                boolean pinned = Math.abs(parameters[at]) >= LARGEST && slope * parameters[at] < 0;
                slopes[at] += pinned ? 0 : slope;
            }
        }
        return total;
    }

    /** Also fills {@code slopes} with the slope of the likelihood itself. */
    private float likelihoodAtKnot(double last, double value, Growth growth, int knot, float[] slopes) {
        float ifStayed = value == last ? 1 : 0;
        if (ageMillisAt(knot) == 0) {
            return ifStayed;
        }
        float stays = Maths.sigmoid(parameters[knot * width]);
        // A continuous value never moves to just where it was, unless that is an end of its range.
        boolean cannotReturn =
                value == last && kind.family() == Family.CONTINUOUS && value > kind.min() && value < kind.max();
        float ifMoved = width == 1 || cannotReturn
                ? 1 - ifStayed
                : movedLikelihood(last, value, growth, knot, 1 - stays, slopes);
        slopes[0] = stays * (1 - stays) * (ifStayed - ifMoved);
        return stays * ifStayed + (1 - stays) * ifMoved;
    }

    private float movedLikelihood(double last, double value, Growth growth, int knot, float moves, float[] slopes) {
        int at = knot * width;
        float blur = kind.family() == Family.COUNT ? 0.5f : BLUR * unit;
        float low = value <= kind.min() ? -1e9f : distance(growth.of(value - last - blur), knot);
        float high = value >= kind.max() ? 1e9f : distance(growth.of(value - last + blur), knot);
        weigh(at, weights);
        float total = 0;
        for (int part = 0; part < PARTS; part++) {
            float perScale = Maths.exp(-parameters[at + SCALE + part]);
            float centre = parameters[at + CENTRE + part];
            // Floats are exact only in the lower tail, so an interval above the centre is mirrored.
            float sign = low * perScale > centre ? -1 : 1;
            float belowLow = Maths.sigmoid(sign * (low * perScale - centre));
            float belowHigh = Maths.sigmoid(sign * (high * perScale - centre));
            float densityLow = belowLow * (1 - belowLow);
            float densityHigh = belowHigh * (1 - belowHigh);
            float mass = sign * (belowHigh - belowLow);
            float share = moves * weights[part];
            total += weights[part] * mass;
            slopes[WEIGHT + part] = share * mass;
            slopes[SCALE + part] = share * perScale * (densityLow * low - densityHigh * high);
            slopes[CENTRE + part] = share * (densityLow - densityHigh);
        }
        for (int part = 0; part < PARTS; part++) {
            slopes[WEIGHT + part] -= moves * weights[part] * total;
        }
        return total;
    }

    public int bytes() {
        return Integer.BYTES + (width > 1 ? Float.BYTES : 0) + parameters.length;
    }

    public void write(ByteBuffer out) {
        out.putInt(stride);
        if (width > 1) {
            out.putFloat(unit);
        }
        for (float parameter : parameters) {
            out.put((byte) Math.round(parameter * LEVELS));
        }
    }

    public void read(ByteBuffer in) {
        preparedKnots = 0;
        stride = in.getInt();
        unit = width > 1 ? in.getFloat() : 1;
        for (int i = 0; i < parameters.length; i++) {
            parameters[i] = in.get() * (1 / LEVELS);
        }
    }
}
