package org.harbinger.index.admin;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.api.Gateway;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.ClusterEntry;

/**
 * The gateways that were paused during a restore. Their sensors' ledgers refill here while another cluster may read them, so every
 * budget must count as spent again before one is resumed, by whatever command.
 */
final class SharedGateways {
    private SharedGateways() {}

    static boolean resumesAny(List<Gateway> written, Topology seen) {
        Set<String> shared = Set.copyOf(seen.cluster().getRepairs().getSharedGatewaysList());
        return written.stream().anyMatch(gateway -> !gateway.paused() && shared.contains(gateway.id()));
    }

    /** Notes in {@code cluster} which are shared once {@code written} are saved. */
    static void note(List<Gateway> written, ClusterEntry.Builder cluster) {
        Set<String> before = Set.copyOf(cluster.getRepairs().getSharedGatewaysList());
        Set<String> shared = new TreeSet<>(before);
        for (Gateway gateway : written) {
            if (!gateway.paused()) {
                shared.remove(gateway.id());
            } else if (cluster.getRepairs().getPausesNewGateways()) {
                shared.add(gateway.id());
            }
        }
        if (!shared.equals(before)) {
            cluster.getRepairsBuilder().clearSharedGateways().addAllSharedGateways(shared);
        }
    }
}
