package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.jspecify.annotations.Nullable;

/**
 * Picks the servers for a new group or a new copy. A new group goes to one of the {@link Crews}. For a copy, zones come first, then room in the heap, then {@link Copysets} and neighbouring
 * shards, and then the lightest burden. Only a short list of servers is compared, so a choice costs about the same in any cluster.
 */
final class ServerChoice {
    /** How far above the average a server may go for the sake of a copyset or of neighbours. */
    private static final double SLACK = 0.15;

    /** A split may go further, so that sensors loaded district by district make runs of several shards. */
    private static final double SPLIT_SLACK = 0.25;

    private static final double MOST_SPLIT_SLACK_SHARDS = 5;
    private static final int SHORT_LIST = 32;

    private final PlacementDraft layout;
    private final Burdens burdens;

    ServerChoice(PlacementDraft layout) {
        this.layout = layout;
        this.burdens = layout.burdens();
    }

    /** The server that best joins {@code servers}, for a copy that the group needs. */
    Optional<String> bestAddition(GroupEntry group, List<String> servers) {
        return bestAddition(group, servers, candidate -> !layout.headroom().isBookedUp(candidate));
    }

    /** The same among those that pass a test, as of their heaps. */
    Optional<String> bestAddition(GroupEntry group, List<String> servers, Predicate<String> eligible) {
        List<GroupEntry> neighbours = layout.neighbours(group);
        Stream<List<String>> related = Stream.concat(
                neighbours.stream().map(GroupEntry::getWantedList),
                servers.stream().limit(1).flatMap(server -> layout.copysets().of(server).stream()));
        return Stream.concat(
                        lightestApartFrom(servers, eligible).stream(),
                        related.flatMap(List::stream)
                                .distinct()
                                .filter(candidate -> !servers.contains(candidate))
                                .filter(eligible.and(layout.available()::contains)))
                .min(preferenceBeside(servers)
                        .thenComparingInt(candidate -> hasSlack(candidate)
                                ? PlacementDraft.seams(neighbours, List.of(candidate))
                                : neighbours.size())
                        .thenComparing(candidate ->
                                !(hasSlack(candidate) && layout.copysets().joins(candidate, servers)))
                        .thenComparing(candidate -> !layout.hasRoom(candidate))
                        .thenComparingDouble(burdens::of));
    }

    /**
     * The servers for a new group. Half of a shard stays with the other half, if there is room.
     *
     * @param place for an empty shard of a bulk load, the part of the load that lies before its middle. All kinds of an area then begin in one
     *     crew, and need not be moved once they are full.
     */
    List<String> founders(@Nullable GroupEntry parent, OptionalDouble place, int size) {
        if (place.isEmpty() && parent != null && !layout.isExposed(parent) && canGrow(parent.getWantedList(), size)) {
            return besideParent(parent.getWantedList());
        }
        Crews crews = layout.crews();
        return place.stream()
                .mapToObj(part -> crews.teamAt(part, size, layout))
                .flatMap(Optional::stream)
                .filter(this::areRoomy)
                .findFirst()
                .or(() -> lightestTeam(crews, size))
                .orElseGet(() -> lightestApart(size));
    }

    /** The parent's servers, unless another server of their crew is left with much less than they have. */
    private List<String> besideParent(List<String> servers) {
        Crews crews = layout.crews();
        int crew = crews.nearest(servers, 0);
        double least = (1 - SLACK) * burdenOf(servers) - 1;
        return crews.members(crew).stream().anyMatch(server -> !servers.contains(server) && burdens.of(server) < least)
                ? lightestTeamOf(crew, servers.size()).orElse(servers)
                : servers;
    }

    private Optional<List<String>> lightestTeamOf(int crew, int size) {
        return layout.crews().teams(crew, size, layout).stream()
                .map(Shares.Team::servers)
                .filter(this::areRoomy)
                .min(Comparator.comparingDouble(this::burdenOf));
    }

    private Optional<List<String>> lightestTeam(Crews crews, int size) {
        return IntStream.range(0, crews.count())
                .boxed()
                .sorted(Comparator.comparingDouble(crew -> burdenOf(crews.members(crew))))
                .flatMap(crew -> lightestTeamOf(crew, size).stream())
                .findFirst();
    }

    private double burdenOf(List<String> servers) {
        return servers.stream().mapToDouble(burdens::of).average().orElse(0);
    }

    private boolean areRoomy(List<String> servers) {
        return layout.available().containsAll(servers) && servers.stream().allMatch(layout.headroom()::isRoomy);
    }

    /** For when every crew lacks a server, or heap. */
    private List<String> lightestApart(int size) {
        List<String> servers = new ArrayList<>();
        while (servers.size() < size) {
            servers.add(Collections.min(
                    lightestApartFrom(servers, _ -> true),
                    preferenceBeside(servers).thenComparingDouble(burdens::of)));
        }
        return servers.subList(0, layout.policy().safePrefix(servers));
    }

    private Comparator<String> preferenceBeside(List<String> servers) {
        return Comparator.<String>comparingLong(candidate -> layout.zoneMates(candidate, servers))
                .thenComparing(candidate -> !layout.headroom().isRoomy(candidate));
    }

    /** The lightest servers with roomy heaps in the zones that {@code servers} lack most, or all others if there are none. */
    private List<String> lightestApartFrom(List<String> servers, Predicate<String> eligible) {
        Predicate<String> isCandidate = candidate -> !servers.contains(candidate) && eligible.test(candidate);
        long fewestMates = layout.fewestZoneMates(servers);
        List<String> best = burdens.lightestFirst()
                .filter(candidate -> layout.zoneMates(candidate, servers) == fewestMates)
                .filter(isCandidate.and(layout.headroom()::isRoomy))
                .limit(SHORT_LIST)
                .toList();
        return best.isEmpty() ? burdens.lightestFirst().filter(isCandidate).toList() : best;
    }

    private boolean canGrow(List<String> copyset, int size) {
        double average = burdens.average();
        double limit = (1 + SLACK) * average + Math.min(SPLIT_SLACK * average, MOST_SPLIT_SLACK_SHARDS);
        return copyset.size() == size
                && layout.available().containsAll(copyset)
                && copyset.stream().allMatch(server -> isRoomyAndUnder(server, limit));
    }

    /** Whether a server may take one more shard though others are lighter. */
    private boolean hasSlack(String server) {
        return isRoomyAndUnder(server, (1 + SLACK) * burdens.average());
    }

    private boolean isRoomyAndUnder(String server, double burden) {
        return burdens.of(server) <= burden && layout.headroom().isRoomy(server);
    }
}
