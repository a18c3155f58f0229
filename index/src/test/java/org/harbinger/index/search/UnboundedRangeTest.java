package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class UnboundedRangeTest {
    private static final int SENSORS = 40;

    /** A shard reads a few sensors at random even when nobody asks. */
    @Test
    void aSearchForEveryValueLeavesUnreadSensorsUnread() {
        assertThat(contactsAfterSearching(Range.UNBOUNDED)).isLessThan(SENSORS / 2);
        assertThat(contactsAfterSearching(Range.atLeast(7))).isGreaterThanOrEqualTo(SENSORS);
    }

    /** On seven servers, some of the searches are passed on to others. */
    private static long contactsAfterSearching(Range range) {
        TestCluster cluster = new TestCluster(5, 7);
        Sensor any = cluster.register(SENSORS).getFirst();
        Query query = Query.of(TestCluster.KIND, new Area.Circle(any.lat(), any.lon(), 50_000), range, Mode.RELIABLE)
                .withWaitMillis(0)
                .withLater(LaterTime.in(Duration.ZERO));
        for (int second = 0; second < 120; second++) {
            Answer answer = cluster.search("s" + second % 7, query);
            assertThat(answer.complete()).isTrue();
            assertThat(answer.rows().size()).isEqualTo(SENSORS);
            cluster.runSeconds(1);
        }
        return cluster.transmissions.values().stream().mapToLong(List::size).sum();
    }
}
