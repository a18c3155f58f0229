package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.BulkResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each server in turn starts 1.5 s ahead, and its wall clock is put right. It takes that back at only 1 ms a second. */
@Tag("fast")
class MendedSmallErrorsTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void mendEachClock() {
        cluster.gateway("south").crash();
        for (String server : cluster.running()) {
            cluster.machine(server).losePower();
            cluster.machine(server).clock().jump(Duration.ofMillis(1_500));
            cluster.start(server);
            cluster.runSeconds(10);
            cluster.machine(server).clock().jump(Duration.ofMillis(-1_500));
            cluster.runSeconds(15);
        }
        cluster.await(cluster.registry().put(DOCK));
    }

    @Test
    void shouldNotVerifyAgainstAPushFromDuringTheRead() {
        cluster.replyDelay = Duration.ofMillis(350);
        var _ = cluster.startSearch("s0", TestCluster.verifying(DOCK));
        cluster.sim.runFor(Duration.ofMillis(200));
        assertThat(cluster.transmissions.get(DOCK.id())).hasSize(1);

        push();
        cluster.runSeconds(1);

        Query unwaiting = TestCluster.verifying(DOCK).withThresholds(0.9, 0).withWaitMillis(0);
        assertThat(cluster.search("s0", unwaiting).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    /** A move is dated by the time that most servers keep. */
    @Test
    void shouldRefuseAPushFromJustAfterAMoveAndTakeTheNext() {
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "north", 51.6, -0.12)));
        cluster.sim.runFor(Duration.ofMillis(500));

        assertThat(push().refused())
                .extracting(row -> row.refusal().getMessage())
                .containsExactly(PushedReading.IS_BEFORE_MOVE);

        cluster.runSeconds(2);
        assertThat(push().created()).isOne();
    }

    private BulkResult push() {
        PushedReading reading = PushedReading.of("d", 0, cluster.sim.nowMillis());
        return cluster.await(cluster.registry().push(List.of(reading), ""));
    }
}
