package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SlowDiskLeadersTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldNotCountOnTheVoteOfADeadServer() {
        cluster.register(10);
        cluster.runSeconds(120);
        cluster.settle();
        cluster.machine(cluster.running().get(1)).disk().slow(Duration.ofSeconds(2));
        cluster.machine(cluster.running().getLast()).crash();
        cluster.runSeconds(1);

        Map<Long, String> firstLeaders = new HashMap<>();
        for (int second = 0; second < 60; second++) {
            cluster.runSeconds(1);
            cluster.status().groups().stream()
                    .filter(group -> !group.leader().isEmpty())
                    .forEach(group -> assertThat(group.leader())
                            .isEqualTo(firstLeaders.computeIfAbsent(group.id(), _ -> group.leader())));
        }
        assertThat(firstLeaders).hasSameSizeAs(cluster.status().groups());
    }

    @Test
    void shouldKeepEachLeaderWhileTheDeadServerIsDropped() {
        cluster.register(10);
        cluster.runSeconds(120);
        cluster.settle();
        cluster.machine(cluster.running().get(1)).disk().slow(Duration.ofSeconds(2));
        cluster.machine(cluster.running().getLast()).crash();
        cluster.runSeconds(1);

        Set<Long> led = new HashSet<>();
        for (int second = 0; second < 90; second++) {
            cluster.runSeconds(1);
            List<Long> ledNow = cluster.status().groups().stream()
                    .filter(group -> !group.leader().isEmpty())
                    .map(group -> group.id())
                    .toList();
            assertThat(led).as("second " + second).isSubsetOf(ledNow);
            led.addAll(ledNow);
        }

        assertThat(led).hasSameSizeAs(cluster.status().groups());
    }

    @Test
    void shouldGiveLeadsBackToAServerOnlyOnceItsDiskIsQuick() {
        cluster.settle();
        String slow = cluster.running().getLast();
        cluster.machine(slow).crash();
        cluster.runSeconds(2);
        cluster.machine(slow).disk().slow(Duration.ofMillis(1_500));
        cluster.start(slow);

        for (int second = 0; second < 180; second += 5) {
            cluster.runSeconds(5);
            assertThat(cluster.status().groups()).noneMatch(group -> slow.equals(group.leader()));
        }

        cluster.machine(slow).disk().slow(Duration.ofMillis(2));
        cluster.register(10);
        cluster.runSeconds(30);
        assertThat(cluster.status().groups()).anyMatch(group -> slow.equals(group.leader()));
    }

    @Test
    void shouldMoveNoLeadWhoseElectionNeedsASlowDisk() {
        cluster.settle();
        String quick = cluster.running().getLast();
        cluster.machine(quick).crash();
        cluster.runSeconds(2);
        cluster.running().forEach(server -> cluster.machine(server).disk().slow(Duration.ofMillis(1_500)));
        // These only make the disks show that they are slow, and may take longer than a request is given.
        Random random = new Random(1);
        var _ = cluster.node()
                .registry()
                .putAll(IntStream.range(0, 10)
                        .mapToObj(n -> TestCluster.sensor("d" + n, random))
                        .toList());
        cluster.runSeconds(30);
        cluster.start(quick);

        for (int second = 0; second < 180; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.status().groups())
                    .as("second " + second)
                    .noneMatch(group -> group.leader().isEmpty());
        }
    }
}
