package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a search keeps is bounded, and is charged to its own app. */
@Tag("fast")
class SearchMemoryTest {

    private static final Query LISTING = TestCluster.everything().withLimit(1);

    @Test
    void aCursorKeepsNoUnknownFields() {
        UnknownFieldSet padding =
                UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
        String padded = Cursors.encode(Cursor.newBuilder().setUnknownFields(padding), LISTING);

        assertThat(Cursors.decode(padded, LISTING).getUnknownFields().asMap()).isEmpty();
    }

    @Test
    void aCursorLongerThanAnyThatIsIssuedIsRefused() {
        String padded =
                Cursors.encode(Cursor.newBuilder().addAllListedMovers(Collections.nCopies(3_000, "x")), LISTING);

        assertThatThrownBy(() -> Cursors.decode(padded, LISTING)).hasMessageContaining("over 8000 characters");
    }

    @Test
    void aCursorsMoversAreChargedUntilItsPageIsMade() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.register(5);
        Cursor.Builder cursor = Cursors.decode(cluster.search("s0", LISTING).nextCursor(), LISTING).toBuilder();
        Query next =
                LISTING.withCursor(Cursors.encode(cursor.addAllListedMovers(Collections.nCopies(1_000, "x")), LISTING));
        Loop loop = cluster.queryLoop("s0");
        FairQueue queue = cluster.node().queueOf(loop);

        long heldBytes = cluster.await(CompletableFuture.supplyAsync(
                () -> {
                    var _ = cluster.node().search(next, "app", loop);
                    return queue.budget().heldBytes();
                },
                loop));
        cluster.runSeconds(1);

        assertThat(heldBytes).isGreaterThan(50_000);
        assertThat(queue.budget().heldBytes()).isZero();
    }

    @Test
    void aCountDoesNotWaitInAnotherAppsLine() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.register(5);
        cluster.settle();
        Query count = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
                .withWaitMillis(0);
        Loop loop = cluster.queryLoop("s0");
        List<String> answered = new ArrayList<>();

        loop.execute(() -> {
            for (int search = 0; search <= 500; search++) {
                cluster.node()
                        .search(search < 500 ? LISTING : count, "greedy", loop)
                        .thenRun(() -> answered.add("greedy"));
            }
            cluster.node().search(count, "quiet", loop).thenRun(() -> answered.add("quiet"));
        });
        cluster.runSeconds(2);

        assertThat(answered.indexOf("quiet")).isBetween(0, 450);
    }

    @Test
    void cachedForecastsTakeOnlyHeapThatTheReplicasCouldStillTake() {
        TestCluster cluster = new TestCluster(1, 1);
        List<Sensor> docks = cluster.register(40);
        cluster.await(cluster.registry()
                .push(
                        docks.stream()
                                .map(dock -> PushedReading.of(dock.id(), 9, cluster.sim.nowMillis()))
                                .toList(),
                        ""));
        cluster.runSeconds(2);
        var shard = ShardReplicas.docks(cluster, "s0").getFirst();
        long countedBytes = shard.heapBytes();
        Runnable askMuch = () -> IntStream.rangeClosed(1, 50)
                .forEach(edge -> cluster.search(
                        "s0",
                        Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(edge), Mode.COUNT)
                                .withWaitMillis(0)));

        cluster.machine("s0").setHeapBytes(100_000);
        cluster.runSeconds(2);
        askMuch.run();
        long tightBytes = shard.contents().forecaster().cacheBytes();
        cluster.machine("s0").setHeapBytes(1 << 30);
        cluster.runSeconds(2);
        askMuch.run();
        cluster.runSeconds(2);

        assertThat(shard.contents().forecaster().cacheBytes()).isGreaterThan(3 * tightBytes);
        assertThat(shard.heapBytes()).as("what writes are refused by").isLessThan(2 * countedBytes);
    }
}
