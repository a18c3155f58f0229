package org.harbinger.lab.score;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.Mode;
import org.harbinger.api.WireNames;

/**
 * The gates that a contact figure must pass. {@code quality} and {@code slices} compare with the score of the {@code
 * poll} baseline on the same queries; the others stand alone. A gate with too few cases to judge has not passed.
 *
 * @param limits for each gate by name, all that it asks
 */
public record Gates(Map<String, List<Limit>> limits) {
    private static final int LEAST_ANSWERS = 200;
    private static final int LEAST_VERIFICATION_CASES = 100;
    private static final double MOST_CALIBRATION_ERROR = 0.03;
    private static final double MOST_WRONG_OVER_STATED = 1.5;
    private static final double MOST_BRIER_OVER_LAST_VALUE = 0.85;
    /** With fewer errors allowed than this, chance decides {@code tails}. */
    private static final double LEAST_TAIL_ERRORS = 30;

    /** Our errors and poll's on the same slice, or pool of slices. */
    private record Pair(String name, ErrorSums ours, ErrorSums poll) {
        Pair plus(Pair other) {
            return new Pair(name + " + " + other.name, ours.plus(other.ours), poll.plus(other.poll));
        }
    }

    /** Every gate. */
    public static Gates of(Score ours, Score poll) {
        Map<String, List<Limit>> limits = new LinkedHashMap<>();
        limits.put(
                "quality",
                Stream.concat(ours.kinds().keySet().stream(), poll.kinds().keySet().stream())
                        .distinct()
                        .flatMap(subject -> qualityOf(subject, ours.errorsOf(subject), poll.errorsOf(subject)).stream())
                        .toList());
        limits.put(
                "slices",
                Stream.concat(slices(Slice.Part.HOUR, ours, poll).stream(), slicesOtherThanHours(ours, poll).stream())
                        .toList());
        for (String kind : ours.kinds().keySet()) {
            String any = kind + " " + WireNames.of(Mode.ANY);
            if (ours.kinds().containsKey(any)) {
                limits.computeIfAbsent("other-lines", _ -> new ArrayList<>())
                        .addAll(qualityOf(
                                kind,
                                ours.errorsOf(kind).minus(ours.errorsOf(any)),
                                poll.errorsOf(kind).minus(poll.errorsOf(any))));
            }
        }
        limits.putAll(withoutPoll(ours).limits());
        return new Gates(limits);
    }

    /** The gates that need no baseline. */
    public static Gates withoutPoll(Score ours) {
        List<Limit> abstaining = new ArrayList<>();
        List<Limit> calibration = new ArrayList<>();
        List<Limit> tails = new ArrayList<>();
        abstaining.add(share("city", "unchecked", ours.unchecked(), 0.03, LEAST_ANSWERS));
        abstaining.add(share("city", "unanswered", ours.answered().rest(), 0.001, LEAST_ANSWERS));
        ours.kinds().forEach((kind, score) -> {
            if (score.errors().weight() > 0) {
                abstaining.add(unchecked(kind, score.unchecked()));
                calibration.add(calibration(kind, score, Score.Period.WHOLE_RUN));
                tails.add(tail(kind, score.tail()));
            }
        });
        Map<String, List<Limit>> limits = new LinkedHashMap<>();
        limits.put("abstaining", abstaining);
        limits.put("calibration", calibration);
        limits.put("tails", tails);
        limits.put(
                "verification",
                List.of(share("city", "unverified", ours.verified().rest(), 0.1, LEAST_VERIFICATION_CASES)));
        ours.kinds().forEach((subject, score) -> {
            Share farther = score.form().fartherMeters();
            if (farther.whole() > 0) {
                limits.computeIfAbsent("nearness", _ -> new ArrayList<>())
                        .add(share(
                                subject,
                                "metres farther",
                                farther,
                                score.form().slackMeters().fraction(),
                                LEAST_ANSWERS));
            }
        });
        if (!ours.arrivals().isEmpty()) {
            limits.put(
                    "arrival",
                    ArrivalScore.pooled(ours.arrivals().stream(), ArrivalScore.BY_KIND).stream()
                            .flatMap(Gates::arrival)
                            .toList());
        }
        return new Gates(limits);
    }

    /** A kind's forecasts for later times must pass {@code calibration} and {@code tails}, and clearly beat the last value. */
    private static Stream<Limit> arrival(ArrivalScore score) {
        double brierOverLastValue =
                score.brier().part() / score.lastValueBrier().part();
        boolean judged = score.lastValueBrier().part() >= LEAST_TAIL_ERRORS;
        return Stream.of(
                new Limit(score.kind(), "calibration error", score.calibrationError(), MOST_CALIBRATION_ERROR),
                tail(score.kind(), score.tail()),
                new Limit(
                        score.kind(),
                        "Brier score over the last value's",
                        brierOverLastValue,
                        MOST_BRIER_OVER_LAST_VALUE,
                        judged));
    }

    public static Limit unchecked(String kind, Share unchecked) {
        return share(kind, "unchecked", unchecked, 0.05, LEAST_ANSWERS);
    }

