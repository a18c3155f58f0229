package org.harbinger.index.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Entry;

/**
 * Keeps the map's list of the servers that have ever been given it. A recovery cannot force the map without a replica, so
 * only these can have gone on without its voters. One that has deleted its replica stays listed, since a copy of its folder
 * may be put back. One that is removed does not.
 */
public final class MapHolders {
    private MapHolders() {}

    /** All servers, where the list is lacking: in older data, and in a forced map, which has forgotten some of its past. */
    public static List<String> of(Topology topology) {
        Set<String> holders = new HashSet<>(topology.cluster().getMapHoldersList());
        if (holders.isEmpty() || isBeingForced(topology)) {
            return topology.serverNames();
        }
        holders.addAll(MapWitnesses.serversOf(topology, Topology.MAP_GROUP));
        return topology.serverNames().stream().filter(holders::contains).toList();
    }

    /** The entry with the list, if that should change. It must be written before the map is wanted anywhere else. */
    static List<Entry> changes(Topology topology) {
        List<String> holders = of(topology);
        return holders.equals(topology.cluster().getMapHoldersList())
                ? List.of()
                : List.of(Entries.of(
                        topology.cluster().toBuilder().clearMapHolders().addAllMapHolders(holders)));
    }

    private static boolean isBeingForced(Topology topology) {
        return topology.isRecovering()
                && topology.cluster().getRepairs().getRecovery().getGroupsList().stream()
                        .anyMatch(forced -> forced.getGroup() == Topology.MAP_GROUP);
    }
}
