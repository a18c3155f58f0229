package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A verified match that is only counted runs out as one that is listed does, however late its answer is sent. */
@Tag("fast")
class CountedVerifiedTest {
    private final TestCluster cluster = new TestCluster(2, 5);

    @ParameterizedTest
    @EnumSource(names = {"COUNT", "RELIABLE"})
    void noTotalOutlivesItsReadings(Mode mode) {
        List<Sensor> sensors = cluster.register(20);
        cluster.runSeconds(30);
        Query query = Query.of(KIND, TestCluster.nearby().area(), Range.atLeast(5), mode)
                .withWaitMillis(0)
                .withLimit(1);
        sensors.subList(0, 3).forEach(cluster::demand);
        assertThat(cluster.search("s0", query).counts().verifiedMatch()).isEqualTo(3);

        // Some of these servers hand the query on.
        for (int step = 0; step < 25; step++) {
            String server = cluster.running().get(step % 5);
            Query asked = step % 2 == 0 ? query : query.withArea(Area.EVERYWHERE);
            Answer answer = cluster.search(server, asked);
            long nowNanos = cluster.node(server).clock().monotonicNanos();
            for (long lateNanos = 0; lateNanos <= Reading.VERIFIED_NANOS; lateNanos += 100_000_000) {
                answer = answer.demoteExpired(asked, nowNanos + lateNanos);
                assertThat(answer.counts().inScope()).isEqualTo(20);
                assertThat((long) answer.counts().verifiedMatch()).isLessThanOrEqualTo(freshAfter(lateNanos));
            }
            cluster.sim.runFor(Duration.ofMillis(200));
        }
    }

    private long freshAfter(long lateNanos) {
        return cluster.transmissions.values().stream()
                .filter(sent ->
                        cluster.sim.nowNanos() + lateNanos - sent.getLast().nanos() <= Reading.VERIFIED_NANOS)
                .count();
    }
}
