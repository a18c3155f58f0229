package org.harbinger.lab.score;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.WireNames;

/**
 * The quality of a run's answers.
 *
 * @param answered of the sampled queries outside faults
 * @param verified of the true matches that verification queries returned, where a read could be expected
 * @param arrivals of the queries about a later time, which the rest leaves out
 */
public record Score(
        Map<String, OfKind> kinds,
        List<Slice> slices,
        Share answered,
        Share verified,
        List<JumpBook.Verdict> jumps,
        List<ArrivalScore> arrivals) {
    /** The cases over which calibration is judged. */
    public enum Period {
        WHOLE_RUN,
        /** Storm sensors, in their first minute behind the front. */
        STORM_ARRIVING,
        /** Storm sensors, from two minutes after the front. */
        STORM,
        /** Storm sensors, from when the storm begins to leave each until its last trace is gone. */
        STORM_LEAVING,
        FIRST_MINUTE_AFTER_OUTAGE,
        TEN_MINUTES_AFTER_OUTAGE
    }

    /**
     * How a kind's storm sensors were labelled.
     *
     * @param rejected of the true matches in listings, from a minute after the front
     * @param unchecked of those in answers, from two minutes after the front
     */
    public record InStorm(Share rejected, Share unchecked) {
        public static final InStorm NONE = new InStorm(Share.NONE, Share.NONE);

        InStorm plus(InStorm other) {
            return new InStorm(rejected.plus(other.rejected), unchecked.plus(other.unchecked));
        }
    }

    /**
     * The figures that only some forms of query have.
     *
     * @param fartherMeters for {@code any}, how much farther an answer's claims are on average than the true nearest matches
     * @param slackMeters what those answers allowed
     * @param blockBrier the squared error in the chance that a block has a free bay, for answers that cover all blocks in an area
     */
    public record OfForm(Share fartherMeters, Share slackMeters, Share blockBrier) {
        static final OfForm NONE = new OfForm(Share.NONE, Share.NONE, Share.NONE);

        OfForm plus(OfForm other) {
            return new OfForm(
                    fartherMeters.plus(other.fartherMeters),
                    slackMeters.plus(other.slackMeters),
                    blockBrier.plus(other.blockBrier));
        }
    }

    /** The name under which a query is scored. An easier form has its own, such as "parking-bay any". Rows also count under their kind. */
    static String subjectOf(Query query) {
        return query.mode() == Mode.ANY || query.mode() == Mode.GROUPS
                ? query.kind() + " " + WireNames.of(query.mode())
                : query.kind();
    }

    public static boolean isForm(String subject) {
        return subject.contains(" ");
    }

    static boolean isSubjectOf(String kind, String subject) {
        return subject.equals(kind) || subject.startsWith(kind + " ");
    }

    /**
     * The quality for one kind.
     *
     * @param unchecked of live sensors in answers, outside faults and storms
     *
     * @param tail among forecasts that state under a 1% chance of being wrong, the wrong ones over the stated number
     */
    public record OfKind(
            ErrorSums errors,
            Share unchecked,
            Map<Period, Calibration> calibration,
            Share tail,
            InStorm storm,
            OfForm form) {
        public OfKind(
                ErrorSums errors, Share unchecked, Map<Period, Calibration> calibration, Share tail, InStorm storm) {
            this(errors, unchecked, calibration, tail, storm, OfForm.NONE);
        }

        /** NaN if there were too few cases. */
        public double calibrationError(Period period) {
            Calibration own = calibration.get(period);
            return own == null ? Double.NaN : own.error();
        }

        private OfKind plus(OfKind other) {
            Map<Period, Calibration> both = new TreeMap<>(calibration);
            other.calibration.forEach((period, bins) -> both.merge(period, bins, Calibration::plus));
            return new OfKind(
                    errors.plus(other.errors),
                    unchecked.plus(other.unchecked),
                    both,
                    tail.plus(other.tail),
                    storm.plus(other.storm),
                    form.plus(other.form));
        }
    }

    /** The unchecked sensors of all kinds. */
    public Share unchecked() {
        return kinds.entrySet().stream()
                .filter(own -> !isForm(own.getKey()))
                .map(own -> own.getValue().unchecked())
                .reduce(Share.NONE, Share::plus);
    }

    public ErrorSums errorsOf(String kind) {
        OfKind own = kinds.get(kind);
        return own == null ? ErrorSums.NONE : own.errors();
    }

    /** The errors here on a slice of another run. */
    public ErrorSums errorsOn(Slice slice) {
        return slices.stream()
                .filter(own ->
                        own.kind().equals(slice.kind()) && own.part() == slice.part() && own.hour() == slice.hour())
                .map(Slice::errors)
                .reduce(ErrorSums.NONE, ErrorSums::plus);
    }

    /** Pools this with the score of other answers. */
    public Score plus(Score other) {
        Map<String, OfKind> both = new TreeMap<>(kinds);
        other.kinds.forEach((kind, score) -> both.merge(kind, score, OfKind::plus));
        Map<String, Slice> pooled = new LinkedHashMap<>();
        Stream.concat(slices.stream(), other.slices.stream())
                .sorted(Comparator.comparing(Slice::kind)
                        .thenComparing(Slice::part)
                        .thenComparingInt(Slice::hour))
                .forEach(slice -> pooled.merge(slice.title(), slice, Slice::plus));
        Map<Integer, JumpBook.Verdict> worst = new LinkedHashMap<>();
        Stream.concat(jumps.stream(), other.jumps.stream())
                .forEach(jump -> worst.merge(jump.sensor(), jump, JumpBook.Verdict::worse));
        return new Score(
                both,
                List.copyOf(pooled.values()),
                answered.plus(other.answered),
                verified.plus(other.verified),
                List.copyOf(worst.values()),
                ArrivalScore.pooled(
                        Stream.concat(arrivals.stream(), other.arrivals.stream()), ArrivalScore.BY_KIND_AND_LEAD));
    }
}
