package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's leader is cut off at the worst moment: it has just committed an entry, and no follower knows that. */
@ParameterizedClass
@ValueSource(ints = {3, 4, 5})
class LeaderlessReadsTest {
    private final TestCluster cluster;
    private final List<Sensor> sensors;
    private final String leader;
    private final List<String> followers;

    LeaderlessReadsTest(int servers) {
        cluster = new TestCluster(servers, servers);
        sensors = cluster.register(20);
        cluster.settle();
        leader = shard("s0").leader();
        followers = cluster.running().stream()
                .filter(server -> !server.equals(leader))
                .toList();
        cluster.running().forEach(server -> cluster.search(server, spot(sensors.getLast())));
    }

    @Test
    void aReadingThatOnlyTheLeaderHasShownHidesTheOneBefore() {
        Sensor sensor = sensors.getFirst();
        long earlier = cluster.demand(sensor).rows().seq(0);
        for (int second = 0; second < 10; second++) {
            followers.forEach(server -> cluster.search(server, spot(sensors.getLast())));
            cluster.runSeconds(1);
        }
        var _ = cluster.startSearch(leader, TestCluster.verifying(sensor));
        SensorTable table = table(leader);
        cutLeaderOffOnce(() -> table.seq(table.slotOf(sensor.id())) > earlier);

        assertThat(cluster.search(leader, spot(sensor)).rows().seq(0)).isGreaterThan(earlier);
        for (String follower : followers) {
            Answer answer = searchAtOnce(follower, spot(sensor));
            assertThat(answer.complete()).isTrue();
            assertThat(answer.rows().label(0)).isEqualTo(Label.UNCHECKED);
            assertThat(answer.rows().seq(0)).isZero();
        }
    }

