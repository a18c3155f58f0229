package org.harbinger.lab.score;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The quality of one kind's forecasts for a later time.
 *
 * @param tail as in {@link Score.OfKind}
 * @param brier the squared errors of the stated chances, over the cases whose sensor had been read
 * @param lastValueBrier the same, had each of those been taken to keep its last reading
 */
public record ArrivalScore(
        String kind, int leadSeconds, Calibration calibration, Share tail, Share brier, Share lastValueBrier) {
    static final Comparator<ArrivalScore> BY_KIND = Comparator.comparing(ArrivalScore::kind);
    static final Comparator<ArrivalScore> BY_KIND_AND_LEAD = BY_KIND.thenComparingInt(ArrivalScore::leadSeconds);

    /** NaN if there were too few cases. */
    public double calibrationError() {
        return calibration.error();
    }

    /** Sorts some scores, and adds up those that the order cannot tell apart. */
    static List<ArrivalScore> pooled(Stream<ArrivalScore> scores, Comparator<ArrivalScore> order) {
        Map<ArrivalScore, ArrivalScore> pools = new TreeMap<>(order);
        scores.forEach(score -> pools.merge(score, score, ArrivalScore::plus));
        return List.copyOf(pools.values());
    }

    private ArrivalScore plus(ArrivalScore other) {
        return new ArrivalScore(
                kind,
                Math.max(leadSeconds, other.leadSeconds),
                calibration.plus(other.calibration),
                tail.plus(other.tail),
                brier.plus(other.brier),
                lastValueBrier.plus(other.lastValueBrier));
    }
}
