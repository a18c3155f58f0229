package org.harbinger.index.metadata;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.api.Gateway;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;

/**
 * The gateways that were paused during a restore, or by an earlier release's recovery from a minority. Their sensors' ledgers refill here while another cluster may read them, so every
 * budget must count as spent again before one is resumed, by whatever command. A sensor that leaves one loses its ledger, and if
 * it goes to another that is paused, that is shared too.
 */
public final class SharedGateways {
    private SharedGateways() {}

    public static List<Gateway> resumedAmong(List<Gateway> written, Topology seen) {
        Set<String> shared = Set.copyOf(seen.cluster().getRepairs().getSharedGatewaysList());
        return written.stream()
                .filter(gateway -> !gateway.paused() && shared.contains(gateway.id()))
                .toList();
    }

    public static boolean includes(String gateway, Topology seen) {
        return seen.cluster().getRepairs().getSharedGatewaysList().contains(gateway);
    }

    /** The entry, if one is needed, for giving sensors whose ledgers are lost to {@code gateways}. */
    public static List<Entry> handingTo(Set<String> gateways, Topology seen) {
        Set<String> shared = new TreeSet<>(seen.cluster().getRepairs().getSharedGatewaysList());
        if (shared.isEmpty()
                || !shared.addAll(seen.gateways().stream()
                        .filter(gateway -> gateway.paused() && gateways.contains(gateway.id()))
                        .map(Gateway::id)
                        .toList())) {
            return List.of();
        }
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        cluster.getRepairsBuilder().clearSharedGateways().addAllSharedGateways(shared);
        return List.of(Entries.of(cluster));
    }

    /** Notes in {@code cluster} which are shared once {@code written} are saved. */
    public static void note(List<Gateway> written, ClusterEntry.Builder cluster) {
        Set<String> before = Set.copyOf(cluster.getRepairs().getSharedGatewaysList());
        Set<String> shared = new TreeSet<>(before);
        for (Gateway gateway : written) {
            if (!gateway.paused()) {
                shared.remove(gateway.id());
                StraySensors.release(gateway.id(), cluster);
            } else if (cluster.getRepairs().getPausesNewGateways()
                    || cluster.getRepairs().hasOldCluster()) {
                shared.add(gateway.id());
            }
        }
        if (!shared.equals(before)) {
            cluster.getRepairsBuilder().clearSharedGateways().addAllSharedGateways(shared);
        }
    }
}
