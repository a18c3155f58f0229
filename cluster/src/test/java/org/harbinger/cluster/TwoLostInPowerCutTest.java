package org.harbinger.cluster;

import java.util.List;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All five voters lose power, and not all of them return. */
@Tag("fast")
class TwoLostInPowerCutTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(5);

    @BeforeEach
    void cutThePower() {
        cluster.create(GROUP, "a", "b", "c", "d", "e");
        cluster.write("a", GROUP, 7);
        cluster.names.forEach(name -> cluster.machine(name).losePower());
    }

    @Test
    void fourElectALeader() {
        assertElects("a", "b", "c", "d");
    }

    @Test
    @KnownBug(
            value = "one of them may be an old copy that lacks a write: journal/seeds-that-need-the-operator.md",
            failsWith = "no answer from d, e, which may hold the latest writes")
    void threeElectALeader() {
        assertElects("a", "b", "c");
    }

    private void assertElects(String... servers) {
        List.of(servers).forEach(cluster::boot);
        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
    }
}
