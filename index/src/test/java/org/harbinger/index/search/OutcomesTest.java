package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Charges;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How soon a gateway's report reaches the log. Each case is tried at several points of the planning period. */
@Tag("fast")
class OutcomesTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final List<Sensor> docks = cluster.register(8);

    @Test
    void aQueryThatWaitsHasItsReadingWithinABeatOfTheReply() {
        cluster.settle();
        for (Sensor dock : docks) {
            Answer answer = cluster.demand(dock);

            assertThat(answer.counts().verifiedMatch()).isOne();
            long sentNanos = cluster.transmissions.get(dock.id()).getLast().nanos();
            assertThat(Duration.ofNanos(cluster.sim.nowNanos() - sentNanos))
                    .isLessThan(cluster.replyDelay.plusMillis(30));
            cluster.sim.runFor(Duration.ofMillis(37));
        }
    }

    @Test
    void aReplyThatNoQueryAwaitsIsCommittedWithinAPlanningPeriodAndABeat() {
        cluster.settle();
        cluster.replyDelay = Duration.ofSeconds(2);
        for (Sensor dock : docks) {
            assertThat(cluster.demand(dock).counts().verifiedMatch()).isZero();
            TestCluster.Transmission probe =
                    cluster.transmissions.get(dock.id()).getLast();

            cluster.sim.runFor(cluster.replyDelay.plusMillis(245).plusNanos(probe.nanos() - cluster.sim.nowNanos()));

            assertThat(cluster.await(cluster.registry().charges(dock.id())))
                    .isEqualTo(new Charges(probe.seq(), null, false));
        }
    }
}
