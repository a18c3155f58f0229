package org.harbinger.lab.harness;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.api.Purpose;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.score.Score;

/** What a policy's answers were like and what they cost, for one kind or several. */
public record Result(Score score, Map<String, Cost> costs) {
    /**
     * What one kind cost while it was measured.
     *
     * @param contacts its city-wide rates are shares of the city's, since other kinds ran apart
     * @param mayWait queries that allowed a wait
     * @param waited those that were kept waiting
     */
    public record Cost(
            double sensorHours,
            ContactBook.Totals contacts,
            Map<Purpose, Long> byPurpose,
            long mayWait,
            long waited,
            double meanWaitMillis) {
        public double perSensorHour() {
            return (double) contacts.total() / sensorHours;
        }
    }

    /** Contacts for each sensor-hour, over all the kinds here. */
    public double perSensorHour() {
        return costs.values().stream()
                        .mapToDouble(cost -> (double) cost.contacts().total())
                        .sum()
                / costs.values().stream().mapToDouble(Cost::sensorHours).sum();
    }

    /** Pools this with the result for other kinds. */
    public Result plus(Result other) {
        Score pooled = new Score(
                union(score.kinds(), other.score.kinds()),
                Stream.concat(score.slices().stream(), other.score.slices().stream())
                        .toList(),
                score.answered().plus(other.score.answered()),
                score.verified().plus(other.score.verified()));
        return new Result(pooled, union(costs, other.costs));
    }

    private static <T> Map<String, T> union(Map<String, T> first, Map<String, T> second) {
        Map<String, T> both = new TreeMap<>(first);
        both.putAll(second);
        return both;
    }
}
