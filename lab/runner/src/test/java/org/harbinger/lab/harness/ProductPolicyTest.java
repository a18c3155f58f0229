package org.harbinger.lab.harness;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.core.forecast.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;
import org.junit.jupiter.api.Test;

/** The product's defaults, on a small city of generated traces that they were never tuned on. */
class ProductPolicyTest {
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
    private static final CityModels MODELS =
            CityModels.train(CALM, Timeline.virtual(CALM.scenario()), Fitter.Effort.QUICK);

    private static Result run(Harness harness) {
        return harness.run(KIND, ProductPolicy.factory(harness, MODELS));
    }

    private static Score poll(Harness harness) {
        return new Baselines(harness, () -> MODELS).poll(KIND).score();
    }

    private static Harness herdOf(int queries) {
        String events = """
            events:
              - {at: 2m, herd: {queries: %d, over: 2s, repeat_every: 2m, lasts: 70m, kind: bike-dock, radius_m: 2000, min: 5, jitter_m: 100}}
            """.formatted(queries);

        return new Harness(World.of(Scenario.parse(YAML + events, "herd"), CALM.traces()), 0.5);
    }

    @Test
    void answersAsWellAsAPollerForAFifthOfItsContacts() {
        Harness harness = new Harness(World.of(CALM.scenario().overridden(null, "8h"), CALM.traces()), 0.5);
        Result result = run(harness);
        Score poll = poll(harness);

        assertThat(result.perSensorHour()).isLessThan(3600 / 121.0 / 5);
        assertThat(Gates.quality(KIND, result.score(), poll)).isNotEmpty().allMatch(Limit::met);
        assertThat(Scorecard.of(result, poll, true)).contains("quality: pass", "abstaining: pass", "HOUR 1");
        assertThat(run(harness)).isEqualTo(result);
    }

    @Test
    void aGreatHerdBuysNoMoreThanASmallOneAndLeavesNoSensorBlind() {
        Harness small = herdOf(50);
        Result great = run(herdOf(1000));
        ContactBook.Totals contacts = great.costs().get(KIND).contacts();

        assertThat(great.perSensorHour()).isLessThan(1.2 * run(small).perSensorHour());
        assertThat(contacts.rereadWithin5s()).isZero();
        assertThat(contacts.mostInAnyHour()).isLessThanOrEqualTo(30);
        assertThat(Gates.slices(Slice.Part.HERD, great.score(), poll(herdOf(1000))))
                .isNotEmpty()
                .allMatch(Limit::met);
    }
}
