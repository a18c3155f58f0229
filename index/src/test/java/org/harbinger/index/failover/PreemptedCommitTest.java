package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.junit.jupiter.api.Test;

/**
 * A simulated task runs whole, but a real group's thread can lose its core anywhere, and gives way to queries. Here it
 * does so for some milliseconds inside a commit, while the server's network and query threads run on. Nothing fails.
 */
class PreemptedCommitTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldNotShowOneClientAnOlderReadingAfterANewerOne() {
        Sensor sensor = cluster.register(1).getFirst();
        GroupStatus shard = shardOf(cluster.settle());
        String leader = shard.leader();
        String follower = shard.members().stream()
                .filter(server -> !server.equals(leader))
                .findFirst()
                .orElseThrow();
        cluster.machine(leader).crash();
        PreemptibleHost host = new PreemptibleHost(cluster.machine(leader).boot());
        IndexNode node =
                IndexNode.start(host, new NodeConfig(leader, leader + ":1", "", "", Map.of(follower, follower + ":1")));
        cluster.runSeconds(40);
        assertThat(shardOf(cluster.await(node.admin().status())).leader()).isEqualTo(leader);
        cluster.search(follower, TestCluster.verifying(sensor));
        cluster.runSeconds(140);

        Query look = TestCluster.verifying(sensor).withWaitMillis(0);
        List<Long> seen = new ArrayList<>();
        Runnable askFollowerThenLeader = () -> {
            Answer first = cluster.search(follower, look);
            Loop loop = host.queryLoops().getFirst();
            CompletableFuture<Answer> second = CompletableFuture.supplyAsync(
                            () -> node.search(look, ApiKey.ANONYMOUS, loop), loop)
                    .thenCompose(Function.identity());
            if (cluster.sim.runUntil(second::isDone, Duration.ofMillis(20))) {
                seen.add(first.rows().seq(0));
                seen.add(second.join().rows().seq(0));
            }
        };
        host.duringEachCommit = askFollowerThenLeader;
        cluster.search(follower, TestCluster.verifying(sensor));
        cluster.runSeconds(2);

        assertThat(seen)
                .as("the sensor's seq, in one client's answers from two servers in turn")
                .isNotEmpty()
                .isSorted();
    }

    private static GroupStatus shardOf(ClusterStatus status) {
        return status.groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }

    /** A host whose groups have a loop of their own, which stands still while {@link #duringEachCommit} runs. */
    private static final class PreemptibleHost implements Host, Clock, Loop {
        Runnable duringEachCommit;

        private final Host host;
        private final Loop carrier;
        private final List<Runnable> heldUp = new ArrayList<>();
        private boolean running;
        private boolean preempted;

        PreemptibleHost(Host host) {
            this.host = host;
            this.carrier = host.loops().getLast();
        }

        /** The leader looks at the clock as it begins to tell the holders of a commit. */
        @Override
        public long monotonicNanos() {
            if (duringEachCommit != null && inLoop() && isCalledFrom("forEachHolder")) {
                preempted = true;
                duringEachCommit.run();
                preempted = false;
                heldUp.forEach(this::execute);
                heldUp.clear();
            }
            return host.clock().monotonicNanos();
        }

        private static boolean isCalledFrom(String method) {
            return StackWalker.getInstance()
                    .walk(frames -> frames.limit(5)
                            .anyMatch(frame -> frame.getMethodName().equals(method)));
        }

        @Override
        public void execute(Runnable task) {
            carrier.execute(() -> run(task));
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            return carrier.schedule(delayNanos, () -> run(task));
        }

        private void run(Runnable task) {
            if (preempted) {
                heldUp.add(task);
                return;
            }
            running = true;
            task.run();
            running = false;
        }

        @Override
        public boolean inLoop() {
            return running && !preempted;
        }

        @Override
        public List<Loop> loops() {
            return List.of(this);
        }

        /** One loop, counted as often as the other servers have loops. A server with fewer cores would be given fewer leads. */
        @Override
        public List<Loop> queryLoops() {
            return Collections.nCopies(host.queryLoops().size(), host.loops().getFirst());
        }

        @Override
        public Loop networkLoop() {
            return host.loops().getFirst();
        }

        @Override
        public Clock clock() {
            return this;
        }

        @Override
        public long wallMillis() {
            return host.clock().wallMillis();
        }

        @Override
        public Executor background() {
            return host.background();
        }

        @Override
        public long heapBytes() {
            return host.heapBytes();
        }

        @Override
        public RandomGenerator newRandom() {
            return host.newRandom();
        }

        @Override
        public Network network() {
            return host.network();
        }

        @Override
        public Disk disk() {
            return host.disk();
        }

        @Override
        public void halt(String why, Throwable cause) {
            host.halt(why, cause);
        }
    }
}
