package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One of a shard's servers is down for a few seconds, around a split. The other two are then lost, the first comes back,
 * and the operator forces a recovery. The metadata loses nothing, and no disk is wiped.
 */
class RecoveryDuringSplitsTest {
    private final TestCluster cluster = new TestCluster(2, 6);
    private final List<String> halts = new ArrayList<>();
    private List<Sensor> sensors;
    private long shard;
    private String behind;
    private List<String> lost;

    @BeforeEach
    void register() {
        cluster.sim.onHalt(halt -> halts.add(halt.getMessage() + " " + halt.getCause()));
        sensors = cluster.register(40);
        cluster.settle();
        cluster.runSeconds(60);
        Topology metadata = cluster.node().topology();
        shard = metadata.shardsOf(KIND).getFirst().group();
        behind = metadata.membersOf(shard).getFirst();
        lost = metadata.membersOf(shard).subList(1, 3);
    }

    @Test
    void shouldNotGiveAPlannedSplitARangeThatEndsBeforeItBegins() {
        cluster.machine(behind).crash();
        cluster.runSeconds(5);
        splitAll();
        splitAll();
        planASplit();

        recover();
        for (int second = 0; second < 60; second++) {
            List<String> running = cluster.running();
            cluster.startSearch(running.get(second % running.size()), TestCluster.everything());
            cluster.runSeconds(1);
            running.stream().filter(server -> !cluster.machine(server).isUp()).forEach(cluster::start);
        }

        assertThat(halts).isEmpty();
        assertThat(cluster.node().topology().shardsOf(KIND)).allMatch(range -> range.fromCell() < range.toCell());
    }

    @Test
    void shouldCallNoAnswerCompleteIfTheSurvivorOfANewShardHadYetToAdoptIt() {
        stopBehindIntoASplit(20);

        recover();

        Answer answer = cluster.search(cluster.running().getLast(), TestCluster.everything());
        if (answer.complete()) {
            assertThat(answer.rows().size()).as("sensors in a complete answer").isEqualTo(sensors.size());
        }
    }

    @Test
    void shouldLeaveEachSensorInOneShardIfTheSurvivorSawASealButNoDrop() {
        stopBehindIntoASplit(70);

        recover();

        assertThat(cluster.status().sensors()).as("sensors in all shards").isEqualTo(sensors.size());
    }

    private void stopBehindIntoASplit(int millis) {
        cluster.admin().splitBusiest(1);
        runUntilAGroup(group -> group.getShard().getParent() == shard && group.getCreated());
        cluster.sim.runFor(Duration.ofMillis(millis));
        cluster.machine(behind).crash();
        cluster.runSeconds(8);
        splitAll();
    }

    private void splitAll() {
        cluster.await(cluster.admin().splitBusiest(100));
        cluster.runSeconds(3);
    }

    private void planASplit() {
        cluster.admin().splitBusiest(100);
        runUntilAGroup(group -> group.getShard().getParent() == shard);
    }

    private void runUntilAGroup(Predicate<GroupEntry> test) {
        assertThat(cluster.sim.runUntil(
                        () -> cluster.node().topology().groups().stream().anyMatch(test), Duration.ofSeconds(10)))
                .isTrue();
    }

    private void recover() {
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(behind);
        cluster.runSeconds(12);
        cluster.await(cluster.admin().forceRecovery(lost));
        cluster.runSeconds(30);
    }
}
