package org.harbinger.index.placement;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;

/**
 * The servers, divided into <i>crews</i>. A crew holds its groups by itself, so a server has the same few peers in a cluster of any
 * size. It has as many servers as a group has copies, or a few more where those do not come out even. journal/crews.md has the reasons.
 *
 * <p>Crews are not stored: {@link CrewForming} finds them again from where the groups are. A server that is down stays in its
 * crew, and others stand in for it. Who is in which crew depends on the servers' cores and zones, and never on timings, since forming or
 * dissolving a crew copies what seven servers hold. Timings only set the shares. Immutable.
 */
final class Crews {
    /** Crews go by the speeds that their servers had, until one has changed by this factor. So noise in the timings moves nothing. */
    private static final double SPEED_DRIFT = 1.2;

    private static final GroupEntry ANY_SHARD =
            GroupEntry.newBuilder().setShard(ShardEntry.getDefaultInstance()).build();

    private final Settings settings;
    private final Map<String, String> zones;
    private final Map<String, Double> sizes = new HashMap<>();
    private final Map<String, Double> speeds = new HashMap<>();

    private final VoterPolicy policy;
    private final List<List<String>> crews;
    private final double[] capacities;
    private final Map<String, Integer> numbers = new HashMap<>();

    /** Whether a server had no shard. Whichever server founds the next groups may put it in another crew, and that then holds. */
    private final boolean tentative;

    /** Until there is a later group, tentative crews hold too. Finding them again after their own moves could undo those for ever. */
    private final long newestGroup;

    /** Finds the crews that a draft's groups are on, or should be. */
    Crews(PlacementDraft layout) {
        this(layout, List.of(), new LastingPaces());
    }

    private Crews(PlacementDraft layout, List<List<String>> earlier, LastingPaces paces) {
        this.settings = layout.topology().settings();
        this.zones = zonesOf(layout);
        this.policy = VoterPolicy.withNoneDown(layout.topology());
        zones.keySet().forEach(server -> sizes.put(server, layout.speeds().sizeOf(server)));
        sizes.forEach((server, size) -> speeds.put(server, size * paces.of(server)));
        int size = Math.max(policy.votersOf(ANY_SHARD), policy.votersOf(GroupEntry.getDefaultInstance()));
        this.crews = new CrewForming(layout, List.copyOf(zones.keySet()), size, crew -> usualCapacityOf(crew, sizes))
                .form(earlier);
        this.capacities = crews.size() == 1
                ? new double[] {1}
                : crews.stream()
                        .mapToDouble(crew -> usualCapacityOf(crew, speeds))
                        .toArray();
        this.tentative = layout.available().stream()
                .anyMatch(server -> layout.burdens().groupsOn(server).stream().noneMatch(GroupEntry::hasShard));
        this.newestGroup = newestGroupOf(layout);
        for (int crew = 0; crew < crews.size(); crew++) {
            for (String server : crews.get(crew)) {
                numbers.put(server, crew);
            }
        }
    }

    private static long newestGroupOf(PlacementDraft layout) {
        return layout.groups().stream().mapToLong(GroupEntry::getId).max().orElse(0);
    }

    private static Map<String, String> zonesOf(PlacementDraft layout) {
        return layout.topology().servers().stream()
                .filter(server -> !server.draining())
                .collect(Collectors.toMap(Server::name, Server::zone, (one, _) -> one, TreeMap::new));
    }

    /**
     * These crews, or the nearest to them that suit the draft's servers.
     *
     * @param atRest whether no group is on its way anywhere, so that the groups show the crews truly
     */
    Crews suitedTo(PlacementDraft layout, boolean atRest, LastingPaces paces) {
        if (tentative && atRest && newestGroupOf(layout) != newestGroup) {
            return new Crews(layout, List.of(), paces);
        }
        boolean suits = settings.equals(layout.topology().settings())
                && zones.equals(zonesOf(layout))
                && layout.available().stream()
                        .mapToDouble(server ->
                                layout.speeds().sizeOf(server) * paces.of(server) / speeds.getOrDefault(server, 1.0))
                        .allMatch(drift -> drift < SPEED_DRIFT && drift > 1 / SPEED_DRIFT);
        return suits ? this : new Crews(layout, crews, paces);
    }

    int count() {
        return crews.size();
    }

    List<String> members(int crew) {
        return crews.get(crew);
    }

    /** The crew that has most of these servers, or of several such the one that is {@code preferred}. */
    int nearest(List<String> servers, int preferred) {
        List<Integer> crewsOfServers =
                servers.stream().map(numbers::get).filter(Objects::nonNull).toList();
        return crewsOfServers.stream()
                .max(Comparator.<Integer>comparingInt(crew -> Collections.frequency(crewsOfServers, crew))
                        .thenComparing(crew -> crew == preferred))
                .orElse(preferred);
    }

    /** What each crew holds when all its servers run, beside what the others do. None is 0. */
    double[] capacities() {
        return capacities.clone();
    }

    /** Empty while so many of the crew's servers are down that the rest cannot hold a group of this size safely. */
    List<Shares.Team> teams(int crew, int copies, PlacementDraft layout) {
        return sharesOf(crews.get(crew).stream().filter(layout::isAvailable).toList(), copies, speeds)
                .teams();
    }

    /** The team whose turn it is at this part of the way, if all crews and their teams take their shares of the curve in order. */
    Optional<List<String>> teamAt(double place, int copies, PlacementDraft layout) {
        double left = place * Arrays.stream(capacities).sum();
        int crew = 0;
        for (; crew + 1 < capacities.length && left >= capacities[crew]; crew++) {
            left -= capacities[crew];
        }
        for (Shares.Team team : teams(crew, copies, layout)) {
            left -= team.share() * capacities[crew];
            if (left <= 0) {
                return Optional.of(team.servers());
            }
        }
        return Optional.empty();
    }

    /** For shards, which are nearly all the weight. It is 0 too if the servers could not hold the directory. */
    private double usualCapacityOf(List<String> servers, Map<String, Double> strengths) {
        int copies = policy.votersOf(ANY_SHARD);
        int directoryCopies = policy.votersOf(GroupEntry.getDefaultInstance());
        return directoryCopies != copies
                        && sharesOf(servers, directoryCopies, strengths).capacity() == 0
                ? 0
                : sharesOf(servers, copies, strengths).capacity();
    }

    private Shares sharesOf(List<String> servers, int copies, Map<String, Double> strengths) {
        return new Shares(
                servers,
                server -> zones.getOrDefault(server, ""),
                server -> strengths.getOrDefault(server, 1.0),
                copies,
                policy.mostInAZone(copies));
    }
}
