package org.harbinger.index.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.Gateway;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * Finds the bridges, feeds and programs whose pushes have stopped. Nothing can ask them, so it goes by their sensors: of those of one kind
 * and gateway that cannot be read, none has pushed for the kind's {@code max_age_s}. See journal/bugs/stopped-source-not-named.md.
 */
final class StoppedSources {
    private static final int MOST_NAMED = 20;

    private record Source(String gateway, String kind) {}

    private final Map<Source, Long> silentSeconds =
            new TreeMap<>(Comparator.comparing(Source::gateway).thenComparing(Source::kind));

    /** {@code silentGateways} are named already. */
    StoppedSources(
            Topology topology, List<ReplicaReport> replicas, List<GroupEntry> leaderless, List<String> silentGateways) {
        for (ReplicaReport replica : replicas) {
            GroupEntry group = topology.group(replica.getGroup());
            if (group != null) {
                replica.getPushSourcesList()
                        .forEach(source -> silentSeconds.merge(
                                new Source(source.getGateway(), group.getShard().getKind()),
                                source.getSilentS(),
                                Math::min));
            }
        }
        // A shard with no leader reports nothing, and may have had the latest push.
        leaderless.forEach(group -> silentSeconds
                .keySet()
                .removeIf(source -> source.kind.equals(group.getShard().getKind())));
        silentSeconds.entrySet().removeIf(silence -> {
            Source source = silence.getKey();
            Gateway gateway = topology.gateway(source.gateway);
            return topology.kind(source.kind) == null
                    || silence.getValue() <= topology.maxAgeSeconds(source.kind)
                    || silentGateways.contains(source.gateway)
                    || (gateway != null && gateway.paused());
        });
    }

    List<String> gateways() {
        return silentSeconds.keySet().stream().map(Source::gateway).distinct().toList();
    }

    /** They leave the health alone, since scripts wait on it before they stop the next server. */
    List<Problem> problems() {
        return silentSeconds.entrySet().stream()
                .limit(MOST_NAMED)
                .map(silence -> new Problem(
                        Health.HEALTHY,
                        "The pushes of " + silence.getKey().kind + " sensors "
                                + (silence.getKey().gateway.isEmpty()
                                        ? "with no gateway"
                                        : "at gateway " + silence.getKey().gateway)
                                + " have stopped. The latest is " + silence.getValue() + " s old.",
                        "Check that their MQTT bridge, feed gateway or program is running, and read its log."
                                + " If they are meant to be off, pause the gateway or the sensors."))
                .toList();
    }
}
