package org.harbinger.lab.check;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The verdicts on the five promises.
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
        long lateArrivals,
        int mostInAnyHour,
        int pressedSensors) {

    public Map<String, Verdict> byName() {
        Map<String, Verdict> verdicts = new LinkedHashMap<>();
        verdicts.put("freshness", freshness);
        verdicts.put("completeness", completeness);
        verdicts.put("budget", budget);
        verdicts.put("durability", durability);
        verdicts.put("monotonic", monotonic);
        return verdicts;
    }
}
