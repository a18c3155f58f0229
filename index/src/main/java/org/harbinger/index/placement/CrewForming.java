package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Divides servers into as many {@link Crews} as can each hold a group safely and keep its servers busy. Servers that hold groups
 * together stay together, and every crew gets its part of each zone. For one use.
 */
final class CrewForming {
    /** There are fewer and larger crews if unequal servers would otherwise leave more of the cluster idle than this. */
    private static final double MOST_WASTE = 0.1;

    private final PlacementDraft layout;
    private final List<String> servers;
    private final int size;
    private final ToDoubleFunction<List<String>> capacityOf;

    /**
     * @param size the fewest servers of a crew
     * @param capacityOf as in {@link Shares#capacity}
     */
    CrewForming(PlacementDraft layout, List<String> servers, int size, ToDoubleFunction<List<String>> capacityOf) {
        this.layout = layout;
        this.servers = servers;
        this.size = size;
        this.capacityOf = capacityOf;
    }

    /** Goes on from the {@code earlier} crews, or with none from those that the groups show. */
    List<List<String>> form(List<List<String>> earlier) {
        List<List<String>> cores = earlier.isEmpty() ? coresOfGroups() : whatIsLeftOf(earlier);
        cores.sort(Comparator.comparingDouble(
                core -> -core.stream().mapToDouble(layout.burdens()::of).sum()));
        // A server that is down keeps its crew in being, but founds no new one.
        int most = Math.max(running(servers) / size, Math.min(cores.size(), servers.size() / size));
        double least = (1 - MOST_WASTE) * capacityOf.applyAsDouble(servers);
        for (int count = most; count > 1; count -= Math.max(1, count / 10)) {
            List<List<String>> crews = formExactly(count, cores);
            var capacities = crews.stream().mapToDouble(capacityOf).summaryStatistics();
            if (capacities.getMin() > 0 && capacities.getSum() >= least) {
                return crews.stream()
                        .map(crew -> crew.stream().sorted().toList())
                        .sorted(Comparator.comparing(List::getFirst))
                        .toList();
            }
        }
        return List.of(servers);
    }

    private List<List<String>> whatIsLeftOf(List<List<String>> earlier) {
        Set<String> left = Set.copyOf(servers);
        return new ArrayList<>(earlier.stream()
                .map(crew -> crew.stream().filter(left::contains).toList())
                .filter(crew -> !crew.isEmpty())
                .toList());
    }

    /** The heaviest sets of servers found crews, and the servers that share a lighter one with a crew join that. */
    private List<List<String>> coresOfGroups() {
        Map<List<String>, Double> weights = new LinkedHashMap<>();
        for (GroupEntry group : layout.groups()) {
            weights.merge(group.getWantedList().stream().sorted().toList(), layout.weight(group), Double::sum);
        }
        List<List<String>> sets = new ArrayList<>(weights.keySet());
        sets.sort(Comparator.comparingDouble(set -> -weights.getOrDefault(set, 0.0)));
        Set<String> free = new HashSet<>(servers);
        List<List<String>> cores = new ArrayList<>();
        Map<String, List<String>> coreOf = new HashMap<>();
        for (List<String> set : sets) {
            List<String> core =
                    new ArrayList<>(set.stream().filter(free::contains).toList());
            if (2 * core.size() > set.size() && cores.size() < servers.size() / size) {
                cores.add(core);
                core.forEach(free::remove);
                core.forEach(server -> coreOf.put(server, core));
            }
        }
        for (List<String> set : sets) {
            set.stream()
                    .filter(coreOf::containsKey)
                    .findFirst()
                    .map(coreOf::get)
                    .ifPresent(core -> {
                        set.stream().filter(free::contains).forEach(core::add);
                        set.forEach(free::remove);
                    });
        }
        return cores;
    }

