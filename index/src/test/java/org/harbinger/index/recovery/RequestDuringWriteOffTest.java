package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A lost server starts on its folder and takes requests. While they wait, it learns that it has been written off. */
@Tag("fast")
class RequestDuringWriteOffTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldHaveThemRepeatedElsewhere() {
        List<Sensor> sensors = cluster.register(20);
        cluster.settle();
        List.of("s0", "s1").forEach(lost -> cluster.machine(lost).losePower());
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));
        cluster.start("s0");
        Registry registry = cluster.node("s0").registry();
        List<CompletableFuture<?>> requests = List.of(
                registry.get("d0"),
                registry.put(sensors.get(1)),
                registry.delete("d2"),
                registry.list(null, 100, false),
                registry.kindModel(TestCluster.KIND));

        assertThat(requests)
                .extracting(request -> cluster.refusal(request).code())
                .containsOnly(Refusal.Code.UNAVAILABLE);
    }
}
