package org.harbinger.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.compare.Tuning;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BaselinesTest {
    private static final String KIND = "parking-bay";
    private static final String YAML = """
            name: bays
            seed: 3
            start: "Tue 10:00"
            history: 2d
            duration: 90m
            city: {sensors: 1000, gateways: 2, width_km: 3, centres: 1, mix: {parking-bay: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 1
              clients: 2
              place_skew: 1.1
              queries:
                - {share: 0.7, kind: parking-bay, radius_m: [500], min: [1], mode: top, limit: 5}
                - {share: 0.3, kind: parking-bay, radius_m: [100], min: [1], mode: reliable, wait_ms: 0}
            """;
    private static final World WORLD = World.load(Scenario.parse(YAML, "bays"), null);
    private static final CityModels MODELS =
            CityModels.train(WORLD, Timeline.virtual(WORLD.scenario()), Fitter.Effort.QUICK);
    private static final Baselines BASELINES = new Baselines(new Harness(WORLD, 1), () -> MODELS);

    private static double missed(Result result) {
        return result.score().kinds().get(KIND).errors().missedShare();
    }

    @ParameterizedTest
    @EnumSource
    void keepsEveryBudgetAtItsGreediest(Baseline baseline) {
        Result result = BASELINES.run(baseline, KIND, baseline.knob().least());

        assertThat(result.costs().get(KIND).contacts().mostInAnyHour())
                .isBetween(baseline == Baseline.NEVER ? 0 : 3, 30);
        assertThat(result.perSensorHour() == 0).isEqualTo(baseline == Baseline.NEVER);
        assertThat(result.score().answered().fraction()).isEqualTo(1);
    }

    @Test
    void pollReadsEvery121SecondsOrAsFastAsItsGatewayAllows() {
        World slow =
                World.of(Scenario.parse(YAML.replace("reads_per_s: 50", "reads_per_s: 2"), "slow"), WORLD.traces());
        Result fast = BASELINES.poll(KIND);
        Result limited = new Baselines(new Harness(slow, 1), () -> MODELS).poll(KIND);

        assertThat(fast.perSensorHour()).isCloseTo(3600 / 121.0, within(0.01));
        assertThat(limited.perSensorHour()).isCloseTo(2 * 3600 / 500.0, within(0.01));
        assertThat(missed(fast)).isPositive().isLessThan(missed(limited));
    }

    @Test
    void tunedBaselinesPassTheGateAndEachIdeaSavesContacts() {
        List<Baseline> byCost =
                List.of(Baseline.ORACLE, Baseline.DEMAND_CACHE, Baseline.CACHE, Baseline.POLL_TUNED, Baseline.POLL);
        Map<Baseline, Tuning.Tuned> tuned = new Tuning(BASELINES, null, Runnable::run, _ -> {}).tune(byCost);
        List<Result> results =
                byCost.stream().map(baseline -> tuned.get(baseline).result()).toList();

        assertThat(results)
                .allMatch(result -> Gates.quality(
                                KIND, result.score(), results.getLast().score())
                        .stream()
                        .allMatch(Limit::met));
        assertThat(results).extracting(Result::perSensorHour).isSorted().doesNotHaveDuplicates();
    }
}
