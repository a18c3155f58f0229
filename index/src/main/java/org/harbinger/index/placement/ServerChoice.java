package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.jspecify.annotations.Nullable;

/**
 * Picks the servers for a new group or a new copy. Zones come first, then room in the heap, then {@link Copysets} and neighbouring
 * shards, and then the lightest burden. Only a short list of servers is compared, so a choice costs about the same in any cluster.
 */
final class ServerChoice {
    /** With two, at least four servers share the work of one that fails. */
    private static final int COPYSETS_A_SERVER = 2;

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

    /** The servers for a new group. Half of a shard stays with the other half, if there is room. */
    List<String> founders(@Nullable GroupEntry parent, int size) {
        return parent != null && canGrow(parent.getWantedList(), size) ? parent.getWantedList() : lightestCopyset(size);
    }

    List<List<String>> usableCopysetsOf(String server) {
        return layout.copysets().of(server).stream()
                .filter(layout.available()::containsAll)
                .toList();
    }

    /** A server and the light ones that best suit it: in other zones, in few copysets, and new to each other. */
    List<String> newCopyset(String first, int size) {
        Copysets copysets = layout.copysets();
        List<String> servers = new ArrayList<>(List.of(first));
        while (servers.size() < Math.min(size, layout.available().size())) {
            servers.add(Collections.min(
                    lightestApartFrom(servers, _ -> true),
                    preferenceBeside(servers)
                            .thenComparing(candidate -> !hasSlack(candidate))
                            .thenComparing(candidate -> copysets.countOf(candidate) >= COPYSETS_A_SERVER)
                            .thenComparing(candidate ->
                                    servers.stream().anyMatch(server -> copysets.joins(candidate, List.of(server))))
                            .thenComparingDouble(burdens::of)));
        }
        return servers;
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

    private List<String> lightestCopyset(int size) {
        String lightest = lightestApartFrom(List.of(), _ -> true).getFirst();
        List<List<String>> inUse = usableCopysetsOf(lightest).stream()
                .filter(copyset -> copyset.size() == size)
                .toList();
        List<String> fresh = newCopyset(lightest, size);
        fresh.subList(layout.policy().safePrefix(fresh), size).clear();
        return inUse.stream()
                .filter(copyset -> inUse.size() >= COPYSETS_A_SERVER
                        && layout.zoneSharing(copyset) <= layout.zoneSharing(fresh)
                        && copyset.stream().allMatch(this::hasSlack))
                .min(Comparator.comparingDouble(
                        copyset -> copyset.stream().mapToDouble(burdens::of).sum()))
                .orElse(fresh);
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
