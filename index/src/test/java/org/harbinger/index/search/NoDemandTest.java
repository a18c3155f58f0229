package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.Test;

class NoDemandTest {
    private static final int SENSORS = 120;

    /** A shard reads a few sensors at random even when nobody asks. On seven servers, some searches are passed on. */
    @Test
    void searchesAndWatchesWithoutDemandReadNoMoreThanSilenceDoes() {
        long idle = contactsAfter((_, _) -> {});
        assertThat(contactsAfter((cluster, second) -> ask(cluster, second, UnaryOperator.identity())))
                .isGreaterThanOrEqualTo(SENSORS)
                .isGreaterThan(2 * idle);
        assertThat(contactsAfter((cluster, second) -> ask(cluster, second, Query::withoutDemand)))
                .isLessThanOrEqualTo(idle + 5);
    }

    private static void ask(TestCluster cluster, int second, UnaryOperator<Query> form) {
        String server = "s" + second % 7;
        Query listing = TestCluster.everything().withWaitMillis(1000);
        if (second == 0) {
            cluster.node(server)
                    .watch(
                            form.apply(listing),
                            ApiKey.ANONYMOUS,
                            cluster.queryLoop(server),
                            event -> assertThat(event).isNotInstanceOf(WatchEvent.End.class));
        }
        Query query = second % 2 == 0 ? listing.withThresholds(1, 0) : listing.withLimit(50);
        int rows = 0;
        for (Query page = form.apply(query); rows == 0 || page.cursor() != null; ) {
            Answer answer = cluster.search(server, page);
            rows += answer.rows().size();
            page = page.withCursor(answer.nextCursor());
        }
        assertThat(rows).isEqualTo(SENSORS);
    }

    private static long contactsAfter(BiConsumer<TestCluster, Integer> eachSecond) {
        TestCluster cluster = new TestCluster(5, 7);
        cluster.register(SENSORS);
        for (int second = 0; second < 70; second++) {
            eachSecond.accept(cluster, second);
            cluster.runSeconds(1);
        }
        cluster.runSeconds(60);
        return cluster.transmissions.values().stream().mapToLong(List::size).sum();
    }
}
