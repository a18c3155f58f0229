package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a server that is still warming up stays out of the way, in a simulated cluster of three. */
class WarmUpGateTest {
    private static final List<String> NAMES = List.of("s0", "s1", "s2");
    private static final Map<String, String> SEEDS = Map.of("s0", "s0:1", "s1", "s1:1", "s2", "s2:1");

    private final Simulation sim = new Simulation(1);
    private final Map<String, Machine> machines = new HashMap<>();
    private final Map<String, IndexNode> nodes = new HashMap<>();
    private CompletableFuture<Void> warmUp = new CompletableFuture<>();

    @BeforeEach
    void createWhileWarmingUp() {
        NAMES.forEach(this::start);
        sim.await(nodes.get("s0").createCluster(new Founding("hash", Settings.DEFAULT, 1)), Duration.ofSeconds(10));
        runSeconds(10);
        assertThat(nodes.values()).as("a new cluster has nothing to serve yet").allMatch(IndexNode::isWarmingUp);
        warmUp.complete(null);
        warmUp = new CompletableFuture<>();
    }

    @Test
    void aRestartedServerVotesButLeavesSearchesToTheOthers() {
        restart("s2");
        runSeconds(15);
        assertThat(nodes.get("s2").isCaughtUp()).isTrue();
        assertThat(nodes.get("s2").mayWarmUp()).isCompleted();
        assertThat(nodes.get("s2").isWarmingUp()).isTrue();
        assertThat(health()).as("a rolling restart waits for this").isEqualTo(Health.DEGRADED);

        warmUp.completeExceptionally(new IllegalStateException("even a warm-up that fails ends"));
        assertThat(nodes.get("s2").warmedUp()).isCompleted();
        runSeconds(2);
        assertThat(health()).isEqualTo(Health.HEALTHY);
    }

    @Test
    void itServesAtOnceAfterAPowerCut() {
        NAMES.forEach(name -> machines.get(name).losePower());
        start("s0");
        start("s1");
        runSeconds(1);

        assertThat(nodes.get("s0").isWarmingUp()).isFalse();
        assertThat(nodes.get("s1").isWarmingUp()).isFalse();

        runSeconds(20);
        start("s2");
        runSeconds(1);
        assertThat(nodes.get("s2").isWarmingUp())
                .as("the others are still cold")
                .isFalse();
        assertThat(nodes.values()).noneMatch(node -> node.mayWarmUp().isDone());
    }

    @Test
    void afterAPowerCutItIsReadyOnlyOnceItsGroupsHaveLeaders() {
        NAMES.forEach(name -> machines.get(name).losePower());
        NAMES.forEach(this::start);

        List<CompletableFuture<Boolean>> ledWhenReady = nodes.values().stream()
                .map(node -> node.warmedUp()
                        .thenApply(_ ->
                                node.groups().stream().allMatch(group -> group.isSound() && group.leader() != null)))
                .toList();
        runSeconds(5);

        assertThat(ledWhenReady).allSatisfy(led -> assertThat(led).isCompletedWithValue(true));
    }

    @Test
    void itStepsInWhenAnotherServerFails() {
        restart("s2");
        runSeconds(10);
        machines.get("s0").losePower();
        sim.await(nodes.get("s1").admin().putKey(new ApiKey("app", "hash of it", 1)), Duration.ofSeconds(5));
        runSeconds(7);

        assertThat(nodes.get("s2").isWarmingUp()).isFalse();
    }

    @Test
    void aNewServerJoinsOnlyWhenItIsWarm() {
        start("s3");
        runSeconds(15);
        assertThat(nodes.get("s0").topology().serverNames()).isEqualTo(NAMES);

        warmUp.complete(null);
        runSeconds(3);
        assertThat(nodes.get("s0").topology().serverNames()).contains("s3");
    }

    private void start(String name) {
        Machine machine = machines.computeIfAbsent(name, _ -> sim.addMachine(name, Role.SERVER, 2));
        NodeConfig config = new NodeConfig(name, name + ":1", "", "", SEEDS);
        nodes.put(name, IndexNode.start(machine.boot(), config, UnaryOperator.identity(), warmUp));
    }

    private void restart(String name) {
        machines.get(name).losePower();
        start(name);
    }

    private Health health() {
        return sim.await(nodes.get("s0").admin().status(), Duration.ofSeconds(5))
                .health();
    }

    private void runSeconds(int seconds) {
        sim.runFor(Duration.ofSeconds(seconds));
    }
}
