package org.harbinger.index.placement;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.index.placement.Shares.Team;

/**
 * Looser copysets than crews: all servers stand in one ring, and each leads a team of itself and the next few whose zones have room.
 * A server has eight peers, and one that joins or leaves changes only the teams around it. It takes all servers to be alike.
 */
final class Ring {
    private Ring() {}

    static List<Team> teams(List<String> servers, int copies, PlacementDraft layout) {
        List<String> ring = ringOf(servers, layout);
        int mostInAZone = layout.policy().mostInAZone(copies);
        return IntStream.range(0, ring.size())
                .mapToObj(first -> {
                    List<String> team = new ArrayList<>();
                    for (int step = 0; step < ring.size() && team.size() < copies; step++) {
                        String next = ring.get((first + step) % ring.size());
                        if (layout.zoneMates(next, team) < mostInAZone) {
                            team.add(next);
                        }
                    }
                    return new Team(team, 1.0 / ring.size());
                })
                .filter(team -> team.servers().size() == copies)
                .toList();
    }

    /** The zones take turns. Within a zone the order is by a hash, so that new servers fall between the old ones. */
    private static List<String> ringOf(List<String> servers, PlacementDraft layout) {
        List<String> ring = new ArrayList<>(servers);
        ring.sort(Comparator.comparingInt(server -> HashCommon.mix(server.hashCode())));
        Map<String, Integer> taken = new HashMap<>();
        Map<String, Double> places = new HashMap<>();
        for (String server : ring) {
            int turn = taken.merge(layout.zoneOf(server), 1, Integer::sum);
            places.put(server, (turn - 0.5) / (1 + layout.zoneMates(server, servers)));
        }
        ring.sort(Comparator.<String>comparingDouble(server -> places.getOrDefault(server, 0.0))
                .thenComparing(layout::zoneOf));
        return ring;
    }
}
