package org.harbinger.lab.load;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class CityModelsTest {
    @Test
    void namesTheCityStepWhenAKindHasNoModelYet() {
        Scenario scenario = Scenario.parse("""
                name: docks
                seed: 1
                start: "Tue 10:00"
                history: 1d
                duration: 1m
                city: {sensors: 10, gateways: 1, width_km: 1, centres: 1, mix: {bike-dock: 1}}
                radio: {median_ms: 120, p99_ms: 900, loss: 0, dead_sensors: 0, gateway_reads_per_s: 50}
                traffic:
                  queries_per_s: 1
                  clients: 1
                  place_skew: 1.1
                  queries: [{share: 1, kind: bike-dock, radius_m: [400], min: [1], mode: reliable}]
                """, "docks");
        World world = World.load(scenario, null);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> CityModels.of(world, Timeline.virtual(scenario), List.of(new byte[0])))
                .withMessageContaining("city step");
    }
}
