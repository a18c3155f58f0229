package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server with a small heap does not limit what the cluster holds. */
class UnequalServersTest {
    private static final String SMALL = "s4";

    /** It has room for about 1,200 of the 3,000 sensors. */
    private static final long SMALL_HEAP_BYTES = 8 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldMoveReplicasOffAHeapThatFills(int seed) {
        TestCluster cluster = new TestCluster(seed, 6);
        fill(cluster);

        assertThat(cluster.node().topology().groups()).allMatch(group -> group.getMembersCount() == 5);
    }

    @Test
    void shouldGiveUpFifthCopiesWhereNoOtherServerCanTakeThemAndMakeThemAgainOnceThereIsRoom() {
        TestCluster cluster = new TestCluster(1, 5);
        fill(cluster);

        assertThat(cluster.node().topology().groups())
                .extracting(GroupEntry::getMembersCount)
                .containsOnly(4, 5);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains("fewer than 5 copies"));

        restartSmallServer(cluster, 4L << 30);
        assertThat(cluster.node().topology().groups()).allMatch(group -> group.getMembersCount() == 5);
    }

    private static void fill(TestCluster cluster) {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(200)));
        restartSmallServer(cluster, SMALL_HEAP_BYTES);
        Random random = new Random(1);
        String text = "x".repeat(250);
        List<Sensor> sensors = IntStream.range(0, 3_000)
                .mapToObj(n -> TestCluster.sensor("d" + n, random)
                        .withAttributes(Map.of("a", n + text, "b", text, "c", text, "d", text)))
                .toList();
        for (int from = 0; from < sensors.size(); from += 30) {
            cluster.await(cluster.registry().putAll(sensors.subList(from, from + 30)));
            cluster.runSeconds(2);
        }
        cluster.runSeconds(30);

        cluster.assertHolds(sensors);
        assertThat(cluster.status().servers().get(4).sensors()).isPositive();
        assertNothingGoesBackAndForth(cluster);
    }

    /**
     * A partition that moved as the cluster formed rests all through the load. It may then make one move between the large
     * servers, which the load has left uneven. If that takes it from its leader, that server may get one other lead instead.
     */
    private static void assertNothingGoesBackAndForth(TestCluster cluster) {
        var loaded = List.copyOf(cluster.node().topology().groups());
        cluster.runSeconds(330);
        var rested = List.copyOf(cluster.node().topology().groups());
        List<String> displaced = new ArrayList<>();
        List<String> promoted = new ArrayList<>();
        List<Long> moved = new ArrayList<>();
        assertThat(rested).zipSatisfy(loaded, (after, before) -> {
            if (!before.hasShard() && !Members.isSameSet(after.getMembersList(), before.getMembersList())) {
                moved.add(before.getId());
                if (!after.getMembersList().contains(before.getWanted(0))) {
                    displaced.add(before.getWanted(0));
                }
            } else if (!after.equals(before)) {
                List<String> swapped = new ArrayList<>(before.getWantedList());
                Collections.swap(swapped, 0, swapped.indexOf(after.getWanted(0)));
                assertThat(after)
                        .isEqualTo(before.toBuilder()
                                .clearWanted()
                                .addAllWanted(swapped)
                                .build());
                promoted.add(after.getWanted(0));
            }
            assertThat(after.getMembersList().contains(SMALL))
                    .as("whether the small server holds group %d", after.getId())
                    .isEqualTo(before.getMembersList().contains(SMALL));
        });
        assertThat(moved).hasSizeLessThan(2);
        assertThat(promoted).doesNotHaveDuplicates().allMatch(displaced::contains);
        cluster.runSeconds(330);
        assertThat(cluster.node().topology().groups()).containsExactlyElementsOf(rested);
    }

    private static void restartSmallServer(TestCluster cluster, long heapBytes) {
        cluster.machine(SMALL).crash();
        cluster.machine(SMALL).setHeapBytes(heapBytes);
        cluster.start(SMALL);
        cluster.settle();
    }
}
