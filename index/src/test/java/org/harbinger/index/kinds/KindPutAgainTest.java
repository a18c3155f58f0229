package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard of a deleted kind lingers, and a server whose metadata is a little old takes it for that of the kind's heir. */
class KindPutAgainTest {
    private static final Sensor METER = Sensor.of("meter", "noise", "north", 51.5, -0.12);
    private static final Query ALL =
            Query.of("noise", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE).withWaitMillis(0);

    private final TestCluster cluster = new TestCluster(5, 7);

    @Test
    void aCompleteAnswerHoldsEverySensorThatWasAcknowledged() {
        Answer answer = cluster.search(serverThatMissedTheChange(), ALL);

        assertThat(answer.complete() ? TestCluster.ids(answer) : List.of(METER.id()))
                .containsExactly(METER.id());
    }

    @Test
    void aSensorThatWasAcknowledgedIsFound() {
        String late = serverThatMissedTheChange();

        assertThat(cluster.await(cluster.node(late).registry().get(METER.id())).sensor())
                .isEqualTo(METER);
    }

    @Test
    void aSensorThatWasRemovedLeavesTheAnswers() {
        String late = serverThatMissedTheChange();

        cluster.await(cluster.node(late).registry().delete(METER.id()));
        cluster.runSeconds(120);

        assertThat(cluster.listAll()).isEmpty();
        assertThat(TestCluster.ids(cluster.search("s0", ALL))).isEmpty();
    }

    /** A server is paused at each step of a write in turn. Others finish that write, and then remove its sensor and kind. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateWriteLeavesNothingInTheNextKind(boolean moves) {
        Kind noise = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);
        Sensor written = Sensor.of(METER.id(), "noise", "north", 51.6, -0.12);
        for (int step = 0; step < 20; step++) {
            cluster.await(cluster.admin().putKind(noise));
            if (moves) {
                cluster.await(cluster.registry().put(METER));
            }
            cluster.settle();
            String late = cluster.running().getLast();
            CompletableFuture<?> write = cluster.node(late).registry().put(written);
            cluster.sim.runFor(Duration.ofNanos(step * 750_000L));
            cluster.machine(late).pause();
            cluster.runSeconds(1);

            cluster.await(cluster.registry().put(written));
            cluster.await(cluster.registry().delete(METER.id()));
            cluster.await(cluster.admin().deleteKind("noise"));
            cluster.await(cluster.admin().putKind(new Kind("noise", "events", Family.COUNT, 0, 99)));
            cluster.machine(late).resume();
            cluster.await(write.handle((_, _) -> true));
            cluster.await(cluster.registry().delete(METER.id()));

            cluster.settle();
            assertThat(TestCluster.ids(cluster.search("s0", ALL)))
                    .as("step %d", step)
                    .isEmpty();
            cluster.await(cluster.admin().deleteKind("noise"));
        }
    }

    /** A server is paused at each step of a restore's batch in turn, while the kind gets another family. */
    @Test
    void aSensorIsRestoredThoughItsModelNoLongerFits() {
        Kind noise = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);
        cluster.await(cluster.admin().putKind(noise));
        cluster.await(cluster.registry().put(METER));
        BackedUp saved = BackedUp.of(cluster.await(cluster.registry().get(METER.id())));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        String late = cluster.running().getLast();
        for (int step = 0; step < 12; step++) {
            cluster.await(cluster.registry().delete(METER.id()));
            cluster.await(cluster.admin().replaceKind(noise));
            cluster.runSeconds(5);
            var restore = cluster.node(late).admin().restoreSensors(List.of(saved));
            cluster.sim.runFor(Duration.ofNanos(step * 250_000L));
            cluster.machine(late).pause();

            cluster.await(cluster.admin()
                    .replaceKind(new Kind("noise", "events", Family.COUNT, 0, 99))
                    .handle((_, _) -> true));
            cluster.machine(late).resume();

            assertThat(cluster.await(restore).refused()).isEmpty();
            assertThat(cluster.listAll()).as("step %d", step).hasSize(1);
        }
    }

    /** It is paused for a few seconds, in which the operator gives the kind another family and registers a sensor. */
    private String serverThatMissedTheChange() {
        cluster.await(cluster.admin().putKind(new Kind("noise", "dB", Family.CONTINUOUS, 0, 140)));
        cluster.runSeconds(30);
        cluster.settle();
        String late =
                cluster.node().topology().shardsOf("noise").getFirst().members().getLast();

        cluster.machine(late).pause();
        cluster.await(cluster.admin().deleteKind("noise"));
        cluster.await(cluster.admin().putKind(new Kind("noise", "events", Family.COUNT, 0, 99)));
        cluster.await(cluster.registry().put(METER));
        cluster.machine(late).resume();
        return late;
    }
}
