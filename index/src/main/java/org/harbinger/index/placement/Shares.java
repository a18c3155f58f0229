package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * How a few servers best share groups of one size: each in proportion to its speed, on as few sets of servers as can be. Immutable.
 *
 * <p>Think of the groups as lying around a circle. Each server holds one arc of it, which begins where the last server's arc ends, and
 * together the arcs go around once for each copy. No arc is longer than the circle, so no server has two copies of a group. A zone's
 * servers follow one another, so a zone whose arcs go around at most twice has at most two. This is McNaughton's wrap-around rule
 * ("Scheduling with Deadlines and Loss Functions", 1959). Between two ends of arcs the holders are the same, and with like servers one
 * of them leads it all. So a leader has the same followers for all its groups, however many servers there are.
 */
final class Shares {
    /** Parts of the circle that are shorter than this come from rounding. */
    private static final double SLIVER = 1e-6;

    private static final int BISECTIONS = 50;

    /**
     * A leader and its followers.
     *
     * @param servers the leader first
     * @param share the part of the weight that they should hold
     */
    record Team(List<String> servers, double share) {
        String leader() {
            return servers.getFirst();
        }
    }

    private final List<String> servers = new ArrayList<>();
    private final List<Integer> zoneSizes = new ArrayList<>();
    private final double[] speeds;
    private final int copies;
    private final int mostInAZone;
    private final double capacity;

    /**
     * @param zoneOf as in {@link org.harbinger.cluster.Zones}
     * @param mostInAZone how many copies of a group one zone may have. It gets fewer if these servers allow that.
     */
    Shares(
            List<String> members,
            UnaryOperator<String> zoneOf,
            ToDoubleFunction<String> speedOf,
            int copies,
            int mostInAZone) {
        Map<List<String>, List<String>> byZone = new LinkedHashMap<>();
        for (String server : members.stream().sorted().toList()) {
            String zone = zoneOf.apply(server);
            byZone.computeIfAbsent(List.of(zone, zone.isEmpty() ? server : ""), _ -> new ArrayList<>())
                    .add(server);
        }
        for (List<String> zone : byZone.values()) {
            servers.addAll(zone);
            zoneSizes.add(zone.size());
        }
        this.speeds = servers.stream().mapToDouble(speedOf).toArray();
        this.copies = copies;
        this.mostInAZone = IntStream.rangeClosed(1, mostInAZone)
                .filter(most -> zoneSizes.stream()
                                .mapToInt(size -> Math.min(size, most))
                                .sum()
                        >= copies)
                .findFirst()
                .orElse(0);
        this.capacity = this.mostInAZone == 0 ? 0 : mostWeight();
    }

    /** The weight of groups at which the busiest server has a burden of 1. It is 0 if these servers cannot hold a group safely. */
    double capacity() {
        return capacity;
    }

    /** In their order around the circle. */
    List<Team> teams() {
        if (capacity == 0) {
            return List.of();
        }
        double[] ends = arcsAt(capacity);
        Arrays.parallelPrefix(ends, Double::sum);
        double total = Arrays.stream(speeds).sum();
        double[] leadsLeft = Arrays.stream(speeds).map(speed -> speed / total).toArray();
        List<Team> teams = new ArrayList<>();
        double from = 0;
        double[] cuts = IntStream.rangeClosed(0, ends.length)
                .mapToDouble(server -> server < ends.length ? ends[server] % 1 : 1)
                .sorted()
                .toArray();
        for (double to : cuts) {
            if (to - from > SLIVER) {
                addTeams(holdersAt((from + to) / 2, ends), to - from, leadsLeft, teams);
            }
            from = to;
        }
        return teams;
    }

    /** The one whose arc ends soonest is first. */
    private List<Integer> holdersAt(double point, double[] ends) {
        return IntStream.range(0, copies)
                .mapToObj(lap -> -1 - Arrays.binarySearch(ends, lap + point))
                .sorted(Comparator.comparingLong(server -> Math.round((ends[server] - point + 1) % 1 / SLIVER)))
                .toList();
    }

    /** Each holder leads as much as it has yet to, and the last whatever is then left. */
    private void addTeams(List<Integer> holders, double length, double[] leadsLeft, List<Team> teams) {
        double left = length;
        for (int leader : holders) {
            double share = leader == holders.getLast() ? left : Math.min(left, leadsLeft[leader]);
            if (share > SLIVER) {
                List<String> team = new ArrayList<>(List.of(servers.get(leader)));
                holders.stream()
                        .filter(other -> other != leader)
                        .map(servers::get)
                        .forEach(team::add);
                teams.add(new Team(List.copyOf(team), share));
                leadsLeft[leader] -= share;
                left -= share;
            }
        }
    }

    private double mostWeight() {
        double low = Arrays.stream(speeds).min().orElseThrow();
        double high = Arrays.stream(speeds).sum();
        for (int step = 0; step < BISECTIONS; step++) {
            double middle = (low + high) / 2;
            if (Arrays.stream(arcsAt(middle)).sum() >= copies - SLIVER / 1_000) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The longest arc that each server can hold, if the whole circle weighs this much. */
    private double[] arcsAt(double weight) {
        double[] arcs =
                Arrays.stream(speeds).map(speed -> Math.min(1, speed / weight)).toArray();
        int from = 0;
        for (int size : zoneSizes) {
            double scale = Math.min(
                    1, mostInAZone / Arrays.stream(arcs, from, from + size).sum());
            for (int end = from + size; from < end; from++) {
                arcs[from] *= scale;
            }
        }
        return arcs;
    }
}