    private List<List<String>> formExactly(int count, List<List<String>> cores) {
        List<List<String>> crews = new ArrayList<>();
        Set<String> placed = new HashSet<>();
        for (int crew = 0; crew < count; crew++) {
            crews.add(new ArrayList<>(crew < cores.size() ? cores.get(crew) : List.of()));
            placed.addAll(crews.getLast());
        }
        IdentityHashMap<List<String>, Double> capacities = new IdentityHashMap<>();
        for (String server : servers) {
            if (!placed.contains(server)) {
                List<String> neediest = Collections.min(
                        crews,
                        Comparator.<List<String>, Boolean>comparing(crew -> crew.size() >= size)
                                .thenComparingInt(this::running)
                                .thenComparingDouble(
                                        crew -> capacities.computeIfAbsent(crew, capacityOf::applyAsDouble))
                                .thenComparingLong(crew -> layout.zoneMates(server, crew)));
                neediest.add(server);
                capacities.remove(neediest);
            }
        }
        evenOutSizes(crews);
        List<String> zones = servers.stream()
                .map(layout::zoneOf)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .toList();
        while (zones.stream().filter(zone -> evenOut(zone, crews)).count() > 0) {
            // Each exchange lowers the sum of the squares of all crews' running servers in all zones, so this ends.
        }
        return crews;
    }

    /** A server that is down and has been replaced does not count, so that nothing changes again when it is removed. */
    private void evenOutSizes(List<List<String>> crews) {
        Comparator<List<String>> bySize = Comparator.comparingInt(this::sizeOf);
        while (true) {
            List<String> largest = Collections.max(crews, bySize.thenComparingInt(List::size));
            List<String> smallest = Collections.min(crews, bySize);
            if (sizeOf(smallest) < size) {
                largest = Collections.max(crews, Comparator.comparingInt(List::size));
            } else if (sizeOf(largest) - sizeOf(smallest) < 2) {
                return;
            }
            transfer(bestToLeave(largest, largest, smallest), largest, smallest);
        }
    }

    private int sizeOf(List<String> crew) {
        return Math.max(running(crew), Math.min(size, crew.size()));
    }

    /** Makes one exchange between the crews that have most and fewest of a zone's servers. Gives false if they differ by one at most. */
    private boolean evenOut(String zone, List<List<String>> crews) {
        Comparator<List<String>> byCount =
                Comparator.comparingInt(crew -> inZone(zone, crew).size());
        List<String> most = Collections.max(crews, byCount);
        List<String> fewest = Collections.min(crews, byCount);
        if (inZone(zone, most).size() - inZone(zone, fewest).size() < 2) {
            return false;
        }
        List<String> returnable = fewest.stream()
                .filter(server -> keepsItsZoneEven(server, fewest, most))
                .toList();
        Optional<String> returned =
                returnable.isEmpty() ? Optional.empty() : Optional.of(bestToLeave(returnable, fewest, most));
        if (returned.isEmpty() && most.size() <= size) {
            return false;
        }
        transfer(bestToLeave(inZone(zone, most), most, fewest), most, fewest);
        returned.ifPresent(server -> transfer(server, fewest, most));
        return true;
    }

    /** A running server is counted as {@link #evenOut} counts it, or the next exchange would undo this one. */
    private boolean keepsItsZoneEven(String server, List<String> from, List<String> to) {
        String zone = layout.zoneOf(server);
        return (zone.isEmpty() || layout.topology().isDown(server))
                ? layout.zoneMates(server, from) >= layout.zoneMates(server, to)
                : inZone(zone, from).size() > inZone(zone, to).size();
    }

    /** One whose zone the new crew lacks most, and of those the one that takes least away from the old crew. */
    private String bestToLeave(List<String> candidates, List<String> from, List<String> to) {
        return Collections.min(
                candidates,
                Comparator.<String>comparingLong(
                                server -> layout.zoneMates(server, to) - layout.zoneMates(server, from))
                        .thenComparingDouble(server -> sharedWeight(server, from) - sharedWeight(server, to)));
    }

    private double sharedWeight(String server, List<String> crew) {
        return layout.burdens().groupsOn(server).stream()
                .mapToDouble(group -> layout.weight(group)
                        * group.getWantedList().stream().filter(crew::contains).count())
                .sum();
    }

    private static void transfer(String server, List<String> from, List<String> to) {
        from.remove(server);
        to.add(server);
    }

    private List<String> inZone(String zone, List<String> crew) {
        return crew.stream()
                .filter(server ->
                        layout.zoneOf(server).equals(zone) && !layout.topology().isDown(server))
                .toList();
    }

    private int running(List<String> crew) {
        return (int) crew.stream()
                .filter(server -> !layout.topology().isDown(server))
                .count();
    }
}
