package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.cli.Launched;
import org.harbinger.lab.report.ReportFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kills a real server under load, and checks the promises from outside. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrialTest {
    private static final String SCENARIO = """
            name: kill-under-load
            seed: 5
            start: "Tue 08:00"
            history: 1d
            duration: 20s
            city: {sensors: 3000, gateways: 3, width_km: 3, centres: 1, mix: {parking-bay: 0.6, bike-dock: 0.4}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 40
              clients: 4
              place_skew: 1.1
              queries:
                - {share: 0.5, kind: bike-dock, radius_m: [500], min: [5], mode: reliable}
                - {share: 0.4, kind: parking-bay, radius_m: [500], min: [1], mode: top, limit: 5, confidence: 1}
                - {share: 0.1, kind: bike-dock, min: [5], mode: count}
            events:
              - {at: 1s, register: {sensors: 100, over: 15s}}
              - {at: 1s, move: {sensors: 30, over: 15s}}
              - {at: 8s, fault: {do: kill, target: busiest-index}}
            """;

    @TempDir
    Path folder;

    @Test
    void keepsEveryPromiseAndAnswersEveryQueryThroughAKill() throws IOException {
        String scenario =
                Files.writeString(folder.resolve("kill.yaml"), SCENARIO).toString();
        Path out = folder.resolve("trial");
        try (Launched trial = new Launched(
                LabMain.class,
                "trial",
                scenario,
                "--out=" + out,
                "--warm-up=4s",
                "--fit=quick",
                "--jvm=-XX:TieredStopAtLevel=1")) {
            int status = trial.awaitExit();
            assertThat(status).as(trial.output()).isZero();
        }
        JsonNode report = ReportFiles.JSON.readTree(out.resolve("report.json"));
        assertThat(report.at("/faults/0/action").asString()).isEqualTo("kill");
        assertThat(report.at("/queries/sent").asInt()).isBetween(700, 900);
        assertThat(report.at("/queries/failed").asInt()).isZero();
        assertThat(report.at("/promises/durability/checked").asInt()).isEqualTo(2 * 3100);
        assertThat(report.at("/memory/live_bytes")).hasSize(2);

        // The same evidence must fail once the field's log no longer bears the answers out.
        try (Stream<Path> logs = Files.list(out.resolve("contacts"))) {
            for (Path log :
                    logs.filter(file -> file.toString().endsWith(".csv")).toList()) {
                Files.write(log, List.of(Files.readAllLines(log).getFirst()));
            }
        }
        try (Launched check =
                new Launched(LabMain.class, "check", scenario, "--logs=" + out, "--out=" + folder.resolve("check"))) {
            assertThat(check.awaitExit()).isEqualTo(1);
            assertThat(check.output()).contains("FAILED: the freshness promise was broken");
        }
    }
}
