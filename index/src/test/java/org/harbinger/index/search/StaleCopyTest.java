package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard's only replica that is left has missed a sensor's move to a shard that is well. */
@Tag("fast")
class StaleCopyTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(5, 7);
    private final List<Sensor> sensors = cluster.register(200);

    private Topology metadata;

    @Test
    void everySortOfAnswerHasTheSensorOnceAtItsNewPlace() {
        cluster.runSeconds(30);
        cluster.settle();
        metadata = cluster.node().topology();
        ShardRange source = metadata.shardsOf(KIND).getFirst();
        String behind = source.members().getLast();
        List<String> lost = source.members().subList(0, 2);
        Sensor old = sensors.stream()
                .filter(sensor -> shardOf(sensor).equals(source))
                .findFirst()
                .orElseThrow();
        Sensor neighbour = sensors.stream()
                .filter(sensor -> !shardOf(sensor).members().containsAll(lost)
                        && !shardOf(sensor).members().contains(behind))
                .findFirst()
                .orElseThrow();
        cluster.sim.network().isolate(cluster.machine(behind));
        cluster.runSeconds(2);
        cluster.await(cluster.node(lost.getFirst())
                .registry()
                .put(Sensor.of(old.id(), KIND, old.gateway(), neighbour.lat(), neighbour.lon())));
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.sim.network().heal();
        cluster.runSeconds(10);
        Area around = new Area.Circle(old.lat(), old.lon(), 50_000);

        List<Query> queries = List.of(
                TestCluster.everything(),
                TestCluster.everything().withLimit(7),
                TestCluster.everything().withArea(around),
                TestCluster.everything().withArea(around).withLimit(7),
                Query.of(KIND, around, Range.atLeast(5), Mode.TOP)
                        .withWaitMillis(0)
                        .withLimit(200));

        assertThat(queries)
                .allSatisfy(query ->
                        assertThat(latitudesOf(old.id(), behind, query)).containsExactly(neighbour.lat()));
        for (Area area : List.of(around, Area.EVERYWHERE)) {
            assertThat(cluster.search(behind, Query.of(KIND, area, Range.atLeast(5), Mode.COUNT))
                            .counts()
                            .inScope())
                    .isEqualTo(sensors.size());
        }
    }

    /** It has been read at its new place, and does not match. So its new shard does not list it. */
    @Test
    void aTopDoesNotHaveItAtItsOldPlace() {
        cluster.runSeconds(30);
        cluster.settle();
        metadata = cluster.node().topology();
        ShardRange source = metadata.shardsOf(KIND).getFirst();
        // The source's sensors stay unread, so its stale replica cannot rule them out.
        sensors.stream()
                .filter(sensor -> !shardOf(sensor).equals(source))
                .forEach(sensor -> cluster.startSearch("s0", TestCluster.verifying(sensor)));
        cluster.runSeconds(2);
        String behind = source.members().getLast();
        List<String> lost = source.members().subList(0, 2);
        Sensor old = sensors.stream()
                .filter(sensor -> shardOf(sensor).equals(source))
                .findFirst()
                .orElseThrow();
        Sensor farthest = sensors.stream()
                .filter(sensor -> !shardOf(sensor).members().containsAll(lost)
                        && !shardOf(sensor).members().contains(behind))
                .max(Comparator.comparingDouble(
                        sensor -> Math.hypot(sensor.lat() - old.lat(), sensor.lon() - old.lon())))
                .orElseThrow();
        cluster.sim.network().isolate(cluster.machine(behind));
        cluster.runSeconds(2);
        cluster.await(cluster.node(lost.getFirst())
                .registry()
                .put(Sensor.of(old.id(), KIND, old.gateway(), farthest.lat(), farthest.lon())));
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.sim.network().heal();
        cluster.runSeconds(10);
        cluster.search(behind, TestCluster.verifying(farthest));

        Answer top = cluster.search(
                behind,
                Query.of(KIND, new Area.Circle(old.lat(), old.lon(), 50_000), Range.atLeast(50), Mode.TOP)
                        .withWaitMillis(0)
                        .withLimit(5));

        assertThat(top.complete()).isFalse();
        assertThat(top.rows().size()).isPositive();
        assertThat(IntStream.range(0, top.rows().size())
                        .filter(row -> top.rows().id(row).equals(old.id()))
                        .mapToObj(top.rows()::lat))
                .doesNotContain(old.lat());
    }

    private List<Double> latitudesOf(String id, String server, Query query) {
        List<Double> found = new ArrayList<>();
        int listed = 0;
        String cursor = null;
        do {
            Answer page = cluster.search(server, query.withCursor(cursor));
            assertThat(page.complete()).isFalse();
            IntStream.range(0, page.rows().size())
                    .filter(row -> page.rows().id(row).equals(id))
                    .forEach(row -> found.add(page.rows().lat(row)));
            listed += page.rows().size();
            cursor = page.nextCursor();
        } while (cursor != null);
        assertThat(listed).isEqualTo(sensors.size());
        return found;
    }

    private ShardRange shardOf(Sensor sensor) {
        return metadata.shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()));
    }
}
