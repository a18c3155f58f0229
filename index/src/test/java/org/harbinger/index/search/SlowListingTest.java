package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every sensor changes just after the first page of a listing, which is then read slowly. */
class SlowListingTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final List<Sensor> sensors = cluster.register(100);
    private final List<String> listed = new ArrayList<>();
    private Query query = TestCluster.everything().withLimit(20);

    @BeforeEach
    void begin() {
        cluster.runSeconds(30);
        cluster.settle();
        takePage("s0");
        for (String tariff : List.of("a", "b", "c", "d", "e", "f")) {
            cluster.await(cluster.registry()
                    .putAll(sensors.stream()
                            .map(sensor -> sensor.withAttributes(Map.of("tariff", tariff)))
                            .toList()));
        }
    }

    private void takePage(String server) {
        Answer page = cluster.search(server, query);
        listed.addAll(ids(page));
        query = query.withCursor(page.nextCursor());
    }

    @Test
    void eachLinkLastsFiveMinutesEvenInShardsAndReplicasThatHaveServedNoPage() {
        for (String server : List.of("s0", "s0", "s1", "s2")) {
            cluster.runSeconds(295);
            takePage(server);
        }

        assertThat(listed).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void aListingThatIsGivenUpHoldsNothingForLong() {
        takePage("s0");
        cluster.runSeconds(360);

        assertThat(cluster.refusal(cluster.startSearch("s0", query)).code()).isEqualTo(Refusal.Code.EXPIRED);
    }

    @Test
    void noListingHoldsAnythingForMuchOverAnHour() {
        for (int repeat = 0; repeat < 12; repeat++) {
            cluster.runSeconds(290);
            assertThat(cluster.search("s0", query).complete()).isTrue();
        }
        cluster.runSeconds(200);

        assertThat(cluster.refusal(cluster.startSearch("s0", query)).code()).isEqualTo(Refusal.Code.EXPIRED);
    }
}
