package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each dock pushes once before the backup, and once to the new cluster, where it was imported before the restore. If one push is surely
 * the later, the dock shows that. If either may be, and they differ, it is in doubt.
 */
class OrderAcrossRestoreTest {
    private static final String DOUBT = "doubt";

    /** It was taken at some time from {@code fromMillis} to {@code untilMillis}. */
    private record Said(PushedReading push, long fromMillis, long untilMillis, String shows) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLaterPushCountsWhicheverClusterTookIt(boolean pushedAfterTheRestore) {
        Random random = new Random(3);
        TestCluster old = new TestCluster(5, 1);
        List<Sensor> docks = docks(400, random);
        long startMillis = old.sim.nowMillis() / 1_000 * 1_000 - 60_000;
        List<Said> first = docks.stream()
                .map(dock -> draw(dock.id(), startMillis + 100, random))
                .toList();
        List<Said> second = docks.stream()
                .map(dock -> draw(dock.id(), startMillis + 300, random))
                .toList();
        old.await(old.registry().putAll(docks));
        push(old, first);
        Backup backup = Backup.of(old);
        TestCluster next = SuccessiveClustersTest.successorOf(old);
        next.await(next.registry().putAll(docks));

        if (pushedAfterTheRestore) {
            backup.restoreInto(next);
            push(next, second);
        } else {
            push(next, second);
            backup.restoreInto(next);
        }

        Map<String, String> shown = next.listAll().stream()
                .collect(Collectors.toMap(one -> one.sensor().id(), OrderAcrossRestoreTest::shown));
        for (int i = 0; i < docks.size(); i++) {
            Said one = first.get(i);
            Said other = second.get(i);
            // A source that gives spans knows their order, but only one cluster can rely on that.
            boolean bothSpans = one.push.takenUntilMillis() != 0 && other.push.takenUntilMillis() != 0;
            boolean overlap = one.fromMillis <= other.untilMillis && other.fromMillis <= one.untilMillis;
            if (!overlap || !bothSpans || !pushedAfterTheRestore) {
                String later = (one.fromMillis > other.fromMillis ? one : other).shows;
                assertThat(shown.get(docks.get(i).id()))
                        .as("%s and %s", one, other)
                        .isEqualTo(overlap && !one.shows.equals(other.shows) ? DOUBT : later);
            }
        }
    }

    /** A tombstone keeps the time of the last push and not its reading, so a dock may show nothing. It must not show the earlier. */
    @Test
    void aRestoreAfterARemovalUndoesNoLaterPush() {
        Random random = new Random(4);
        TestCluster cluster = new TestCluster(5, 1);
        List<Sensor> docks = docks(40, random);
        long startMillis = cluster.sim.nowMillis() / 1_000 * 1_000 - 90_000;
        cluster.await(cluster.registry().putAll(docks));
        List<Said> first = docks.stream()
                .map(dock -> draw(dock.id(), startMillis + 100, random))
                .toList();
        push(cluster, first);
        Backup backup = Backup.of(cluster);
        push(
                cluster,
                docks.subList(0, 30).stream()
                        .map(dock -> draw(dock.id(), startMillis + 40_100, random))
                        .toList());
        docks.forEach(dock -> cluster.await(cluster.registry().delete(dock.id())));

        backup.restoreInto(cluster);

        List<Registered> restored = cluster.await(
                cluster.registry().getAll(docks.stream().map(Sensor::id).toList(), true));
        assertThat(restored.subList(0, 30)).allSatisfy(dock -> {
            assertThat(dock.reading()).isNull();
            assertThat(dock.answeredOutOfService()).isFalse();
            assertThat(Habits.lastValue(Kind.BIKE_DOCK, dock.model().toByteArray()))
                    .isNull();
        });
        assertThat(restored.subList(30, 40))
                .map(OrderAcrossRestoreTest::shown)
                .isEqualTo(first.subList(30, 40).stream().map(Said::shows).toList());
    }

    private static List<Sensor> docks(int count, Random random) {
        return IntStream.range(0, count)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withDevice("", 0))
                .toList();
    }

    private static Said draw(String id, long startMillis, Random random) {
        long fromMillis = startMillis + 5_000L * random.nextInt(5);
        int value = random.nextInt(4);
        PushedReading push = switch (value) {
            case 0 -> PushedReading.unknown(id, fromMillis);
            case 1 -> PushedReading.outOfService(id, fromMillis);
            default -> PushedReading.of(id, value, fromMillis);
        };
        String shows = value == 0 ? DOUBT : value == 1 ? "closed" : "" + (double) value;
        long untilMillis = fromMillis + 7_000L * random.nextInt(2);
        return new Said(
                untilMillis == fromMillis ? push : push.takenUntil(untilMillis), fromMillis, untilMillis, shows);
    }

    private static void push(TestCluster cluster, List<Said> said) {
        assertThat(cluster.await(cluster.registry()
                                .push(said.stream().map(Said::push).toList(), ""))
                        .refused())
                .isEmpty();
        cluster.runSeconds(20);
    }

    private static String shown(Registered dock) {
        if (dock.order().getNewest().getDisputed()) {
            assertThat(dock.modelOutdated()).as("its model is no evidence").isTrue();
            return DOUBT;
        }
        return dock.answeredOutOfService() ? "closed" : "" + dock.reading().value();
    }
}
