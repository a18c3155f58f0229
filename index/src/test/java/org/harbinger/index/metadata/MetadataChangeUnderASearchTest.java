package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A search waits two seconds for its dock, while a gateway that has nothing to do with it may change. */
class MetadataChangeUnderASearchTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    private final TestCluster cluster = new TestCluster(3, 4);

    @Test
    void shouldStayCompleteThroughAChangeWhileAServerIsDown() {
        loseAServer();
        CompletableFuture<Answer> search = waitingSearch();
        changeTheOtherGateway();

        assertVerified(search);
    }

    @Test
    void shouldStayCompleteWhileAServerIsDown() {
        loseAServer();

        assertVerified(waitingSearch());
    }

    @Test
    void shouldStayCompleteThroughAChange() {
        CompletableFuture<Answer> search = waitingSearch();
        changeTheOtherGateway();

        assertThat(search).isNotDone();
        assertVerified(search);
    }

    private void loseAServer() {
        cluster.machine("s3").crash();
        cluster.runSeconds(60);
        assertThat(cluster.await(cluster.admin().currentTopology()).isDown("s3"))
                .isTrue();
    }

    private CompletableFuture<Answer> waitingSearch() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.runSeconds(5);
        cluster.replyDelay = Duration.ofSeconds(2);
        CompletableFuture<Answer> search =
                cluster.startSearch("s0", TestCluster.verifying(DOCK).withWaitMillis(4_000));
        cluster.sim.runFor(Duration.ofMillis(500));
        return search;
    }

    private void changeTheOtherGateway() {
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("south", "south:1", 500, false))));
    }

    private void assertVerified(CompletableFuture<Answer> search) {
        Answer answer = cluster.await(search);
        assertThat(answer.complete()).as("complete").isTrue();
        assertThat(answer.rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }
}
