package org.harbinger.index.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dock's label changes and changes back, and some write, split or stall follows at once. The model is the dock's labels in the order of
 * its pushes: every server's watch shows that change once, or says that it skipped one.
 */
class ChangesBesideWritesTest {
    private static final Query WATCHED = TestCluster.everything().withArea(new Area.Circle(51.5, -0.12, 300));
    private static final Map<String, String> WANTED = Map.of("owner", "city");

    private enum Sequel {
        NOTHING,
        NEW_ATTRIBUTE,
        MARK,
        SPLIT,
        // After these a watch may have no row to show the change with.
        OTHER_OWNER,
        SMALL_MOVE,
        MOVE_AWAY,
        REMOVAL,
        STALL,
        STALLED_SPLIT
    }

    private static final int CALM_SEQUELS = 4;

    private TestCluster cluster;
    private Random random;
    private long takenMillis;

    private final class Heard {
        final Map<String, List<Label>> labels = new HashMap<>();
        final Map<String, Long> seqs = new HashMap<>();
        boolean skipped;

        Heard(String server, Query query) {
            var _ = cluster.node(server).watch(query, "app", cluster.queryLoop(server), this::take);
        }

        private void take(WatchEvent event) {
            assertThat(event).isNotInstanceOf(WatchEvent.End.class);
            skipped |= event instanceof WatchEvent.Status status && status.skipped();
            if (event instanceof WatchEvent.Change(Rows rows, List<String> _)) {
                for (int row = 0; row < rows.size(); row++) {
                    labels.computeIfAbsent(rows.id(row), _ -> new ArrayList<>()).add(rows.label(row));
                    if (rows.seq(row) != 0) {
                        assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seqs.getOrDefault(rows.id(row), 0L));
                        seqs.put(rows.id(row), rows.seq(row));
                    }
                }
            }
        }

        long peaksOf(String id) {
            return labels.getOrDefault(id, List.of()).stream()
                    .filter(Label.PREDICTED_MATCH::equals)
                    .count();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void eachPeakIsShownOrSaidToBeSkippedAndNoCalmRoundRaisesAnAlarm(int seed) {
        cluster = new TestCluster(seed, 3);
        random = new Random(seed);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 40).mapToObj(n -> dock("busy" + n)).toList()));
        cluster.settle();
        List<Heard> watches = cluster.running().stream()
                .flatMap(server ->
                        List.of(WATCHED, WATCHED.withWhere(WANTED)).stream().map(query -> new Heard(server, query)))
                .toList();
        cluster.runSeconds(2);

        for (int round = 0; round < 60; round++) {
            Sequel sequel = Sequel.values()[random.nextInt(Sequel.values().length)];
            Sensor dock = dock("d" + round);
            cluster.await(cluster.registry().put(dock));
            if (random.nextBoolean()) {
                push(dock, 0);
                cluster.runSeconds(2);
            }
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(500)));
            boolean peaks = random.nextInt(4) > 0;
            boolean falls =
                    !peaks || (sequel.ordinal() < CALM_SEQUELS && sequel != Sequel.MARK) || random.nextBoolean();
            push(dock, !falls ? new double[] {20} : peaks ? new double[] {20, 0} : new double[] {0});
            follow(dock, sequel);
            cluster.runSeconds(6);

            for (Heard watch : watches) {
                String story =
                        "round %d, %s, %s in %s".formatted(round, sequel, watch.labels.get(dock.id()), cluster.sim);
                assertThat(!peaks || watch.skipped || watch.peaksOf(dock.id()) > 0)
                        .as("shown: " + story)
                        .isTrue();
                if (sequel.ordinal() < CALM_SEQUELS) {
                    assertThat(watch.skipped).as("an alarm: " + story).isFalse();
                    assertThat(watch.peaksOf(dock.id())).as(story).isEqualTo(peaks ? 1 : 0);
                }
                watch.skipped = false;
            }
        }
    }

    private void follow(Sensor dock, Sequel sequel) {
        switch (sequel) {
            case NOTHING -> {}
            case NEW_ATTRIBUTE -> put(dock.withAttributes(Map.of("owner", "city", "battery", "80")));
            case MARK -> put(marked(dock));
            case SPLIT -> cluster.await(cluster.admin().splitBusiest(1));
            case OTHER_OWNER -> put(dock.withAttributes(Map.of("owner", "other")));
            case SMALL_MOVE -> put(dock(dock.id(), dock.lat() + 0.00003, dock.lon()));
            case MOVE_AWAY -> put(dock(dock.id(), 51.6, random.nextDouble(-0.2, 0)));
            case REMOVAL -> cluster.await(cluster.registry().delete(dock.id()));
            case STALL, STALLED_SPLIT -> {
                Machine stalled = cluster.machine("s" + random.nextInt(3));
                if (sequel == Sequel.STALLED_SPLIT) {
                    var _ = cluster.admin().splitBusiest(1);
                }
                // These are being saved as the server stalls, so that searches hide their readings.
                var _ = cluster.registry()
                        .push(
                                IntStream.range(0, 40)
                                        .mapToObj(n -> PushedReading.of("busy" + n, 1, cluster.sim.nowMillis() - 1))
                                        .toList(),
                                "");
                cluster.sim.runFor(Duration.ofNanos(random.nextInt(8_000_000)));
                stalled.pause();
                cluster.sim.runFor(Duration.ofMillis(random.nextInt(300, 2_500)));
                stalled.resume();
                cluster.runSeconds(6);
            }
        }
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    private static Sensor marked(Sensor dock) {
        return new Sensor(
                dock.id(),
                dock.kind(),
                dock.gateway(),
                dock.lat(),
                dock.lon(),
                "",
                0,
                dock.readsPerHour(),
                false,
                true,
                false,
                dock.attributes());
    }

    private Sensor dock(String id) {
        return dock(id, 51.5 + random.nextDouble(-0.001, 0.001), -0.12 + random.nextDouble(-0.001, 0.001));
    }

    private static Sensor dock(String id, double lat, double lon) {
        return Sensor.of(id, TestCluster.KIND, "north", lat, lon)
                .withDevice("", 0)
                .withAttributes(WANTED);
    }

    private void push(Sensor dock, double... values) {
        cluster.sim.runFor(Duration.ofMillis(10));
        takenMillis = cluster.sim.nowMillis() - 5;
        cluster.await(cluster.registry()
                .push(
                        DoubleStream.of(values)
                                .mapToObj(value -> PushedReading.of(dock.id(), value, takenMillis++))
                                .toList(),
                        ""));
    }
}
