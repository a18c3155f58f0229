package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.junit.jupiter.api.Test;

/** A deletion whose client hangs up, or whose server dies, at any moment has either happened soon after, or has not. */
class AbandonedDeletionTest {
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);
    private static final Kind EVENTS = new Kind("noise", "events", Family.COUNT, 0, 99);
    private static final int MOMENTS = 30;

    private final TestCluster cluster = new TestCluster(4, 3);
    private int leftHalfDone;

    @Test
    void shouldDeleteAKindOrLeaveItInService() {
        for (int moment = 0; moment < MOMENTS; moment++) {
            cluster.await(cluster.admin().putKind(NOISE));
            if (abandon(moment, admin -> admin.deleteKind("noise")).kind("noise") != null) {
                assertTakesASensor("noise", "north");
            }
        }
        assertThat(leftHalfDone).isGreaterThan(3);
    }

    @Test
    void shouldDeleteAGatewayOrLeaveItInService() {
        for (int moment = 0; moment < MOMENTS; moment++) {
            cluster.await(cluster.admin().putGateways(List.of(new Gateway("spare", "spare:1", 10, true))));
            if (abandon(moment, admin -> admin.deleteGateway("spare")).gateway("spare") != null) {
                assertTakesASensor(TestCluster.KIND, "spare");
            }
        }
        assertThat(leftHalfDone).isGreaterThan(3);
    }

    @Test
    void shouldReplaceAKindWithNoMomentAtWhichItIsGone() {
        Set<Kind> seen = new HashSet<>();
        cluster.await(cluster.admin().putKind(NOISE));
        for (int moment = 0; moment < MOMENTS; moment++) {
            cluster.await(cluster.admin().replaceKind(NOISE));
            seen.add(abandon(moment, admin -> admin.replaceKind(EVENTS)).requireKind("noise"));
            assertTakesASensor("noise", "north");
        }
        assertThat(seen).containsExactlyInAnyOrder(NOISE, EVENTS);
        assertThat(leftHalfDone).isGreaterThan(3);
    }

    @Test
    void shouldReplaceNoKindThatHasASensor() {
        cluster.await(cluster.admin().putKind(NOISE));
        cluster.await(cluster.registry().put(Sensor.of("meter", "noise", "north", 51.5, -0.12)));

        assertThat(cluster.refusal(cluster.admin().replaceKind(EVENTS)).code()).isEqualTo(Refusal.Code.CONFLICT);

        assertThat(cluster.await(cluster.admin().currentTopology()).kind("noise"))
                .isEqualTo(NOISE);
    }

    /** Gives the metadata once the cluster has had time to deal with it. */
    private Topology abandon(int moment, Function<Admin, CompletableFuture<?>> request) {
        cluster.settle();
        CompletableFuture<?> deletion = request.apply(cluster.node("s1").admin());
        cluster.sim.runFor(Duration.ofNanos(moment * 750_000L));
        if (moment % 3 == 0) {
            cluster.machine("s1").crash();
            cluster.start("s1");
        } else {
            deletion.cancel(false);
        }
        cluster.runSeconds(1);
        ClusterEntry soon = cluster.node().topology().cluster();
        leftHalfDone += soon.getClosedKindsCount() + soon.getClosedGatewaysCount();
        cluster.runSeconds(10);
        return cluster.await(cluster.admin().currentTopology());
    }

    private void assertTakesASensor(String kind, String gateway) {
        cluster.await(cluster.registry().put(Sensor.of("meter", kind, gateway, 51.5, -0.12)));
        Query all =
                Query.of(kind, Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE).withWaitMillis(0);
        assertThat(cluster.search("s2", all).complete()).isTrue();
        cluster.await(cluster.registry().delete("meter"));
    }
}
