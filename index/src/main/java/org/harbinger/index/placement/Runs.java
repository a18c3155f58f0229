package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a row of weighted items among bins, so that each bin has its share, in a few unbroken runs. It starts from where the items
 * are, and changes little. Items move only to narrow a gap by more than the tolerance, so the moves come to an end, and noise in the
 * weights causes none. For one thread.
 */
final class Runs {
    /** A row with more runs than this for each bin is tidied, down to half as many. Evening it out then adds about one for each. */
    private static final int MOST_RUNS_A_BIN = 4;

    /** Runs that are this long on average are not worth the copying, however many they are. */
    private static final int LONG_RUN = 5;

    /** If none of so many light bins can take anything from a heavy one, no other is tried. */
    private static final int TARGETS = 8;

    /** What {@link Costs#copies} gives for a bin that cannot take the item. */
    static final int BARRED = Integer.MAX_VALUE;

    @FunctionalInterface
    interface Costs {
        /** How many replicas must be copied for the item to be in the bin. */
        int copies(int item, int bin);
    }

    /** The start of a transfer: the end of a run, and the direction in which the run goes on from it. */
    private record Cut(int item, int step, int target, int copies, int newRuns, int runLength) {}

    private final double[] weights;
    private final double[] capacities;
    private final Costs costs;
    private final int[] bins;
    private final double[] loads;
    private final double average;
    private final double tolerance;

    /** @param tolerance as a part of the average burden, which is a bin's weight over its capacity */
    Runs(double[] weights, int[] bins, double[] capacities, double tolerance, Costs costs) {
        this.weights = weights;
        this.capacities = capacities;
        this.costs = costs;
        this.bins = bins.clone();
        this.loads = new double[capacities.length];
        this.average = Arrays.stream(weights).sum() / Arrays.stream(capacities).sum();
        this.tolerance = tolerance * average;
        countLoads();
    }

    int binOf(int item) {
        return bins[item];
    }

    /** As {@link #evenOut}, but it first joins the runs if they are too many, and if they then stay few enough. */
    void tidyAndEvenOut() {
        int most = Math.max(MOST_RUNS_A_BIN * capacities.length, bins.length / LONG_RUN);
        if (runs().size() > most) {
            int[] before = bins.clone();
            joinRuns(most / 2);
            evenOut();
            if (runs().size() <= most) {
                return;
            }
            System.arraycopy(before, 0, bins, 0, bins.length);
            countLoads();
        }
        evenOut();
    }

    /** Gives the ends of the heaviest bins' runs to the lightest. */
    void evenOut() {
        boolean[] stuck = new boolean[capacities.length];
        while (true) {
            List<Integer> lightestFirst = IntStream.range(0, capacities.length)
                    .boxed()
                    .sorted(Comparator.comparingDouble(bin -> burden(bin, 0)))
                    .toList();
            Optional<Integer> source =
                    lightestFirst.reversed().stream().filter(bin -> !stuck[bin]).findFirst();
            if (source.isEmpty() || burden(source.get(), 0) - burden(lightestFirst.getFirst(), 0) <= tolerance) {
                return;
            }
            bestCut(source.get(), lightestFirst.subList(0, Math.min(TARGETS, lightestFirst.size())))
                    .ifPresentOrElse(this::transfer, () -> stuck[source.get()] = true);
        }
    }

    private Optional<Cut> bestCut(int source, List<Integer> targets) {
        List<Cut> cuts = new ArrayList<>();
        for (Run run : runs()) {
            for (int item = run.from; run.bin == source && item < run.to; item++) {
                for (int target : targets) {
                    if (burden(source, 0) - burden(target, weights[item]) > tolerance) {
                        int step = item - run.from <= run.to - 1 - item ? 1 : -1;
                        int newRuns = seamsAround(item, target) - seamsAround(item, source);
                        cuts.add(new Cut(item, step, target, costs.copies(item, target), newRuns, run.to - run.from));
                    }
                }
            }
        }
        // What a bin above the average took, it would have to pass on.
        return cuts.stream()
                .filter(cut -> cut.copies != BARRED)
                .min(Comparator.<Cut, Boolean>comparing(cut -> burden(cut.target, weights[cut.item] / 2) > average)
                        .thenComparingInt(Cut::copies)
                        .thenComparingInt(Cut::newRuns)
                        .thenComparingDouble(cut -> burden(cut.target, 0))
                        .thenComparingInt(Cut::runLength));
    }

