package org.harbinger.core.plan;

import java.util.Arrays;
import java.util.List;
import org.harbinger.core.plan.wire.Sums;
import org.harbinger.core.softstate.SoftState;

/** Sums over some answers, beside what a poller would have made of them. A whole answer weighs 1. Not thread-safe. */
final class Tally {
    /** The order is stored, so add at the end. */
    enum Figure {
        SENSOR_SECONDS,
        CONTACTS,
        QUERIES,
        MATCHES,
        CLAIMS,
        MISSED,
        FALSE,
        POLLER_MISSED,
        POLLER_FALSE,
        UNCHECKED,
        /** The time for which some count was followed. The next two are shares of its scope, summed over that time. */
        COUNTED_SECONDS,
        COUNT_ERROR,
        POLLER_COUNT_ERROR,
        /** Readings that contradicted the likelier side of a forecast, and how many the forecasts expected to. */
        SURPRISES,
        EXPECTED_SURPRISES,
        /** The same two, where a sensor's own curve was sure. */
        SURE_SURPRISES,
        EXPECTED_SURE_SURPRISES
    }

    static final int CHANCE_BINS = 10;
    /** Each is 1.41 times as old as the last, from a second to twelve days. */
    static final int AGE_BINS = 40;

    /** Less sure forecasts fail so often that their luck would hide a wrong model. */
    private static final double SURE_RISK = 0.05;

    private final double[] figures = new double[Figure.values().length];
    /** For each tenth of stated chance: the readings that tested it, and their matches beyond what was stated. */
    final double[] tests = new double[CHANCE_BINS];

    final double[] surplus = new double[CHANCE_BINS];
    /** The stakes that rested on readings of each age. */
    final double[] ages = new double[AGE_BINS];

    double get(Figure figure) {
        return figures[figure.ordinal()];
    }

    void add(Figure figure, double amount) {
        figures[figure.ordinal()] += amount;
    }

    /** A reading has tested a forecast. */
    void addTest(float chance, boolean matched) {
        int bin = Math.min(CHANCE_BINS - 1, (int) (chance * CHANCE_BINS));
        tests[bin]++;
        surplus[bin] += (matched ? 1 : 0) - chance;
        add(Figure.SURPRISES, matched == chance > 0.5f ? 0 : 1);
        add(Figure.EXPECTED_SURPRISES, Stakes.risk(chance));
    }

    /** A reading has tested what the sensor's own curve said, before any correction that could hide a wrong model. */
    void addTestOfCurve(float chance, boolean matched) {
        if (Stakes.risk(chance) < SURE_RISK) {
            add(Figure.SURE_SURPRISES, matched == chance > 0.5f ? 0 : 1);
            add(Figure.EXPECTED_SURE_SURPRISES, Stakes.risk(chance));
        }
    }

    void addAge(long ageMillis, double stake) {
        double seconds = ageMillis / 1000.0;
        ages[Math.clamp(Math.getExponent(seconds * seconds), 0, AGE_BINS - 1)] += stake;
    }

    /** The middle of a bin of {@link #ages}. */
    static double ageSeconds(int bin) {
        return StrictMath.pow(2, (bin + 0.5) / 2);
    }

    void add(Tally other, double weight) {
        add(figures, other.figures, weight);
        add(tests, other.tests, weight);
        add(surplus, other.surplus, weight);
        add(ages, other.ages, weight);
    }

    private static void add(double[] sums, double[] amounts, double weight) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += weight * amounts[i];
        }
    }

    void scale(double kept) {
        add(this, kept - 1);
    }

    /** Without the bins. */
    Sums.Builder toFigures() {
        Sums.Builder sums = Sums.newBuilder();
        Arrays.stream(figures).forEach(sum -> sums.addFigures((float) sum));
        return sums;
    }

    /** As the floats in which it is stored. */
    Tally requireFinite() {
        for (double[] sums : List.of(figures, tests, surplus, ages)) {
            for (double sum : sums) {
                SoftState.requireFinite((float) sum);
            }
        }
        return this;
    }

    Sums toMessage() {
        requireFinite();
        Sums.Builder sums = toFigures();
        Arrays.stream(tests).forEach(sum -> sums.addTests((float) sum));
        Arrays.stream(surplus).forEach(sum -> sums.addSurplus((float) sum));
        Arrays.stream(ages).forEach(sum -> sums.addAges((float) sum));
        return sums.build();
    }

    static Tally of(Sums sums) {
        Tally tally = new Tally();
        Arrays.setAll(tally.figures, i -> i < sums.getFiguresCount() ? sums.getFigures(i) : 0);
        Arrays.setAll(tally.tests, i -> i < sums.getTestsCount() ? sums.getTests(i) : 0);
        Arrays.setAll(tally.surplus, i -> i < sums.getSurplusCount() ? sums.getSurplus(i) : 0);
        Arrays.setAll(tally.ages, i -> i < sums.getAgesCount() ? sums.getAges(i) : 0);
        return tally.requireFinite();
    }
}
