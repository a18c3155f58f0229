package org.harbinger.lab.check;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The verdicts on the five promises, and on the labels that are not verified.
 *
 * @param lateArrivals verified entries that were fresh when sent, and over five seconds old when they arrived
 * @param pressedSensors how many sensors reached 25 contacts in some hour
 */
public record Promises(
        Verdict freshness,
        Verdict completeness,
        Verdict budget,
        Verdict durability,
        Verdict monotonic,
        Verdict labels,
        long lateArrivals,
        int mostInAnyHour,
        int pressedSensors) {

    /** Pools this with the verdicts on other answers. */
    public Promises plus(Promises other) {
        return new Promises(
                freshness.plus(other.freshness),
                completeness.plus(other.completeness),
                budget.plus(other.budget),
                durability.plus(other.durability),
                monotonic.plus(other.monotonic),
                labels.plus(other.labels),
                lateArrivals + other.lateArrivals,
                Math.max(mostInAnyHour, other.mostInAnyHour),
                Math.max(pressedSensors, other.pressedSensors));
    }

    public Map<String, Verdict> byName() {
        Map<String, Verdict> verdicts = new LinkedHashMap<>();
        verdicts.put("freshness", freshness);
        verdicts.put("completeness", completeness);
        verdicts.put("budget", budget);
        verdicts.put("durability", durability);
        verdicts.put("monotonic", monotonic);
        verdicts.put("labels", labels);
        return verdicts;
    }
}
