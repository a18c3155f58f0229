package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * Brings a group of three or more to the size that the {@link VoterPolicy} gives it. A fourth and fifth copy go only to
 * servers that then still have a quarter of their heap's allowance free, so growing never makes a cluster refuse sensors.
 */
public final class Resizing {
    private final PlacementDraft layout;

    Resizing(PlacementDraft layout) {
        this.layout = layout;
    }

    /** Tells which groups have fewer voters than they should only because the servers that made these reports lack heap. */
    public static Predicate<GroupEntry> lacksHeap(Topology topology, Collection<Heartbeat> reports) {
        Map<Long, GroupLoad> loads = GroupLoad.byGroup(reports);
        var answering = reports.stream().map(Heartbeat::getServer).collect(Collectors.toSet());
        Resizing actual = new Resizing(
                new PlacementDraft(topology, loads, answering::contains, _ -> false, new Headroom(reports)));
        Resizing roomy = new Resizing(new PlacementDraft(topology, loads, answering::contains));
        return group -> group.getWantedCount() >= Replicas.SMALLEST_SIZE
                && group.getWantedCount() < actual.layout.policy().votersOf(group)
                && actual.bestServers(group).size() <= group.getWantedCount()
                && roomy.bestServers(group).size() > group.getWantedCount();
    }

    /** Call only for a group that is where the map wants it. All newcomers are planned at once, so that zones hold. */
    void resize(GroupEntry group) {
        List<String> next = bestServers(group);
        List<String> newcomers = new ArrayList<>(next);
        newcomers.removeAll(group.getWantedList());
        boolean mayCopy = layout.hasRoom(layout.load(group).leader())
                && newcomers.stream().allMatch(layout::hasRoom);
        if (next.size() != group.getWantedCount() && (newcomers.isEmpty() || mayCopy)) {
            layout.want(group, next);
        }
    }

    private List<String> bestServers(GroupEntry group) {
        int size = layout.policy().votersOf(group);
        List<String> servers = new ArrayList<>(group.getWantedList());
        while (servers.size() < size) {
            Optional<String> best = layout.bestSpareAddition(group, servers);
            if (best.isEmpty()) {
                break;
            }
            servers.add(best.get());
        }
        if (servers.size() == size && size == group.getWantedCount()) {
            return servers;
        }
        List<String> ranked = mostWantedFirst(servers, group);
        servers.retainAll(ranked.subList(
                0, layout.policy().safePrefix(ranked.subList(0, Math.min(size, ranked.size())))));
        return servers.size() > group.getWantedCount() || group.getWantedList().containsAll(servers)
                ? servers
                : group.getWantedList();
    }

    /** The last is in the most crowded zone, and there a newcomer or else the most burdened. The leader is the last of its zone to go. */
    private List<String> mostWantedFirst(List<String> servers, GroupEntry group) {
        List<String> left = new ArrayList<>(servers);
        List<String> ranked = new ArrayList<>();
        while (!left.isEmpty()) {
            String last = Collections.max(
                    left,
                    Comparator.<String>comparingLong(server -> layout.zoneMates(server, left))
                            .thenComparing(server -> !group.getWantedList().contains(server))
                            .thenComparing(server -> !server.equals(group.getWanted(0)))
                            .thenComparingDouble(layout::burden));
            left.remove(last);
            ranked.addFirst(last);
        }
        return ranked;
    }
}
