package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import it.unimi.dsi.fastutil.longs.Long2FloatFunction;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.forecast.model.Maths;

/**
 * One sensor's whole distribution, as {@link ChanceLine}s at a few points along the {@link Axis}. The points are placed so that the log
 * odds run nearly straight between them, so it answers for any edge. For one thread at a time.
 */
final class Sketch implements FullForecast.Lines {
    /** Tracing tries this many points before {@link #thin} keeps the best. */
    static final int TRACED_POINTS = 32;

    static final int KEPT_POINTS = 16;
    static final int LARGEST_UNIT_EXPONENT = 63;

    // The two times, which are the ends of the lines.
    private static final int START = 0;
    private static final int END = 1;

    final int[] positions = new int[TRACED_POINTS];
    /** By time, and then by point. */
    final int[][] levels = new int[2][TRACED_POINTS];

    int size;
    double lastValue;
    /** The axis's unit is two to this power. */
    int unitExponent;

    final Kind kind;
    /** A bit for each point from which, up to the next, the sketch may be too far from the forecast. */
    private int strays;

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
        strays = 0;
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

    /** Gives an edge a point unless it has one, and returns the point. The caller sets its levels. */
    private int add(double edge) {
        int position = positionOf(edge);
        int found = Arrays.binarySearch(positions, 0, size, position);
        if (found >= 0) {
            return found;
        }
        int point = -found - 1;
        System.arraycopy(positions, point, positions, point + 1, size - point);
        for (int[] row : levels) {
            System.arraycopy(row, point, row, point + 1, size - point);
        }
        positions[point] = position;
        size++;
        return point;
    }

    /** Sets every point's level at one time. */
    private void measure(int time, Double2FloatFunction atLeast) {
        int most = LogOdds.CERTAIN;
        for (int point = 0; point < size; point++) {
            most = most == 0 ? 0 : Math.min(most, LogOdds.level(atLeast.get(edgeAt(positions[point]))));
            levels[time][point] = most;
        }
    }

    /** Sets one point's level, and holds it between its neighbours'. */
    private void measure(int time, int point, Double2FloatFunction atLeast) {
        int[] row = levels[time];
        int level = LogOdds.level(atLeast.get(edgeAt(positions[point])));
        row[point] =
                Math.clamp(level, point + 1 < size ? row[point + 1] : 0, point > 0 ? row[point - 1] : LogOdds.CERTAIN);
    }

    /** Replaces the points with those that best follow a sensor's forecast. */
    void trace(FullForecast sensor, Timing timing) {
        clear(sensor.scratch.track.value, sensor.scratch.curve.unit);
        outline(sensor.highest());
        refine(END, sensor.at(timing, sensor.spanSeconds(timing)));
        measure(START, sensor.at(timing, 0));
        thin();
    }

    /** Begins to trace, with the points where the chance may jump: at each end of the values, and on each side of the last. */
    private void outline(double highest) {
        size = 0;
        double lowest = after(kind.min());
        for (double edge : new double[] {lowest, lastValue, after(lastValue), highest}) {
            add(Math.max(lowest, Math.min(edge, highest)));
        }
    }

