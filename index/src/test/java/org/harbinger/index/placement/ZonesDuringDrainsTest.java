package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Zones;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server's zone is the first letter of its name. Three zones remain after each drain. */
@Tag("fast")
class ZonesDuringDrainsTest {
    private static final Map<String, String> SEEDS = Map.of("a0", "a0:1", "b0", "b0:1", "c0", "c0:1");
    private static final Zones ZONES = new Zones(server -> server.substring(0, 1));
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Simulation sim = new Simulation(1);
    private final Map<String, IndexNode> nodes = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({
        "a0 b0 c0 a1 b1, a0",
        "a0 b0 c0 a1 b1, b1",
        "a0 b0 c0 a1 b1, a1 b0",
        "a0 b0 c0 a1 b1 a2, b1",
        "a0 b0 c0 a1 b1 c1, b1"
    })
    void noZoneEverHoldsHalfOfAGroup(String servers, String drained) {
        for (String name : List.of(servers.split(" "))) {
            NodeConfig config = new NodeConfig(name, name + ":1", ZONES.zoneOf().apply(name), "", SEEDS);
            nodes.put(name, IndexNode.start(sim.addMachine(name, Role.SERVER, 2).boot(), config, usual -> usual));
        }
        IndexNode staying = nodes.get("c0");
        sim.await(nodes.get("a0").createCluster(new Founding("hash", Settings.DEFAULT, 2)), PATIENCE);
        sim.runFor(PATIENCE);
        assertThat(staying.topology().groups()).allMatch(group -> group.getMembersCount() == 5);

        List<String> leaving = List.of(drained.split(" "));
        leaving.forEach(name -> sim.await(staying.admin().drain(name, true), PATIENCE));
        boolean finished = sim.runUntil(
                () -> {
                    assertNoZoneHasHalf(staying);
                    return staying.topology().groups().stream()
                            .flatMap(group -> group.getMembersList().stream())
                            .noneMatch(leaving::contains);
                },
                PATIENCE);

        assertThat(finished).isTrue();
    }

    private static void assertNoZoneHasHalf(IndexNode node) {
        for (Group group : node.groups()) {
            List<String> voters = group.status().voters();
            assertThat(ZONES.blocking(voters))
                    .as("zones with half of %s", voters)
                    .isZero();
        }
    }
}
