package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.sim.Simulation;

/** Steps for servers that are too few to recover in place. */
public final class Minorities {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private Minorities() {}

    /** The operator's recovery names {@code rescue}, and begins nothing. */
    public static void assertRefused(Simulation sim, IndexNode asked, List<String> lost) {
        long epoch = asked.topology().epoch();
        CompletableFuture<Throwable> failure =
                asked.admin().forceRecovery(lost).handle((_, thrown) -> thrown == null ? null : Futures.cause(thrown));

        assertThat(sim.await(failure, PATIENCE)).isInstanceOfSatisfying(Refusal.class, refusal -> {
            assertThat(refusal).hasMessageEndingWith("harbinger rescue");
            assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT);
            assertThat(refusal.parameter()).isEqualTo("rescue");
        });
        assertThat(asked.topology().epoch()).isEqualTo(epoch);
    }

    /** The operator's recovery or, if that names {@code rescue}, the one that a rescue runs. For tests of what both then do. */
    public static CompletableFuture<List<String>> recoverEitherWay(IndexNode asked, List<String> lost) {
        return asked.admin()
                .forceRecovery(lost)
                .exceptionallyCompose(failure ->
                        Futures.cause(failure) instanceof Refusal refusal && "rescue".equals(refusal.parameter())
                                ? asked.admin().forceRecoveryOfCopies(lost)
                                : CompletableFuture.failedFuture(failure));
    }

    /**
     * Checks that this release refuses, and then leaves the folders as 0.4.0 did, which went on from any survivor under a new token.
     * Clusters that it left so are still met after an upgrade.
     */
    public static void recoverAsEarlierRelease(
            Simulation sim, IndexNode asked, List<String> lost, String newTokenHash) {
        assertRefused(sim, asked, lost);
        sim.await(asked.admin().forceRecoveryOfCopies(lost), PATIENCE);
        sim.await(asked.admin().setOperatorTokenHash(newTokenHash), PATIENCE);
    }

    public static void recoverAsEarlierRelease(TestCluster cluster, List<String> lost, String newTokenHash) {
        recoverAsEarlierRelease(cluster.sim, cluster.node(), lost, newTokenHash);
    }
}
