package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.cluster.Register.LARGE_GROUP;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class LargeStateTest {
    private final RegisterCluster cluster = new RegisterCluster(1, 3, 768 << 10);
    private int value;

    /** An entry counts as about 170 bytes, so an eighth of the snapshot is about 25,000 of them. */
    @Test
    void aLargeStateIsWrittenAgainOnlyAfterALogInProportionToIt() {
        cluster.create(LARGE_GROUP, "a", "b", "c");
        write(5_000);
        int first = cluster.register("a", LARGE_GROUP).snapshots;
        assertThat(first).isPositive();

        write(22_000);
        assertThat(cluster.register("a", LARGE_GROUP).snapshots).isEqualTo(first);

        cluster.names.forEach(name -> cluster.machine(name).losePower());
        cluster.names.forEach(cluster::boot);
        assertThat(cluster.read("c", LARGE_GROUP)).isEqualTo(value);

        write(4_000);
        assertThat(cluster.register("a", LARGE_GROUP).snapshots).isOne();
    }

    private void write(int entries) {
        for (int written = 0; written < entries; written += 100) {
            cluster.await(CompletableFuture.allOf(Stream.generate(() -> cluster.on("a")
                            .submit(LARGE_GROUP, cluster.names, Register.write(++value, 0), RegisterCluster.PATIENCE))
                    .limit(100)
                    .toArray(CompletableFuture[]::new)));
        }
        cluster.simulation.runFor(Duration.ofSeconds(20));
    }
}
