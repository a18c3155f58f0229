package org.harbinger.lab.score;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The quality of a run's answers.
 *
 * @param answered of the sampled queries outside faults
 * @param verified of the true matches that verification queries returned, where a read could be expected
 */
public record Score(
        Map<String, OfKind> kinds, List<Slice> slices, Share answered, Share verified, List<JumpBook.Verdict> jumps) {
    /** The cases over which calibration is judged. */
    public enum Period {
        WHOLE_RUN,
        /** Storm sensors, from two minutes after the front. */
        STORM,
        FIRST_MINUTE_AFTER_OUTAGE,
        TEN_MINUTES_AFTER_OUTAGE
    }

    /**
     * The quality for one kind.
     *
     * @param unchecked of live sensors in answers, outside faults and storms
     * @param calibration the error in each period that had enough cases
     * @param tail among forecasts that state under a 1% chance of being wrong, the wrong ones over the stated number
     */
    public record OfKind(Errors errors, Share unchecked, Map<Period, Double> calibration, Share tail) {
        /** NaN if there were too few cases. */
        public double calibrationError(Period period) {
            return calibration.getOrDefault(period, Double.NaN);
        }
    }

    /** The unchecked sensors of all kinds. */
    public Share unchecked() {
        return kinds.values().stream().map(OfKind::unchecked).reduce(Share.NONE, Share::plus);
    }

    public Errors errorsOf(String kind) {
        OfKind own = kinds.get(kind);
        return own == null ? Errors.NONE : own.errors();
    }

    /** The errors here on a slice of another run. */
    public Errors errorsOn(Slice slice) {
        return slices.stream()
                .filter(own ->
                        own.kind().equals(slice.kind()) && own.part() == slice.part() && own.hour() == slice.hour())
                .map(Slice::errors)
                .reduce(Errors.NONE, Errors::plus);
    }

    /** Pools this with the score of other kinds. Of a kind that both have, only the slices are pooled. */
    public Score plus(Score other) {
        Map<String, OfKind> both = new TreeMap<>(kinds);
        both.putAll(other.kinds);
        return new Score(
                both,
                Stream.concat(slices.stream(), other.slices.stream()).toList(),
                answered.plus(other.answered),
                verified.plus(other.verified),
                Stream.concat(jumps.stream(), other.jumps.stream()).toList());
    }
}