    @Test
    void aLeaderThatIsOnlyFarAwayIsWaitedFor() {
        Sensor sensor = sensors.getFirst();
        cluster.demand(sensor);
        cluster.sim
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(15), Duration.ZERO, 0, 0, 0, Duration.ZERO));
        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        for (int turn = 0; turn < 1_200; turn++) {
            searches.add(cluster.startSearch(
                    followers.getFirst(), turn == 1_000 ? TestCluster.verifying(sensor) : spot(sensor)));
            cluster.sim.runFor(Duration.ofMillis(10));
        }

        assertThat(searches.stream()
                        .map(search -> cluster.await(search).rows().seq(0))
                        .distinct())
                .hasSize(2)
                .doesNotContain(0L);
    }

    @Test
    void aReadingStaysVerifiedWithoutItsLeader() {
        Sensor sensor = sensors.getFirst();
        cluster.demand(sensor);
        cluster.sim.runFor(Duration.ofMillis(250));
        cutLeaderOffOnce(() -> true);
        cluster.sim.runFor(Duration.ofMillis(500));

        long sentNanos = cluster.transmissions.get(sensor.id()).getLast().nanos();
        for (String follower : followers) {
            Answer answer = searchAtOnce(follower, spot(sensor));
            long leftNanos = answer.rows().verifiedUntilNanos(0)
                    - cluster.clock(follower).monotonicNanos();
            assertThat(answer.rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
            assertThat(cluster.sim.nowNanos() + leftNanos - sentNanos).isLessThan(5_000_000_000L);
        }
    }

    @Test
    void onlySearchesNearARegistrationInDoubtWaitForTheElection() {
        var _ = cluster.node(leader).registry().putAll(List.of(TestCluster.sensor("new", new Random(1))));
        cutLeaderOffOnce(() -> table(leader).slotOf("new") != SensorTable.NO_SLOT);

        assertThat(searchAtOnce(followers.getFirst(), spot(sensors.getLast())).complete())
                .isTrue();
        Answer answer = cluster.search(followers.getFirst(), TestCluster.nearby());

        assertThat(answer.complete()).isTrue();
        assertThat(TestCluster.ids(answer)).contains("new");
    }

    @Test
    void everyReplicaHasABulkLoadFromTheMomentThatItIsAcknowledged() {
        cluster.await(cluster.node(leader).registry().putAll(bulk()));
        cutLeaderOffOnce(() -> true);

        for (String follower : followers) {
            assertThat(TestCluster.ids(cluster.search(follower, TestCluster.nearby())))
                    .hasSize(sensors.size() + bulk().size());
        }
    }

    @Test
    void aCursorOutlivesARegistrationElsewhereThatOnlyItsServerHasApplied() {
        Sensor far = Sensor.of("far", TestCluster.KIND, TestCluster.GATEWAYS.getFirst(), 40, 10);
        var _ = cluster.node(leader).registry().putAll(List.of(far));
        cutLeaderOffOnce(() -> table(leader).slotOf("far") != SensorTable.NO_SLOT);
        Query listing = TestCluster.nearby().withLimit(10);
        Answer first = cluster.search(leader, listing);

        Answer second = cluster.search(followers.getFirst(), listing.withCursor(first.nextCursor()));

        assertThat(second.complete()).isTrue();
        assertThat(TestCluster.ids(second)).hasSize(10).doesNotContainAnyElementsOf(TestCluster.ids(first));
    }

    @Test
    void aReplicaThatLacksAnEntryReadsAtOneThatHasIt() {
        String lagging = followers.getFirst();
        Sensor sensor = sensors.getFirst();
        cluster.sim.network().cut(cluster.machine(leader), cluster.machine(lagging));
        long seq = cluster.search(leader, TestCluster.verifying(sensor)).rows().seq(0);
        cluster.sim.runFor(Duration.ofMillis(10));
        cutLeaderOffOnce(() -> true);

        Answer answer = searchAtOnce(lagging, spot(sensor));

        assertThat(answer.complete()).isTrue();
        assertThat(answer.rows().seq(0)).isPositive().isEqualTo(seq);
    }

    @Test
    void aServerThatIsCutOffSoonSaysSoAtOnce() {
        cutLeaderOffOnce(() -> true);
        for (int turn = 0; turn < 30; turn++) {
            var _ = cluster.startSearch(leader, TestCluster.nearby());
            cluster.sim.runFor(Duration.ofMillis(50));
        }

        assertThat(searchAtOnce(leader, TestCluster.nearby()).complete()).isFalse();
        assertThat(searchAtOnce(leader, TestCluster.nearby().withWaitMillis(1_000))
                        .complete())
                .isFalse();
    }

    @Test
    void itFailsItsHealthCheckFromThenUntilTheCutEnds() {
        cutLeaderOffOnce(() -> true);
        cluster.sim.runFor(Duration.ofMillis(300));
        cluster.search(leader, TestCluster.nearby());
        assertThat(cluster.running())
                .filteredOn(server -> cluster.node(server).isCutOff())
                .containsExactly(leader);

        cluster.sim.network().heal();
        cluster.runSeconds(1);
        assertThat(cluster.node(leader).isCutOff()).isFalse();
    }

    private static List<Sensor> bulk() {
        Random random = new Random(1);
        return IntStream.range(0, 100)
                .mapToObj(n -> TestCluster.sensor("new" + n, random))
                .toList();
    }

    private void cutLeaderOffOnce(BooleanSupplier condition) {
        assertThat(cluster.sim.runUntil(condition, Duration.ofSeconds(5))).isTrue();
        cluster.sim.network().isolate(cluster.machine(leader));
    }

    private Answer searchAtOnce(String server, Query query) {
        long askedNanos = cluster.sim.nowNanos();
        Answer answer = cluster.search(server, query);
        assertThat(cluster.sim.nowNanos() - askedNanos).isLessThan(20_000_000);
        return answer;
    }

    private static Query spot(Sensor sensor) {
        return TestCluster.nearby().withArea(TestCluster.verifying(sensor).area());
    }

    private SensorTable table(String server) {
        return ((ShardMachine) shard(server).machine()).contents().table();
    }

    private Group shard(String server) {
        return ShardReplicas.groups(cluster, server).stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.contents() != null
                        && shard.contents().kind().name().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }
}
