package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.BackupMark;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Docks that apps want read all the time are changed, moved and removed, while the cluster is restored and recovered again
 * and again. {@code -Drecoveries.seeds=N} tries more seeds.
 */
class RandomRestoresTest {
    private static final int DOCKS = 4;
    private static final long HOUR_MILLIS = 3_600_000;

    private final Map<String, Long> seen = new HashMap<>();
    private final List<Sensor> sensors = new ArrayList<>();
    private final List<ArmedDocks.Dock> docks = new ArrayList<>();
    private TestCluster cluster;
    private Random random;

    static LongStream seeds() {
        long first = Long.getLong("recoveries.first", 0);
        return LongStream.range(first, first + Long.getLong("recoveries.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldKeepEveryBudgetAndTurnNoNumberBack(long seed) {
        random = new Random(seed * 7_919 + 1);
        cluster = new TestCluster(seed, 3);
        ArmedDocks radio = new ArmedDocks(cluster.sim);
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        for (int n = 0; n < DOCKS; n++) {
            docks.add(radio.dock("d" + n));
            sensors.add(somewhere("d" + n));
        }
        cluster.await(cluster.registry().putAll(sensors));
        work(60);
        List<BackedUp> backup = cluster.listAll().stream()
                .map(one -> new BackedUp(one.sensor(), one.reading(), 0, false, one.model()))
                .toList();
        long highestSeq = seen.values().stream().reduce(0L, Math::max);
        while (cluster.sim.nowNanos() < Duration.ofMinutes(70).toNanos()) {
            work(random.nextInt(random.nextBoolean() ? 600 : 3_400));
            if (random.nextInt(3) == 0) {
                restore(backup, highestSeq);
            } else {
                recover();
            }
        }
        work(700);

        for (ArmedDocks.Dock dock : docks) {
            List<Long> times = dock.contactMillis;
            assertThat(times).hasSizeGreaterThan(3);
            assertThat(IntStream.range(30, times.size()).mapToObj(n -> times.get(n) - times.get(n - 30)))
                    .as("the spans of 31 contacts among %s", times)
                    .allMatch(span -> span >= HOUR_MILLIS);
        }
    }

    private void restore(List<BackedUp> backup, long highestSeq) {
        cluster.await(cluster.registry().delete("d" + random.nextInt(DOCKS)));
        cluster.await(cluster.admin().markRestore(true));
        cluster.admin().splitBusiest(1);
        cluster.sim.runFor(Duration.ofMillis(random.nextInt(150)));
        cluster.await(cluster.admin().beginRestore(highestSeq));
        cluster.await(cluster.admin().restoreSensors(backup));
        assertThat(cluster.await(cluster.admin().endRestore(BackupMark.NONE))).isEmpty();
        assertThat(cluster.listAll()).hasSize(DOCKS);
        look();
        cluster.await(cluster.registry().putAll(sensors));
    }

    private void recover() {
        cluster.settle();
        List<String> servers = new ArrayList<>(cluster.running());
        Collections.shuffle(servers, random);
        List<String> lost = servers.subList(1, 3);
        cluster.machine(servers.getFirst()).crash();
        cluster.runSeconds(6);
        for (int changes = random.nextInt(4); changes > 0; changes--) {
            change();
            work(random.nextInt(500));
        }
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(servers.getFirst());
        cluster.runSeconds(3);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        look();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.await(cluster.admin().markRestore(false));
        lost.forEach(cluster::start);
        cluster.runSeconds(15);
    }

    private void work(int seconds) {
        for (int second = 0; second < seconds; second += 20) {
            docks.get(random.nextInt(DOCKS)).set(random.nextBoolean() ? 0 : 9);
            sensors.forEach(one -> cluster.startSearch(cluster.running().getLast(), TestCluster.verifying(one)));
            cluster.runSeconds(20);
            look();
            if (random.nextInt(30) == 0) {
                change();
            }
        }
    }

    private void change() {
        int n = random.nextInt(DOCKS);
        Sensor old = sensors.get(n);
        if (random.nextInt(4) == 0) {
            cluster.await(cluster.registry().delete(old.id()));
        }
        sensors.set(
                n,
                random.nextBoolean()
                        ? somewhere(old.id())
                        : TestCluster.named(old, old.name().isEmpty() ? "changed" : ""));
        cluster.await(cluster.registry().put(sensors.get(n)));
    }

    private void look() {
        Rows rows = cluster.search(
                        cluster.running().getLast(), TestCluster.nearby().withThresholds(0.9, 0))
                .rows();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.hasReading(row)) {
                assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seen.getOrDefault(rows.id(row), 0L));
                seen.put(rows.id(row), rows.seq(row));
            }
        }
    }

    private Sensor somewhere(String id) {
        Sensor place = TestCluster.sensor(id, random);
        return Sensor.of(id, TestCluster.KIND, "north", place.lat(), place.lon());
    }
}
