package org.harbinger.lab.harness;

import java.util.Map;
import java.util.TreeMap;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.score.Score;

/** What a policy's answers were like and what they cost, for one kind or several. */
public record Result(Score score, Map<String, Cost> costs) {
    /**
     * What one kind cost while it was measured.
     *
     * @param contacts its city-wide rates are shares of the city's, since other kinds ran apart
     * */
    public record Cost(double sensorHours, ContactBook.Totals contacts) {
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
        Map<String, Cost> both = new TreeMap<>(costs);
        both.putAll(other.costs);
        return new Result(score.plus(other.score), both);
    }
}
