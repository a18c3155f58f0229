package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A power cut costs one disk of three, on a server that has no mark beside its credentials, as when those are read-only. */
class PowerCutWithoutMarksTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void loseOneDisk() {
        cluster.register(20);
        cluster.settle();
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.machine(all.getLast()).disk().wipe();
        cluster.marks.remove(all.getLast());
        all.forEach(cluster::start);
        cluster.runSeconds(120);
    }

    @Test
    void shouldGoOnAtTheOperatorsWord() {
        MetadataWaits.goOn(cluster);

        assertAllLed();
    }

    @Test
    @KnownBug(
            value = "a recovery may have gone on from the lost disk: journal/bugs/power-cut-needs-operator.md",
            failsWith = "this element did: GroupStatus.id=1, holds=map, leader=,")
    void shouldGoOnByItself() {
        assertAllLed();
    }

    private void assertAllLed() {
        assertThat(cluster.status().groups())
                .isNotEmpty()
                .noneMatch(group -> group.leader().isEmpty());
    }
}
