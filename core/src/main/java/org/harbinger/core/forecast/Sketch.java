package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * One sensor's forecast at a few edges and times: for each, the {@link LogOdds} level of being at least that high. The points are
 * in order along the {@link Axis}. For one thread at a time.
 *
 * <p>A sketch starts with only the edges that were asked about. Once those are too many, it is <em>traced</em>: the points are
 * placed so that straight lines between them follow the whole distribution, and it then answers for any edge.
 */
final class Sketch {
    /** Tracing tries this many points before {@link #thin} keeps the best. */
    static final int TRACED_POINTS = 32;

    static final int MOST_TIMES = Curve.KNOTS;
    static final int LARGEST_UNIT_EXPONENT = 63;

    final int[] positions = new int[TRACED_POINTS];
    /** By time, and then by point. */
    final int[][] levels = new int[MOST_TIMES][TRACED_POINTS];

    int size;
    boolean traced;
    double lastValue;
    /** The axis's unit is two to this power. */
    int unitExponent;

    final Kind kind;
    /** Scratch: how much it would help to split the gap after each point, or how much it would hurt to drop the point. */
    private final float[] merits = new float[TRACED_POINTS];

    Sketch(Kind kind) {
        this.kind = kind;
    }

    /** Starts with no points, for a sensor whose usual movement is about {@code swing}. */
    void clear(double lastValue, float swing) {
        this.lastValue = lastValue;
        int least = kind.family() == Family.CONTINUOUS ? -LARGEST_UNIT_EXPONENT : 2;
        unitExponent = Math.clamp(Math.getExponent(swing) + 2L, least, LARGEST_UNIT_EXPONENT);
        size = 0;
        traced = false;
    }

    static float powerOfTwo(int exponent) {
        return Float.intBitsToFloat((exponent + Float.MAX_EXPONENT) << (Float.PRECISION - 1));
    }

    int positionOf(double edge) {
        return Axis.position(edge - lastValue, powerOfTwo(-unitExponent));
    }

    /** The edge that stands for a position. Rounding never takes it out of the kind's range. */
    double edgeAt(int position) {
        double distance = Axis.units(position) * powerOfTwo(unitExponent);
        double edge =
                position > Axis.LAST_VALUE ? Math.max(after(lastValue), lastValue + distance) : lastValue - distance;
        boolean whole = kind.family() != Family.CONTINUOUS;
        return Math.min(Math.max(after(kind.min()), whole ? Math.rint(edge) : edge), kind.max());
    }

    /** The least value of the kind above another. */
    private double after(double value) {
        return kind.family() == Family.CONTINUOUS ? Math.nextUp(value) : Math.floor(value) + 1;
    }

    /** Whether it can give the chance at an edge. */
    boolean covers(double edge) {
        return traced || pointOf(edge) >= 0;
    }

    /** Negative if the edge has no point. */
    int pointOf(double edge) {
        return Arrays.binarySearch(positions, 0, size, positionOf(edge));
    }

    /** Gives an edge a point unless it has one, and returns the point. The caller sets its levels at that many times. */
    int add(double edge, int times) {
        int position = positionOf(edge);
        int found = Arrays.binarySearch(positions, 0, size, position);
        if (found >= 0) {
            return found;
        }
        int point = -found - 1;
        System.arraycopy(positions, point, positions, point + 1, size - point);
        for (int time = 0; time < times; time++) {
            System.arraycopy(levels[time], point, levels[time], point + 1, size - point);
        }
        positions[point] = position;
        size++;
        return point;
    }

    /** Sets every point's level at one time. */
    void measure(int time, Double2FloatFunction atLeast) {
        int most = LogOdds.CERTAIN;
        for (int point = 0; point < size; point++) {
            most = most == 0 ? 0 : Math.min(most, LogOdds.level(atLeast.get(edgeAt(positions[point]))));
            levels[time][point] = most;
        }
    }

    /**
     * Sets one point's level, and holds it between its neighbours'. Those may come from an earlier state of the model, and a range
     * must not be less likely than a part of it.
     */
    void measure(int time, int point, Double2FloatFunction atLeast) {
        int[] row = levels[time];
        int level = LogOdds.level(atLeast.get(edgeAt(positions[point])));
        row[point] =
                Math.clamp(level, point + 1 < size ? row[point + 1] : 0, point > 0 ? row[point - 1] : LogOdds.CERTAIN);
    }

