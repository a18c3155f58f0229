package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.harbinger.lab.report.ReportFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class CompareCommandTest {
    private static final String SCENARIO = """
            name: <bays & docks>
            seed: 3
            start: "Tue 10:00"
            history: 1d
            duration: 20m
            city: {sensors: 400, gateways: 1, width_km: 1.5, centres: 1, mix: {parking-bay: 0.75, bike-dock: 0.25}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 1
              clients: 2
              place_skew: 1.1
              queries:
                - {share: 0.5, kind: parking-bay, radius_m: [500], min: [1], mode: top, limit: 5}
                - {share: 0.5, kind: bike-dock, radius_m: [500], min: [5], mode: reliable}
            """;

    private final StringWriter console = new StringWriter();

    @TempDir
    Path folder;

    private int run(String command, String out, String... more) throws IOException {
        Path scenario = Files.writeString(folder.resolve("scenario.yaml"), SCENARIO);
        List<String> arguments = new ArrayList<>(
                List.of(command, scenario.toString(), "--effort=quick", "--out=" + folder.resolve(out)));
        arguments.addAll(List.of(more));
        PrintWriter writer = new PrintWriter(console, true);
        return LabMain.commandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
    }

    private JsonNode report(String out) {
        return ReportFiles.JSON.readTree(folder.resolve(out).resolve("report.json"));
    }

    @Test
    void reportsRatiosGatesAndAPlotThatAgreeWithABaselinesOwnReplay() throws Exception {
        assertThat(run("compare", "all", "--baselines=cache,never"))
                .as("%s", console)
                .isZero();
        assertThat(run("replay", "one", "--policy=cache")).isZero();

        JsonNode all = report("all");
        double ours = all.at("/contacts/per_sensor_hour").asDouble();
        double cache = report("one").at("/contacts/per_sensor_hour").asDouble();
        assertThat(all.at("/ratios/poll").asDouble() * ours).isCloseTo(3600 / 121.0, within(0.05));
        assertThat(all.at("/ratios/best_baseline").asDouble() * ours).isCloseTo(cache, within(1e-6));
        assertThat(all.get("gates").propertyNames())
                .containsExactlyInAnyOrder("abstaining", "calibration", "tails", "verification", "quality", "slices");
        var plot = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(folder.resolve("all/comparison.svg").toFile());
        assertThat(plot.getDocumentElement().getTextContent()).contains("<bays & docks>", "bike-dock", "never");
    }

    @Test
    void reusesABaselinesRunsForTheSameCaseAlone() throws IOException {
        String cache = "--cache=" + folder.resolve("kept");
        run("replay", "first", "--policy=cache", cache);
        List<Path> kept = keptRuns();
        run("replay", "again", "--policy=cache", cache);
        assertThat(report("again")).isEqualTo(report("first"));
        assertThat(keptRuns()).isNotEmpty().isEqualTo(kept);

        for (Path run : kept) {
            Files.writeString(run, Files.readString(run).replaceAll("\"total\" : \\d+", "\"total\" : 0"));
        }
        run("replay", "altered", "--policy=cache", cache);
        run("replay", "other", "--policy=cache", "--seed=4", cache);
        assertThat(report("altered").at("/contacts/per_sensor_hour").asDouble()).isZero();
        assertThat(report("other").at("/contacts/per_sensor_hour").asDouble()).isPositive();
    }

    private List<Path> keptRuns() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("kept"))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @Test
    void refusesAnUnknownPolicyBeforeItWritesAnything() throws IOException {
        assertThat(run("replay", "none", "--policy=guess")).isOne();
        assertThat(console.toString()).contains("there is no policy 'guess'", "demand-cache");
        assertThat(folder.resolve("none")).doesNotExist();
    }
}
