package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** Fifty searches a second want sensors that were never read, which uses up their shard's pace within a second. */
class HopelessWaitsTest {
    private static final int SEARCHES = 150;

    private record Waited(Answer answer, long millis) {}

    private TestCluster cluster;
    private List<Sensor> sensors;

    @Test
    void searchesStopWaitingForReadsThatArePricedOutAndLoseFewReads() {
        List<Waited> before = flood(TestCluster.upgradedFrom(ClusterVersion.RELEASE_0_5.number() - 1, 1, 3));
        int readBefore = cluster.transmissions.size();
        List<Waited> now = flood(new TestCluster(1, 3));

        assertThat(lateMedianMillis(before)).isGreaterThan(800);
        assertThat(lateMedianMillis(now)).isLessThan(100);
        assertThat(cluster.transmissions.size()).isGreaterThan(readBefore * 9 / 10);
        for (int n = 0; n < SEARCHES; n++) {
            Answer answer = now.get(n).answer;
            assertThat(answer.complete()).isTrue();
            assertThat(TestCluster.ids(answer)).isEqualTo(TestCluster.ids(before.get(n).answer));
        }
    }

    @Test
    void aLastingRefusalStopsNeitherAVerifyingSearchNorALaterOne() {
        Rows rows = flood(new TestCluster(1, 3)).getLast().answer.rows();
        List<Sensor> refused = IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) == Label.UNCHECKED && rows.reason(row) == Reason.GATEWAY_BUSY)
                .mapToObj(row -> sensors.stream()
                        .filter(sensor -> sensor.id().equals(rows.id(row)))
                        .findFirst()
                        .orElseThrow())
                .toList();
        assertThat(refused).hasSizeGreaterThan(1);
        String server = serverOf(SEARCHES - 1);

        Answer verified = cluster.search(server, TestCluster.verifying(refused.getFirst()));
        assertThat(verified.counts().verifiedMatch()).isEqualTo(1);
        cluster.runSeconds(60);
        assertThat(cluster.search(server, around(refused.getLast(), 1)).counts().unchecked())
                .isZero();
    }

    private List<Waited> flood(TestCluster flooded) {
        cluster = flooded;
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        cluster.await(cluster.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 1_000, false))
                        .toList()));
        sensors = cluster.register(3_000);
        cluster.runSeconds(10);
        List<CompletableFuture<Waited>> searches = new ArrayList<>();
        for (int n = 0; n < SEARCHES; n++) {
            long startNanos = cluster.sim.nowNanos();
            searches.add(cluster.startSearch(serverOf(n), around(sensors.get(n), 400))
                    .thenApply(answer -> new Waited(answer, (cluster.sim.nowNanos() - startNanos) / 1_000_000)));
            cluster.sim.runFor(Duration.ofMillis(20));
        }
        return searches.stream().map(cluster::await).toList();
    }

    private static String serverOf(int search) {
        return "s" + search % 3;
    }

    private static Query around(Sensor sensor, int meters) {
        Area area = new Area.Circle(sensor.lat(), sensor.lon(), meters);
        return Query.of(TestCluster.KIND, area, Range.atLeast(5), Mode.RELIABLE).withWaitMillis(1_000);
    }

    private static long lateMedianMillis(List<Waited> searches) {
        return searches.stream()
                .skip(SEARCHES / 2)
                .mapToLong(Waited::millis)
                .sorted()
                .toArray()[SEARCHES / 4];
    }
}
