package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that is suspended between two parts of one round, while a sensor moves between their shards. */
class SuspendDuringMoveTest {
    private static final Map<String, String> MARK = Map.of("marked", "yes");

    private final TestCluster cluster = new TestCluster(11, 6);

    /** A pause in place of the suspend passes, since the monotonic clock then shows how long the round took. */
    @ParameterizedTest
    @CsvSource({"false, true", "false, false", "true, true", "true, false"})
    void listsTheSensorOnce(boolean suspended, boolean towardsTheEarlierPart) {
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();
        ShardRange home = cluster.node().topology().shardAt(KIND, 0);
        String coordinator = home.members().getFirst();
        Sensor near = sensors.stream()
                .filter(sensor -> shardOf(sensor).group() == home.group())
                .findFirst()
                .orElseThrow();
        Sensor far = sensors.stream()
                .filter(sensor -> !shardOf(sensor).members().contains(coordinator))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.registry()
                .putAll(List.of(far.withAttributes(MARK), mover(towardsTheEarlierPart ? far : near))));
        cluster.runSeconds(15);

        // The home shard's part is done at once. The far shard's waits for a sensor, and is then fetched again.
        cluster.replyDelay = Duration.ofMillis(300);
        Query query = everything().withWhere(MARK).withThresholds(1, 0).withWaitMillis(1_000);
        CompletableFuture<Answer> search = cluster.startSearch(coordinator, query);
        cluster.sim.runFor(Duration.ofMillis(50));
        if (suspended) {
            cluster.machine(coordinator).suspend();
        } else {
            cluster.machine(coordinator).pause();
        }
        cluster.await(cluster.registry().put(mover(towardsTheEarlierPart ? near : far)));
        cluster.runSeconds(2);
        cluster.machine(coordinator).resume();

        Answer answer = cluster.await(search);

        if (answer.complete()) {
            assertThat(ids(answer)).containsExactlyInAnyOrder(far.id(), "mover");
        }
    }

    /** No part is kept through a wait, so it is the request for the far part that is late here. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listsTheSensorOnceIfOneShardIsAskedOnlyAfterTheSuspend(boolean towardsTheEarlierPart) {
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();
        ShardRange home = cluster.node().topology().shardAt(KIND, 0);
        String coordinator = home.members().getFirst();
        Sensor near = sensors.stream()
                .filter(sensor -> shardOf(sensor).group() == home.group())
                .findFirst()
                .orElseThrow();
        Sensor far = sensors.stream()
                .filter(sensor -> !shardOf(sensor).members().contains(coordinator))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.registry().put(mover(towardsTheEarlierPart ? far : near)));
        cluster.runSeconds(15);
        Query query = everything().withWhere(MARK);
        cluster.search(coordinator, query);

        for (String holder : shardOf(far).members()) {
            cluster.sim.network().cut(cluster.machine(coordinator), cluster.machine(holder));
        }
        CompletableFuture<Answer> search = cluster.startSearch(coordinator, query);
        cluster.sim.runFor(Duration.ofMillis(5));
        cluster.machine(coordinator).suspend();
        cluster.await(cluster.registry().put(mover(towardsTheEarlierPart ? near : far)));
        cluster.runSeconds(2);
        cluster.sim.network().heal();
        cluster.machine(coordinator).resume();

        Answer answer = cluster.await(search);
        assertThat(answer.complete()).isTrue();
        assertThat(ids(answer)).containsExactly("mover");
    }

    /** It is paused, so that no query waits for it. */
    private static Sensor mover(Sensor beside) {
        return new Sensor("mover", KIND, "north", beside.lat(), beside.lon(), "", 0, 30, true).withAttributes(MARK);
    }

    private ShardRange shardOf(Sensor sensor) {
        return cluster.node().topology().shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()));
    }
}
