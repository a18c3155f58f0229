package org.harbinger.index.placement;

import java.time.Duration;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Topology;

/**
 * A server that the metadata counts as down may only be cut off from the metadata leader. The {@link Controller} repairs no group
 * whose leader it cannot hear, so such a server passes its leads on.
 */
final class LeadershipTransfer {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private LeadershipTransfer() {}

    /** Call about once a second. */
    static void ifDown(String self, Topology topology, Replicas replicas) {
        if (!topology.isDown(self)) {
            return;
        }
        for (Group group : replicas.groups()) {
            GroupStatus status = group.status();
            status.voters().stream()
                    .filter(voter -> group.isLeading()
                            && !topology.isDown(voter)
                            && !status.lagging().contains(voter))
                    .findFirst()
                    .ifPresent(heir -> replicas.moveLeader(group.id(), status.voters(), heir, TIMEOUT));
        }
    }
}
