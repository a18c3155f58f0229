package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.index.Minorities;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.junit.jupiter.api.Test;

class MetadataOnFullDiskTest {
    private final Site site = new Site(1, 3);
    private final Box sound = site.boxes.getFirst();
    private final Box full = site.boxes.getLast();

    @Test
    void shouldSaveTheCopyOnceTheDiskHasRoom() throws IOException {
        full.machine.disk().setFullFor("map.");
        site.await(sound.node.admin().setOperatorTokenHash("real"));
        site.runSeconds(10);
        assertThat(new MetadataFile(full.host.disk()).load().operatorTokenHash())
                .isEqualTo("hash");

        full.machine.disk().setFull(false);
        site.runSeconds(5);

        assertThat(new MetadataFile(full.host.disk()).load().operatorTokenHash())
                .isEqualTo("real");
    }

    @Test
    void shouldSaveAnOrdinaryChangeToo() throws IOException {
        full.machine.disk().setFullFor("map.");
        site.await(sound.node.admin().putGateways(List.of(new Gateway("added", "added:1", 1_000, true))));
        site.runSeconds(10);

        full.machine.disk().setFull(false);
        site.runSeconds(5);

        assertThat(new MetadataFile(full.host.disk()).load().gateway("added")).isNotNull();
    }

    @Test
    void shouldJoinASurvivorBesideALostSeedThatCannotSetItsDataAside() {
        site.boxes.subList(1, 3).forEach(box -> box.machine.losePower());
        Minorities.recoverAsEarlierRelease(site.sim, sound.node, List.of("s1", "s2"), "recovered");
        full.machine.disk().setFull(true);
        full.start(Site.seedsOf(site.boxes));
        site.runSeconds(10);

        Box added = site.add("s3").start(Site.seedsOf(site.boxes));
        site.runSeconds(30);

        assertThat(added.node.topology().operatorTokenHash()).isEqualTo("recovered");
    }
}
