package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.harbinger.index.Site;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

/** A server changes its address, and the others keep the command lines that they had. */
class MovedServerTest {
    @Test
    void shouldSurviveARollingRestartAfterAServerWasReplacedAtANewAddress() {
        Site site = new Site(1, 3);
        Site.Box s0 = site.boxes.get(0);
        Site.Box s1 = site.boxes.get(1);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        site.boxes.get(2).machine.losePower();
        site.add("s2").start(seeds);
        site.runSeconds(120);
        assertThat(s0.status().problems()).as("once s2 is replaced").isEmpty();

        s0.start(seeds);
        site.runSeconds(300);
        s1.start(seeds);
        site.runSeconds(300);

        assertThat(s0.status().problems()).as("after the restarts").isEmpty();
        assertThat(s0.search().complete()).isTrue();
    }

    @Test
    void shouldTakeItsNameToANewAddressAmongMoreServersThanItKeepsAsking() {
        Site site = new Site(1, 16);
        Site.Box moved = site.boxes.getLast();
        moved.machine.crash();
        moved.address = "elsewhere:1";

        moved.start(Site.seedsOf(site.boxes.subList(0, 3)));
        site.runSeconds(15);

        assertThat(site.boxes
                        .getFirst()
                        .node
                        .topology()
                        .requireServer(moved.name)
                        .address())
                .isEqualTo("elsewhere:1");
    }

    @Test
    void shouldFindAnotherThatMovedAtTheSameTimeWhileTheMapIsDown() {
        Site site = new Site(1, 6);
        Map<String, String> seeds = Site.seedsOf(site.boxes.subList(0, 3));
        List<String> ofMetadata = site.boxes.getFirst().node.topology().membersOf(Topology.METADATA_GROUP);
        List<Site.Box> moved = site.boxes.stream()
                .filter(box -> !ofMetadata.contains(box.name))
                .limit(2)
                .toList();
        site.boxes.stream()
                .filter(box -> ofMetadata.contains(box.name))
                .limit(2)
                .forEach(box -> box.machine.losePower());
        for (Site.Box box : moved) {
            box.machine.crash();
            box.address = box.name + ":2";
        }

        moved.forEach(box -> box.start(seeds));
        site.runSeconds(30);

        assertThat(moved.getFirst().status().servers())
                .filteredOn(server -> server.state().equals("down"))
                .hasSize(2);
    }

    @Test
    void shouldGoOnAfterEveryServerMovedAndWasGivenThreeNewSeeds() {
        Site site = new Site(1, 5);
        for (Site.Box box : site.boxes) {
            box.machine.crash();
            box.address = box.machine.name() + ":2";
        }

        site.boxes.forEach(box -> box.start(Site.seedsOf(site.boxes.subList(0, 3))));
        site.runSeconds(600);

        assertThat(site.boxes.getFirst().status().problems()).isEmpty();
    }
}
