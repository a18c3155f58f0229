package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.map.wire.GroupEntry;

/**
 * Finds the best group to give to a light server. Every copy that a move makes must narrow a gap by more than the
 * tolerance. Of such moves it prefers one to a copyset that exists, then one that keeps neighbouring shards together,
 * and then the one that evens out most.
 */
final class Moves {
    /**
     * @param novelty 0 for a copyset in use, 1 for a new one of light servers, 2 for the old one with a server swapped
     * @param seams how much further the group would be from its neighbours
     * @param gain the fall in the sum of squared burdens, for each copy made
     */
    record Move(GroupEntry group, List<String> servers, int novelty, int seams, double gain) {}

    private static final Comparator<Move> BEST_FIRST = Comparator.comparingInt(Move::novelty)
            .thenComparingInt(Move::seams)
            .thenComparing(Comparator.comparingDouble(Move::gain).reversed());

    private final PlacementDraft layout;
    private final double tolerance;

    Moves(PlacementDraft layout, double tolerance) {
        this.layout = layout;
        this.tolerance = tolerance;
    }

    Optional<Move> bestTo(String target, List<GroupEntry> movable) {
        List<List<String>> inUse = layout.usableCopysetsOf(target);
        List<String> fresh = layout.newCopyset(target, Replicas.LARGEST_SIZE);
        List<Move> moves = new ArrayList<>();
        for (GroupEntry group : movable) {
            List<String> servers = group.getWantedList();
            double least = layout.burden(target) + layout.weight(group) + tolerance;
            if (servers.contains(target) || servers.stream().allMatch(source -> layout.burden(source) <= least)) {
                continue;
            }
            inUse.forEach(copyset -> consider(group, copyset, 0, moves));
            consider(group, fresh.subList(0, Math.min(fresh.size(), servers.size())), 1, moves);
            for (String source : servers) {
                consider(
                        group,
                        servers.stream()
                                .map(server -> server.equals(source) ? target : server)
                                .toList(),
                        2,
                        moves);
            }
        }
        return moves.stream().min(BEST_FIRST);
    }

    private void consider(GroupEntry group, List<String> copyset, int novelty, List<Move> moves) {
        List<String> now = group.getWantedList();
        List<String> leaving = lightestFirst(now, copyset);
        List<String> joining = lightestFirst(copyset, now);
        if (leaving.size() != joining.size() || layout.zoneSharing(copyset) > layout.zoneSharing(now)) {
            return;
        }
        if (!joining.stream().allMatch(server -> layout.fits(group, server))) {
            return;
        }
        double weight = layout.weight(group);
        double gain = 0;
        for (int i = 0; i < joining.size(); i++) {
            double spare = layout.burden(leaving.get(i)) - layout.burden(joining.get(i)) - weight;
            if (spare <= tolerance || !layout.hasRoom(joining.get(i))) {
                return;
            }
            gain += weight * spare / joining.size();
        }
        List<String> servers = new ArrayList<>(now);
        servers.removeAll(leaving);
        servers.addAll(joining);
        moves.add(new Move(group, servers, novelty, layout.seams(group, copyset) - layout.seams(group, now), gain));
    }

    private List<String> lightestFirst(List<String> servers, List<String> except) {
        List<String> rest = new ArrayList<>(servers);
        rest.removeAll(except);
        rest.sort(Comparator.comparingDouble(layout::burden));
        return rest;
    }
}
