package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HeartbeatsTest {
    @Test
    void aServerThatJoinsLateHasTheUsualTimeToBeHeard() {
        Simulation sim = new Simulation(1);
        Heartbeats heard = new Heartbeats(sim.observer().clock());
        sim.runFor(Duration.ofMinutes(5));
        Topology joined = Topology.EMPTY.with(Delta.newBuilder()
                .setVersion(1)
                .addEntries(Entries.of(new Server("new", "new:1", "", "", false, false)))
                .build());

        assertThat(heard.deathsAndReturns(joined)).isEmpty();
        sim.runFor(Duration.ofSeconds(joined.settings().deadAfterSeconds() + 1));
        assertThat(heard.deathsAndReturns(joined))
                .singleElement()
                .matches(entry -> entry.getServer().getDown());
    }
}