    /** Measures the points at one time, and halves the gap in which the chance falls most until there are enough. */
    private void refine(int time, Double2FloatFunction atLeast) {
        measure(time, atLeast);
        for (int point = 0; point + 1 < size; point++) {
            merits[point] = fallAfter(time, point);
        }
        while (size < TRACED_POINTS) {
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
            measure(time, add(middle), atLeast);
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

    /** Drops, one by one, the point that a straight line can best replace at both times (Visvalingam's method). */
    private void thin() {
        long kept = (1L << size) - 1;
        for (int point = 1; point + 1 < size; point++) {
            merits[point] = errorWithout(point, kept);
        }
        while (Long.bitCount(kept) > KEPT_POINTS) {
            int least = 1;
            for (int point = 2; point + 1 < size; point++) {
                least = merits[point] < merits[least] ? point : least;
            }
            kept &= ~(1L << least);
            merits[least] = Float.POSITIVE_INFINITY;
            for (int point : new int[] {keptBefore(least, kept), keptAfter(least, kept)}) {
                if (point > 0 && point + 1 < size) {
                    merits[point] = errorWithout(point, kept);
                }
            }
        }
        for (size = 0; kept != 0; size++, kept &= kept - 1) {
            int point = Long.numberOfTrailingZeros(kept);
            positions[size] = positions[point];
            for (int[] row : levels) {
                row[size] = row[point];
            }
        }
    }

    /** The worst error of the line between a point's neighbours, at it and at the points that were dropped beside it. */
    private float errorWithout(int point, long kept) {
        int from = keptBefore(point, kept);
        int to = keptAfter(point, kept);
        float worst = 0;
        for (int passed = from + 1; passed < to; passed++) {
            float along = (float) (positions[passed] - positions[from]) / (positions[to] - positions[from]);
            for (int[] row : levels) {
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

    /** Checks each point's line through time, and each gap between two points at both times, and marks the gaps that fail. */
    void markStrays(FullForecast sensor, Timing timing) {
        for (int point = 0; point < size; point++) {
            float start = LogOdds.chance(levels[START][point]);
            float end = LogOdds.chance(levels[END][point]);
            if (!sensor.isFollowedBy(line(point), edge(point), timing, start, end)) {
                strays |= (0b11 << point) >> 1;
            }
        }
        for (int time = START; time <= END; time++) {
            Double2FloatFunction atLeast = sensor.at(timing, (long) time * sensor.spanSeconds(timing));
            for (int point = 0; point + 1 < size; point++) {
                if ((strays & 1 << point) == 0 && !followsInGap(time, point, atLeast)) {
                    strays |= 1 << point;
                }
            }
            markIfUnlike(time, 0, atLeast.get(after(kind.min())));
            markIfUnlike(time, size - 1, atLeast.get(sensor.highest()));
        }
    }

    /** The outer points also answer for the edges beyond them that round to their positions, up to the ends of the kind's range. */
    private void markIfUnlike(int time, int point, float chanceAtEnd) {
        if (Math.abs(chanceAtEnd - LogOdds.chance(levels[time][point])) > ChanceLine.TOLERANCE / 4) {
            strays |= 1 << point;
        }
    }

    private boolean followsInGap(int time, int point, Double2FloatFunction atLeast) {
        int from = positions[point];
        int to = positions[point + 1];
        float atFrom = LogOdds.chance(levels[time][point]);
        float atTo = LogOdds.chance(levels[time][point + 1]);
        Long2FloatFunction byPosition = position ->
                ChanceLine.chance(between(line(point), line(point + 1), (int) position - from, to - from), time);
        if (kind.family() == Family.CONTINUOUS) {
            // The chance jumps just above the last value, but no edge lies inside that gap.
            boolean empty = from == Axis.LAST_VALUE && to == from + 1;
            return ChanceLine.follows(
                    byPosition, position -> atLeast.get(edgeAt((int) position)), from, atFrom, to, atTo, empty);
        }
        return ChanceLine.follows(
                count -> byPosition.get(Math.clamp(positionOf((double) count), from, to)),
                count -> atLeast.get((double) count),
                (long) edge(point),
                atFrom,
                (long) edge(point + 1),
                atTo,
                true);
    }

    /** The line so many positions into the gap between two points. It strays if the first does. */
    static int between(int line, int nextLine, int positionsIn, int gap) {
        int along = (int) (65_536f * positionsIn / gap);
        int startFall = ((ChanceLine.startLevel(line) - ChanceLine.startLevel(nextLine)) * along + 32_768) >> 16;
        int endFall = ((ChanceLine.endLevel(line) - ChanceLine.endLevel(nextLine)) * along + 32_768) >> 16;
        return line - ChanceLine.of(startFall, endFall);
    }

    /** Adds a stored point after the others. */
    void append(int position, int line) {
        positions[size] = position;
        levels[START][size] = ChanceLine.startLevel(line);
        levels[END][size] = ChanceLine.endLevel(line);
        strays |= (line & ChanceLine.STRAYS) == 0 ? 0 : 1 << size;
        size++;
    }

    /** The estimate at a part of the way from the start to the end. That overwrites the levels at the start. */
    ValueEstimate values(float along) {
        for (int point = 0; point < size; point++) {
            levels[START][point] = LogOdds.level(ChanceLine.chance(line(point), along));
        }
        return Quantiles.of(this);
    }

    /** The estimate from a loaded sensor's forecast for one time. That replaces the points. */
    ValueEstimate valuesInFull(Double2FloatFunction atLeast, ModelScratch sensor, double highest) {
        clear(sensor.track.value, sensor.curve.unit);
        outline(highest);
        refine(START, atLeast);
        return Quantiles.of(this);
    }

    boolean hasStrays() {
        return strays != 0;
    }

    @Override
    public int count() {
        return size;
    }

    @Override
    public double edge(int point) {
        return edgeAt(positions[point]);
    }

    @Override
    public int line(int point) {
        return ChanceLine.of(levels[START][point], levels[END][point]) | ((strays >> point) & 1) * ChanceLine.STRAYS;
    }
}
