package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;

class AnyModeTest {
    private static final Range FIVE = Range.atLeast(5);

    /** A long {@code top} shows what it had to choose from. There is one server, since two replicas may state slightly different chances. */
    @Property(seed = "1", tries = 3)
    void takesTheSurestWithinItsSlackHoweverTheAreaIsDivided(@ForAll long seed) {
        TestCluster cluster = new TestCluster(seed, 1);
        Random random = new Random(seed);
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(20);
        for (int round = 0; round < 6; round++) {
            cluster.reply = Reply.fresh(List.of(9, 1, 5).get(round % 3));
            random.ints(40, 0, sensors.size()).forEach(n -> cluster.demand(sensors.get(n)));
            cluster.runSeconds(60);
        }
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(4);
        int differedFromTop = 0;
        for (int asked = 0; asked < 60; asked++) {
            Sensor centre = sensors.get(random.nextInt(sensors.size()));
            Query any = Query.of(TestCluster.KIND, new Area.Circle(centre.lat(), centre.lon(), 9_000), FIVE, Mode.ANY)
                    .withLimit(1 + random.nextInt(6))
                    .withSlackMeters(List.of(0, 300, 1500, 50_000).get(asked % 4))
                    .withoutDemand();
            String server = "s0";
            Query top = any.withMode(Mode.TOP).withLimit(4 * any.limit() + 20);
            Rows near = cluster.search(server, top).rows();
            Answer answer = cluster.search(server, any);

            double reachMeters = near.distanceMeters(any.limit() - 1) + any.slackMeters();
            List<Integer> within = IntStream.range(0, near.size())
                    .filter(row -> near.probability(row) > 0.5 && near.distanceMeters(row) <= reachMeters)
                    .boxed()
                    .toList();
            List<String> ids = TestCluster.ids(answer);
            assertThat(answer.complete()).isTrue();
            assertThat(ids)
                    .hasSize(any.limit())
                    .isSubsetOf(within.stream().map(near::id).toList());
            assertThat(IntStream.range(0, ids.size()).mapToObj(answer.rows()::distanceMeters))
                    .isSorted();
            double leastTaken = within.stream()
                    .filter(row -> ids.contains(near.id(row)))
                    .mapToDouble(row -> sureness(near, row))
                    .min()
                    .orElseThrow();
            assertThat(within.stream()
                            .filter(row -> !ids.contains(near.id(row)))
                            .map(row -> sureness(near, row)))
                    .allSatisfy(left -> assertThat(left).isLessThanOrEqualTo(leastTaken + 0.002));
            differedFromTop += ids.equals(
                            IntStream.range(0, any.limit()).mapToObj(near::id).toList())
                    ? 0
                    : 1;
        }
        assertThat(differedFromTop).isGreaterThan(15);
    }

    private static double sureness(Rows rows, int row) {
        return rows.probability(row)
                + switch (rows.label(row)) {
                    case VERIFIED_MATCH -> 2;
                    case PREDICTED_MATCH -> 1;
                    case UNCHECKED, REJECTED -> 0;
                };
    }

    @Test
    void findsMatchesAmongSensorsThatWereNeverRead() {
        TestCluster cluster = new TestCluster(2, 7);
        cluster.register(100);
        cluster.runSeconds(30);
        for (Area area : List.of(new Area.Circle(51.5, -0.125, 20_000), Area.EVERYWHERE)) {
            Answer answer = cluster.search(
                    "s1",
                    Query.of(TestCluster.KIND, area, FIVE, Mode.ANY)
                            .withLimit(3)
                            .withWaitMillis(3000));
            // A shard reads a few sensors by itself, so a match may be a predicted one.
            assertThat(answer.counts().verifiedMatch() + answer.counts().predictedMatch())
                    .isEqualTo(3);
        }
    }
}
