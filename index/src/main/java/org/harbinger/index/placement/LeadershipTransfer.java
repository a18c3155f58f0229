package org.harbinger.index.placement;

import java.time.Duration;
import java.util.List;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Topology;

/**
 * A server that the metadata counts as down may only be cut off from the metadata leader. The {@link Controller} repairs no group
 * whose leader it cannot hear, so such a server passes its leads on. So does one of the {@link Stragglers}.
 */
final class LeadershipTransfer {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private LeadershipTransfer() {}

    /** Call about once a second. */
    static void ifUnfit(String self, Topology topology, Replicas replicas) {
        if (!topology.isDown(self) && !topology.isSlow(self)) {
            return;
        }
        for (Group group : replicas.groups()) {
            GroupStatus status = group.status();
            List<String> heirs = status.voters().stream()
                    .filter(voter ->
                            !topology.isDown(voter) && !status.lagging().contains(voter))
                    .filter(voter -> topology.isDown(self) || !topology.isSlow(voter))
                    .toList();
            if (group.isLeading() && !heirs.isEmpty()) {
                String heir = heirs.get(Math.floorMod(group.id(), heirs.size()));
                replicas.moveLeader(group.id(), status.voters(), heir, TIMEOUT);
            }
        }
    }
}
