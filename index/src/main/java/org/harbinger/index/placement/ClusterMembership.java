package org.harbinger.index.placement;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Witnesses;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Server;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Delta;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.GroupEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enters this server in the map, and keeps the replication layer's idea of servers and groups in step with the map. */
public final class ClusterMembership implements Witnesses {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMembership.class);
    private static final long JOIN_PAUSE_NANOS = 200_000_000;
    private static final long NAME_TAKEN_PAUSE_NANOS = 5_000_000_000L;
    private static final long TIDY_PERIOD_NANOS = 10_000_000_000L;

    private final Rpc rpc;
    private final Replicas replicas;
    private final MapCache map;
    private final Server self;
    /** Whether the data folder shows that this server has been in the cluster, and so owns its name. */
    private final boolean returning;

    public ClusterMembership(Rpc rpc, Replicas replicas, MapCache map, Server self, Map<String, String> seeds) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.map = map;
        this.self = self;
        Topology stored = map.topology();
        this.returning = stored.server(self.name()) != null;
        Map<String, String> known = new TreeMap<>(seeds);
        known.keySet().removeIf(name -> name.equals(self.name()) || (returning && stored.server(name) == null));
        rpc.learnAddresses(known);
        map.listen(this::followServers);
    }

    /** Completes once the map shows this server as it was started, however long that takes. */
    public CompletableFuture<Void> join() {
        map.loop().repeat(TIDY_PERIOD_NANOS, this::dropAbandonedGroups);
        CompletableFuture<Void> joined = new CompletableFuture<>();
        Server stored = map.topology().server(self.name());
        if (stored != null && stored.equals(self.withDraining(stored.draining()).withDown(stored.down()))) {
            joined.complete(null); // Its stored map is enough to serve from, even while the map's group is down.
        }
        map.when(topology -> topology.version() > 0).thenRun(() -> register(joined));
        return joined;
    }

    @Override
    public CompletableFuture<List<String>> of(long groupId) {
        if (groupId == Topology.MAP_GROUP) {
            return CompletableFuture.completedFuture(List.copyOf(rpc.addresses().keySet()));
        }
        return map.refresh().thenApply(topology -> {
            GroupEntry group = topology.group(groupId);
            if (group == null) {
                throw Patience.notYet("the map has no group " + groupId);
            }
            Set<String> witnesses = new LinkedHashSet<>(group.getMembersList());
            witnesses.addAll(group.getWantedList());
            return List.copyOf(witnesses);
        });
    }

    private void register(CompletableFuture<Void> joined) {
        map.edit(this::ownEntry).whenComplete((topology, failure) -> {
            if (failure != null) {
                map.loop().schedule(JOIN_PAUSE_NANOS, () -> register(joined));
            } else if (isNameTaken(topology)) {
                LOG.warn("Another server is called {}. This one joins once that one is down.", self.name());
                map.loop().schedule(NAME_TAKEN_PAUSE_NANOS, () -> register(joined));
            } else {
                joined.complete(null);
            }
        });
    }

    private List<Entry> ownEntry(Topology topology) {
        Server known = topology.server(self.name());
        Server wanted = self.withDraining(known != null && known.draining());
        return wanted.equals(known) || isNameTaken(topology) ? List.of() : List.of(Entries.of(wanted));
    }

    private boolean isNameTaken(Topology topology) {
        Server known = topology.server(self.name());
        return !returning && known != null && !known.down() && !known.address().equals(self.address());
    }

    private void followServers(Delta delta) {
        Map<String, String> addresses = new TreeMap<>();
        for (Entry entry : delta.getEntriesList()) {
            String name = entry.getServer().getName();
            if (!entry.hasServer() || name.equals(self.name())) {
                continue;
            }
            if (entry.getDeleted()) {
                rpc.forgetAddress(name);
            } else {
                addresses.put(name, entry.getServer().getAddress());
            }
        }
        rpc.learnAddresses(addresses);
    }

    /** A group never comes back once the map has deleted it, so even a stale copy is right about this. */
    private void dropAbandonedGroups() {
        Topology topology = map.topology();
        Futures.each(
                replicas.groups().stream()
                        .filter(group -> topology.group(group.id()) == null && topology.hasKnownGroup(group.id()))
                        .toList(),
                group -> replicas.drop(group.id()));
    }
}
