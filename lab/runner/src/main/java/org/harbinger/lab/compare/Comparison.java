package org.harbinger.lab.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.harbinger.field.scenario.Event;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.compare.Tuning.Tuned;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.Gates;

/** The product's replay beside the tuned baselines, which must include {@code poll}. */
public final class Comparison {
    /** The product's name among the policies. */
    public static final String PRODUCT = "harbinger";

    private final Report report;
    private final Tuned poll;
    private final Map<Baseline, Standing> baselines = new LinkedHashMap<>();
    private final Standing product;

    public Comparison(Report report, Map<Baseline, Tuned> tuned) {
        this.report = report;
        this.poll = Objects.requireNonNull(tuned.get(Baseline.POLL));
        tuned.forEach((baseline, runs) -> baselines.put(
                baseline, standing(baseline.label(), baseline.knob().name(), runs.curves())));
        Map<String, TuningCurve> own = new LinkedHashMap<>();
        for (String kind : poll.curves().keySet()) {
            double contacts = report.contacts().perSensorHourByKind().getOrDefault(kind, 0.0);
            own.put(
                    kind,
                    new TuningCurve(List.of(Point.of(
                            0,
                            contacts,
                            report.score().errorsOf(kind),
                            Gates.quality(kind, report.score(), poll.result().score())))));
        }
        this.product = standing(PRODUCT, "none", own);
    }

    /** Writes the product's files with the ratios and every gate, and comparison.md and .svg. Returns the text. */
    public String write(ReportFiles files, Path folder) throws IOException {
        Gates gates = Gates.of(report.score(), poll.result().score());
        Standing best = bestBaseline();
        List<Standing> policies =
                Stream.concat(baselines.values().stream(), Stream.of(product)).toList();
        files.besidePoll(poll.result().score()).put("ratios.best_baseline", ratio(best.contacts(), product.contacts()));
        baselines.forEach((baseline, standing) -> files.put("baselines." + baseline.label(), standing.toJson())
                .put("ratios." + baseline.label().replace('-', '_'), ratio(standing.contacts(), product.contacts())));
        for (String kind : poll.curves().keySet()) {
            files.put(
                    "ratios.best_baseline_by_kind." + kind,
                    ratio(best.on(kind).contacts(), product.on(kind).contacts()));
        }
        if (!report.scenario().events(Event.Fault.class).isEmpty()) {
            files.remark("Baselines", "they ran without the scenario's faults, which only makes the gates harder");
        }
        String summary = files.write(folder);
        String table =
                ComparisonTable.of(policies, best, gates, report.failures().isEmpty());
        Files.writeString(folder.resolve("comparison.md"), table);
        String title = "%s, seed %d, %s traces"
                .formatted(
                        report.scenario().name(),
                        report.scenario().seed(),
                        report.recordedTraces() ? "recorded" : "generated");
        Files.writeString(folder.resolve("comparison.svg"), Plot.of(title, policies));
        return summary + "\n" + table;
    }

    /** For each kind, the cheapest rival that passes the gate. {@code poll} always does. */
    private Standing bestBaseline() {
        Map<String, TuningCurve> best = new LinkedHashMap<>();
        for (String kind : poll.curves().keySet()) {
            Point cheapest = baselines.entrySet().stream()
                    .filter(entry -> entry.getKey().isRival())
                    .map(entry -> entry.getValue().on(kind))
                    .filter(Point::passes)
                    .min(Comparator.comparingDouble(Point::contacts))
                    .orElseThrow();
            best.put(kind, new TuningCurve(List.of(cheapest)));
        }
        return standing("best baseline", "none", best);
    }

    private Standing standing(String name, String knob, Map<String, TuningCurve> curves) {
        return Standing.of(name, knob, curves, poll.result());
    }

    /** Their contacts over ours. JSON has no infinity, so a product that made no contact counts as having made a few. */
    static double ratio(double theirs, double ours) {
        return theirs / Math.max(ours, 1e-6);
    }
}
