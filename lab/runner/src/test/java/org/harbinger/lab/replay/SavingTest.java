package org.harbinger.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;
import org.junit.jupiter.api.Test;

/** The product's defaults, on a small city of generated traces that they were never tuned on. */
class SavingTest {
    private static final String KIND = "bike-dock";
    private static final String YAML = """
            name: docks
            seed: 5
            start: "Tue 10:00"
            history: 3d
            duration: 75m
            city: {sensors: 1000, gateways: 2, width_km: 6, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 4
              clients: 2
              place_skew: 1.1
              queries:
                - {share: 0.5, kind: bike-dock, radius_m: [1000], min: [1, 5], mode: top, limit: 5}
                - {share: 0.5, kind: bike-dock, radius_m: [400], min: [1, 3], mode: reliable, wait_ms: 0}
            """;
    private static final World CALM = World.load(Scenario.parse(YAML, "docks"), null);
    private static final ModelCache MODELS =
            new ModelCache(CALM, Timeline.virtual(CALM.scenario()), Fitter.Effort.QUICK, null);
    private static final double SAMPLE = 0.5;

    private static Report run(World world) {
        return run(world, MODELS);
    }

    private static Report run(World world, ModelCache models) {
        return new Replay(
                        world,
                        models,
                        Replay.Setup.production(1, Duration.ofHours(1), SAMPLE).sizedFor(world.scenario()))
                .run();
    }

    private static Score poll(World world) {
        return poll(world, MODELS);
    }

    private static Score poll(World world, ModelCache models) {
        return new Baselines(new Harness(world, SAMPLE), models::models)
                .poll(KIND)
                .score();
    }

    private static World herdOf(int queries) {
        String events = """
            events:
              - {at: 2m, herd: {queries: %d, over: 2s, repeat_every: 2m, lasts: 70m, kind: bike-dock, radius_m: 2000, min: 5, jitter_m: 100}}
            """.formatted(queries);

        return World.of(Scenario.parse(YAML + events, "herd"), CALM.traces());
    }

    @Test
    void answersAsWellAsAPollerForAFifthOfItsContacts() {
        World day = World.of(CALM.scenario().overridden(null, "8h"), CALM.traces());
        Report report = run(day);
        Gates gates = Gates.of(report.score(), poll(day));

        assertThat(report.contacts().perSensorHour()).isLessThan(3600 / 121.0 / 5);
        assertThat(gates.passes())
                .as(gates.describe())
                .containsEntry("quality", true)
                .containsEntry("abstaining", true);
    }

    /** One town can pass by luck, so each of several must. */
    @Test
    @KnownBug(
            value = "the controller's margin is too thin for eight hours of a small town",
            failsWith = "Gate (quality|slices|calibration): NOT PASSED")
    void everyGatePassesInOtherTownsToo() {
        for (long seed = 8; seed <= 14; seed++) {
            World day = World.load(CALM.scenario().overridden(seed, "8h"), null);
            ModelCache models = new ModelCache(day, Timeline.virtual(day.scenario()), Fitter.Effort.QUICK, null);
            Gates gates = Gates.of(run(day, models).score(), poll(day, models));

            assertThat(gates.passes()).as(gates.describe()).doesNotContainValue(false);
        }
    }

    @Test
    void aGreatHerdBuysNoMoreThanASmallOneAndLeavesNoSensorBlind() {
        Report great = run(herdOf(1000));
        ContactBook.Totals contacts = great.contacts();

        assertThat(contacts.perSensorHour())
                .isLessThan(1.2 * run(herdOf(50)).contacts().perSensorHour());
        assertThat(contacts.rereadWithin5s()).isZero();
        assertThat(contacts.mostInAnyHour()).isLessThanOrEqualTo(30);
        assertThat(Gates.slices(Slice.Part.HERD, great.score(), poll(herdOf(1000))))
                .isNotEmpty()
                .allMatch(Limit::met);
    }

    @Test
    void aHerdIsAnsweredAsWellAsByAPollerInAnotherTownToo() {
        World town = World.load(herdOf(1000).scenario().overridden(13L, null), null);
        ModelCache models = new ModelCache(town, Timeline.virtual(town.scenario()), Fitter.Effort.QUICK, null);

        assertThat(Gates.slices(Slice.Part.HERD, run(town, models).score(), poll(town, models)))
                .allMatch(Limit::met);
    }
}
