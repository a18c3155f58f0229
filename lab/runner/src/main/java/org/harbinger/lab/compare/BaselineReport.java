package org.harbinger.lab.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.compare.Tuning.Tuned;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.Score;
import tools.jackson.databind.node.ObjectNode;

/** The report of one tuned baseline. No cluster ran, so it has contacts and quality but no promises or latency. */
public final class BaselineReport {
    private BaselineReport() {}

    /** Writes report.json and summary.txt, and returns the summary. {@code tuned} holds the baseline and {@code poll}. */
    public static String write(World world, Baseline baseline, Map<Baseline, Tuned> tuned, Path folder)
            throws IOException {
        Standing standing = standing(baseline, tuned);
        Result result = Objects.requireNonNull(tuned.get(baseline)).result();
        List<ContactBook.Totals> totals =
                result.costs().values().stream().map(Result.Cost::contacts).toList();
        ObjectNode json = ReportFiles.JSON
                .createObjectNode()
                .put("format", 1)
                .put("scenario", world.scenario().name())
                .put("seed", world.scenario().seed())
                .put("traces", world.traces().recorded() ? "recorded" : "generated")
                .put("policy", baseline.label());
        json.putObject("contacts")
                .put(
                        "total",
                        totals.stream().mapToLong(ContactBook.Totals::total).sum())
                .put("per_sensor_hour", standing.contacts())
                .put(
                        "most_in_any_hour",
                        totals.stream()
                                .mapToInt(ContactBook.Totals::mostInAnyHour)
                                .max()
                                .orElse(0))
                .put(
                        "peak_gateway_per_s",
                        totals.stream()
                                .mapToLong(ContactBook.Totals::peakGatewayPerS)
                                .max()
                                .orElse(0));
        ObjectNode quality = json.putObject("quality");
        result.score()
                .kinds()
                .forEach((kind, score) -> quality.putObject(kind)
                        .put("missed", score.errors().missedShare())
                        .put("false", score.errors().falseShare())
                        .put("unchecked", score.unchecked().fraction())
                        .put(
                                "calibration_error",
                                ReportFiles.measured(score.calibrationError(Score.Period.WHOLE_RUN))));
        json.putObject("gates").put("quality", standing.passes());
        json.set("tuning", standing.toJson());
        String summary = ComparisonTable.of(standing(Baseline.POLL, tuned), standing);
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("report.json"), ReportFiles.JSON.writeValueAsString(json) + "\n");
        Files.writeString(folder.resolve("summary.txt"), summary);
        return summary;
    }

    private static Standing standing(Baseline baseline, Map<Baseline, Tuned> tuned) {
        Tuned runs = Objects.requireNonNull(tuned.get(baseline));
        return Standing.of(baseline.label(), baseline.knob().name(), runs.curves(), runs.result());
    }
}
