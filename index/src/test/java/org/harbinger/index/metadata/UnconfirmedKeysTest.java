package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The metadata is forced from a server that never heard of a revocation. GatekeeperTest has what callers then get. */
class UnconfirmedKeysTest {
    private static final ApiKey LEAKED = new ApiKey("leaked", "a", 9);
    private static final ApiKey APP = new ApiKey("app", "b", 9);

    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void loseARevocation() {
        List.of(LEAKED, APP).forEach(key -> cluster.await(admin().putKey(key)));
        cluster.settle();
        cluster.machine("s0").crash();
        cluster.runSeconds(5);
        assertThat(cluster.await(admin().deleteKey("leaked"))).isTrue();
        List.of("s1", "s2").forEach(server -> cluster.machine(server).crash());
        cluster.start("s0");
        cluster.runSeconds(5);
        cluster.await(admin().forceRecoveryOfCopies(List.of("s1", "s2")));
        assertThat(cluster.node().topology().key("leaked")).isEqualTo(LEAKED);
    }

    @Test
    void everyKeyIsOffUntilTheOperatorHasDoneWhatStatusSays() {
        cluster.machine("s0").losePower();
        cluster.start("s0");
        assertThat(off()).as("in the saved copy").containsExactly("app", "leaked");
        cluster.runSeconds(20);
        cluster.await(admin().forceRecovery(List.of()));
        assertThat(aboutKeys()).singleElement().satisfies(problem -> {
            assertThat(problem.severity()).isEqualTo(ClusterStatus.Health.IMPAIRED);
            assertThat(problem.what()).endsWith("app, leaked.");
            assertThat(problem.action()).endsWith("harbinger keys confirm --all");
        });

        cluster.await(admin().deleteKey("leaked"));

        assertThat(cluster.await(admin().confirmKeys(null))).containsExactly("app");
        assertThat(cluster.node().topology().keys()).containsExactly(APP);
        assertThat(aboutKeys()).isEmpty();
    }

    @Test
    void onlyAConfirmationOrANewSecretTurnsAKeyOn() {
        cluster.await(admin().putKey(new ApiKey("leaked", "a", 50)));
        cluster.await(admin().putKey(new ApiKey("alias", "a", 9)));
        cluster.await(admin().putKey(new ApiKey("made since", "c", 9)));
        assertThat(cluster.refusal(admin().confirmKeys(Set.of("app", "mistyped")))
                        .code())
                .isEqualTo(Refusal.Code.NOT_FOUND);
        assertThat(off()).containsExactly("alias", "app", "leaked");

        assertThat(cluster.await(admin().confirmKeys(Set.of("app")))).containsExactly("app");
        cluster.await(admin().putKey(new ApiKey("app", "b", 50)));
        assertThat(off()).containsExactly("alias", "leaked");

        cluster.await(admin().putKey(new ApiKey("leaked", "d", 9)));
        assertThat(off()).isEmpty();
        assertThat(cluster.node().topology().keyWithHash("a")).isNull();
    }

    private Admin admin() {
        return cluster.admin();
    }

    private List<String> off() {
        return UnconfirmedKeys.in(cluster.node().topology()).stream()
                .map(ApiKey::name)
                .toList();
    }

    private List<ClusterStatus.Problem> aboutKeys() {
        return cluster.status().problems().stream()
                .filter(problem -> problem.what().contains("revocation"))
                .toList();
    }
}
