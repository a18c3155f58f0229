package org.harbinger.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class VictimsTest {
    @Test
    void tellsTheFullestServerFromTheBusiest() {
        World world = World.load(Scenario.read(Path.of("../../scenarios/day-other-kinds.yaml")), null);
        List<GroupStatus> groups = List.of(led("full", 300, 1), led("full", 300, 1), led("busy", 400, 9));
        Victims victims = new Victims(world);

        assertThat(victims.server(Event.Target.FULLEST_INDEX, List.of("busy", "full"), groups))
                .isEqualTo("full");
        assertThat(victims.server(Event.Target.BUSIEST_INDEX, List.of("busy", "full"), groups))
                .isEqualTo("busy");
    }

    private static GroupStatus led(String leader, long sensors, double queriesPerSecond) {
        return new GroupStatus(1, "car-park", leader, List.of(leader), 1, sensors, queriesPerSecond);
    }
}
