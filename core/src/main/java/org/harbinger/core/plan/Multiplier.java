package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.MultiplierState;

/**
 * The Lagrange multiplier of one {@link Constraint}, found by dual ascent. Not thread-safe.
 *
 * <p>The rule is {@code log m += dt / T x (errors - aim) / allowance}, where T is a twelfth of the constraint's window and
 * the allowance is a mean over about that window, so a quiet night moves a day's multiplier little. The errors of any
 * stretch of time therefore exceed its aim by at most T allowances for each factor of e that the multiplier rose.
 *
 * <p>The aim is the allowance less one margin: a few standard deviations of a window's errors, as measured.
 */
final class Multiplier {
    private static final double STEPS_PER_WINDOW = 12;
    private static final double DEVIATIONS = 2;
    /** What the estimate of errors may be off by however long it runs, as a share of the allowance. */
    private static final double ESTIMATE_ERROR = 0.08;

    /** Of the tolerance. No price buys answers much better than the poller's. */
    private static final double MOST_MARGIN = 0.7;

    /** Errors that share a cause mostly fall within one block, so blocks vary as if independent. */
    private static final double BLOCK_SECONDS = 300;

    private static final double VARIANCE_MEMORY_BLOCKS = 50;
    /** Under thin demand T stretches to hold this many cases, so that no single one swings the price. */
    private static final double FEWEST_CASES = 100;

    /** A new multiplier is only a guess, so T starts at no more than this and grows with experience. */
    private static final double FIRST_SETTLING_SECONDS = 1800;
    /** What was overspent while the multiplier rose is repaid over this part of a window, by a lower aim. */
    private static final double REPAYMENT_WINDOWS = 0.25;

    private final Constraint constraint;
    private double debt;
    private double log;
    // Sums that fade over half a window.
    private double seconds;
    private double cases;
    private double allowances;
    private double tolerances;

    private double blockSeconds;
    private double blockOverspend;
    private double blockAllowance;
    private double lastBlockOverspend;
    /** The variance of a stretch's overspend is its allowance times these two's ratio. */
    private double squares;

    private double squaresAllowances;

    Multiplier(Constraint constraint) {
        this.constraint = constraint;
        log = StrictMath.log(constraint.span.first);
    }

    double value() {
        return StrictMath.exp(log);
    }

    /** Takes in the answers of the last few seconds. */
    void step(Tally tally, double stepSeconds, double pollSeconds) {
        Measure measure = constraint.measure;
        double tolerance = constraint.tolerances() * measure.tolerance(tally, pollSeconds);
        double allowance = measure.pollers(tally) + tolerance;
        double overspend = measure.ours(tally) - allowance;
        double kept = StrictMath.exp(-2 * stepSeconds / constraint.windowSeconds);
        seconds = seconds * kept + stepSeconds;
        cases = cases * kept + measure.cases(tally);
        allowances = allowances * kept + allowance;
        tolerances = tolerances * kept + tolerance;
        measureVariance(overspend, allowance, stepSeconds);
        double settlingSeconds =
                Math.min(constraint.windowSeconds / STEPS_PER_WINDOW, FIRST_SETTLING_SECONDS + seconds / 2);
        if (cases < 1 || allowances <= 0 || tolerances <= 0) {
            // Herds leave and storms end, and their boosts with them.
            log -= constraint.part == Part.ALL ? 0 : stepSeconds / settlingSeconds;
        } else {
            double inertia = allowances * Math.max(settlingSeconds / seconds, FEWEST_CASES / cases);
            double overAim = overspend + margin() * tolerance;
            debt = debt * Math.sqrt(kept) + overAim;
            double repaid = tolerance
                    * Math.clamp(
                            debt / (REPAYMENT_WINDOWS * constraint.windowSeconds * tolerances / seconds),
                            0,
                            1 - MOST_MARGIN);
            log += (overAim + repaid) / inertia;
        }
        log = Math.clamp(log, StrictMath.log(constraint.span.least), StrictMath.log(constraint.span.most));
    }

    /** Differences between successive blocks leave out the slow changes, which the multiplier follows. */
    private void measureVariance(double overspend, double allowance, double stepSeconds) {
        blockOverspend += overspend;
        blockAllowance += allowance;
        blockSeconds += stepSeconds;
        if (blockSeconds >= BLOCK_SECONDS) {
            double change = blockOverspend - lastBlockOverspend;
            squares += change * change / 2 - squares / VARIANCE_MEMORY_BLOCKS;
            squaresAllowances += blockAllowance - squaresAllowances / VARIANCE_MEMORY_BLOCKS;
            lastBlockOverspend = blockOverspend;
            blockOverspend = 0;
            blockAllowance = 0;
            blockSeconds = 0;
        }
    }

    /** The part of the tolerance that is left unused. */
    double margin() {
        double windows = seconds / constraint.windowSeconds;
        double allowance = allowances / windows;
        double luck = squaresAllowances > 0 ? allowance * squares / squaresAllowances : 0;
        double misjudged = ESTIMATE_ERROR * constraint.tolerances() * allowance;
        double wanted = DEVIATIONS * Math.sqrt(luck + misjudged * misjudged) / (tolerances / windows);
        return MOST_MARGIN * StrictMath.tanh(wanted / MOST_MARGIN);
    }

    MultiplierState state() {
        return MultiplierState.newBuilder()
                .setLog(log)
                .setDebt((float) debt)
                .setSeconds((float) seconds)
                .setCases((float) cases)
                .setAllowances((float) allowances)
                .setTolerances((float) tolerances)
                .setSquares((float) squares)
                .setSquaresAllowances((float) squaresAllowances)
                .build();
    }

    void adopt(MultiplierState state) {
        log = state.getLog();
        debt = state.getDebt();
        seconds = state.getSeconds();
        cases = state.getCases();
        allowances = state.getAllowances();
        tolerances = state.getTolerances();
        squares = state.getSquares();
        squaresAllowances = state.getSquaresAllowances();
    }

    void set(double value) {
        log = StrictMath.log(Math.clamp(value, constraint.span.least, constraint.span.most));
    }
}
