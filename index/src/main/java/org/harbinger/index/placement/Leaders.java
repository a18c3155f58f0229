package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.Shares.Team;

/**
 * Chooses which of its servers leads each group, a crew at a time. A server's usual groups are those of its {@link Team}, and are one
 * run of the {@link Curve}. So it leads all kinds of an area, a gateway hears few servers, and a leader has few followers. Groups
 * leave their usual leaders only to narrow a gap by more than the tolerance.
 */
final class Leaders {
    /** As a part of the weight that the average server leads. Leading is about a third of a server's background work. */
    private static final double TOLERANCE = 0.25;

    /** A crew's leaders are chosen afresh if that takes away this much disorder for each group. */
    private static final double LEAST_TIDYING = 0.1;

    /** Bounds the write to the metadata. The next round goes on with the other crews. */
    private static final int MOST_CHANGES = 64;

    private final PlacementDraft layout;
    private final Crews crews;
    private final Predicate<GroupEntry> movable;

    /** A choice of leaders, and the weight that it has each server lead beyond what the draft does. */
    private final class Choice {
        final Map<GroupEntry, String> leaders = new LinkedHashMap<>();
        final Map<String, Double> more = new HashMap<>();

        String leaderOf(GroupEntry group) {
            return leaders.getOrDefault(group, group.getWanted(0));
        }

        void give(GroupEntry group, String leader) {
            more.merge(leaderOf(group), -layout.weight(group), Double::sum);
            more.merge(leader, layout.weight(group), Double::sum);
            leaders.put(group, leader);
        }

        double burdenOf(String server, double weight) {
            return layout.burdens().leadingWith(server, more.getOrDefault(server, 0.0) + weight);
        }

        /** The groups that are not led by one of their teams, and the changes of leader along the curve. */
        int disorderOf(List<Sharing> sharings) {
            int disorder = 0;
            for (Sharing sharing : sharings) {
                String last = "";
                for (GroupEntry group : sharing.groups) {
                    String leader = leaderOf(group);
                    disorder += sharing.teams.stream()
                                    .anyMatch(team -> team.leader().equals(leader))
                            ? 0
                            : 1;
                    disorder += leader.equals(last) ? 0 : 1;
                    last = leader;
                }
            }
            return disorder;
        }
    }

    /** The teams that have the same servers, and their groups along the curve. */
    private record Sharing(List<Team> teams, List<GroupEntry> groups) {}

    Leaders(PlacementDraft layout, Crews crews, Predicate<GroupEntry> movable) {
        this.layout = layout;
        this.crews = crews;
        this.movable = movable;
    }

    void evenOut() {
        Map<Integer, List<GroupEntry>> byCrew = new LinkedHashMap<>();
        List<GroupEntry> groups = new ArrayList<>(Curve.shardsOf(layout));
        layout.groups().stream().filter(GroupEntry::hasDirectoryPartition).forEach(groups::add);
        for (GroupEntry group : groups) {
            byCrew.computeIfAbsent(crews.nearest(group.getWantedList(), 0), _ -> new ArrayList<>())
                    .add(group);
        }
        int changes = 0;
        for (var crew : byCrew.entrySet()) {
            if (changes < MOST_CHANGES) {
                changes += carryOut(bestChoice(crew.getKey(), crew.getValue()));
            }
        }
    }

    private Choice bestChoice(int crew, List<GroupEntry> groups) {
        List<GroupEntry> free = groups.stream().filter(movable).toList();
        double tolerance = TOLERANCE
                * crews.members(crew).stream()
                        .mapToDouble(layout.burdens()::leading)
                        .average()
                        .orElse(0);
        Choice present = new Choice();
        narrowGaps(present, free, tolerance);
        if (free.size() < groups.size()) {
            return present;
        }
        List<Sharing> sharings =
                groups.stream().collect(Collectors.partitioningBy(GroupEntry::hasShard)).values().stream()
                        .filter(sort -> !sort.isEmpty())
                        .flatMap(sort -> sharingsOf(crew, sort))
                        .toList();
        Choice fresh = new Choice();
        sharings.forEach(sharing -> divide(sharing, fresh));
        narrowGaps(fresh, free, tolerance);
        int gain = present.disorderOf(sharings) - fresh.disorderOf(sharings);
        return gain > Math.max(2, LEAST_TIDYING * groups.size()) ? fresh : present;
    }

    private Stream<Sharing> sharingsOf(int crew, List<GroupEntry> groups) {
        Map<Set<String>, Sharing> bySet = new LinkedHashMap<>();
        for (Team team : crews.teams(crew, layout.policy().votersOf(groups.getFirst()), layout)) {
            bySet.computeIfAbsent(Set.copyOf(team.servers()), _ -> new Sharing(new ArrayList<>(), new ArrayList<>()))
                    .teams
                    .add(team);
        }
        for (GroupEntry group : groups) {
            Sharing sharing = bySet.get(Set.copyOf(group.getWantedList()));
            if (sharing != null) {
                sharing.groups.add(group);
            }
        }
        return bySet.values().stream();
    }

    /** Gives each team's leader one run. */
    private void divide(Sharing sharing, Choice choice) {
        List<Team> teams = sharing.teams.stream()
                .sorted(Comparator.comparingInt(team -> middleOfLeads(team.leader(), sharing.groups)))
                .toList();
        double scale = teams.stream().mapToDouble(Team::share).sum()
                / sharing.groups.stream().mapToDouble(layout::weight).sum();
        int team = 0;
        double left = teams.getFirst().share();
        for (GroupEntry group : sharing.groups) {
            double share = scale * layout.weight(group);
            while (left < share / 2 && team + 1 < teams.size()) {
                left += teams.get(++team).share();
            }
            choice.give(group, teams.get(team).leader());
            left -= share;
        }
    }

    /** Where among these groups a server leads now, so that it can stay there. */
    private static int middleOfLeads(String server, List<GroupEntry> groups) {
        int[] led = IntStream.range(0, groups.size())
                .filter(index -> groups.get(index).getWanted(0).equals(server))
                .toArray();
        return led.length == 0 ? groups.size() : led[led.length / 2];
    }

    /** Makes the change that evens out most, for as long as there is one. So few groups leave their areas. */
    private void narrowGaps(Choice choice, List<GroupEntry> groups, double tolerance) {
        while (true) {
            GroupEntry best = null;
            String heir = "";
            double mostGain = 0;
            for (GroupEntry group : groups) {
                double weight = layout.weight(group);
                String lightest = Collections.min(
                        group.getWantedList(), Comparator.comparingDouble(server -> choice.burdenOf(server, weight)));
                double spare = choice.burdenOf(choice.leaderOf(group), 0) - choice.burdenOf(lightest, weight);
                if (spare > tolerance && spare * weight > mostGain) {
                    best = group;
                    heir = lightest;
                    mostGain = spare * weight;
                }
            }
            if (best == null) {
                return;
            }
            choice.give(best, heir);
        }
    }

    private int carryOut(Choice choice) {
        int changes = 0;
        for (var chosen : choice.leaders.entrySet()) {
            List<String> servers = new ArrayList<>(chosen.getKey().getWantedList());
            if (!servers.getFirst().equals(chosen.getValue())) {
                Collections.swap(servers, 0, servers.indexOf(chosen.getValue()));
                layout.want(chosen.getKey(), servers);
                changes++;
            }
        }
        return changes;
    }
}
