package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A corrected import gives every sensor a new place, so hundreds are in two shards at once. */
class BulkMoveListingTest {
    private static final Query PAGED = TestCluster.everything().withLimit(100);

    private final TestCluster cluster = new TestCluster(3, 3);

    @ParameterizedTest
    @CsvSource({"600, 4", "180, 128"})
    void aListingThatBeginsAtAnyMomentHasEachSensorOnce(int sensors, int idLength) {
        List<String> ids = IntStream.range(0, sensors)
                .mapToObj(n -> "d".repeat(idLength - 3) + (100 + n))
                .toList();
        Random random = new Random(99);
        cluster.await(cluster.registry()
                .putAll(ids.stream().map(id -> TestCluster.sensor(id, random)).toList()));
        cluster.runSeconds(30);
        cluster.settle();

        CompletableFuture<?> load = cluster.registry()
                .putAll(ids.stream().map(id -> TestCluster.sensor(id, random)).toList());
        List<CompletableFuture<Answer>> firstPages = new ArrayList<>();
        while (!load.isDone()) {
            firstPages.add(cluster.startSearch("s0", PAGED));
            cluster.sim.runFor(Duration.ofMillis(2));
        }

        assertThat(firstPages).hasSizeGreaterThan(3);
        for (CompletableFuture<Answer> first : firstPages) {
            Answer page = cluster.await(first);
            List<String> listed = new ArrayList<>(TestCluster.ids(page));
            for (int turn = 0; page.nextCursor() != null; turn++) {
                assertThat(page.nextCursor().length()).as("what a proxy allows").isLessThan(8_000);
                page = cluster.search("s" + turn % 3, PAGED.withCursor(page.nextCursor()));
                listed.addAll(TestCluster.ids(page));
            }
            assertThat(page.complete()).isTrue();
            assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
        }
    }
}
