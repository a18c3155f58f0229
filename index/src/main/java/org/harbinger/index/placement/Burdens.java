package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link PlacementDraft} asks of each server. A server's burden is the weight of the replicas that it should hold, divided by
 * its {@linkplain ServerSpeeds speed}. For one thread.
 */
final class Burdens {
    private static final Comparator<Tally> LIGHTEST_FIRST =
            Comparator.<Tally>comparingDouble(tally -> tally.burden).thenComparing(tally -> tally.server);

    private final ServerSpeeds speeds;
    private final Collection<String> available;
    private final double availableSpeed;
    private final Map<String, Tally> tallies = new HashMap<>();
    private double totalWeight;

    /** The available servers. They are sorted at the first need, so that filling a draft does not sort them again for each group. */
    private @Nullable NavigableSet<Tally> sorted;

    private static final class Tally {
        final String server;
        final double speed;
        final List<GroupEntry> groups = new ArrayList<>();
        double burden;
        double leadBurden;

        Tally(String server, double speed) {
            this.server = server;
            this.speed = speed;
        }
    }

    Burdens(Collection<String> available, ServerSpeeds speeds) {
        this.speeds = speeds;
        this.available = available;
        this.availableSpeed = available.stream().mapToDouble(speeds::of).sum();
    }

    /** Books a group on its wanted servers, or with a {@code sign} of -1 takes that back. */
    void count(GroupEntry group, double weight, int sign) {
        for (int i = 0; i < group.getWantedCount(); i++) {
            Tally tally = tally(group.getWanted(i));
            NavigableSet<Tally> order = sorted != null && sorted.remove(tally) ? sorted : null;
            totalWeight += sign * weight;
            tally.burden += sign * weight / tally.speed;
            tally.leadBurden += i == 0 ? sign * weight / tally.speed : 0;
            if (sign > 0) {
                tally.groups.add(group);
            } else {
                tally.groups.removeIf(held -> held.getId() == group.getId());
            }
            if (order != null) {
                order.add(tally);
            }
        }
    }

    double of(String server) {
        return tally(server).burden;
    }

    /** The part of a server's burden that comes from the groups that it should lead. */
    double leading(String server) {
        return leadingWith(server, 0);
    }

    double leadingWith(String server, double weight) {
        Tally tally = tally(server);
        return tally.leadBurden + weight / tally.speed;
    }

    /** The burden of each available server if all were even. */
    double average() {
        return available.isEmpty() ? totalWeight : totalWeight / availableSpeed;
    }

    /** A view, which the next change to the draft alters. */
    List<GroupEntry> groupsOn(String server) {
        return tally(server).groups;
    }

    /** The available servers. Finish with the stream before changing the draft. */
    Stream<String> lightestFirst() {
        return sorted().stream().map(tally -> tally.server);
    }

    private NavigableSet<Tally> sorted() {
        if (sorted == null) {
            sorted = available.stream()
                    .map(this::tally)
                    .collect(Collectors.toCollection(() -> new TreeSet<>(LIGHTEST_FIRST)));
        }
        return sorted;
    }

    private Tally tally(String server) {
        return tallies.computeIfAbsent(server, name -> new Tally(name, speeds.of(name)));
    }
}
