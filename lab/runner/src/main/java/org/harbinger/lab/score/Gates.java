package org.harbinger.lab.score;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The five gates that a contact figure must pass. {@code quality} and {@code slices} compare with the score of the
 * {@code poll} baseline on the same queries; the other three stand alone.
 *
 * @param failures for each gate by name, what failed it; an empty list is a pass
 */
public record Gates(Map<String, List<String>> failures) {
    /** Below this weight of queries, or this many counts, a slice is pooled with its neighbours. */
    private static final int LEAST_SLICE_WEIGHT = 200;

    private static final int LEAST_SLICE_COUNTS = 5;
    private static final double QUALITY_FACTOR = 1.1;
    private static final double QUALITY_MARGIN = 0.002;

    /** Our errors and poll's on the same slice, or pool of slices. */
    private record Pair(String name, Errors ours, Errors poll) {
        Pair plus(Pair other) {
            return new Pair(name + " + " + other.name, ours.plus(other.ours), poll.plus(other.poll));
        }

        boolean isLargeEnough() {
            return ours.weight() >= LEAST_SLICE_WEIGHT;
        }
    }

    /** All five gates. */
    public static Gates of(Score ours, Score poll) {
        Map<String, List<String>> failures = new LinkedHashMap<>();
        List<String> quality = new ArrayList<>();
        ours.kinds().keySet().forEach(kind -> quality.addAll(quality(kind, ours, poll)));
        failures.put("quality", quality);
        List<String> slices = new ArrayList<>();
        for (Slice.Part part : List.of(Slice.Part.HOUR, Slice.Part.LEAST_ASKED, Slice.Part.HERD, Slice.Part.STORM)) {
            slices.addAll(slices(part, ours, poll));
        }
        failures.put("slices", slices);
        failures.putAll(withoutPoll(ours).failures());
        return new Gates(failures);
    }

    /** The three gates that need no baseline. */
    public static Gates withoutPoll(Score ours) {
        List<String> abstaining = new ArrayList<>();
        List<String> calibration = new ArrayList<>();
        List<String> verification = new ArrayList<>();
        limit(abstaining, "unchecked", ours.unchecked(), 0.03);
        ours.kinds().forEach((kind, score) -> {
            limit(abstaining, kind + " unchecked", score.unchecked().fraction(), 0.05);
            limit(calibration, kind + " calibration error", score.calibrationError(), 0.03);
        });
        limit(abstaining, "unanswered", 1 - ours.answered().fraction(), 0.001);
        limit(verification, "unverified", 1 - ours.verified().fraction(), 0.1);
        Map<String, List<String>> failures = new LinkedHashMap<>();
        failures.put("abstaining", abstaining);
        failures.put("calibration", calibration);
        failures.put("verification", verification);
        return new Gates(failures);
    }

    /** What fails the {@code quality} gate for one kind. Baselines are tuned against this alone. */
    public static List<String> quality(String kind, Score ours, Score poll) {
        Score.OfKind own = ours.kinds().get(kind);
        Score.OfKind reference = poll.kinds().get(kind);
        if (own == null || reference == null) {
            return List.of(kind + " was not scored in both runs");
        }
        List<String> failures = new ArrayList<>();
        compareLabels(failures, new Pair(kind, own.errors(), reference.errors()), QUALITY_FACTOR, QUALITY_MARGIN);
        limit(failures, kind + " count error", own.countError(), qualityAllowance(reference.countError()));
        return failures;
    }

    /** The most that the {@code quality} gate allows of an error that {@code poll} makes at this rate. */
    public static double qualityAllowance(double pollError) {
        return QUALITY_FACTOR * pollError + QUALITY_MARGIN;
    }

    /** What fails the {@code slices} gate in one part. Small hours pool within their kind, other parts over kinds. */
    public static List<String> slices(Slice.Part part, Score ours, Score poll) {
        Map<String, List<Pair>> families = new LinkedHashMap<>();
        boolean hourly = part == Slice.Part.HOUR;
        for (Slice slice : ours.slices()) {
            if (slice.part() == part) {
                Pair pair = new Pair(slice.title(), slice.errors(), counterpart(slice, poll));
                String family = hourly || pair.isLargeEnough() ? slice.kind() : "";
                families.computeIfAbsent(family, _ -> new ArrayList<>()).add(pair);
            }
        }
        List<String> failures = new ArrayList<>();
        for (List<Pair> family : families.values()) {
            for (Pair pair : pool(family)) {
                compareLabels(failures, pair, 1.2, 0.004);
                if (pair.ours().counts() >= LEAST_SLICE_COUNTS) {
                    double allowed = 1.2 * pair.poll().meanCountError() + 0.02;
                    limit(failures, pair.name() + " count error", pair.ours().meanCountError(), allowed);
                }
            }
        }
        return failures;
    }

    /** Whether a part has enough queries, over all kinds, for {@link #slices} to judge any of it. */
    public static boolean isJudged(Slice.Part part, Score score) {
        return score.slices().stream()
                        .filter(slice -> slice.part() == part)
                        .mapToDouble(slice -> slice.errors().weight())
                        .sum()
                >= LEAST_SLICE_WEIGHT;
    }

    /** Each gate's name, and whether it passed. */
    public Map<String, Boolean> passes() {
        Map<String, Boolean> passes = new LinkedHashMap<>();
        failures.forEach((gate, reasons) -> passes.put(gate, reasons.isEmpty()));
        return passes;
    }

    public boolean allPass() {
        return failures.values().stream().allMatch(List::isEmpty);
    }

    /** Joins neighbours until each pool is large enough. A family that is too small even whole is not judged. */
    private static List<Pair> pool(List<Pair> family) {
        List<Pair> pools = new ArrayList<>();
        for (Pair pair : family) {
            boolean joins = !pools.isEmpty() && !pools.getLast().isLargeEnough();
            pools.add(joins ? pools.removeLast().plus(pair) : pair);
        }
        if (!pools.getLast().isLargeEnough()) {
            Pair rest = pools.removeLast();
            if (!pools.isEmpty()) {
                pools.add(pools.removeLast().plus(rest));
            }
        }
        return pools;
    }

    /** The errors of another run on the same slice. */
    public static Errors counterpart(Slice slice, Score score) {
        return score.slices().stream()
                .filter(other -> other.kind().equals(slice.kind())
                        && other.part() == slice.part()
                        && other.hour() == slice.hour())
                .map(Slice::errors)
                .reduce(Errors.NONE, Errors::plus);
    }

    private static void compareLabels(List<String> failures, Pair pair, double factor, double margin) {
        limit(
                failures,
                pair.name() + " missed",
                pair.ours().missedShare(),
                factor * pair.poll().missedShare() + margin);
        limit(
                failures,
                pair.name() + " false",
                pair.ours().falseShare(),
                factor * pair.poll().falseShare() + margin);
    }

    private static void limit(List<String> failures, String name, double value, double allowed) {
        if (value > allowed + 1e-12) {
            failures.add(String.format(Locale.ROOT, "%s is %.4f, over %.4f", name, value, allowed));
        }
    }
}
