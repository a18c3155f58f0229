package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.cluster.Group;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.sim.Machine;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One server of three is in trouble, and never for long enough to be left out. Searches go to another. */
class SlowServerTest {
    private static final String ASKED = "s0";
    private static final String SLOW = "s1";

    private final TestCluster cluster = new TestCluster(2, 3);
    private final Machine slow = cluster.machine(SLOW);
    private final List<CompletableFuture<Answer>> searches = new ArrayList<>();

    @BeforeEach
    void settle() {
        cluster.register(200);
        cluster.runSeconds(40);
        cluster.settle();
        assertThat(shardsLedBy(SLOW)).isPositive();
        searchFor(500);
    }

    @Test
    void onlyTheFirstOfManyPausesCostsAnswers() {
        pauseFor(750);
        searches.clear();

        for (int millis : new int[] {400, 700, 150, 900, 300, 750, 850, 250}) {
            pauseFor(millis);
        }

        assertAllWhole();
    }

    @Test
    void aPauseSoonAfterACrashCostsNoAnswer() {
        cluster.machine("s2").crash();
        searchFor(1_000);
        searches.clear();

        pauseFor(400);

        assertAllWhole();
    }

    @Test
    void aPauseThatNoSearchMetIsAWarningToo() {
        pauseUnsearched();

        pauseFor(700);

        assertAllWhole();
    }

    @Test
    void aLeaderWhoseFramesQueueUpIsReplacedThoughOnlyOneFollowerIsAsked() {
        pauseUnsearched();

        queueUp(List.of(slow), 0, 4_500);

        assertThat(shardsLedBy(SLOW)).isZero();
        assertAllWhole();
    }

    /** A thin link is quick again as soon as it has nothing to carry. */
    @Test
    void aServerThatWasSlowLeadsAgainButNotAtOnce() {
        queueUp(List.of(slow), 0, 3_000);
        cluster.sim.network().heal();

        cluster.runSeconds(20);
        assertThat(shardsLedBy(SLOW)).isZero();
        cluster.runSeconds(25);
        assertThat(shardsLedBy(SLOW)).isPositive();
    }

    @Test
    void leadersStayWhenAllAreSlow() {
        List<Integer> terms = terms();
        queueUp(cluster.running().stream().map(cluster::machine).toList(), 0, 900);
        searches.clear();

        for (int turn = 0; turn < 60; turn++) {
            cluster.running().forEach(server -> searches.add(cluster.startSearch(server, TestCluster.nearby())));
            cluster.sim.runFor(Duration.ofMillis(100));
        }

        assertThat(terms()).isEqualTo(terms);
        assertAllWhole();
    }

    /** The delay of what some servers send grows too slowly to leave a silence. */
    private void queueUp(List<Machine> senders, int fromMillis, int toMillis) {
        for (int millis = fromMillis; millis <= toMillis; millis += 50) {
            NetworkConditions late =
                    new NetworkConditions(Duration.ofMillis(millis), Duration.ZERO, 0, 0, 0, Duration.ZERO);
            senders.forEach(sender -> cluster.sim.network().setConditions(sender, late));
            searchFor(150);
        }
    }

    private void pauseUnsearched() {
        cluster.runSeconds(10);
        slow.pause();
        cluster.runSeconds(2);
        slow.resume();
        cluster.runSeconds(10);
        assertThat(shardsLedBy(SLOW)).isPositive();
    }

    private void pauseFor(int millis) {
        slow.pause();
        searchFor(millis);
        slow.resume();
        searchFor(300);
    }

    private void searchFor(int millis) {
        for (int spent = 0; spent < millis; spent += 50) {
            searches.add(cluster.startSearch(ASKED, TestCluster.nearby()));
            cluster.sim.runFor(Duration.ofMillis(50));
        }
    }

    private void assertAllWhole() {
        assertThat(searches.stream()
                        .map(cluster::await)
                        .filter(answer -> !answer.complete())
                        .count())
                .as("incomplete answers of %d", searches.size())
                .isZero();
    }

    private List<Integer> terms() {
        return shards().stream().map(group -> group.status().term()).toList();
    }

    private long shardsLedBy(String server) {
        return shards().stream().filter(group -> server.equals(group.leader())).count();
    }

    private List<Group> shards() {
        return ShardReplicas.groups(cluster, ASKED).stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.contents() != null
                        && shard.contents().kind().name().equals(TestCluster.KIND))
                .toList();
    }
}
