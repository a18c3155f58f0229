package org.harbinger.index.metadata;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.metadata.wire.Strays;

/**
 * The sensors that have left a {@linkplain SharedGateways shared gateway}, through which the cluster of a backup may still read them.
 * This cluster reads none of them until that gateway is resumed or deleted, and both make every budget count as spent first. Only from
 * cluster version 11.
 *
 * <p>They are kept by the hash codes of their ids, so a sensor that shares one waits too.
 */
public final class StraySensors {
    /** They take 80 kB in the cluster's entry. */
    public static final int MOST = 20_000;

    private StraySensors() {}

    public static boolean includes(String id, Topology seen) {
        Repairs repairs = seen.cluster().getRepairs();
        return repairs.getStraysCount() > 0
                && repairs.getStraysMap().values().stream()
                        .anyMatch(strays -> Collections.binarySearch(strays.getIdHashesList(), id.hashCode()) >= 0);
    }

    /** The gateways that some have left, in order. */
    public static List<String> awaitedGateways(Topology seen) {
        return seen.cluster().getRepairs().getStraysMap().keySet().stream()
                .sorted()
                .toList();
    }

    /** The entry, if one is needed, for sensors that leave gateways. {@code left} gives each id's. */
    public static List<Entry> leaving(Map<String, String> left, Topology seen) {
        Repairs before = seen.cluster().getRepairs();
        if (before.getRestoredEpoch() == 0 && !before.hasOldCluster()) {
            return List.of();
        }
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        Repairs.Builder repairs = cluster.getRepairsBuilder();
        for (String gateway : new TreeSet<>(left.values())) {
            if (SharedGateways.includes(gateway, seen) && seen.gateway(gateway) != null) {
                SortedSet<Integer> hashes =
                        new TreeSet<>(before.getStraysOrDefault(gateway, Strays.getDefaultInstance())
                                .getIdHashesList());
                left.forEach((id, from) -> {
                    if (from.equals(gateway)) {
                        hashes.add(id.hashCode());
                    }
                });
                repairs.putStrays(
                        gateway, Strays.newBuilder().addAllIdHashes(hashes).build());
            }
        }
        if (repairs.getStraysMap().values().stream()
                        .mapToInt(Strays::getIdHashesCount)
                        .sum()
                > MOST) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "gateway",
                    "at most " + MOST + " sensors can leave gateways that a restore has paused; resume those first, or"
                            + " delete them once they are switched off");
        }
        return repairs.getStraysMap().equals(before.getStraysMap()) ? List.of() : List.of(Entries.of(cluster));
    }

    /** For a gateway that is resumed or deleted, once every budget has been counted as spent. */
    public static void release(String gateway, ClusterEntry.Builder cluster) {
        if (cluster.getRepairs().containsStrays(gateway)) {
            cluster.getRepairsBuilder().removeStrays(gateway);
        }
    }
}
