package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.verifying;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Most sensors are likely matches that a wait of 1 ms cannot read, so shards fill their parts with late matches. */
@Tag("fast")
class LateMatchesAcrossShardsTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void topSkipsNoVerifiedMatchThatIsNearerThanOneThatItLists() {
        assertNoneIsSkipped(0, 2);
    }

    @Test
    void norDoesItWhenPartsAreMergedBeforeASecondLateMatchArrives() {
        assertNoneIsSkipped(0, 3);
    }

    @Test
    void norDoesItWhenTheShardAtTheCentreHasOnlyOneLateMatch() {
        assertNoneIsSkipped(20, 2);
    }

    private void assertNoneIsSkipped(int firstVerified, int limit) {
        List<Sensor> sensors = cluster.register(200);
        cluster.settle();
        sensors.forEach(cluster::demand);
        cluster.runSeconds(20);
        sensors.stream()
                .skip(firstVerified)
                .limit(20)
                .map(sensor -> cluster.startSearch("s0", verifying(sensor)))
                .toList()
                .forEach(cluster::await);

        int verifiedRows = 0;
        for (Sensor centre : sensors) {
            Area area = new Area.Circle(centre.lat(), centre.lon(), 50_000);
            Rows top = search(query(area, Mode.TOP).withLimit(limit));
            List<String> listed = verifiedByDistance(top);
            List<String> all = verifiedByDistance(search(query(area, Mode.RELIABLE)));

            assertThat(top.size()).as("around %s", centre.id()).isEqualTo(limit);
            assertThat(listed).as("around %s", centre.id()).isEqualTo(all.subList(0, listed.size()));
            verifiedRows += listed.size();
        }
        assertThat(verifiedRows).isGreaterThan(sensors.size());
    }

    private static Query query(Area area, Mode mode) {
        return Query.of(KIND, area, Range.atLeast(1), mode)
                .withThresholds(1, 0.1)
                .withWaitMillis(1);
    }

    private Rows search(Query query) {
        return cluster.search("s0", query).rows();
    }

    private static List<String> verifiedByDistance(Rows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) == Label.VERIFIED_MATCH)
                .boxed()
                .sorted(Comparator.comparingDouble(rows::distanceMeters))
                .map(rows::id)
                .toList();
    }
}
