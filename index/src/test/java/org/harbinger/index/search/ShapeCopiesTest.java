package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.FairQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A polygon with the most points lies over every shard, and each that another server holds is sent a copy. */
class ShapeCopiesTest {
    private static final int CORNERS = 9_999;
    private static final long COPY_BYTES = 16L * CORNERS;
    private static final Query QUERY =
            Query.of(KIND, circle(), Range.atLeast(5), Mode.RELIABLE).withWaitMillis(0);

    private final TestCluster cluster = TestCluster.withThreeCopies(1, 6);
    private String gatherer;
    private List<String> others;
    private long copies;

    private static Area circle() {
        return PolygonArea.of(Positions.of(IntStream.rangeClosed(0, CORNERS)
                .mapToDouble(i -> 2 * Math.PI * (i % CORNERS) / CORNERS)
                .mapToObj(angle -> new Area.Point(51.5 + Math.sin(angle), -0.125 + Math.cos(angle)))
                .toList()));
    }

    @BeforeEach
    void grow() {
        cluster.register(600);
        cluster.settle();
        gatherer = QueryShards.holdersOf(QUERY, cluster.node().topology()).getFirst();
        others = cluster.running().stream()
                .filter(name -> !name.equals(gatherer))
                .toList();
        copies = cluster.node().topology().shardsOf(KIND).stream()
                .filter(shard -> !shard.members().contains(gatherer))
                .count();
        assertThat(copies).isGreaterThan(3);
    }

    private long held(String server) {
        return cluster.node(server).queueOf(cluster.queryLoop(server)).budget().heldBytes();
    }

    @Test
    void bothEndsCountEachCopyUntilItsReply() {
        others.forEach(name -> cluster.machine(name).stallBackground(Duration.ofMillis(500)));

        CompletableFuture<Answer> answer = cluster.startSearch(gatherer, QUERY);
        cluster.sim.runFor(Duration.ofMillis(200));

        assertThat(held(gatherer)).isGreaterThanOrEqualTo(copies * COPY_BYTES);
        assertThat(others.stream().mapToLong(this::held).sum()).isGreaterThanOrEqualTo(copies * COPY_BYTES);
        assertThat(cluster.await(answer).counts().inScope()).isEqualTo(600);
        cluster.runSeconds(5);
        assertThat(cluster.running()).allMatch(name -> held(name) == 0);
    }

    @Test
    void aQueryThatIsAloneIsNotRefusedThoughItsCopiesExceedItsShare() {
        FairQueue queue = cluster.node(gatherer).queueOf(cluster.queryLoop(gatherer));
        FairQueue.Job job = queue.admit("app", true);
        ByteString message = ByteString.copyFrom(new byte[(int) COPY_BYTES]);

        for (long sent = 0; sent < 2 * job.mostBytes(); sent += COPY_BYTES) {
            assertThat(MessageCharges.sending(message, job, CompletableFuture::new))
                    .isNotDone();
        }

        assertThat(held(gatherer)).isEqualTo(job.mostBytes() / 4);
    }
}
