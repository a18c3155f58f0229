package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Server;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class TwoDrainsTest {
    @ParameterizedTest
    @CsvSource({"4, 1", "5, 2"})
    void shouldLeaveThreeServersThoughBothAreAskedForAtOnce(int servers, int taken) {
        TestCluster cluster = new TestCluster(1, servers);
        cluster.settle();

        List<CompletableFuture<Boolean>> drains = Stream.of("s1", "s2")
                .map(name -> cluster.node(name).admin().drain(name, true).handle((_, failure) -> failure == null))
                .toList();

        assertThat(drains.stream().filter(cluster::await)).hasSize(taken);
        assertThat(cluster.await(cluster.admin().currentTopology()).servers())
                .filteredOn(Server::draining)
                .hasSize(taken);
    }
}
