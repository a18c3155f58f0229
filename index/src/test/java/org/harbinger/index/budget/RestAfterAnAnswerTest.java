package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An app verifies a sensor all the time. Whatever follows an answer, the next read waits five seconds, and little longer. */
class RestAfterAnAnswerTest {
    private TestCluster cluster = new TestCluster(1, 1);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void thatBroughtAStoredSample() {
        cluster.reply = Reply.aged(7, 60_000);
        readOnce();

        assertThatItRests(sensor);
    }

    @ParameterizedTest
    @CsvSource({
        "bike-dock, 51.504, false",
        "bike-dock, 51.5, true",
        "air-monitor, 51.5, false",
        "air-monitor, 51.5, true"
    })
    void throughAWrite(String kind, double lat, boolean removedFirst) {
        readOnce();
        if (removedFirst) {
            cluster.await(cluster.registry().delete("d"));
        }
        Sensor changed = Sensor.of("d", kind, "north", lat, -0.12);
        cluster.await(cluster.registry().put(changed));

        assertThatItRests(changed);
    }

    /** The probe is late, and its leader dies with the outcome on its way, or once that is in the log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void throughAChangeOfLeader(int afterMillis) {
        cluster = new TestCluster(1, 3);
        cluster.settle();
        readOnce();
        cluster.runSeconds(140);
        String leader = ShardReplicas.groups(cluster, "s0").stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.contents().table().size() == 1)
                .findFirst()
                .orElseThrow()
                .leader();
        cluster.transmissions.clear();
        cluster.gateway("north").pause();
        var _ = cluster.startSearch(leader, TestCluster.verifying(sensor));
        cluster.sim.runFor(Duration.ofMillis(1_700));
        cluster.gateway("north").resume();
        assertThat(cluster.sim.runUntil(() -> cluster.transmissions.containsKey("d"), Duration.ofMillis(200)))
                .isTrue();
        cluster.sim.runFor(Duration.ofMillis(afterMillis));
        cluster.machine(leader).crash();

        List<TestCluster.Transmission> reads = demandUntil(2, sensor);
        assertThat(Duration.ofNanos(reads.get(1).nanos() - reads.get(0).nanos()))
                .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(12));
    }

    @Test
    @KnownBug(
            value = "The new half knows of no rests: journal/bugs/new-leader-reads-again.md",
            failsWith = "greater than or equal to: 5S")
    void throughASplit() {
        assertThat(leastRestAfterSlowAnswers(true)).isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }

    @Test
    void thatCameSlowly() {
        assertThat(leastRestAfterSlowAnswers(false)).isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }

    /** Each second the app turns to two more sensors, so that some have just answered whenever their shard splits. */
    private Duration leastRestAfterSlowAnswers(boolean splits) {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        List<Sensor> sensors = cluster.register(80);
        cluster.settle();
        cluster.search("s0", TestCluster.everything().withThresholds(1, 0).withWaitMillis(2_000));
        cluster.runSeconds(140);
        cluster.transmissions.clear();
        cluster.replyDelay = Duration.ofSeconds(3);

        for (int second = 0; second < 50; second++) {
            if (splits && second == 10) {
                var _ = cluster.admin()
                        .changeSettings(settings -> settings.withShardSensors(TestCluster.SHARD_SENSORS));
            }
            for (Sensor one : sensors.subList(Math.max(0, 2 * second - 20), Math.min(80, 2 * second + 2))) {
                var _ = cluster.startSearch("s0", TestCluster.verifying(one));
            }
            cluster.runSeconds(1);
        }

        if (splits != (cluster.node().topology().shardsOf(TestCluster.KIND).size() > 1)) {
            throw new IllegalStateException("the shards are not as planned");
        }
        return cluster.transmissions.values().stream()
                .flatMap(reads -> IntStream.range(1, reads.size())
                        .mapToObj(n -> Duration.ofNanos(
                                reads.get(n).nanos() - reads.get(n - 1).nanos())))
                .min(Duration::compareTo)
                .orElseThrow()
                .minus(cluster.replyDelay);
    }

    private void readOnce() {
        cluster.await(cluster.registry().put(sensor));
        demandUntil(1, sensor);
    }

    private void assertThatItRests(Sensor now) {
        List<TestCluster.Transmission> reads = demandUntil(2, now);
        assertThat(Duration.ofNanos(reads.get(1).nanos() - reads.get(0).nanos()))
                .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(8));
    }

    private List<TestCluster.Transmission> demandUntil(int reads, Sensor now) {
        for (int step = 0;
                step < 100 && cluster.transmissions.getOrDefault("d", List.of()).size() < reads;
                step++) {
            cluster.demand(now);
            cluster.sim.runFor(Duration.ofMillis(200));
        }
        return cluster.transmissions.get("d");
    }
}
