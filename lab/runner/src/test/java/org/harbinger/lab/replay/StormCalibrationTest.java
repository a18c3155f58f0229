package org.harbinger.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.junit.jupiter.api.Test;

/** A front crosses a town, and each air monitor's value leaps as it passes. */
class StormCalibrationTest {

    /** One town can meet the limit by luck, so each of several must. */
    private static final int SEEDS = 30;

    @Test
    @KnownBug(
            value = "until a district's first readings show the storm, its forecasts are those of a calm day",
            failsWith = "actual: 0.0[3-7][0-9]* to be less than or equal to: 0.03")
    void probabilitiesAreCalibratedInTheFirstMinute() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            World town = town(seed);
            assertCalibrated(town, modelsOf(town), Score.Period.STORM_ARRIVING);
        }
    }

    private static World town(int seed) {
        String yaml = """
            name: air
            seed: %d
            start: "Thu 16:30"
            history: 1d
            duration: 2m
            city: {sensors: 4000, gateways: 16, width_km: 16, centres: 1, mix: {air-monitor: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 12
              clients: 20
              place_skew: 1.1
              queries:
                - {share: 1, kind: air-monitor, radius_m: [1500], max: [5, 12, 35], mode: reliable, wait_ms: 0}
            events:
              - {at: 30s, storm: {sensors: 4000, over: 30s, lasts: 12m}}
            """.formatted(seed);
        return World.load(Scenario.parse(yaml, "air"), null);
    }

    private static ModelCache modelsOf(World town) {
        return new ModelCache(town, Timeline.virtual(town.scenario()), Fitter.Effort.QUICK, null);
    }

    private static void assertCalibrated(World world, ModelCache models, Score.Period period) {
        Replay.Setup setup =
                Replay.Setup.production(1, Duration.ofMinutes(5), 1).sizedFor(world.scenario());
        Score.OfKind air =
                new Replay(world, models, setup).run().score().kinds().get("air-monitor");
        Limit error = Gates.calibration("air-monitor", air, period);

        if (!error.judged()) {
            // An AssertionError would pass for the expected failure.
            throw new IllegalStateException(error.complaint());
        }
        assertThat(error.value()).isLessThanOrEqualTo(error.allowed());
    }
}
