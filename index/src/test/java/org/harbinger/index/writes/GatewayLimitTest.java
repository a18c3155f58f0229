package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayLimitTest {
    @Test
    @KnownBug(
            value = "the metadata keeps a tombstone for each: journal/bugs/removed-sensors-heap.md",
            failsWith = "this element did: version: [0-9]+ deleted: true gateway")
    void deletedGatewaysLeaveTheMetadata() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("passing", "", 0, false))));
        cluster.await(cluster.admin().deleteGateway("passing"));
        cluster.runSeconds(600);

        assertThat(cluster.node().topology().since(0).getEntriesList())
                .noneMatch(entry -> entry.getGateway().getId().equals("passing"));
    }

    /** With the cluster's own two, three lists of 6,666 reach the limit exactly. */
    @ParameterizedTest
    @CsvSource({"6666, 3", "6667, 2"})
    void ofListsThatReachSeveralServersAtOnceJustThoseThatFitAreSaved(int size, int saved) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();

        List<CompletableFuture<Void>> writes = cluster.running().stream()
                .map(server -> cluster.node(server)
                        .admin()
                        .putGateways(IntStream.range(0, size)
                                .mapToObj(n -> new Gateway(server + "-" + n, "", 0, false))
                                .toList()))
                .toList();
        writes.forEach(write -> cluster.await(write.handle((_, _) -> true)));

        assertThat(cluster.await(cluster.admin().currentTopology()).gateways().size())
                .isEqualTo(TestCluster.GATEWAYS.size() + saved * size);
        assertThat(writes)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(3 - saved)
                .allSatisfy(write -> assertThat(cluster.refusal(write).code()).isEqualTo(Refusal.Code.INVALID));
    }
}
