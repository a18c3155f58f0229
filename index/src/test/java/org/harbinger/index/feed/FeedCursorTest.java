package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Family;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedGap.Cause;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor rests on nothing that only one server knows. */
class FeedCursorTest {
    private static final Kind BIN = new Kind("bin", "%", Family.CONTINUOUS, 0, 100);

    @Test
    void aServerThatIsCutOffDoesNotDenyANewKind() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(5);
        cluster.await(cluster.node("s0").admin().putKind(BIN));

        Refusal refusal = cluster.refusal(cluster.node("s2").feed().read(new Feed.Ask("bin", null, 10, 0), () -> true));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void norDoesItPassOverThatKindsLinesAsTheCutEnds() {
        TestCluster cluster = new TestCluster(2, 3);
        FeedCity city = new FeedCity(cluster, 1);
        FeedCity.Reader reader = city.reader(null).catchUp();
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(5);
        cluster.await(cluster.node("s0").admin().putKind(BIN));
        for (String kind : List.of("bin", TestCluster.KIND)) {
            cluster.await(cluster.node("s0").registry().put(Sensor.of("b", kind, "north", 51, 0)));
            cluster.runSeconds(3);
            push(cluster, "b");
        }

        CompletableFuture<FeedPage> page = city.ask("s2", reader.cursor, 100, 0);
        cluster.runSeconds(1);
        cluster.sim.network().heal();

        assertThat(cluster.await(page).readings())
                .filteredOn(reading -> reading.source() == FeedReading.Source.PUSH)
                .extracting(FeedReading::kind)
                .containsExactly("bin", TestCluster.KIND);
    }

    @Test
    void aRecoveryThatReplacesAKindsFirstShardRepeatsNoLine() {
        TestCluster cluster = TestCluster.withThreeCopies(3, 9);
        FeedCity city = new FeedCity(cluster, 400);
        city.push(2);
        cluster.runSeconds(20);
        FeedCity.Reader reader = city.reader(null).catchUp();
        Topology before = cluster.node().topology();
        long firstGroup = before.shardsOf(TestCluster.KIND).getFirst().group();
        List<String> lost = before.membersOf(firstGroup);
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);

        cluster.await(cluster.admin().forceRecovery(lost));
        cluster.runSeconds(10);

        assertThat(cluster.node()
                        .topology()
                        .shardsOf(TestCluster.KIND)
                        .getFirst()
                        .group())
                .isNotEqualTo(firstGroup);
        assertThat(reader.catchUp().causes()).containsExactly(Cause.RECOVERY);
        assertThat(reader.names()).doesNotHaveDuplicates();
    }

    @Test
    void aLoneServersRestartsAreNoGapButAFolderFromBeforeThemIs() {
        TestCluster cluster = new TestCluster(4, 1);
        FeedCity city = new FeedCity(cluster, 10);
        FeedCity.Reader reader = city.reader(null).catchUp();
        FeedCity.Reader idle = city.reader(null).catchUp();
        SimDisk.Image copy = cluster.machine("s0").disk().copy();
        for (int run = 0; run < 3; run++) {
            city.push(1);
            cluster.runSeconds(20);
            reader.catchUp().assertHasAll();
            cluster.machine("s0").losePower();
            cluster.start("s0");
            cluster.runSeconds(5);
        }
        city.reader(idle.cursor).catchUp().assertHasAll();

        cluster.machine("s0").crash();
        cluster.machine("s0").disk().restore(copy);
        cluster.start("s0");
        cluster.runSeconds(5);
        city.push(1);
        cluster.runSeconds(20);
        idle.catchUp(); // This brings every shard's clock past the reader's cursor.

        FeedCity.Reader resumed = city.reader(reader.cursor).catchUp();
        assertThat(resumed.gaps).extracting(FeedGap::cause).containsExactly(Cause.LOST);
        assertThat(resumed.names()).hasSize(10);
        assertThat(idle.gaps).isEmpty();
    }

    @Test
    void aSmallPageCrossesAQuietTimeAtOnce() {
        TestCluster cluster = new TestCluster(5, 3);
        FeedCity city = new FeedCity(cluster, 30);
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        city.push(100);
        cluster.runSeconds(20);
        FeedCity.Reader reader = city.reader(null).catchUp();
        cluster.runSeconds(60);
        push(cluster, "d7");

        CompletableFuture<FeedPage> page = city.ask("s1", reader.cursor, 2, 30_000);
        cluster.runSeconds(1);

        assertThat(page).isDone();
        assertThat(page.join().readings()).extracting(FeedReading::id).containsExactly("d7");
    }

    @Test
    void nowWithNoWaitGivesOnlyItsCursorHoweverBusyTheFeedIs() {
        TestCluster cluster = new TestCluster(6, 3);
        FeedCity city = new FeedCity(cluster, 30);

        for (int round = 0; round < 100; round++) {
            var _ = cluster.registry()
                    .push(List.of(PushedReading.of("d" + round % 30, 5, cluster.sim.nowMillis() - 1)), "");
            cluster.sim.runFor(Duration.ofNanos(100_000L * round));

            assertThat(cluster.await(city.ask("s1", FeedPage.NOW, 100, 0)).readings())
                    .isEmpty();
        }
    }

    @Test
    void aLoneServersClockThatLeapsAheadErasesNothing() {
        TestCluster cluster = new TestCluster(7, 1);
        FeedCity city = new FeedCity(cluster, 2);
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        FeedCity.Reader reader = city.reader(null).catchUp();
        city.push(2);
        cluster.runSeconds(4_000);

        cluster.machine("s0").clock().jump(Duration.ofDays(4));
        cluster.runSeconds(600);

        city.reader(null).catchUp().assertHasAll();
        reader.catchUp().assertHasAll();
    }

    /** Of five servers, one stays away, so that neither time has a majority. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void norDoClocksThatAreAheadFromTheirBoot(int servers) {
        TestCluster cluster = new TestCluster(8, servers);
        FeedCity city = new FeedCity(cluster, 2);
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        FeedCity.Reader reader = city.reader(null).catchUp();
        city.push(2);
        cluster.runSeconds(20);
        List<String> all = cluster.running();

        all.forEach(server -> cluster.machine(server).losePower());
        all.stream().limit(2).forEach(server -> cluster.machine(server).clock().jump(Duration.ofDays(4)));
        all.stream().limit(4).forEach(cluster::start);
        cluster.runSeconds(200);

        reader.catchUp().assertHasAll();
    }

    private static void push(TestCluster cluster, String id) {
        cluster.await(cluster.node("s0")
                .registry()
                .push(List.of(PushedReading.of(id, 5, cluster.sim.nowMillis() - 1)), ""));
    }
}
