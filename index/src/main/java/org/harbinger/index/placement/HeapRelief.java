package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Takes replicas off the servers whose heaps fill faster than the others', before they must refuse sensors. Where no server can take a
 * replica, as when all of them hold every group, a server that is about to be full gives up its fourth or fifth copies.
 */
final class HeapRelief {
    private final PlacementDraft layout;
    private final Headroom headroom;
    private final ServerChoice choice;

    HeapRelief(PlacementDraft layout) {
        this.layout = layout;
        this.headroom = layout.headroom();
        this.choice = new ServerChoice(layout);
    }

    void relieveAll() {
        layout.topology().serverNames().stream().filter(headroom::staysCramped).forEach(this::relieve);
    }

    private void relieve(String server) {
        List<GroupEntry> largestFirst = layout.burdens().groupsOn(server).stream()
                .filter(group -> group.getId() != Topology.METADATA_GROUP && layout.isMovable(group))
                .sorted(Comparator.comparingLong(headroom::bytesOf).reversed())
                .toList();
        boolean moving = !layout.burdens().groupsOn(server).stream().allMatch(Members::isSettled);
        for (GroupEntry group : largestFirst) {
            if (headroom.staysCramped(server)) {
                moving |= moveAway(group, server);
            }
        }
        for (GroupEntry group : largestFirst) {
            if (!moving && HeapBudget.isAboutToFill(headroom.finalShare(server))) {
                dropSpareCopy(group, server);
            }
        }
    }

    /** Gives whether some server can take the replica, now or once it has finished its transfers. */
    private boolean moveAway(GroupEntry group, String server) {
        List<String> others = without(group, server);
        Optional<String> heir = choice.bestAddition(group, others, candidate -> headroom.staysRoomy(group, candidate))
                .filter(candidate -> layout.zoneMates(candidate, others) <= layout.zoneMates(server, others));
        if (heir.isPresent() && layout.canCopy(group, List.of(heir.get()))) {
            others.add(heir.get());
            layout.want(group, others);
        }
        return heir.isPresent();
    }

    /** A group gives up a copy for one server only. If its other holders are low on heap too, the cluster needs more servers. */
    private void dropSpareCopy(GroupEntry group, String server) {
        List<String> others = without(group, server);
        if (others.size() >= Replicas.SMALLEST_SIZE
                && group.getWantedCount() == layout.policy().votersOf(group)
                && others.stream().allMatch(other -> HeapBudget.leavesRoomToSpare(headroom.finalShare(other)))) {
            List<String> staying = new Resizing(layout).atMost(others.size(), others, group);
            if (layout.policy().bearsZoneLossesAsWell(staying, group.getWantedList())) {
                layout.want(group, staying);
            }
        }
    }

    private static List<String> without(GroupEntry group, String server) {
        List<String> others = new ArrayList<>(group.getWantedList());
        others.remove(server);
        return others;
    }
}
