package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorGroup;
import org.harbinger.core.search.EnoughMatches;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each block is scattered over the city, and so over many small shards. */
class GroupsTest {
    private static final Area CITY = new Area.Circle(51.5, -0.125, 20_000);
    private static final Query BLOCKS = Query.of(TestCluster.KIND, CITY, Range.atLeast(5), Mode.GROUPS)
            .withGroupBy("block")
            .withoutDemand();

    private static Sensor sensor(int n, Random random) {
        return TestCluster.sensor("d" + n, random)
                .withAttributes(n % 30 == 0 ? Map.of() : Map.of("block", "b" + n % 30));
    }

    private static List<Sensor> register(TestCluster cluster, int count) {
        Random random = new Random(1);
        List<Sensor> sensors =
                IntStream.range(0, count).mapToObj(n -> sensor(n, random)).toList();
        for (int from = 0; from < count; from += Registry.MAX_BATCH) {
            cluster.await(cluster.registry().putAll(sensors.subList(from, Math.min(count, from + Registry.MAX_BATCH))));
        }
        cluster.settle();
        return sensors;
    }

    private static void readSome(TestCluster cluster, List<Sensor> sensors) {
        cluster.runSeconds(20);
        for (int n = 0; n < sensors.size(); n += 1 + n % 2) {
            cluster.reply = Reply.fresh(n % 30 < 12 && n % 7 < 2 ? 9 : n % 30 < 20 ? 4 : 0);
            cluster.demand(sensors.get(n));
        }
    }

    @Test
    void groupsAndCountsAgreeWithAListingOfTheSameScope() {
        TestCluster cluster = new TestCluster(1, 1);
        readSome(cluster, register(cluster, 300));
        cluster.runSeconds(120);
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(3);
        Rows listed = cluster.search("s0", BLOCKS.withMode(Mode.RELIABLE)).rows();
        for (int atLeast : List.of(1, 3)) {
            Answer answer = cluster.search("s0", BLOCKS.withAtLeast(atLeast));
            List<SensorGroup> groups = answer.extras().groups();
            assertThat(groups)
                    .hasSize(30)
                    .extracting(SensorGroup::distanceMeters)
                    .isSorted();
            assertThat(answer.counts()).isEqualTo(listed.counts());
            for (SensorGroup group : groups) {
                int block =
                        group.key() == null ? 0 : Integer.parseInt(group.key().substring(1));
                Rows own = listed.select(IntStream.range(0, listed.size())
                        .filter(row -> Integer.parseInt(listed.id(row).substring(1)) % 30 == block)
                        .toArray());
                assertThat(group.counts()).isEqualTo(own.counts());
                assertThat(group.expectedMatches()).isCloseTo(PartMaker.expectedMatches(own), within(0.01));
                assertThat(Integer.parseInt(answer.rows().id(group.best()).substring(1)) % 30)
                        .isEqualTo(block);
                assertThat(IntStream.range(0, own.size()))
                        .allMatch(row -> own.label(row).compareTo(answer.rows().label(group.best())) >= 0);
                assertBetweenWeathers(group.probability(), own, atLeast);
            }
            List<String> likely = groups.stream()
                    .filter(group -> group.probability() >= 0.6)
                    .map(SensorGroup::key)
                    .limit(2)
                    .toList();
            assertThat(cluster.search(
                                    "s0",
                                    BLOCKS.withAtLeast(atLeast).withLimit(2).withThresholds(0.6, 0.1))
                            .extras()
                            .groups())
                    .extracting(SensorGroup::key)
                    .containsExactlyElementsOf(likely);
        }
        int expected = (int) PartMaker.expectedMatches(listed);
        for (int atLeast : List.of(1, expected - 3, expected + 3, 301)) {
            Float stated = cluster.search("s0", BLOCKS.withMode(Mode.COUNT).withAtLeast(atLeast))
                    .extras()
                    .probability();
            assertBetweenWeathers(stated, listed, atLeast);
        }
    }

    private static void assertBetweenWeathers(float stated, Rows rows, int atLeast) {
        EnoughMatches enough = new EnoughMatches();
        IntStream.range(0, rows.size()).forEach(row -> enough.add(rows.probability(row), 1));
        float calm = enough.probability(atLeast, 0);
        float storm = enough.probability(atLeast, 1);
        assertThat(stated).isBetween(Math.min(calm, storm) - 0.005f, Math.max(calm, storm) + 0.005f);
    }

