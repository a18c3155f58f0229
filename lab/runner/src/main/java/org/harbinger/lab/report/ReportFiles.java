package org.harbinger.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.harbinger.api.WireNames;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.lab.score.ErrorSums;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.JumpBook;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Share;
import org.harbinger.lab.score.Slice;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes a report as {@code report.json} and {@code summary.txt}, with whatever its command adds. */
public final class ReportFiles {
    /** How the lab reads and writes JSON: records, with their names in snake case. */
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private final Report report;
    private final ObjectNode root = JSON.createObjectNode();
    private final Map<String, String> remarks = new LinkedHashMap<>();
    private Gates gates;

    public ReportFiles(Report report) {
        this.report = report;
        root.put("format", 1)
                .put("scenario", report.scenario().name())
                .put("seed", report.scenario().seed())
                .put("duration_s", report.scenario().durationMillis() / 1e3)
                .put("sensors", report.scenario().city().sensors())
                .put("traces", report.recordedTraces() ? "recorded" : "generated")
                .put("passed", report.failures().isEmpty());
        put("failures", report.failures());
        put("promises", report.promises().byName());
        report.promises()
                .byName()
                .keySet()
                .forEach(name -> put("promises." + name + ".exercised", report.exercises(name)));
        put("promises.freshness.late_raw_arrivals", report.promises().lateArrivals());
        put("promises.budget.sensors_at_25", report.promises().pressedSensors());
        put("contacts", report.contacts());
        Scenario.UplinkSpec uplinks = report.scenario().city().uplinks();
        if (uplinks.share() > 0) {
            put("uplinks.per_sensor_hour", uplinks.share() * 3_600_000 / uplinks.everyMillis());
        }
        putScore(report.score());
        put("latency_ms", report.latencies());
        put("queries", report.queries());
        put("queries.per_s", report.queries().sent() * 1e3 / report.scenario().durationMillis());
        put("stalls", report.stalls());
        put("surges", report.surges());
        put("chores", report.chores());
        put("faults", report.faults());
        putJumps(report.score().jumps());
        gates = Gates.withoutPoll(report.score());
    }

    /** Adds the gates that compare with the poller. */
    public ReportFiles besidePoll(Score poll) {
        gates = Gates.of(report.score(), poll);
        return this;
    }

    /** Sets a field of {@code report.json} by its path, such as {@code queries.per_core_s}. */
    public ReportFiles put(String path, Object value) {
        String[] names = path.split("\\.", -1);
        ObjectNode parent = root;
        for (int depth = 0; depth < names.length - 1; depth++) {
            parent = parent.withObjectProperty(names[depth]);
        }
        JsonNode node = JSON.valueToTree(value);
        parent.set(names[names.length - 1], node);
        return this;
    }

    /** Adds a line to the summary, and to {@code notes} in the JSON. */
    public ReportFiles remark(String topic, String text) {
        remarks.put(topic, text);
        return put("notes", remarks);
    }

    /** Writes both files, and returns the summary. */
    public String write(Path folder) throws IOException {
        put("gates", gates.passes()).put("gates_passed", gates.allPass()).put("gate_failures", gates.failures());
        String summary = Summary.of(report, gates, remarks);
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("report.json"), JSON.writeValueAsString(root) + "\n");
        Files.writeString(folder.resolve("summary.txt"), summary);
        return summary;
    }

    private void putScore(Score score) {
        ObjectNode quality = root.putObject("quality");
        score.kinds()
                .forEach((kind, own) -> putErrors(quality.putObject(kind), own.errors())
                        .put("unchecked", own.unchecked().fraction())
                        .put("calibration_error", measured(own.calibrationError(Score.Period.WHOLE_RUN)))
                        .put("storm_calibration_error", measured(own.calibrationError(Score.Period.STORM)))
                        .put(
                                "storm_arriving_calibration_error",
                                measured(own.calibrationError(Score.Period.STORM_ARRIVING)))
                        .put(
                                "storm_leaving_calibration_error",
                                measured(own.calibrationError(Score.Period.STORM_LEAVING)))
                        .put("storm_rejected", own.storm().rejected().fraction())
                        .put("storm_unchecked", own.storm().unchecked().fraction())
                        .put("tail_wrong", own.tail().part())
                        .put("tail_stated", own.tail().whole()));
        root.putObject("verification")
                .put("cases", (long) score.verified().whole())
                .put("verified", score.verified().fraction());
        ArrayNode arrivals = root.putArray("arrivals");
        score.arrivals()
                .forEach(own -> arrivals.addObject()
                        .put("kind", own.kind())
                        .put("in_s", own.leadSeconds())
                        .put("brier", own.brier().fraction())
                        .put("last_value_brier", own.lastValueBrier().fraction())
                        .put("calibration_error", measured(own.calibrationError()))
                        .put("tail_wrong", own.tail().part())
                        .put("tail_stated", own.tail().whole()));
        ArrayNode slices = root.putArray("slices");
        for (Slice slice : score.slices()) {
            ObjectNode node = slices.addObject().put("kind", slice.kind()).put("part", WireNames.of(slice.part()));
            putErrors(node.put("hour", slice.hour()), slice.errors());
        }
    }

    private static ObjectNode putErrors(ObjectNode node, ErrorSums errors) {
        return node.put("scored_queries", Math.round(errors.weight()))
                .put("missed", errors.missedShare())
                .put("false", errors.falseShare())
                .put("count_error", mean(errors.totals()))
                .put("listing_error", mean(errors.listings()));
    }

    /** JSON has no NaN. */
    public static @Nullable Double measured(double figure) {
        return Double.isNaN(figure) ? null : figure;
    }

    private static @Nullable Double mean(Share errors) {
        return errors.whole() > 0 ? errors.fraction() : null;
    }

    private void putJumps(List<JumpBook.Verdict> jumps) {
        put("jumps.longest_wrong_s", longest(jumps, JumpBook.Verdict::longestWrongS));
        put("jumps.longest_unsure_s", longest(jumps, JumpBook.Verdict::longestUnsureS));
        put("jumps.each", jumps);
    }

    private static Map<String, Double> longest(
            List<JumpBook.Verdict> jumps, ToDoubleFunction<JumpBook.Verdict> seconds) {
        Map<String, Double> longest = new TreeMap<>();
        jumps.stream()
                .filter(JumpBook.Verdict::seen)
                .forEach(jump -> longest.merge(jump.kind(), seconds.applyAsDouble(jump), Math::max));
        return longest;
    }
}
