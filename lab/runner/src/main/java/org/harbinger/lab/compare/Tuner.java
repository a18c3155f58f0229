package org.harbinger.lab.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;
import org.harbinger.lab.baseline.Baseline.Knob;
import org.jspecify.annotations.Nullable;

/**
 * Finds the setting of a knob at which a policy only just passes the {@code quality} gate.
 *
 * <p>A run takes up to a minute, so there are few. Strain is close to a power of the setting, and the search is the secant
 * method on their logarithms: it strides until one run has passed and one failed, then narrows the gap between them. It
 * ends when no setting in that gap could save 1.5% of the contacts. If the run that passed there had room to
 * spare, its neighbour failed by chance, and the search strides on.
 */
final class Tuner {
    private static final int MOST_RUNS = 12;
    private static final double CLOSE_ENOUGH = 1.015;
    private static final double AIMED_STRAIN = 0.998;
    private static final double UNLUCKY_BELOW_STRAIN = 0.95;

    private Tuner() {}

    static TuningCurve tune(Knob knob, DoubleFunction<Point> run) {
        List<Point> points = new ArrayList<>();
        Point passed = null;
        Point failed = null;
        double setting = knob.firstGuess();
        while (points.size() < MOST_RUNS) {
            Point point = run.apply(setting);
            Point previous = points.isEmpty() ? null : points.getLast();
            points.add(point);
            passed = point.passes() ? point : passed;
            failed = point.passes() ? failed : point;
            if (passed == null || failed == null) {
                setting = Math.clamp(stride(point, previous, knob), knob.least(), knob.most());
            } else if (passed.contacts() > CLOSE_ENOUGH * failed.contacts()) {
                setting = between(passed, failed);
            } else if (passed.strain() < UNLUCKY_BELOW_STRAIN) {
                failed = null;
                setting = Math.min(stride(passed, null, knob), knob.most());
            }
            if (setting == point.setting()) {
                break;
            }
        }
        return new TuningCurve(points);
    }

    /** Steps a little past where the gate seems to be, by between a hundredth and a third of the knob's span. */
    private static double stride(Point last, @Nullable Point previous, Knob knob) {
        double span = StrictMath.log(knob.most() / knob.least());
        double slope = previous == null
                ? 4 / span
                : (logStrain(last) - logStrain(previous)) / StrictMath.log(last.setting() / previous.setting());
        double step = slope > 0 ? 1.15 * Math.abs(logStrain(last)) / slope : span;
        double bounded = Math.min(Math.max(step, span / 100), span / 3);
        return last.setting() * StrictMath.exp(last.passes() ? bounded : -bounded);
    }

    /** Interpolates, but keeps off both ends so that the gap always shrinks. */
    private static double between(Point passed, Point failed) {
        double rise = Math.max(1e-9, logStrain(failed) - logStrain(passed));
        double part = Math.clamp((StrictMath.log(AIMED_STRAIN) - logStrain(passed)) / rise, 0.15, 0.85);
        return passed.setting() * StrictMath.pow(failed.setting() / passed.setting(), part);
    }

    private static double logStrain(Point point) {
        return StrictMath.log(Math.max(1e-3, point.strain()));
    }
}