    @Property(seed = "1", tries = 3)
    void eachSensorIsInItsGroupOnceWhileSensorsMoveShardsSplitAndAServerDies(@ForAll long seed) {
        TestCluster cluster = TestCluster.withThreeCopies(seed, 5);
        Random random = new Random(seed);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 300).mapToObj(n -> sensor(n, random)).toList()));
        for (int look = 0; look < 60; look++) {
            if (look == 40) {
                cluster.settle();
                cluster.machine("s4").pause();
                cluster.runSeconds(3);
            }
            cluster.node("s0").registry().put(sensor(random.nextInt(300), random));
            cluster.sim.runFor(Duration.ofNanos(random.nextInt(30_000_000)));
            Answer answer = cluster.search("s" + random.nextInt(4), BLOCKS);
            assertThat(answer.complete()).isTrue();
            assertThat(answer.extras().groups())
                    .hasSize(30)
                    .allMatch(group -> group.counts().inScope() == 10);
        }
    }

    @Test
    void verifiedMatchesRunOutInEachGroupsCountsToo() {
        TestCluster cluster = new TestCluster(2, 7);
        register(cluster, 90);
        cluster.runSeconds(30);
        cluster.search("s0", TestCluster.everything().withThresholds(1, 0).withWaitMillis(1000));
        for (String server : cluster.running()) {
            Answer answer = cluster.search(server, BLOCKS);
            assertThat(answer.counts().verifiedMatch()).isGreaterThan(45);
            assertThat(sum(answer)).isEqualTo(answer.counts());

            Answer later =
                    answer.demoteExpired(BLOCKS, cluster.clock(server).monotonicNanos() + Reading.VERIFIED_NANOS);
            assertThat(later.counts().verifiedMatch()).isZero();
            assertThat(sum(later)).isEqualTo(later.counts());
        }
    }

    private static Counts sum(Answer answer) {
        return answer.extras().groups().stream().map(SensorGroup::counts).reduce(Counts.NONE, Counts::plus);
    }

    @Test
    void aCutOffServerSaysThatItsGroupsAreIncomplete() {
        TestCluster cluster = new TestCluster(3, 5);
        register(cluster, 300);
        cluster.running().stream()
                .skip(1)
                .forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(3);
        Answer answer = cluster.search("s0", BLOCKS);
        assertThat(answer.complete()).isFalse();
        assertThat(answer.missing()).isNotEmpty();
        assertThat(answer.counts().unchecked()).isEqualTo(answer.counts().inScope());
        assertThat(cluster.search("s0", BLOCKS.withMode(Mode.COUNT).withAtLeast(301))
                        .extras()
                        .probability())
                .isNaN();
        assertThat(cluster.search("s0", BLOCKS.withAtLeast(301)).extras().groups())
                .isNotEmpty()
                .allMatch(group -> Double.isNaN(group.probability()));
    }

    @Test
    void waitsForReadsOfAGroupThatIsInDoubt() {
        TestCluster cluster = new TestCluster(4, 1);
        Random random = new Random(4);
        List<Sensor> sensors = IntStream.range(0, 40)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withAttributes(Map.of("block", "b" + n % 2)))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.runSeconds(30);
        Query asked = Query.of(TestCluster.KIND, CITY, Range.atLeast(5), Mode.GROUPS)
                .withGroupBy("block")
                .withWaitMillis(3000);
        assertThat(cluster.search("s0", asked).extras().groups())
                .hasSize(2)
                .allMatch(group -> group.probability() > 0.9);
        assertThat(cluster.search("s0", asked.withGroupBy("blok")).extras().warnings())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {4_000, 25_000})
    void aScopePastTheLimitIsRefusedBeforeAnyRead(int shardSensors) {
        TestCluster cluster = new TestCluster(5, 1);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(shardSensors)));
        register(cluster, 10_001);
        Query asked =
                Query.of(TestCluster.KIND, CITY, Range.atLeast(5), Mode.GROUPS).withGroupBy("block");
        long startNanos = cluster.sim.nowNanos();
        assertThat(cluster.refusal(cluster.startSearch("s0", asked))).hasMessageContaining("at most 10000 sensors");
        assertThat(cluster.sim.nowNanos() - startNanos).isLessThan(20_000_000);
        assertThat(cluster.search("s0", BLOCKS.withWhereIn(Map.of("block", List.of("b1", "b2"))))
                        .extras()
                        .groups())
                .hasSize(2);
    }
}
