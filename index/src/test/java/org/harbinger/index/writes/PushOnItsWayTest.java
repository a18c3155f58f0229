package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key or the token ends after a push has left its server's queue. */
@Tag("fast")
class PushOnItsWayTest {
    private static final Sensor DOCK = new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false);

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 8);
    private List<String> shard = List.of();
    private List<String> metadata = List.of();

    @BeforeEach
    void register() {
        cluster.await(cluster.registry().put(DOCK));
        for (String key : List.of("feed", "other")) {
            cluster.await(cluster.admin().putKey(new ApiKey(key, "hash of " + key, 0, "north")));
        }
        cluster.await(push(cluster.node(), 3));
        cluster.runSeconds(1);
        metadata = cluster.settle().groups().getFirst().members();
        shard = cluster.node().topology().shardsOf(TestCluster.KIND).getFirst().members();
    }

    /** Its own server is paused just after it has judged the key. */
    @ParameterizedTest
    @CsvSource({"feed, 3", "other, 9"})
    void theLeaderLogsNoPushOfARevokedKeyButDoesLogAnothers(String revoked, double reading) {
        String late = cluster.running().stream()
                .filter(name -> !shard.contains(name) && !metadata.contains(name))
                .findFirst()
                .orElseThrow();
        IndexNode node = cluster.node(late);
        int[] judged = {0};
        RequestArrival arrival = new RequestArrival(
                        node.clock(),
                        0,
                        _ -> {
                            if (node.topology().key("feed") == null) {
                                throw new Refusal(Refusal.Code.UNAUTHORIZED, "that key has been revoked");
                            }
                            if (++judged[0] == 2) { // It is leaving the queue.
                                cluster.machine(late).pauseAtNextSend();
                            }
                        },
                        RequestArrival.Terms.NONE)
                .byKey("hash of feed");
        CompletableFuture<?> push = arrival.during(() -> push(node, 9));
        cluster.sim.runFor(Duration.ofMillis(200));
        assertThat(judged[0]).isEqualTo(2);

        cluster.await(cluster.node(metadata.getFirst()).admin().deleteKey(revoked));
        cluster.runSeconds(1);
        assertThat(reading()).isEqualTo(3);
        cluster.machine(late).resume();
        cluster.await(push.handle((_, _) -> true));

        assertThat(reading()).isEqualTo(reading);
        assertThat(push.isCompletedExceptionally()).isEqualTo(reading == 3);
    }

    /**
     * Stalls the disks of the shard's two followers. The metadata and the directory get five copies first, so that they keep their
     * majorities wherever they are. Gives the server that took the push.
     */
    private IndexNode logPushThatCannotCommit() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(3, 5)));
        cluster.runSeconds(60);
        var groups = cluster.settle().groups();
        assertThat(groups)
                .filteredOn(group -> List.of("map", "directory").contains(group.holds()))
                .hasSize(3)
                .allMatch(group -> group.copies() == 5);
        var docks = groups.stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
        metadata = groups.getFirst().members();
        shard = docks.members();
        List<String> stalled =
                shard.stream().filter(name -> !name.equals(docks.leader())).toList();
        IndexNode node = cluster.node(metadata.stream()
                .filter(name -> !stalled.contains(name))
                .findFirst()
                .orElseThrow());
        stalled.forEach(name -> cluster.machine(name).disk().setHung(true));
        CompletableFuture<?> push = TokenHolder.FIRST.at(node, at -> push(at, 9));
        cluster.sim.runFor(Duration.ofMillis(100));
        assertThat(push).isNotDone();
        return node;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPushKeysEndIsNotAcknowledgedWhileAShardCouldStillCommitAnOldPush(boolean byNewSecret) {
        IndexNode node = logPushThatCannotCommit();
        Supplier<CompletableFuture<?>> end = () -> byNewSecret
                ? node.admin().putKey(new ApiKey("feed", "new", 0, "north"))
                : node.admin().deleteKey("feed");

        assertThat(cluster.refusal(end.get())).hasMessageStartingWith("the change is saved, but if it ends a secret,");
        assertThat(node.topology().keyWithHash("hash of feed")).isNull();
        assertThat(cluster.refusal(end.get())).hasMessageStartingWith("the change is saved, but if it ends a secret,");

        shard.forEach(name -> cluster.machine(name).disk().setHung(false));
        cluster.settle();
        cluster.await(end.get().thenApply(_ -> true));
    }

    @Test
    void theRepeatOfTurningAPushKeyIntoAnAppsKeyWaitsForTheShardsToo() {
        IndexNode node = logPushThatCannotCommit();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.refusal(node.admin().changeKey("feed", true, _ -> new ApiKey("feed", "new", 5))))
                    .hasMessageStartingWith("the change is saved, but if it ends a secret,");
        }
    }

    @Test
    void anAppsKeyIsRevokedWithoutWaitingForAShard() {
        cluster.await(cluster.admin().putKey(new ApiKey("app", "hash of app", 5, "")));

        assertThat(cluster.await(logPushThatCannotCommit().admin().deleteKey("app")))
                .isTrue();
    }

    @Test
    void aTokensReplacementIsNotAcknowledgedWhileAShardCouldStillCommitAnOldPush() {
        IndexNode node = logPushThatCannotCommit();

        assertThat(cluster.refusal(node.admin().setOperatorTokenHash("new")))
                .hasMessageStartingWith("the token is replaced, but writes");

        shard.forEach(name -> cluster.machine(name).disk().setHung(false));
        cluster.settle();
        cluster.await(new TokenHolder("new").at(node, at -> at.admin().setOperatorTokenHash("new")));
    }

    private double reading() {
        return cluster.await(cluster.node(metadata.getFirst()).registry().get(DOCK.id()))
                .reading()
                .value();
    }

    private CompletableFuture<?> push(IndexNode node, double value) {
        return node.registry().push(List.of(PushedReading.of(DOCK.id(), value, cluster.sim.nowMillis())), "north");
    }
}
