package org.harbinger.index.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Evens out the burdens in a draft, by giving groups of the heaviest servers to the lightest. Every copy that a move makes must
 * narrow a gap by more than the tolerance, so the moves come to an end, and noise in the load causes none. Of such moves it prefers one
 * to a copyset that exists, then one that keeps neighbouring shards together, and then the one that evens out most. The shard's
 * neighbours then follow it for as long as that helps too.
 */
final class Moves {
    /** As a part of the average burden. */
    static final double TOLERANCE = 0.1;

    /** Bounds the work of a round. The next one goes on from there. */
    private static final int MAX_SEARCHES = 100;

    /** If nothing suits a zone's few lightest servers, nothing suits the rest. */
    private static final int MAX_MISSES = 3;

    /** A search looks at the groups of this many servers in the target's zone, and of as many outside it. */
    private static final int SOURCES = 6;

    /**
     * @param novelty 0 for a copyset in use, 1 for a new one of light servers, 2 for the old one with a server swapped
     * @param seams how much further the group would be from its neighbours
     * @param gain the fall in the sum of squared burdens, for each copy made
     */
    private record Move(
            GroupEntry group, List<String> leaving, List<String> joining, int novelty, int seams, double gain) {
        List<String> servers() {
            List<String> servers = new ArrayList<>(group.getWantedList());
            servers.removeAll(leaving);
            servers.addAll(joining);
            return servers;
        }
    }

    private static final Comparator<Move> BEST_FIRST = Comparator.comparingInt(Move::novelty)
            .thenComparingInt(Move::seams)
            .thenComparing(Comparator.comparingDouble(Move::gain).reversed());

    private final PlacementDraft layout;
    private final Burdens burdens;
    private final ServerChoice choice;
    private final Predicate<GroupEntry> movable;
    private final double tolerance;

    Moves(PlacementDraft layout, Predicate<GroupEntry> movable) {
        this.layout = layout;
        this.burdens = layout.burdens();
        this.choice = new ServerChoice(layout);
        this.movable = movable;
        this.tolerance = TOLERANCE * burdens.average();
    }

    void evenOut() {
        Set<String> missed = new HashSet<>();
        Map<String, Integer> missesByZone = new HashMap<>();
        for (int searches = 0; searches < MAX_SEARCHES + missed.size(); searches++) {
            Optional<String> target = burdens.lightestFirst()
                    .filter(server ->
                            !missed.contains(server) && layout.headroom().isRoomy(server))
                    .filter(server -> missesByZone.getOrDefault(layout.zoneOf(server), 0) < MAX_MISSES)
                    .findFirst();
            if (target.isEmpty()) {
                return;
            }
            List<GroupEntry> offered = offeredTo(target.get());
            List<GroupEntry> fitting = offered.stream()
                    .filter(group -> layout.headroom().staysRoomy(group, target.get()))
                    .toList();
            bestTo(target.get(), fitting).ifPresentOrElse(this::makeWithNeighbours, () -> {
                missed.add(target.get());
                // A server whose heap is too small says nothing about the rest of its zone.
                missesByZone.merge(layout.zoneOf(target.get()), fitting.size() == offered.size() ? 1 : 0, Integer::sum);
            });
        }
    }

    private List<GroupEntry> offeredTo(String target) {
        Map<Long, GroupEntry> offered = new LinkedHashMap<>();
        String zone = layout.zoneOf(target);
        for (boolean sameZone : List.of(true, false)) {
            burdens.heaviestFirst()
                    .takeWhile(source -> spare(source, target, PlacementDraft.EMPTY_WEIGHT) > tolerance)
                    .filter(source -> layout.zoneOf(source).equals(zone) == sameZone)
                    .map(source -> burdens.groupsOn(source).stream()
                            .filter(group -> spare(source, target, layout.weight(group)) > tolerance)
                            .filter(group -> !group.getWantedList().contains(target) && movable.test(group))
                            .toList())
                    .filter(groups -> !groups.isEmpty())
                    .limit(SOURCES)
                    .forEach(groups -> groups.forEach(group -> offered.put(group.getId(), group)));
        }
        return List.copyOf(offered.values());
    }

    private Optional<Move> bestTo(String target, List<GroupEntry> groups) {
        if (groups.isEmpty()) {
            return Optional.empty();
        }
        List<List<String>> inUse = choice.usableCopysetsOf(target);
        List<String> fresh = choice.newCopyset(target, Replicas.LARGEST_SIZE);
        List<Move> moves = new ArrayList<>();
        for (GroupEntry group : groups) {
            inUse.forEach(copyset -> consider(group, copyset, 0).ifPresent(moves::add));
            consider(group, fresh.subList(0, Math.min(fresh.size(), group.getWantedCount())), 1)
                    .ifPresent(moves::add);
            for (int i = 0; i < group.getWantedCount(); i++) {
                List<String> swapped = new ArrayList<>(group.getWantedList());
                swapped.set(i, target);
                consider(group, swapped, 2).ifPresent(moves::add);
            }
        }
        return moves.stream().min(BEST_FIRST);
    }

    private void makeWithNeighbours(Move first) {
        layout.want(first.group, first.servers());
        Deque<GroupEntry> ends = new ArrayDeque<>(List.of(first.group));
        while (!ends.isEmpty()) {
            for (GroupEntry next : layout.neighbours(ends.pop())) {
                if (next.getWantedList().containsAll(first.group.getWantedList()) && movable.test(next)) {
                    consider(next, first.servers(), 0)
                            .filter(this::stopsAtTheAverage)
                            .ifPresent(move -> {
                                layout.want(next, move.servers());
                                ends.push(next);
                            });
                }
            }
        }
    }

    /** A server that went past the average would need more moves to come back to it. */
    private boolean stopsAtTheAverage(Move move) {
        double half = layout.weight(move.group) / 2;
        return move.joining.stream().allMatch(server -> burdens.with(server, half) <= burdens.average())
                && move.leaving.stream().allMatch(server -> burdens.with(server, -half) >= burdens.average());
    }

    private Optional<Move> consider(GroupEntry group, List<String> copyset, int novelty) {
        List<String> now = group.getWantedList();
        List<String> leaving = lightestFirst(now, copyset);
        List<String> joining = lightestFirst(copyset, now);
        if (leaving.size() != joining.size() || leaving.isEmpty()) {
            return Optional.empty();
        }
        double weight = layout.weight(group);
        double gain = 0;
        for (int i = 0; i < joining.size(); i++) {
            double spare = spare(leaving.get(i), joining.get(i), weight);
            if (spare <= tolerance || !layout.headroom().staysRoomy(group, joining.get(i))) {
                return Optional.empty();
            }
            gain += weight * spare / joining.size();
        }
        if (layout.zoneSharing(copyset) > layout.zoneSharing(now)) {
            return Optional.empty();
        }
        List<GroupEntry> neighbours = layout.neighbours(group);
        int seams = PlacementDraft.seams(neighbours, copyset) - PlacementDraft.seams(neighbours, now);
        return Optional.of(new Move(group, leaving, joining, novelty, seams, gain));
    }

    /** How much lighter {@code target} would be with this weight than {@code source} is now. */
    private double spare(String source, String target, double weight) {
        return burdens.of(source) - burdens.with(target, weight);
    }

    private List<String> lightestFirst(List<String> servers, List<String> except) {
        List<String> rest = new ArrayList<>(servers);
        rest.removeAll(except);
        rest.sort(Comparator.comparingDouble(burdens::of));
        return rest;
    }
}
