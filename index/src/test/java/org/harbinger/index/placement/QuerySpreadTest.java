package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.TestCluster;
import org.harbinger.index.search.QueryShards;
import org.harbinger.index.shard.ShardMachine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of a shard's holders serve its queries. */
class QuerySpreadTest {
    private final TestCluster cluster = new TestCluster(1, 10);
    private final Sensor sensor = cluster.register(400).getFirst();
    private final Query hot = TestCluster.everything().withArea(new Area.Circle(sensor.lat(), sensor.lon(), 1));

    @BeforeEach
    void settle() {
        cluster.settle();
    }

    @Test
    void shouldRelayAHotPlaceToAllItsHoldersAlike() {
        List<String> holders = QueryShards.holdersOf(hot, cluster.node().topology());
        String front = cluster.running().stream()
                .filter(server -> !holders.contains(server))
                .findFirst()
                .orElseThrow();
        for (int query = 0; query < 500; query++) {
            cluster.search(front, hot);
        }

        assertThat(holders)
                .hasSize(5)
                .allSatisfy(holder -> assertThat(shardsOn(holder)
                                .mapToLong(shard -> shard.load().queriesServed())
                                .sum())
                        .isBetween(70L, 130L));
    }

    @Test
    void shouldTellAClientThatKnowsOneHolderOfTheOthersNowAndThen() {
        String holder = QueryShards.holdersOf(hot, cluster.node().topology()).getFirst();
        List<List<String>> told = new ArrayList<>();
        for (int query = 0; query < 1_000; query++) {
            told.add(cluster.node(holder).betterServersFor(hot));
            cluster.sim.runFor(Duration.ofMillis(10));
        }

        assertThat(told)
                .filteredOn(urls -> !urls.isEmpty())
                .hasSizeBetween(20, 50)
                .allMatch(urls -> urls.size() == 5);
    }

    @Test
    void shouldCountTheCityOnOneReplicaOfEachShard() {
        Query count = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
                .withWaitMillis(0);
        String gatherer =
                QueryShards.holdersOf(count, cluster.node().topology()).getFirst();
        for (int second = 0; second < 20; second++) {
            assertThat(cluster.search(gatherer, count).counts().inScope()).isEqualTo(400);
            cluster.runSeconds(1);
        }

        assertThat(cluster.running().stream()
                        .flatMap(this::shardsOn)
                        .filter(shard -> shard.load().queriesServed() > 0))
                .hasSameSizeAs(cluster.node().topology().shardsOf(TestCluster.KIND));
    }

    private Stream<ShardMachine> shardsOn(String server) {
        return cluster.node(server).groups().stream()
                .map(Group::machine)
                .filter(ShardMachine.class::isInstance)
                .map(ShardMachine.class::cast);
    }
}