    /** Begins to trace, with the points where the chance may jump: at each end of the values, and on each side of the last. */
    void outline(double highest) {
        size = 0;
        traced = true;
        double lowest = after(kind.min());
        for (double edge : new double[] {lowest, lastValue, after(lastValue), highest}) {
            add(Math.max(lowest, Math.min(edge, highest)), 0);
        }
    }

    /** Measures the points at one time, and halves the gap in which the chance falls most until there are that many. */
    void refine(int time, int points, Double2FloatFunction atLeast) {
        measure(time, atLeast);
        for (int point = 0; point + 1 < size; point++) {
            merits[point] = fallAfter(time, point);
        }
        while (size < points) {
            int widest = 0;
            for (int point = 1; point + 1 < size; point++) {
                widest = merits[point] > merits[widest] ? point : widest;
            }
            if (size < 2 || merits[widest] == 0) {
                return;
            }
            double middle = edgeAt((positions[widest] + positions[widest + 1]) >>> 1);
            int position = positionOf(middle);
            if (position <= positions[widest] || position >= positions[widest + 1]) {
                merits[widest] = 0; // No value of the kind lies between them.
                continue;
            }
            System.arraycopy(merits, widest, merits, widest + 1, size - 1 - widest);
            measure(time, add(middle, time + 1), atLeast);
            merits[widest] = fallAfter(time, widest);
            merits[widest + 1] = fallAfter(time, widest + 1);
        }
    }

    private float fallAfter(int time, int point) {
        int upper = levels[time][point];
        int lower = levels[time][point + 1];
        return (upper - lower) * importance(Math.clamp(LogOdds.EVEN, lower, upper));
    }

    /** An error in the log odds counts in full at a chance of one half, and a fifth as much at one in a hundred. */
    private static float importance(int level) {
        return 1 / (1 + Maths.square((level - LogOdds.EVEN) / LogOdds.LEVELS_PER_UNIT) / 5);
    }

    /** Drops, one by one, the point that a straight line can best replace at all of some times (Visvalingam's method). */
    void thin(int points, int times) {
        long kept = (1L << size) - 1;
        for (int point = 1; point + 1 < size; point++) {
            merits[point] = errorWithout(point, kept, times);
        }
        while (Long.bitCount(kept) > points) {
            int least = 1;
            for (int point = 2; point + 1 < size; point++) {
                least = merits[point] < merits[least] ? point : least;
            }
            kept &= ~(1L << least);
            merits[least] = Float.POSITIVE_INFINITY;
            for (int point : new int[] {keptBefore(least, kept), keptAfter(least, kept)}) {
                if (point > 0 && point + 1 < size) {
                    merits[point] = errorWithout(point, kept, times);
                }
            }
        }
        for (size = 0; kept != 0; size++, kept &= kept - 1) {
            int point = Long.numberOfTrailingZeros(kept);
            positions[size] = positions[point];
            for (int time = 0; time < times; time++) {
                levels[time][size] = levels[time][point];
            }
        }
    }

    /** The worst error of the line between a point's neighbours, at it and at the points that were dropped beside it. */
    private float errorWithout(int point, long kept, int times) {
        int from = keptBefore(point, kept);
        int to = keptAfter(point, kept);
        float worst = 0;
        for (int passed = from + 1; passed < to; passed++) {
            float along = (float) (positions[passed] - positions[from]) / (positions[to] - positions[from]);
            for (int time = 0; time < times; time++) {
                int[] row = levels[time];
                float line = row[from] + along * (row[to] - row[from]);
                int nearer =
                        Math.clamp(LogOdds.EVEN, Math.min((int) line, row[passed]), Math.max((int) line, row[passed]));
                worst = Math.max(worst, Math.abs(line - row[passed]) * importance(nearer));
            }
        }
        return worst;
    }

    private static int keptBefore(int point, long kept) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(kept & ((1L << point) - 1));
    }

    private static int keptAfter(int point, long kept) {
        return Long.numberOfTrailingZeros(kept & (-2L << point));
    }
}
