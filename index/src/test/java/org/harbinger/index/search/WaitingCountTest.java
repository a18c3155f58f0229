package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A query that waits for one shard keeps the parts of the others, which meanwhile grow old. */
@Tag("fast")
class WaitingCountTest {
    private final TestCluster cluster = new TestCluster(2, 3);

    /** One sensor was read 3.5 s ago. The other is in another shard, and will take longer than the wait to answer. */
    private Sensor readOneAndSlowTheOther() {
        List<Sensor> sensors = cluster.register(200);
        cluster.runSeconds(30);
        cluster.settle();
        Sensor read = sensors.getFirst();
        Sensor slow = sensors.stream()
                .filter(sensor -> shardOf(sensor) != shardOf(read))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.registry()
                .putAll(List.of(read.withAttributes(Map.of("pair", "y")), slow.withAttributes(Map.of("pair", "y")))));
        cluster.runSeconds(10);
        assertThat(cluster.demand(read).counts().verifiedMatch()).isOne();
        cluster.sim.runFor(Duration.ofMillis(3_300));
        cluster.replyDelay = Duration.ofMillis(4_500);
        return read;
    }

    private long shardOf(Sensor sensor) {
        return cluster.node()
                .topology()
                .shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()))
                .group();
    }

    private static Query pair(Range range, Mode mode) {
        return Query.of(KIND, Area.EVERYWHERE, range, mode)
                .withWhere(Map.of("pair", "y"))
                .withThresholds(1, 0.1)
                .withWaitMillis(4_000);
    }

    private long verifiable() {
        return cluster.transmissions.values().stream()
                .filter(sent -> cluster.sim.nowNanos() - sent.getLast().nanos() <= Reading.VERIFIED_NANOS)
                .filter(sent -> cluster.sim.nowNanos() - sent.getLast().nanos() > cluster.replyDelay.toNanos())
                .count();
    }

    @Test
    void countsAsVerifiedOnlyWhatWasReadInTheFiveSecondsBeforeTheAnswer() {
        Sensor read = readOneAndSlowTheOther();

        Answer count = cluster.search("s0", pair(Range.atLeast(5), Mode.COUNT));

        long ageMillis = (cluster.sim.nowNanos()
                        - cluster.transmissions.get(read.id()).getLast().nanos())
                / 1_000_000;
        assertThat(count.counts().inScope()).isEqualTo(2);
        assertThat((long) count.counts().verifiedMatch())
                .as("verified, where the only reading is %s ms old", ageMillis)
                .isLessThanOrEqualTo(verifiable());
    }
}
