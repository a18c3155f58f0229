package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One load moves a sensor into a shard that has lost its majority, and five others between two shards that are well. */
class StuckShardTest {
    private static final int SENSORS = 400;

    private final TestCluster cluster = TestCluster.withThreeCopies(5, 7);
    private final List<Sensor> sensors = cluster.register(SENSORS);

    private Topology metadata;
    private List<String> lost;
    private List<Sensor> leavers;

    @BeforeEach
    void settle() {
        cluster.runSeconds(30);
        cluster.settle();
    }

    @Test
    void aCountHasEachSensorOfTheSoundShardsOnce() {
        moveBesideAStuckShard();

        Answer count = cluster.search(
                cluster.running().getFirst(),
                Query.of(KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT).withWaitMillis(0));

        assertThat(count.complete()).isFalse();
        assertThat(count.counts().inScope()).isEqualTo(SENSORS);
    }

    @Test
    void theTotalsOfALongListingHaveEachSensorOfTheSoundShardsOnce() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(50_000)));
        Sensor beside = sensors.getFirst();
        List<Sensor> crowd = IntStream.range(0, Query.MAX_LIMIT)
                .mapToObj(n -> Sensor.of("c" + n, KIND, "north", beside.lat(), beside.lon()))
                .toList();
        cluster.await(cluster.registry().putAll(crowd));
        cluster.settle();
        moveBesideAStuckShard();

        Answer page = cluster.search(
                cluster.running().getFirst(), TestCluster.nearby().withLimit(100));

        assertThat(page.complete()).isFalse();
        assertThat((long) page.counts().inScope())
                .isEqualTo(Stream.concat(sensors.stream(), crowd.stream())
                        .filter(sensor -> isSound(shardOf(sensor)))
                        .count());
    }

    @Test
    void theOtherMovesAreFinishedForTheirWriter() {
        moveBesideAStuckShard();
        cluster.runSeconds(25);

        for (Sensor left : leavers) {
            Answer atOldPlace = cluster.search(
                    cluster.running().getFirst(),
                    TestCluster.everything().withArea(new Area.Circle(left.lat(), left.lon(), 1)));
            assertThat(atOldPlace.complete()).isTrue();
            assertThat(TestCluster.ids(atOldPlace)).isEmpty();
        }
    }

    private void moveBesideAStuckShard() {
        metadata = cluster.node().topology();
        lost = metadata.shardsOf(KIND).stream()
                .flatMap(shard -> shard.members().stream()
                        .map(left -> shard.members().stream()
                                .filter(server -> !server.equals(left))
                                .toList()))
                .filter(pair -> !shardOf(sensors.getFirst()).members().containsAll(pair))
                .filter(pair -> metadata.groups().stream()
                        .noneMatch(group -> !group.hasShard()
                                && metadata.membersOf(group.getId()).containsAll(pair)))
                .findFirst()
                .orElseThrow();
        List<ShardRange> sound =
                metadata.shardsOf(KIND).stream().filter(this::isSound).toList();
        List<Sensor> source = in(sound.getFirst());
        Sensor target = in(sound.getLast()).getFirst();
        Sensor inStuck = sensors.stream()
                .filter(sensor -> !isSound(shardOf(sensor)))
                .findFirst()
                .orElseThrow();
        leavers = source.subList(0, 5);
        List<Sensor> moved = IntStream.range(0, 6)
                .mapToObj(n -> movedTo(source.get(n), n < 5 ? target : inStuck))
                .toList();
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(5);

        cluster.refusal(cluster.registry().putAll(moved));
    }

    private boolean isSound(ShardRange shard) {
        return !shard.members().containsAll(lost);
    }

    private List<Sensor> in(ShardRange shard) {
        return sensors.stream().filter(sensor -> shardOf(sensor).equals(shard)).toList();
    }

    private ShardRange shardOf(Sensor sensor) {
        return metadata.shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()));
    }

    private static Sensor movedTo(Sensor sensor, Sensor neighbour) {
        return Sensor.of(sensor.id(), KIND, sensor.gateway(), neighbour.lat(), neighbour.lon());
    }
}
