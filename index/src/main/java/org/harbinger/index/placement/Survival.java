package org.harbinger.index.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.harbinger.cluster.Zones;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Says whether a group would keep its majority through the loss of a server, and of a zone, as well as it would on the best servers
 * that a {@link VoterPolicy} can give it. A group that would not is <i>exposed</i>. The cluster's status, a returning server's
 * readiness and the balancer all go by this one rule, so none of them calls safe what another has yet to mend.
 */
public final class Survival {
    private final Zones zones;
    private final VoterPolicy policy;

    Survival(Zones zones, VoterPolicy policy) {
        this.zones = zones;
        this.policy = policy;
    }

    /** Judges a group by its {@code copies}, the servers whose replicas are up to date. Only those among the {@code voters} count. */
    public boolean isExposed(GroupEntry group, List<String> voters, Collection<String> copies) {
        List<String> counted = voters.stream().filter(copies::contains).toList();
        List<String> best = policy.mostApart(policy.votersOf(group));
        return (spareCopies(voters, counted) < 1 && spareCopies(best, best) >= 1)
                || fatalZones(voters, counted) > fatalZones(best, best);
    }

    /** Whether the group is exposed on these servers even when all their replicas are up to date. */
    public boolean isExposed(GroupEntry group, List<String> voters) {
        return isExposed(group, voters, voters);
    }

    /** Those of {@code candidates} of which one is the next to get a copy, if an exposed group on {@code voters} needs any of them. */
    List<String> menders(List<String> voters, List<String> candidates) {
        List<String> outside =
                candidates.stream().filter(server -> !voters.contains(server)).toList();
        int fewestMates = outside.stream()
                .mapToInt(server -> zones.beside(server, voters))
                .min()
                .orElse(0);
        boolean helps = spareCopies(voters, voters) < 1
                || voters.stream().anyMatch(voter -> zones.beside(voter, voters) > fewestMates);
        return outside.stream()
                .filter(server -> helps && zones.beside(server, voters) == fewestMates)
                .toList();
    }

    private static int spareCopies(List<String> voters, List<String> copies) {
        return copies.size() - (voters.size() / 2 + 1);
    }

    private long fatalZones(List<String> voters, List<String> copies) {
        List<String> held = copies.stream().map(zones.zoneOf()).toList();
        return held.stream()
                .distinct()
                .filter(zone -> !zone.isEmpty() && Collections.frequency(held, zone) > spareCopies(voters, copies))
                .count();
    }
}
