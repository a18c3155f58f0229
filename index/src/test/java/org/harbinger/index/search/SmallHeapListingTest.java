package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.FairQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A search needs memory for a few pages, however many shards could each fill one. */
@Tag("fast")
class SmallHeapListingTest {
    private static final int PAGE_ROWS = 25;
    private static final int ROW_BYTES = 900;

    @Test
    void rowsThatCannotMakeThePageAreDroppedAsTheyCome() {
        TestCluster cluster = new TestCluster(6, 3);
        Random random = new Random(6);
        Map<String, String> attributes = Map.of("a", "a".repeat(250), "b", "b".repeat(250), "c", "c".repeat(250));
        List<Sensor> sensors = IntStream.range(0, 600)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withAttributes(attributes))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.runSeconds(30);
        cluster.settle();
        FairQueue.Job other =
                cluster.node("s0").queueOf(cluster.queryLoop("s0")).admit("app", true);
        assertThat(other.hold(other.mostBytes() - 4 * PAGE_ROWS * ROW_BYTES)).isTrue();

        Query query =
                TestCluster.nearby().withLimit(PAGE_ROWS).withProjection(Projection.USUAL.withFields(Field.values()));
        List<String> listed = new ArrayList<>();
        do {
            Answer page = cluster.await(cluster.node("s0").search(query, "app", cluster.queryLoop("s0")));
            listed.addAll(ids(page));
            query = query.withCursor(page.nextCursor());
        } while (query.cursor() != null);

        assertThat(listed).hasSize(600).doesNotHaveDuplicates();
    }
}