    private int seamsAround(int item, int bin) {
        return (item > 0 && bins[item - 1] != bin ? 1 : 0) + (item + 1 < bins.length && bins[item + 1] != bin ? 1 : 0);
    }

    /** The rest of the run follows its end, until the target reaches the average or the source would fall well below it. */
    private void transfer(Cut cut) {
        int source = bins[cut.item];
        int item = cut.item;
        do {
            move(item, cut.target);
            item += cut.step;
        } while (item >= 0
                && item < bins.length
                && bins[item] == source
                && burden(cut.target, weights[item] / 2) <= average
                && burden(source, -weights[item]) >= average - tolerance / 2
                && burden(source, 0) > burden(cut.target, weights[item])
                && costs.copies(item, cut.target) != BARRED);
    }

    private static final class Run {
        final int bin;
        int from;
        int to;
        double weight;
        boolean gone;

        @Nullable
        Run before;

        @Nullable
        Run after;

        Run(int bin, int from) {
            this.bin = bin;
            this.from = from;
        }
    }

    private List<Run> runs() {
        List<Run> runs = new ArrayList<>();
        Run last = null;
        for (int item = 0; item < bins.length; item++) {
            if (last == null || last.bin != bins[item]) {
                Run next = new Run(bins[item], item);
                link(last, next);
                runs.add(next);
                last = next;
            }
            last.to = item + 1;
            last.weight += weights[item];
        }
        return runs;
    }

    /** Gives the lightest run to a neighbour, until only {@code count} are left. */
    private void joinRuns(int count) {
        List<Run> runs = runs();
        Queue<Run> lightestFirst = new PriorityQueue<>(
                Comparator.<Run>comparingDouble(run -> run.weight).thenComparingInt(run -> run.from));
        lightestFirst.addAll(runs);
        for (int left = runs.size(); left > count && !lightestFirst.isEmpty(); ) {
            Run run = lightestFirst.remove();
            Run heir = run.gone ? null : heirOf(run);
            if (heir != null) {
                IntStream.range(run.from, run.to).forEach(item -> move(item, heir.bin));
                Run first = run.before != null && run.before.bin == heir.bin ? run.before : run;
                Run last = run.after != null && run.after.bin == heir.bin ? run.after : run;
                Run joined = new Run(heir.bin, first.from);
                for (Run part = first; part != null && part.from <= last.from; part = part.after) {
                    part.gone = true;
                    joined.to = part.to;
                    joined.weight += part.weight;
                    left--;
                }
                link(first.before, joined);
                link(joined, last.after);
                lightestFirst.add(joined);
                left++;
            }
        }
    }

    private @Nullable Run heirOf(Run run) {
        Run heir = null;
        for (Run side : Arrays.asList(run.before, run.after)) {
            if (side != null
                    && (heir == null || burden(side.bin, 0) < burden(heir.bin, 0))
                    && IntStream.range(run.from, run.to).allMatch(item -> costs.copies(item, side.bin) != BARRED)) {
                heir = side;
            }
        }
        return heir;
    }

    private static void link(@Nullable Run before, @Nullable Run after) {
        if (before != null) {
            before.after = after;
        }
        if (after != null) {
            after.before = before;
        }
    }

    private double burden(int bin, double more) {
        return (loads[bin] + more) / capacities[bin];
    }

    private void move(int item, int bin) {
        loads[bins[item]] -= weights[item];
        loads[bin] += weights[item];
        bins[item] = bin;
    }

    private void countLoads() {
        Arrays.fill(loads, 0);
        for (int item = 0; item < bins.length; item++) {
            loads[bins[item]] += weights[item];
        }
    }
}
