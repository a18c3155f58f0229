package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** The metadata is forced while an upgrade from 0.4.0 is not finalized, so servers of that release may write keys afterwards. */
class KeysOffInUpgradeTest {
    private final TestCluster cluster = TestCluster.upgradedFrom(ClusterVersion.SAFER_RULES.number(), 1, 3);

    @Test
    @KnownBug(
            value = "0.4.0 writes no confirmation: journal/checking-recovery-and-identity.md",
            failsWith = "keys that are off again")
    void shouldLeaveAConfirmedKeyOnWhenTheLastReleaseChangesItsQuota() {
        cluster.await(cluster.admin().putKey(new ApiKey("app", "hash of app", 5)));
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        MetadataWaits.startAfter(cluster, List.of("s0", "s1"), 0);
        cluster.await(cluster.admin().forceRecovery(List.of("s2")));
        assertThat(cluster.await(cluster.admin().confirmKeys(null))).containsExactly("app");

        MetadataCache metadata = FieldSupport.extraction().fieldValue("metadata", MetadataCache.class, cluster.node());
        cluster.await(metadata.write(current(), List.of(Entries.of(new ApiKey("app", "hash of app", 6)))));

        assertThat(UnconfirmedKeys.in(current())).as("keys that are off again").isEmpty();
    }

    private Topology current() {
        return cluster.await(cluster.admin().currentTopology());
    }
}
