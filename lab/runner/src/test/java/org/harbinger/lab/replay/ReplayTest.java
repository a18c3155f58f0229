package org.harbinger.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
    /** Every event and fault that a scenario can name, in a city small enough for the test suite. */
    private static final String EVERY_FAULT = """
            name: every-fault-small
            seed: 1
            start: "Tue 08:00"
            history: 1d
            duration: 5m
            city: {sensors: 1000, gateways: 2, width_km: 2, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 10
              clients: 4
              place_skew: 1.1
              queries:
                - {share: 0.5, kind: bike-dock, radius_m: [300], min: [5], mode: reliable}
                - {share: 0.4, kind: bike-dock, radius_m: [500], min: [1], mode: top, limit: 5, confidence: 1}
                - {share: 0.1, kind: bike-dock, min: [5], mode: count}
            events:
              - {at: 10s, register: {sensors: 100, over: 270s}}
              - {at: 10s, move: {sensors: 50, over: 270s}}
              - {at: 10s, reregister: {sensors: 50, over: 270s}}
              - {at: 19s, split: {shards: 1}}
              - {at: 20s, fault: {do: kill, target: busiest-index, lasts: 10s}}
              - {at: 50s, fault: {do: pause, target: busiest-index, lasts: 12s}}
              - {at: 70s, storm: {sensors: 200, over: 20s, lasts: 2m}}
              - {at: 80s, fault: {do: cut-off, target: busiest-index, lasts: 20s}}
              - {at: 115s, fault: {do: wipe, target: any-index, lasts: 5s}}
              - {at: 150s, fault: {do: old-disk, target: busiest-index, lasts: 5s}}
              - {at: 180s, fault: {do: clock-jump, target: busiest-index, lasts: 40s}}
              - {at: 200s, fault: {do: pause, target: any-gateway, lasts: 8s}}
              - {at: 215s, fault: {do: kill, target: any-gateway, lasts: 10s}}
              - {at: 240s, fault: {do: kill, target: all-index, lasts: 5s}}
            """;

    @TempDir
    Path folder;

    @Test
    void aScenarioWithEveryFaultPassesAndASeedWritesTheSameReportTwice() throws IOException {
        String first = passingReport(1);

        assertThat(passingReport(1)).isEqualTo(first);
        assertThat(passingReport(2)).isNotEqualTo(first);
    }

    @Test
    void answersThatNobodyJudgesReachTheirClientsToo() throws IOException {
        String calm = EVERY_FAULT.substring(0, EVERY_FAULT.indexOf("events:")) + "events: []";
        Scenario scenario = Scenario.parse(calm.replace("duration: 5m", "duration: 20s"), "the test");
        World world = World.load(scenario, null);
        ModelCache models = new ModelCache(world, Timeline.virtual(scenario), Fitter.Effort.QUICK, null);

        Report report = new Replay(world, models, Replay.Setup.production(1, Duration.ofSeconds(5), 0.25)).run();

        assertThat(report.queries().sent()).isGreaterThan(100);
        assertThat(report.queries().failed()).isZero();
    }

    @Test
    void aRunWithTooFewCasesSaysThatAndBlamesNoPromise() throws IOException {
        String calm = EVERY_FAULT.substring(0, EVERY_FAULT.indexOf("events:")) + "events: []";
        Scenario scenario = Scenario.parse(calm.replace("duration: 5m", "duration: 5s"), "the test");
        World world = World.load(scenario, null);
        ModelCache models = new ModelCache(world, Timeline.virtual(scenario), Fitter.Effort.QUICK, null);

        Report report = new Replay(world, models, Replay.Setup.production(1, Duration.ofSeconds(5), 1)).run();

        assertThat(report.failures()).isNotEmpty();
        assertThat(new ReportFiles(report).write(folder))
                .contains("TOO FEW CASES: the completeness promise had only")
                .doesNotContain("FAILED", "\nPASSED", "were kept");
    }

    private String passingReport(long seed) throws IOException {
        Scenario scenario = Scenario.parse(EVERY_FAULT, "the test").overridden(seed, null);
        World world = World.load(scenario, null);
        ModelCache models = new ModelCache(world, Timeline.virtual(scenario), Fitter.Effort.QUICK, null);
        Replay replay = new Replay(world, models, Replay.Setup.production(5, Duration.ofSeconds(30), 1));

        Report report = replay.run();

        assertThat(report.failures()).isEmpty();
        assertThat(report.faults()).hasSize(9);
        replay.describe(new ReportFiles(report)).write(folder);
        return Files.readString(folder.resolve("report.json"));
    }
}
