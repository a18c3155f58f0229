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
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * Brings a group of three or more to the size that the {@link VoterPolicy} gives it. A fourth and fifth copy go only to
 * servers that then still have a quarter of their heap's allowance free, so growing never makes a cluster refuse sensors.
 */
public final class Resizing {
    private final PlacementDraft layout;
    private final long mostSpareBytes;

    Resizing(PlacementDraft layout) {
        this.layout = layout;
        this.mostSpareBytes = layout.headroom().mostSpareBytes();
    }

    /** Tells which groups have fewer voters than they should only because the servers that made these reports lack heap. */
    public static Predicate<GroupEntry> lacksHeap(Topology topology, Collection<Heartbeat> reports) {
        VoterPolicy policy = new VoterPolicy(topology);
        if (topology.groups().stream().noneMatch(group -> isShort(group, policy))) {
            return _ -> false;
        }
        Map<Long, GroupLoad> loads = GroupLoad.byGroup(reports);
        var answering = reports.stream().map(Heartbeat::getServer).collect(Collectors.toSet());
        Resizing actual = new Resizing(new PlacementDraft(topology, loads, answering::contains, reports));
        Resizing roomy = new Resizing(new PlacementDraft(topology, loads, answering::contains));
        return group -> isShort(group, policy)
                && !(actual.mayGrow(group) && actual.bestServers(group).size() > group.getWantedCount())
                && roomy.bestServers(group).size() > group.getWantedCount();
    }

    private static boolean isShort(GroupEntry group, VoterPolicy policy) {
        return group.getWantedCount() >= Replicas.SMALLEST_SIZE && group.getWantedCount() < policy.votersOf(group);
    }

    /** A quick test, which spares a cluster of full heaps a search for each group in each round. */
    boolean mayGrow(GroupEntry group) {
        return isShort(group, layout.policy()) && layout.headroom().bytesOf(group) <= mostSpareBytes;
    }

    /** Plans all of a group's newcomers at once, so that zones hold. Gives whether it found any. */
    boolean grow(GroupEntry group) {
        List<String> next = bestServers(group);
        if (next.size() > group.getWantedCount()) {
            layout.want(group, next);
        }
        return next.size() > group.getWantedCount();
    }

    /** Drops the copies that the policy does not allow, and a fourth that gives one zone half of the votes and can get no fifth. */
    void shrink(GroupEntry group) {
        int count = group.getWantedCount();
        int size = layout.policy().votersOf(group);
        boolean isTooLarge = count > size || (count < size && layout.policy().hasBlockingZone(group.getWantedList()));
        if (count > Replicas.SMALLEST_SIZE
                && isTooLarge
                && (layout.isExposed(group) ? layout.isMendable(group) : layout.isMovable(group))) {
            List<String> next = bestServers(group);
            if (next.size() < count) {
                layout.want(group, next);
            }
        }
    }

    /** The most wanted of {@code servers}, in their order. They are fewer than {@code size} where that is safer for zones. */
    List<String> atMost(int size, List<String> servers, GroupEntry group) {
        List<String> ranked = mostWantedFirst(servers, group).subList(0, Math.min(size, servers.size()));
        return servers.stream()
                .filter(ranked.subList(0, layout.policy().safePrefix(ranked))::contains)
                .toList();
    }

    private List<String> bestServers(GroupEntry group) {
        int size = layout.policy().votersOf(group);
        List<String> servers = new ArrayList<>(group.getWantedList());
        while (servers.size() < size) {
            Optional<String> best = new ServerChoice(layout)
                    .bestAddition(group, servers, server -> layout.headroom().fitsWithRoomToSpare(group, server));
            if (best.isEmpty()) {
                break;
            }
            servers.add(best.get());
        }
        List<String> best = atMost(size, servers, group);
        return best.size() > group.getWantedCount() || group.getWantedList().containsAll(best)
                ? best
                : group.getWantedList();
    }

    /**
     * The last is down or draining, or else in the most crowded zone, and there a newcomer or else the most burdened. The leader is
     * the last of its zone to go.
     */
    private List<String> mostWantedFirst(List<String> servers, GroupEntry group) {
        List<String> left = new ArrayList<>(servers);
        List<String> ranked = new ArrayList<>();
        while (!left.isEmpty()) {
            String last = Collections.max(
                    left,
                    Comparator.<String, Boolean>comparing(server -> !layout.isAvailable(server))
                            .thenComparingLong(server -> layout.zoneMates(server, left))
                            .thenComparing(server -> !group.getWantedList().contains(server))
                            .thenComparing(server -> !server.equals(group.getWanted(0)))
                            .thenComparingDouble(layout.burdens()::of));
            left.remove(last);
            ranked.addFirst(last);
        }
        return ranked;
    }
}
