package org.harbinger.field.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class UnplannedStormTest {
    private static final Scenario CALM = Scenario.parse("""
            name: calm
            seed: 3
            start: "Tue 08:00"
            history: 1d
            duration: 1m
            city: {sensors: 1000, gateways: 2, width_km: 4, centres: 1, mix: {river-gauge: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0, dead_sensors: 0, gateway_reads_per_s: 50}
            traffic: {queries_per_s: 1, clients: 1, place_skew: 1, queries: [{share: 1, kind: river-gauge, min: [1], mode: count}]}
            events: []
            """, "test");

    @Test
    void changesValuesOnlyWhileItLastsEvenBeforeTheOrigin() {
        Truth calm = World.load(CALM, null).truth();
        Truth stormy = World.load(CALM, null).truth();
        stormy.startStorm(new Event.Storm(-900_000, 1000, 20_000, 180_000));
        assertThat(changed(calm, stormy, -901_000)).isZero();
        assertThat(changed(calm, stormy, -800_000)).isGreaterThan(900);
        assertThat(changed(calm, stormy, 0)).isZero();
    }

    private static long changed(Truth one, Truth other, long timeMillis) {
        return IntStream.range(0, 1000)
                .filter(sensor -> Double.compare(one.value(sensor, timeMillis), other.value(sensor, timeMillis)) != 0)
                .count();
    }
}
