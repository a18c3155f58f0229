package org.harbinger.lab.score;

import java.util.List;
import java.util.Map;

/**
 * The quality of a run's answers.
 *
 * @param answered of the sampled queries outside faults
 * @param verified of the true matches that verification queries returned, where a read could be expected
 */
public record Score(Map<String, OfKind> kinds, List<Slice> slices, Share answered, Share verified) {
    /**
     * The quality for one kind.
     *
     * @param totalsError the mean gap between a count's matching share and the true share among scored sensors. It is
     *     rougher than the count error in {@code errors}, because a count also covers sensors that are not scored.
     * @param unchecked of live sensors in answers, outside faults and storms
     * @param stormCalibrationError for storm sensors, from two minutes after the front
     */
    public record OfKind(
            Errors errors, Share totalsError, Share unchecked, double calibrationError, double stormCalibrationError) {
        /** The error of counts as a share of scope: exact where any answer showed the probabilities behind one. */
        public double countError() {
            return errors.counts() > 0 ? errors.meanCountError() : totalsError.fraction();
        }
    }

    /** The unchecked share over all kinds. */
    public double unchecked() {
        return kinds.values().stream()
                .map(OfKind::unchecked)
                .reduce(Share.NONE, Share::plus)
                .fraction();
    }
}
