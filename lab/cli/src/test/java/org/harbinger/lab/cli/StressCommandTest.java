package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.harbinger.lab.report.ReportFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class StressCommandTest {
    private static final String SCENARIO = """
            name: all-three
            seed: 3
            start: "Tue 10:00"
            history: 1d
            duration: 150s
            city: {sensors: 400, gateways: 1, width_km: 1.5, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 2
              clients: 2
              place_skew: 1.1
              queries:
                - {share: 1, kind: bike-dock, radius_m: [500], min: [5], mode: reliable}
            events:
              - {at: 10s, herd: {queries: 300, over: 2s, kind: bike-dock, radius_m: 200, min: 5, jitter_m: 20}}
              - {at: 30s, fault: {do: kill, target: busiest-index}}
              - {at: 60s, storm: {sensors: 200, over: 10s, lasts: 5m}}
            """;

    @TempDir
    Path folder;

    @Test
    void measuresAgainstATwinAndFailsATargetThatTheRunCannotShow() throws IOException {
        Path scenario = Files.writeString(folder.resolve("scenario.yaml"), SCENARIO);
        PrintWriter console = new PrintWriter(new StringWriter());

        int exit = LabMain.commandLine()
                .setOut(console)
                .setErr(console)
                .execute(
                        "stress",
                        scenario.toString(),
                        "--effort=quick",
                        "--servers=4",
                        "--warm-up=30s",
                        "--out=" + folder);

        JsonNode report = ReportFiles.JSON.readTree(folder.resolve("report.json"));
        JsonNode twin = ReportFiles.JSON.readTree(folder.resolve("twin/report.json"));
        Map<String, JsonNode> targets = report.get("targets")
                .valueStream()
                .filter(target -> !target.get("name").asString().equals("calibration error"))
                .collect(Collectors.toMap(target -> target.get("name").asString(), target -> target));
        assertThat(report.at("/queries/sent").asInt() - twin.at("/queries/sent").asInt())
                .isEqualTo(250);
        assertThat(report.at("/herded/run/sensors").asInt()).isBetween(1, 399);
        assertThat(report.at("/orphaned/run/sensors").asInt()).isEqualTo(400);
        assertThat(targets.get("contacts over the fault-free ones").get("value").asDouble())
                .isEqualTo(report.at("/orphaned/run/contacts").asDouble()
                        / report.at("/orphaned/twin/contacts").asDouble());
        assertThat(targets.get("seconds until every group has all its copies")
                        .get("value")
                        .asDouble())
                .isBetween(1.0, 120.0);
        assertThat(targets.get("contacts above the twin's in any minute")
                        .get("value")
                        .asInt())
                .isEqualTo(Math.max(aboveTwin(report, twin, 1), aboveTwin(report, twin, 2)));
        assertThat(folder.resolve("contacts.svg"))
                .content()
                .contains("all-three, seed 3", "<polyline")
                .doesNotContain("NaN");
        // The run ends before the storm is five minutes old.
        assertThat(targets.get("slices failed from 5 minutes").get("met").asBoolean())
                .isFalse();
        assertThat(exit).isOne();
    }

    private static int aboveTwin(JsonNode report, JsonNode twin, int minute) {
        String path = "/contacts/by_minute/" + minute;
        return report.at(path).asInt() - twin.at(path).asInt();
    }

    @Test
    void judgesAnOutageAgainstATwinWithoutTheGreedyAppOnEverySeed() throws IOException {
        String rough = SCENARIO.substring(0, SCENARIO.indexOf("events:")).replace("share: 1,", "share: 0.5,") + """
                    - {share: 0.5, kind: bike-dock, radius_m: [500], min: [5], max_age_s: 1, app: greedy}
                events:
                  - {at: 30s, fault: {do: kill, target: all-index, lasts: 30s}}
                """;
        Path scenario = Files.writeString(folder.resolve("scenario.yaml"), rough);
        PrintWriter console = new PrintWriter(new StringWriter());

        int exit = LabMain.commandLine()
                .setOut(console)
                .setErr(console)
                .execute(
                        "judge",
                        scenario.toString(),
                        "--seeds=1,2",
                        "--effort=quick",
                        "--servers=1",
                        "--warm-up=30s",
                        "--out=" + folder);

        JsonNode run = ReportFiles.JSON.readTree(folder.resolve("seed-2/report.json"));
        JsonNode twin = ReportFiles.JSON.readTree(folder.resolve("seed-2/twin/report.json"));
        JsonNode verdict = ReportFiles.JSON.readTree(folder.resolve("report.json"));
        assertThat(run.at("/queries/failed").asInt()).isPositive();
        assertThat(twin.at("/queries/failed").asInt()).isZero();
        assertThat(twin.at("/queries/per_s").asDouble()).isBetween(0.7, 1.3);
        assertThat(run.at("/targets/0/name").asString()).contains("over the twin's");
        assertThat(verdict.at("/seeds/1/per_sensor_hour")).isEqualTo(run.at("/contacts/per_sensor_hour"));
        assertThat(verdict.at("/gate_failures/verification/0").asString()).contains("too few cases");
        assertThat(exit).isOne();
    }
}
