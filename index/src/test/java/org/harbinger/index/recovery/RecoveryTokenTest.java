package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.OperatorTokens;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery of the metadata replaces the operator's token. */
class RecoveryTokenTest {
    private static final List<String> LOST = List.of("s0", "s1");

    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = cluster.register(20);

    @ParameterizedTest
    @ValueSource(strings = {"", "hash"})
    void shouldForceNothingWithoutANewToken(String offered) {
        loseTwo();

        assertThat(cluster.refusal(recover(offered)).parameter()).isEqualTo(OperatorTokens.NEW_TOKEN);
        assertThat(metadata().epoch()).isZero();
    }

    @Test
    void shouldRevokeTheKeysThatPushAndNoOthers() {
        cluster.await(cluster.admin().putKey(new ApiKey("app", "a", 5)));
        cluster.await(cluster.admin().putKey(new ApiKey("bridge", "b", 0, "north")));
        loseTwo();

        cluster.await(recover("new"));

        assertThat(metadata().keys()).extracting(ApiKey::name).containsExactly("app");
    }

    @Test
    void shouldKeepTheTokenIfTheMapIsNotForced() {
        cluster.settle();
        cluster.machine("s0").losePower();
        cluster.runSeconds(15);

        cluster.await(cluster.admin().forceRecovery(List.of("s0"), "new", true));

        assertThat(metadata().epoch()).isPositive();
        assertThat(metadata().operatorTokenHash()).isEqualTo("hash");
    }

    @Test
    void shouldLetTheOldTokenRunItAgainOnlyUntilItEnds() {
        loseTwo();
        runUntil(recover("new"), this::hasSavedNewToken);
        restartSurvivor();
        assertThat(OperatorTokens.replacedByRecovery(metadata())).containsExactly("hash");

        // A lone survivor that restarts must be forced again.
        assertThat(cluster.refusal(recover("new")).parameter()).isEqualTo(OperatorTokens.NEW_TOKEN);
        CompletableFuture<List<String>> again = recover("newer");
        runUntil(again, metadata -> metadata.operatorTokenHash().equals("newer"));
        assertThat(OperatorTokens.replacedByRecovery(metadata())).containsExactly("hash", "new");
        cluster.await(again);

        assertThat(OperatorTokens.replacedByRecovery(metadata())).isEmpty();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldKeepTheNewTokenWhenALaterRunTakesOver() {
        loseTwo();
        runUntil(recover("new"), this::hasSavedNewToken);

        cluster.await(recover(""));

        assertThat(metadata().isRecovering()).isFalse();
        assertThat(metadata().operatorTokenHash()).isEqualTo("new");
    }

    @Test
    void shouldEndTheOldTokenAtOnceIfTheNewOneIsReplacedByHand() {
        loseTwo();
        runUntil(recover("new"), this::hasSavedNewToken);

        Refusal unfenced = cluster.refusal(cluster.admin().setOperatorTokenHash("by hand"));

        assertThat(unfenced).hasMessageStartingWith("the token is replaced, but");
        assertThat(metadata().operatorTokenHash()).isEqualTo("by hand");
        assertThat(metadata().isRecovering()).isTrue();
        assertThat(OperatorTokens.replacedByRecovery(metadata())).isEmpty();
    }

    @Test
    void shouldNotFinishWithTheOldTokenAfterACrashJustAsTheMapWasForced() {
        loseTwo();
        runUntil(recover("new"), Topology::isRecovering);
        restartSurvivor();
        assertThat(metadata().operatorTokenHash()).isEqualTo("hash");

        assertThat(cluster.refusal(recover("")).parameter()).isEqualTo(OperatorTokens.NEW_TOKEN);
        cluster.await(recover("newer"));

        assertThat(metadata().operatorTokenHash()).isEqualTo("newer");
        cluster.assertHolds(sensors);
    }

    /** The front let the request in by an older copy of the metadata than the survivor's log. */
    @Test
    void shouldNotLetATokenThatHadBeenReplacedChooseTheNext() {
        cluster.await(cluster.admin().setOperatorTokenHash("second"));
        loseTwo();

        Refusal refusal = cluster.refusal(
                TokenHolder.FIRST.at(cluster.node(), node -> node.admin().forceRecovery(LOST, "thief's", true)));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAUTHORIZED);
        cluster.await(new TokenHolder("second")
                .at(cluster.node(), node -> node.admin().forceRecovery(LOST, "third", true)));
        assertThat(metadata().operatorTokenHash()).isEqualTo("third");
    }

    private void loseTwo() {
        cluster.settle();
        LOST.forEach(server -> cluster.machine(server).losePower());
    }

    private boolean hasSavedNewToken(Topology metadata) {
        return metadata.operatorTokenHash().equals("new")
                && cluster.node().revocations().areSaved();
    }

    private void runUntil(CompletableFuture<?> run, Predicate<Topology> reached) {
        while (!reached.test(metadata())) {
            assertThat(run).isNotDone();
            cluster.sim.runFor(Duration.ofNanos(50_000));
        }
    }

    private void restartSurvivor() {
        cluster.machine("s2").crash();
        cluster.start("s2");
        cluster.runSeconds(20);
    }

    private CompletableFuture<List<String>> recover(String newTokenHash) {
        return cluster.admin().forceRecovery(LOST, newTokenHash, true);
    }

    private Topology metadata() {
        return cluster.node().topology();
    }
}
