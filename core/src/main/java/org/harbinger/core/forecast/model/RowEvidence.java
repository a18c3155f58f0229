package org.harbinger.core.forecast.model;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What rows of history show of how they were recorded, as counts that add up over sensors. Samples are taken whatever the value
 * does, so the sooner one follows another, the likelier it is to repeat it. A log's rows come because the value has changed.
 * A row is <em>early</em> if it follows the one before within half of its sensor's longer gaps.
 *
 * @param changes of all rows, those that differ from the one before
 * @param earlyChanges the same, of the early rows
 * @param unscheduledChanges of all rows, the early changes of sensors that keep to no period
 * @param earlyRepeats of the early rows that repeat a value or move by the least step, those that repeat
 * @param unevenRepeats the same, of all rows of sensors that keep to no period
 * @param heartbeats of the repeats after an early change, those that come one period after the last repeat
 * @param excess how many more early rows are changes than would be if gaps and changes had nothing to do with each other
 * @param localExcess how many more are changes than the rows next to them, of those that are early beside both of these
 */
record RowEvidence(
        Share changes,
        Share earlyChanges,
        Share unscheduledChanges,
        Share earlyRepeats,
        Share unevenRepeats,
        Share heartbeats,
        Excess excess,
        Excess localExcess) {
    static final RowEvidence NONE = of(History.ofSamples(new long[0], new double[0]));

    private static final int ENOUGH_ROWS = 20;
    /** In standard deviations. Each of thousands of sensors is tested, and few may be misjudged. */
    private static final double SURE = 4;
    /** A message that was logged twice comes again within this time, unless the rows show a longer delay. */
    private static final long ECHO_MILLIS = 30_000;

    /** A later echo is known by its exact delay, once it has come this often. */
    private static final int LEAST_LATE_ECHOES = 5;

    private static final long DELAY_JITTER_MILLIS = 2_000;

    /** So many rows of so many. */
    record Share(long some, long all) {
        Share plus(Share other) {
            return new Share(some + other.some, all + other.all);
        }

        boolean isOver(double share) {
            return all >= ENOUGH_ROWS && some > share * all;
        }

        boolean isUnder(double share) {
            return all >= ENOUGH_ROWS && some < share * all;
        }

        boolean isSurelyOver(double share) {
            return some > share * all + SURE * Math.sqrt(share * (1 - share) * all);
        }
    }

    /** How many more changes some rows have than expected, and the variance of that by chance. */
    record Excess(double changes, double variance) {
        Excess plus(Excess other) {
            return new Excess(changes + other.changes, variance + other.variance);
        }

        /** 1 or -1 if it is surely over or under zero, and else 0. */
        int sign() {
            return Math.abs(changes) > SURE * Math.sqrt(variance) + 1 ? (int) Math.signum(changes) : 0;
        }
    }

    /** A row, by how far it is from the one before. */
    private record Step(long atMillis, long gapMillis, double size) {
        boolean changed() {
            return size > 0;
        }
    }

    static RowEvidence of(History history) {
        List<Step> steps = withoutEchoes(withoutLateEchoes(stepsOf(history)));
        long longerMillis = gapMillis(steps, 0.9);
        Predicate<Step> isEarly = step -> 2 * step.gapMillis < longerMillis;
        List<Step> early = steps.stream().filter(isEarly).toList();
        long periodMillis = gapMillis(steps, 0.5);
        boolean isEven = 2 * share(steps, step -> isNear(step.gapMillis, periodMillis)).some > steps.size();
        List<Step> uneven = isEven ? List.of() : steps;
        double least = steps.stream()
                .filter(Step::changed)
                .mapToDouble(Step::size)
                .min()
                .orElse(0);
        Share changes = share(steps, Step::changed);
        Share earlyChanges = share(early, Step::changed);
        double usual = (double) changes.some / Math.max(1, changes.all);
        double variance = usual * (1 - usual);
        return new RowEvidence(
                changes,
                earlyChanges,
                new Share(isEven ? 0 : earlyChanges.some, steps.size()),
                repeats(early, least),
                repeats(uneven, least),
                heartbeats(uneven, isEarly),
                new Excess(
                        earlyChanges.some - usual * early.size(),
                        variance * early.size() * (steps.size() - early.size()) / Math.max(1, steps.size() - 1)),
                localExcess(steps, variance));
    }

    RowEvidence plus(RowEvidence other) {
        return new RowEvidence(
                changes.plus(other.changes),
                earlyChanges.plus(other.earlyChanges),
                unscheduledChanges.plus(other.unscheduledChanges),
                earlyRepeats.plus(other.earlyRepeats),
                unevenRepeats.plus(other.unevenRepeats),
                heartbeats.plus(other.heartbeats),
                excess.plus(other.excess),
                localExcess.plus(other.localExcess));
    }

    /** Samples repeat a value about as often as they move by the least step, and their repeats keep no time of their own. */
    boolean showsLog() {
        return (excess.sign() > 0 && localExcess.sign() > 0)
                || earlyRepeats.isUnder(0.1)
                || unevenRepeats.isUnder(0.1)
                || heartbeats.isOver(0.7);
    }

    /** Whether the early rows repeat a value more often than the others, or there are many rows and none is an early change. */
    boolean showsSamples() {
        return !mayBeLog()
                && (excess.sign() < 0
                        || (earlyChanges.some == 0 && changes.some >= ENOUGH_ROWS && changes.isUnder(0.5)));
    }

    /** Changes on no schedule, among rows that repeat a value, are what a log looks like if its messages are sent again. */
    boolean mayBeLog() {
        return unscheduledChanges.isOver(0.05) && changes.isUnder(0.9);
    }

    /** Polls may be quicker in the hours when values move. Rows next to each other share their hour, so that cancels out. */
    private static Excess localExcess(List<Step> steps, double rowVariance) {
        long rows = 0;
        double changes = 0;
        for (int i = 1; i + 1 < steps.size(); i++) {
            Step step = steps.get(i);
            List<Step> beside = List.of(steps.get(i - 1), steps.get(i + 1));
            if (2 * step.gapMillis < Math.min(beside.getFirst().gapMillis, beside.getLast().gapMillis)) {
                rows++;
                changes += (step.changed() ? 1 : 0) - share(beside, Step::changed).some / 2.0;
            }
        }
        // The mean of two rows has half the variance of one.
        return new Excess(changes, 1.5 * rowVariance * rows);
    }

    private static List<Step> stepsOf(History history) {
        List<Step> steps = new ArrayList<>();
        for (int row = 1; row < history.rows(); row++) {
            double size = Math.abs(history.value(row) - history.value(row - 1));
            if (!Double.isNaN(size)) {
                steps.add(
                        new Step(history.timeMillis(row), history.timeMillis(row) - history.timeMillis(row - 1), size));
            }
        }
        return steps;
    }

    /** Drops the repeats that follow changes by one exact delay, however long, if the changes themselves keep to no period. */
    private static List<Step> withoutLateEchoes(List<Step> steps) {
        List<Step> changes = steps.stream().filter(Step::changed).toList();
        List<Step> firstRepeats = IntStream.range(1, steps.size())
                .filter(i -> steps.get(i - 1).changed() && !steps.get(i).changed())
                .mapToObj(steps::get)
                .toList();
        long delayMillis = commonestGapMillis(firstRepeats);
        long echoes = share(firstRepeats, step -> isAt(step.gapMillis, delayMillis)).some;
        long periodMillis = commonestGapMillis(changes);
        if (echoes < LEAST_LATE_ECHOES
                || 10 * share(changes, step -> isAt(step.gapMillis, periodMillis)).some > changes.size()
                || 4 * share(changes, step -> isAt(step.gapMillis, delayMillis)).some > echoes
                || 10 * echoes < firstRepeats.size()) {
            return steps;
        }
        TreeSet<Long> dueMillis = new TreeSet<>();
        changes.forEach(change -> dueMillis.add(change.atMillis + delayMillis));
        return steps.stream()
                .filter(step -> step.changed()
                        || dueMillis
                                .subSet(
                                        step.atMillis - DELAY_JITTER_MILLIS,
                                        true,
                                        step.atMillis + DELAY_JITTER_MILLIS,
                                        true)
                                .isEmpty())
                .toList();
    }

    private static boolean isAt(long gapMillis, long delayMillis) {
        return Math.abs(gapMillis - delayMillis) <= DELAY_JITTER_MILLIS;
    }

    /** The middle of the fullest cluster of gaps. */
    private static long commonestGapMillis(List<Step> steps) {
        long[] gaps = steps.stream().mapToLong(Step::gapMillis).sorted().toArray();
        long commonest = 0;
        for (int from = 0, to = 0, most = 0; to < gaps.length; to++) {
            while (gaps[to] - gaps[from] > 2 * DELAY_JITTER_MILLIS) {
                from++;
            }
            if (to - from + 1 > most) {
                most = to - from + 1;
                commonest = (gaps[from] + gaps[to]) / 2;
            }
        }
        return commonest;
    }

    /** Changes that come as soon as an echo go too. Otherwise the samples that were left would look like a log. */
    private static List<Step> withoutEchoes(List<Step> steps) {
        long longerMillis = gapMillis(steps, 0.9);
        List<Step> soon = steps.stream()
                .filter(step -> 10 * step.gapMillis < longerMillis)
                .toList();
        List<Step> repeats = soon.stream().filter(step -> !step.changed()).toList();
        long delayMillis = gapMillis(repeats, 0.5);
        long timed = share(repeats, step -> isNear(step.gapMillis, delayMillis)).some;
        boolean resends = 2 * repeats.size() > soon.size() || (timed > 2 && 3 * timed > repeats.size());
        long echoMillis = Math.max(
                Math.min(ECHO_MILLIS, longerMillis / 50), resends ? Math.min(2 * delayMillis, longerMillis / 10) : 0);
        return steps.stream().filter(step -> step.gapMillis > echoMillis).toList();
    }

    /** Values that are not rounded have no least step to speak of, and then this counts nothing. */
    private static Share repeats(List<Step> steps, double least) {
        Share repeats =
                share(steps.stream().filter(step -> step.size <= 1.5 * least).toList(), step -> !step.changed());
        // One step is the least whatever the rows are, so it shows nothing.
        long small = Math.max(repeats.some, repeats.all - 1);
        return 10 * small > steps.size() ? new Share(repeats.some, small) : new Share(0, 0);
    }

    private static Share heartbeats(List<Step> steps, Predicate<Step> isEarly) {
        List<Step> beats = new ArrayList<>();
        long lastMillis = History.NONE;
        double moved = 0;
        for (Step step : steps) {
            if (step.changed()) {
                moved += isEarly.test(step) ? step.size : 0;
                continue;
            }
            if (lastMillis != History.NONE) {
                beats.add(new Step(step.atMillis, step.atMillis - lastMillis, moved));
            }
            lastMillis = step.atMillis;
            moved = 0;
        }
        long periodMillis = gapMillis(beats, 0.5);
        return share(beats.stream().filter(Step::changed).toList(), beat -> isNear(beat.gapMillis, periodMillis));
    }

    private static boolean isNear(long gapMillis, long periodMillis) {
        return Math.abs(gapMillis - periodMillis) <= periodMillis / 20;
    }

    /** The gap that this share of them is no longer than. */
    private static long gapMillis(List<Step> steps, double share) {
        return steps.stream()
                .mapToLong(Step::gapMillis)
                .sorted()
                .skip((long) (share * steps.size()))
                .findFirst()
                .orElse(0);
    }

    private static Share share(List<Step> steps, Predicate<Step> counts) {
        return new Share(steps.stream().filter(counts).count(), steps.size());
    }
}
