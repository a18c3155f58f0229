package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.placement.DarkZones;
import org.harbinger.index.placement.wire.Heartbeat;

/** The two steps that take a server out of the cluster: draining its replicas, and removing its entry. */
record ServerRetirement(MetadataCache metadata, MetadataWriter writer, Surveys surveys) {
    /** A disk that takes longer counts as failing. */
    private static final long LONGEST_SAVE_NANOS = 10_000_000_000L;

    CompletableFuture<Void> drain(String name, boolean draining) {
        return metadata.serve(deadline -> Futures.discard(
                writer.edit(deadline, "server " + name, topology -> marking(topology, name, draining))));
    }

    CompletableFuture<Void> remove(String name) {
        return metadata.serve(deadline -> surveys.of(List.of(name), Service.REPORT, Heartbeat.parser())
                .thenCompose(reports -> writer.edit(
                        deadline, "server " + name, topology -> removal(topology, name, !reports.isEmpty())))
                .thenAccept(topology -> {
                    if (topology.server(name) != null) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                name
                                        + " kept its replicas while its zone was away, and is now being drained; remove it once status shows none");
                    }
                })
                // After a power cut the metadata chooses whom to wait for by the newest stored copy.
                .thenCompose(_ -> Futures.discard(CompletableFuture.anyOf(
                        metadata.flush().exceptionally(_ -> null),
                        Futures.after(metadata.loop(), LONGEST_SAVE_NANOS)))));
    }

    private static List<Entry> marking(Topology topology, String name, boolean draining) {
        Server server = topology.requireServer(name);
        List<Server> others = topology.servers().stream()
                .filter(other -> other.isAvailable() && !other.name().equals(name))
                .limit(Replicas.SMALLEST_SIZE)
                .toList();
        if (draining && others.size() < Replicas.SMALLEST_SIZE) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "draining " + name + " would leave " + others.size()
                            + " servers for 3 copies; start another first");
        }
        List<Entry> entries = new ArrayList<>(List.of(Entries.of(server.withDraining(draining))));
        // A drain of one of those may be under way on another server.
        others.forEach(other ->
                entries.add(Entries.of(other).toBuilder().setOnlyCompared(true).build()));
        return entries;
    }

    private static List<Entry> removal(Topology topology, String name, boolean running) {
        Server server = topology.requireServer(name);
        long replicas = topology.groups().stream()
                .filter(group -> Diagnosis.isOn(group, name))
                .count();
        if (replicas > 0 && !running && DarkZones.keepsPlaces(topology, server)) {
            return marking(topology, name, true);
        }
        if (replicas > 0) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    name + " still has " + replicas + " replicas; "
                            + (running ? "drain it" : "keep three other servers running")
                            + ", and wait until status shows none");
        }
        if (running) {
            throw new Refusal(Refusal.Code.CONFLICT, name + " is still running; stop it first");
        }
        return List.of(Entries.deleted(Entries.of(server)));
    }
}
