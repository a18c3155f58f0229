package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.Shares.Team;

/**
 * Puts each group of a draft on one of the {@link Crews}, and evens out their burdens. It divides the groups among the crews, and then
 * each crew's among its teams, both times in {@link Runs} along the {@link Curve}. A group stays as it is while its crew lacks a
 * server, or the heap for it.
 */
final class Moves {
    /** As a part of the average burden of a crew. */
    private static final double CREW_TOLERANCE = 0.1;

    /** The same for a team. Each server is in several, so their differences mostly cancel. */
    private static final double TEAM_TOLERANCE = 0.25;

    private final PlacementDraft layout;
    private final Crews crews;
    private final Predicate<GroupEntry> movable;
    private final Set<Long> onTeams = new HashSet<>();

    Moves(PlacementDraft layout, Crews crews, Predicate<GroupEntry> movable) {
        this.layout = layout;
        this.crews = crews;
        this.movable = movable;
    }

    /** Gives the groups that are then on a team. */
    Set<Long> evenOut() {
        divideAmongCrews(Curve.shardsOf(layout));
        divideAmongCrews(layout.groups().stream()
                .filter(GroupEntry::hasDirectoryPartition)
                .toList());
        return onTeams;
    }

    private void divideAmongCrews(List<GroupEntry> groups) {
        if (groups.isEmpty()) {
            return;
        }
        int copies = layout.policy().votersOf(groups.getFirst());
        List<List<Team>> teams = IntStream.range(0, crews.count())
                .mapToObj(crew -> distinctSets(crews.teams(crew, copies, layout)))
                .toList();
        int[] homes = new int[groups.size()];
        Arrays.setAll(homes, item -> crews.nearest(groups.get(item).getWantedList(), item == 0 ? 0 : homes[item - 1]));
        Runs runs = divide(
                groups,
                homes,
                crews.capacities(),
                CREW_TOLERANCE,
                (item, crew) -> teams.get(crew).stream()
                        .mapToInt(team -> copiesFor(groups.get(item), team))
                        .min()
                        .orElse(Runs.BARRED));
        Map<Integer, List<GroupEntry>> byCrew = new LinkedHashMap<>();
        for (int item = 0; item < groups.size(); item++) {
            byCrew.computeIfAbsent(runs.binOf(item), _ -> new ArrayList<>()).add(groups.get(item));
        }
        byCrew.forEach((crew, its) -> divideAmongTeams(its, teams.get(crew)));
    }

    private void divideAmongTeams(List<GroupEntry> groups, List<Team> teams) {
        if (teams.isEmpty()) {
            return;
        }
        int[] nearest = new int[groups.size()];
        Arrays.setAll(
                nearest,
                item -> Collections.min(
                        IntStream.range(0, teams.size()).boxed().toList(),
                        Comparator.<Integer>comparingInt(team -> copiesFor(groups.get(item), teams.get(team)))
                                .thenComparingInt(team -> lacking(groups.get(item), teams.get(team))
                                        .size())
                                .thenComparing(team -> item == 0 || team != nearest[item - 1])));
        Runs runs = divide(
                groups,
                nearest,
                teams.stream().mapToDouble(Team::share).toArray(),
                TEAM_TOLERANCE,
                (item, team) -> copiesFor(groups.get(item), teams.get(team)));
        for (int item = 0; item < groups.size(); item++) {
            GroupEntry group = groups.get(item);
            Team team = teams.get(runs.binOf(item));
            int copies = copiesFor(group, team);
            if (copies != Runs.BARRED) {
                onTeams.add(group.getId());
                if (copies > 0) {
                    layout.want(group, team.servers());
                }
            }
        }
    }

    private Runs divide(List<GroupEntry> groups, int[] bins, double[] capacities, double tolerance, Runs.Costs costs) {
        double[] weights = groups.stream().mapToDouble(layout::weight).toArray();
        Runs runs = new Runs(weights, bins, capacities, tolerance, costs);
        if (groups.getFirst().hasShard()) {
            runs.tidyAndEvenOut();
        } else {
            runs.evenOut();
        }
        return runs;
    }

    private int copiesFor(GroupEntry group, Team team) {
        List<String> newcomers = lacking(group, team);
        boolean possible = group.getWantedCount() == team.servers().size()
                && (newcomers.isEmpty() || movable.test(group))
                && layout.available().containsAll(newcomers)
                && newcomers.stream().allMatch(server -> layout.headroom().staysRoomy(group, server));
        return possible ? newcomers.size() : Runs.BARRED;
    }

    private static List<String> lacking(GroupEntry group, Team team) {
        List<String> newcomers = new ArrayList<>(team.servers());
        newcomers.removeAll(group.getWantedList());
        return newcomers;
    }

    /** Which of its servers leads a group is left to {@link Leaders}. */
    private static List<Team> distinctSets(List<Team> teams) {
        Map<Set<String>, Team> sets = new LinkedHashMap<>();
        for (Team team : teams) {
            sets.merge(
                    Set.copyOf(team.servers()),
                    team,
                    (first, more) -> new Team(first.servers(), first.share() + more.share()));
        }
        return List.copyOf(sets.values());
    }
}
