package org.harbinger.lab.compare;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.report.ReportFiles;
import tools.jackson.databind.node.ObjectNode;

/**
 * How one policy did on every kind.
 *
 * @param contacts for each sensor-hour of the whole city, with each kind at its best run
 */
record Standing(String name, String knob, Map<String, TuningCurve> curves, double contacts) {

    /** Weighs the kinds by their sensor-hours in {@code weights}. */
    static Standing of(String name, String knob, Map<String, TuningCurve> curves, Result weights) {
        double contacts = 0;
        double sensorHours = 0;
        for (Map.Entry<String, Result.Cost> kind : weights.costs().entrySet()) {
            Point best = Objects.requireNonNull(curves.get(kind.getKey())).best();
            contacts += best.contacts() * kind.getValue().sensorHours();
            sensorHours += kind.getValue().sensorHours();
        }
        return new Standing(name, knob, new LinkedHashMap<>(curves), contacts / sensorHours);
    }

    Point on(String kind) {
        return Objects.requireNonNull(curves.get(kind)).best();
    }

    boolean passes() {
        return curves.values().stream().allMatch(curve -> curve.best().passes());
    }

    ObjectNode toJson() {
        ObjectNode json = ReportFiles.JSON.createObjectNode();
        json.put("per_sensor_hour", contacts).put("passes_quality", passes()).put("setting", knob);
        ObjectNode kinds = json.putObject("kinds");
        curves.forEach((kind, curve) ->
                kinds.putObject(kind).putPOJO("best", curve.best()).putPOJO("runs", curve.points()));
        return json;
    }
}