    public static Limit calibration(String subject, Score.OfKind score, Score.Period period) {
        return new Limit(subject, "calibration error", score.calibrationError(period), MOST_CALIBRATION_ERROR);
    }

    /** {@code tail} holds the wrong forecasts among the confident ones, over the number that they stated. */
    public static Limit tail(String kind, Share tail) {
        boolean judged = Math.max(tail.part(), MOST_WRONG_OVER_STATED * tail.whole()) >= LEAST_TAIL_ERRORS;
        return new Limit(
                kind, "wrong over stated", tail.part() / Math.max(tail.whole(), 1), MOST_WRONG_OVER_STATED, judged);
    }

    /** The {@code quality} gate for one kind. Baselines are tuned against this alone. */
    public static List<Limit> quality(String kind, Score ours, Score poll) {
        return Stream.concat(ours.kinds().keySet().stream(), poll.kinds().keySet().stream())
                .filter(subject -> Score.isSubjectOf(kind, subject))
                .distinct()
                .flatMap(subject -> qualityOf(subject, ours.errorsOf(subject), poll.errorsOf(subject)).stream())
                .toList();
    }

    private static List<Limit> qualityOf(String kind, ErrorSums own, ErrorSums reference) {
        List<Limit> limits = new ArrayList<>();
        for (ErrorKind measure : ErrorKind.values()) {
            boolean judged = measure.canJudge(own) && measure.canJudge(reference);
            if (judged || (measure.isRequired() && measure.cases(own.plus(reference)) > 0)) {
                limits.add(
                        new Limit(kind, measure.title, measure.of(own), measure.qualityAllowance(reference), judged));
            }
        }
        return limits;
    }

    public static List<Limit> slicesOtherThanHours(Score ours, Score poll) {
        return Stream.of(Slice.Part.LEAST_ASKED, Slice.Part.HERD, Slice.Part.STORM)
                .flatMap(part -> slices(part, ours, poll).stream())
                .toList();
    }

    /** The {@code slices} gate in one part. Small hours pool within their kind, other parts over kinds. */
    public static List<Limit> slices(Slice.Part part, Score ours, Score poll) {
        List<Limit> limits = new ArrayList<>();
        for (ErrorKind measure : ErrorKind.values()) {
            Map<String, List<Pair>> families = new LinkedHashMap<>();
            for (Slice slice : ours.slices()) {
                if (slice.part() == part && measure.cases(slice.errors()) > 0) {
                    families.computeIfAbsent(part == Slice.Part.HOUR ? slice.kind() : "", _ -> new ArrayList<>())
                            .add(new Pair(slice.title(), slice.errors(), poll.errorsOn(slice)));
                }
            }
            for (List<Pair> family : families.values()) {
                if (part != Slice.Part.HOUR) {
                    family.sort(Comparator.comparingDouble(pair -> -measure.cases(pair.ours())));
                }
                for (Pair pool : pool(family, measure)) {
                    boolean judged = measure.canJudge(pool.ours());
                    if (judged || measure.isRequired()) {
                        limits.add(new Limit(
                                pool.name(),
                                measure.title,
                                measure.of(pool.ours()),
                                measure.sliceAllowance(pool.poll()),
                                judged));
                    }
                }
            }
        }
        return limits;
    }

    /** For each gate by name, what kept it from passing; an empty list is a pass. */
    public Map<String, List<String>> failures() {
        Map<String, List<String>> failures = new LinkedHashMap<>();
        limits.forEach((gate, own) -> failures.put(
                gate,
                own.isEmpty()
                        ? List.of("there are no cases to judge")
                        : own.stream()
                                .filter(limit -> !limit.met())
                                .map(Limit::complaint)
                                .toList()));
        return failures;
    }

    /** Each gate's name, and whether it passed. */
    public Map<String, Boolean> passes() {
        Map<String, Boolean> passes = new LinkedHashMap<>();
        failures().forEach((gate, reasons) -> passes.put(gate, reasons.isEmpty()));
        return passes;
    }

    public boolean allPass() {
        return !passes().containsValue(false);
    }

    /** A line for each gate. */
    public String describe() {
        StringBuilder text = new StringBuilder();
        failures()
                .forEach((gate, why) -> text.append("Gate " + gate + ": "
                        + (why.isEmpty() ? "passed" : "NOT PASSED: " + String.join("; ", why)) + "\n"));
        return text.toString();
    }

    /** Joins neighbours until each pool is large enough. Only a family that is too small even whole leaves a small one. */
    private static List<Pair> pool(List<Pair> family, ErrorKind measure) {
        List<Pair> pools = new ArrayList<>();
        for (Pair pair : family) {
            boolean joins =
                    !pools.isEmpty() && !measure.canJudge(pools.getLast().ours());
            pools.add(joins ? pools.removeLast().plus(pair) : pair);
        }
        if (pools.size() > 1 && !measure.canJudge(pools.getLast().ours())) {
            Pair rest = pools.removeLast();
            pools.add(pools.removeLast().plus(rest));
        }
        return pools;
    }

    private static Limit share(String subject, String figure, Share share, double allowed, int leastCases) {
        return new Limit(subject, figure, share.fraction(), allowed, share.whole() >= leastCases);
    }
}
