package org.harbinger.lab.burn;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.index.metadata.Topology;
import org.harbinger.lab.replay.SimServer;

/** Says why groups have no leader, from their replicas' own lists of voters, which {@code status} does not show. It changes nothing. */
final class StuckGroups {
    private StuckGroups() {}

    /** Groups that wait for the same reason are named once. */
    static String describe(List<SimServer> servers) {
        Map<Long, Map<String, GroupStatus>> replicas = new TreeMap<>();
        for (SimServer server : servers) {
            SimServer.Life life = server.life();
            for (Group group : life == null ? List.<Group>of() : life.node().groups()) {
                replicas.computeIfAbsent(group.id(), _ -> new TreeMap<>()).put(server.name(), group.status());
            }
        }
        List<String> present = servers.stream().map(SimServer::name).toList();
        return replicas.values().stream()
                .filter(group -> group.entrySet().stream()
                        .noneMatch(replica ->
                                replica.getKey().equals(replica.getValue().leader())))
                .map(group -> describe(group, present))
                .distinct()
                .collect(Collectors.joining(" | "));
    }

    private static String describe(Map<String, GroupStatus> replicas, List<String> present) {
        GroupStatus best = replicas.values().stream()
                .max(Comparator.comparing((GroupStatus replica) -> !replica.incomplete())
                        .thenComparing(GroupStatus::awaitsWitnesses)
                        .thenComparing(
                                replica -> String.valueOf(replica.waiting()).startsWith("no leader"))
                        .thenComparingLong(GroupStatus::appliedIndex))
                .orElseThrow();
        List<String> left = best.voters().stream().filter(present::contains).toList();
        long empty = left.stream()
                .map(replicas::get)
                .filter(replica -> replica == null || replica.incomplete())
                .count();
        return (best.groupId() == Topology.METADATA_GROUP ? "the metadata" : "a group") + " of "
                + best.voters().size() + " with " + (best.voters().size() - left.size()) + " gone and " + empty
                + " empty (" + Objects.requireNonNullElse(best.waiting(), "no reason") + ")";
    }
}
