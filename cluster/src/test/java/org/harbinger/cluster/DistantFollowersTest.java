package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three servers, each 30 ms from the others, take a write every 10 ms. */
@Tag("fast")
class DistantFollowersTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(1, 3, 64 << 20);
    private final List<Long> tookMillis = new ArrayList<>();

    private Group leader() {
        cluster.simulation.network().setDistances((from, to) -> from.equals(to) ? 0 : 15_000_000);
        cluster.create(GROUP, "a", "b", "c");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return cluster.replica(cluster.leader(GROUP).orElseThrow(), GROUP);
    }

    @Test
    void noWriteWaitsForTheOneBefore() {
        write(leader(), 200);

        assertThat(tookMillis).hasSize(200).allMatch(millis -> millis < 40);
    }

    @Test
    void allFollowersCatchUpThoughRequestsAreLostAndOvertaken() {
        Group leader = leader();
        Duration delay = Duration.ofMillis(1);
        cluster.simulation
                .network()
                .setConditions(new NetworkConditions(delay, delay, 0.05, 0.05, 0.05, Duration.ofMillis(50)));
        write(leader, 500);
        cluster.simulation.network().heal();
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(tookMillis).hasSize(500);
        assertThat(cluster.names)
                .allMatch(name -> cluster.replica(name, GROUP).appliedIndex() == leader.appliedIndex());
    }

    private void write(Group leader, int times) {
        for (int value = 1; value <= times; value++) {
            long fromNanos = cluster.simulation.nowNanos();
            leader.propose(Register.write(value, 0))
                    .thenRun(() -> tookMillis.add((cluster.simulation.nowNanos() - fromNanos) / 1_000_000));
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
