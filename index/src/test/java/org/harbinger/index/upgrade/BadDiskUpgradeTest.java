package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that was away when the upgrade was finalized returns with a disk that will not take the new version. */
class BadDiskUpgradeTest {
    private static final int AFTER = ClusterVersion.SPOKEN.newest();

    private final Site site = new Site(1, 4, new VersionRange(AFTER - 1, AFTER - 1));
    private final Box away = site.boxes.getLast();
    private final SimDisk disk = away.machine.disk();

    @BeforeEach
    void finalizeWithoutOneServer() {
        for (Box box : site.boxes) {
            box.speaks = ClusterVersion.SPOKEN;
            box.start(Site.seedsOf(site.boxes));
            site.runSeconds(10);
        }
        away.machine.losePower();
        site.runSeconds(40);
        site.await(site.boxes.getFirst().node.upgrade().finalizeUpgrade());
        site.boxes.getFirst().register(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"full", "failing", "hung"})
    void shouldServeAllTheSame(String how) {
        disk.setFull(how.equals("full"));
        disk.setFailingSyncs(how.equals("failing"));
        disk.setHung(how.equals("hung"));

        away.start(Site.seedsOf(site.boxes));
        site.runSeconds(30);

        assertThat(away.node.versions().inUse()).isEqualTo(AFTER);
        assertThat(TestCluster.ids(away.search())).hasSize(105).containsExactlyInAnyOrderElementsOf(site.saved);
    }

    @Test
    void shouldStoreNothingUntilTheVersionIsSaved() throws IOException {
        disk.setFullFor("server");
        away.start(Site.seedsOf(site.boxes));
        site.runSeconds(5);
        Map<String, Integer> before = logAndMetadata();

        site.runSeconds(60);

        assertThat(away.node.versions().inUse()).isEqualTo(AFTER);
        assertThat(logAndMetadata()).isNotEmpty().isEqualTo(before);

        disk.setFull(false);
        site.runSeconds(90);
        assertThat(logAndMetadata()).isNotEqualTo(before);
        assertThat(away.status().problems()).isEmpty();
    }

    private Map<String, Integer> logAndMetadata() throws IOException {
        Map<String, Integer> hashes = new TreeMap<>();
        for (String name : away.host.disk().list()) {
            if (name.startsWith("log-") || name.startsWith("map.")) {
                try (InputStream in = away.host.disk().read(name)) {
                    hashes.put(name, Arrays.hashCode(in.readAllBytes()));
                }
            }
        }
        return hashes;
    }
}
