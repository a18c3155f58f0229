package org.harbinger.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Share;
import org.junit.jupiter.api.Test;

/** A storm raises every gauge of a town over four minutes. */
class RisingRiversTest {
    private static String yaml(int seed) {
        return """
            name: rivers
            seed: %d
            start: "Thu 16:30"
            history: 2d
            duration: 5m
            city: {sensors: 4000, gateways: 16, width_km: 16, centres: 1, mix: {river-gauge: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 12
              clients: 20
              place_skew: 1.1
              queries:
                - {share: 1, kind: river-gauge, radius_m: [1500], min: [0.1, 0.5, 1.0], mode: reliable}
            events:
              - {at: 30s, storm: {sensors: 4000, over: 30s, lasts: 12m}}
            """.formatted(seed);
    }

    /** One town can meet the limit by luck, so each of several must. */
    private static final int SEEDS = 12;

    @Test
    @KnownBug(
            value = "in a rise's first minutes, unsure chances are up to 0.07 off",
            failsWith = "cases. Expecting actual: 0.0[3-6][0-9]* to be less than: 0.03")
    void unsureChancesComeTrueAsOftenAsTheySay() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            assertCalibrated(seed);
        }
    }

    private static void assertCalibrated(int seed) {
        World world = World.load(Scenario.parse(yaml(seed), "rivers"), null);
        ModelCache models = new ModelCache(world, Timeline.virtual(world.scenario()), Fitter.Effort.QUICK, null);
        Replay.Setup setup =
                Replay.Setup.production(1, Duration.ofMinutes(20), 1).sizedFor(world.scenario());

        Score.OfKind rivers =
                new Replay(world, models, setup).run().score().kinds().get("river-gauge");

        Share gap = rivers.calibration().get(Score.Period.WHOLE_RUN).bins().subList(1, 9).stream()
                .map(bin -> new Share(Math.abs(bin.part()), bin.whole()))
                .reduce(Share.NONE, Share::plus);
        assertThat(gap.fraction()).as("over %.0f cases", gap.whole()).isLessThan(0.03);
    }
}
