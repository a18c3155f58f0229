package org.harbinger.index.placement;

import java.util.List;
import org.harbinger.index.metadata.wire.GroupEntry;

/** Compares the servers that a group is on with those that it should be on. */
final class Members {
    private Members() {}

    /** Whether the group is on the servers that the metadata wants it on. */
    static boolean isSettled(GroupEntry group) {
        return isSameSet(group.getMembersList(), group.getWantedList());
    }

    static boolean isSameSet(List<String> servers, List<String> others) {
        return servers.containsAll(others) && others.containsAll(servers);
    }
}
