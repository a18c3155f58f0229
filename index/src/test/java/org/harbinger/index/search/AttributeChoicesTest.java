package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AttributeChoicesTest {
    private final TestCluster cluster = new TestCluster(6, 7);

    @BeforeEach
    void register() {
        Random random = new Random(6);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 300)
                        .mapToObj(n -> TestCluster.sensor("d" + n, random)
                                .withAttributes(Map.of("zone", "z" + n % 5, n == 7 ? "rare" : "usual", "yes")))
                        .toList()));
        cluster.settle();
    }

    @Test
    void aListTakesAnyOfItsValuesOnEveryPageAndServer() {
        for (String server : cluster.running()) {
            Query query = TestCluster.everything().withLimit(50).withWhereIn(Map.of("zone", List.of("z4", "z1", "z9")));
            List<String> listed = new ArrayList<>();
            do {
                Answer page = cluster.search(server, query);
                assertThat(page.extras().warnings()).isEmpty();
                listed.addAll(TestCluster.ids(page));
                query = query.withCursor(page.nextCursor());
            } while (query.cursor() != null);
            assertThat(listed).doesNotHaveDuplicates().hasSize(120).allMatch(id -> id.matches(".*[1469]"));
        }
    }

    @Test
    void aCursorDoesNotWorkWithAnotherList() {
        Query query = TestCluster.everything().withLimit(5).withWhereIn(Map.of("zone", List.of("z1", "z2")));
        Query other =
                query.withCursor(cluster.search("s0", query).nextCursor()).withWhereIn(Map.of("zone", List.of("z1")));
        assertThat(cluster.refusal(cluster.startSearch("s0", other)).parameter())
                .isEqualTo("cursor");
    }

    @Test
    void warnsOnlyOfAKeyThatNoShardHasInTheArea() {
        for (String server : cluster.running()) {
            for (Mode mode : List.of(Mode.RELIABLE, Mode.TOP, Mode.COUNT)) {
                Query query = Query.of(TestCluster.KIND, new Area.Circle(51.5, -0.125, 20_000), Range.atLeast(5), mode)
                        .withWaitMillis(0);
                assertThat(warnings(server, query.withWhere(Map.of("rare", "no"))))
                        .isEmpty();
                Query misspelt = query.withWhere(Map.of("rare", "yes")).withWhereIn(Map.of("zome", List.of("z2")));
                assertThat(warnings(server, misspelt))
                        .singleElement()
                        .asString()
                        .contains("'zome'");
                assertThat(warnings(server, misspelt.withArea(new Area.Circle(0, 0, 100))))
                        .isEmpty();
            }
        }
    }

    @Test
    void aWatchWarnsInItsSnapshot() {
        List<WatchEvent> events = new ArrayList<>();
        cluster.node("s0")
                .watch(
                        TestCluster.everything().withWhere(Map.of("zome", "z1")),
                        ApiKey.ANONYMOUS,
                        cluster.queryLoop("s0"),
                        events::add);
        cluster.runSeconds(2);
        assertThat(((WatchEvent.Snapshot) events.getFirst()).answer().extras().warnings())
                .hasSize(1);
    }

    private List<String> warnings(String server, Query query) {
        return cluster.search(server, query).extras().warnings();
    }
}
