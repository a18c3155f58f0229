package org.harbinger.index.metadata;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * The servers that have ever been given the metadata. A recovery cannot force it without a replica, so only these can have gone on
 * without the rest. One that has deleted its replica stays listed, since a copy of its folder may be put back. One that is removed
 * does not, since a recovery from it is void.
 */
public final class MetadataHolders {
    private MetadataHolders() {}

    /** Older data has no list, so there all count. So do those that a recovery wrote off, of whose past it may have lost a part. */
    public static List<Server> of(Topology topology) {
        GroupEntry group = topology.group(Topology.METADATA_GROUP);
        Set<String> listed = group == null ? Set.of() : Set.copyOf(group.getHoldersList());
        return topology.servers().stream()
                .filter(server ->
                        listed.isEmpty() || listed.contains(server.name()) || topology.writtenOffAt(server.name()) > 0)
                .toList();
    }

    /** An entry as it is to be written. A server is listed by the very change that first wants the metadata there. */
    static Entry note(Entry entry, Topology seen) {
        GroupEntry group = entry.getGroup();
        if (group.getId() != Topology.METADATA_GROUP) {
            return entry;
        }
        Set<String> holders = new TreeSet<>(group.getMembersList());
        holders.addAll(group.getWantedList());
        of(seen).forEach(server -> holders.add(server.name()));
        return entry.toBuilder()
                .setGroup(group.toBuilder().clearHolders().addAllHolders(holders))
                .build();
    }
}
