package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.OldCluster;

/**
 * Gateways to be saved in one step. Two clusters would each spend a sensor's whole budget, and cancel each other's arms, so
 * a restore pauses gateways. Those it holds, and it resumes no others. A recovery from a minority does the same, with a list of its own.
 *
 * @param held the ids of those among them that are held once they are saved
 * @param heldByRecovery the same for a recovery
 */
record GatewayWrite(List<Gateway> gateways, Set<String> held, Set<String> heldByRecovery) {
    private GatewayWrite() {
        this(new ArrayList<>(), new TreeSet<>(), new TreeSet<>());
    }

    /** The operator's, as in {@link Admin#changeGateways}. */
    static GatewayWrite of(List<Gateway> asked, Set<String> toldToPause, Topology seen) {
        long added =
                asked.stream().filter(one -> seen.gateway(one.id()) == null).count();
        Refusal.require(
                added == 0 || seen.gateways().size() + added <= Admin.MAX_GATEWAYS,
                "gateway",
                "cannot be added: the limit is " + Admin.MAX_GATEWAYS + " in a cluster");
        GatewayWrite write = new GatewayWrite();
        Set<String> heldBefore = heldIn(seen);
        Set<String> heldByRecoveryBefore = heldByRecoveryIn(seen);
        for (Gateway one : asked) {
            Gateway here = seen.gateway(one.id());
            boolean isNew = here == null;
            boolean staysPaused = one.paused() && !toldToPause.contains(one.id());
            if (isNew && !one.paused() && seen.cluster().getRepairs().getPausesNewGateways()) {
                write.hold(one);
            } else if (here == null || (!here.relays() && !one.paused())) {
                write.addUnlessOldClusterMayRun(one, seen);
            } else if (staysPaused && heldBefore.contains(one.id())) {
                write.hold(one);
            } else if (staysPaused && heldByRecoveryBefore.contains(one.id())) {
                write.holdForRecovery(one);
            } else {
                write.gateways.add(one);
            }
        }
        return write;
    }

    /** Those of a backup's gateways that are here already, and that would run once this cluster has taken over, if all answered. */
    static List<Gateway> toRunAfterRestore(List<Gateway> saved, Topology seen) {
        Set<String> held = heldIn(seen);
        return saved.stream()
                .flatMap(one -> Stream.ofNullable(seen.gateway(one.id()))
                        .filter(here -> !here.paused() || (!one.paused() && held.contains(one.id()))))
                .toList();
    }

    /** As in {@link Admin#restoreGateways}. The {@code silent} ones have not answered this cluster, so they may not run. */
    static GatewayWrite ofBackup(List<Gateway> saved, boolean mayRun, Set<String> silent, Topology seen) {
        if (!seen.cluster().getRepairs().getPausesNewGateways()) {
            throw new Refusal(Refusal.Code.CONFLICT, "no restore is under way; start it again");
        }
        GatewayWrite write = new GatewayWrite();
        Set<String> heldBefore = heldIn(seen);
        for (Gateway one : saved) {
            Gateway here = seen.gateway(one.id());
            if (here == null && mayRun) {
                write.addUnlessOldClusterMayRun(one, seen);
            } else if (here == null) {
                write.hold(one);
            } else if (silent.contains(one.id())) {
                if (!here.paused()) {
                    write.hold(here);
                }
            } else if (!one.paused() && mayRun && heldBefore.contains(one.id())) {
                write.addUnlessOldClusterMayRun(withPaused(here, false), seen);
            } else if (!one.paused() && !mayRun && !here.paused()) {
                write.hold(here);
            }
        }
        return write;
    }

    /** The entries that note that the old cluster may still run, and pause every gateway that could be asked for a reading. */
    static List<Entry> leavingOldCluster(Topology seen, ClusterEntry.Builder cluster) {
        GatewayWrite write = new GatewayWrite();
        seen.gateways().stream().filter(GatewayWrite::isRead).forEach(write::holdForRecovery);
        cluster.getRepairsBuilder().mergeOldCluster(OldCluster.getDefaultInstance());
        return write.entries(seen, cluster);
    }

    /** The entries that undo {@link #leavingOldCluster}. */
    static List<Entry> oldClusterStopped(Topology seen) {
        GatewayWrite write = new GatewayWrite();
        Set<String> waiting = heldByRecoveryIn(seen);
        seen.gateways().stream()
                .filter(gateway -> waiting.contains(gateway.id()))
                .forEach(gateway -> write.gateways.add(withPaused(gateway, false)));
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        cluster.getRepairsBuilder().clearOldCluster();
        return write.entries(seen, cluster);
    }

    MetadataWriter.Edit edit(Topology seen) {
        return new MetadataWriter.Edit(
                gateways.stream().map(Gateway::id).map(MetadataWriter::gateway).toList(),
                entries(seen, seen.cluster().toBuilder()));
    }

    /** The same, on the condition that any gateways which it adds still fit when it commits. */
    MetadataWriter.Edit editUpTo(int mostGateways, Topology seen) {
        MetadataWriter.Edit edit = edit(seen);
        Stream<Entry> condition = gateways.stream()
                .filter(gateway -> seen.gateway(gateway.id()) == null)
                .limit(1)
                .map(added -> Entries.of(added).toBuilder()
                        .setOnlyCompared(true)
                        .setMostGateways(mostGateways)
                        .build());
        return new MetadataWriter.Edit(
                edit.things(), Stream.concat(edit.entries().stream(), condition).toList());
    }

    private List<Entry> entries(Topology seen, ClusterEntry.Builder cluster) {
        Set<String> ids = new LinkedHashSet<>();
        gateways.forEach(
                gateway -> Refusal.require(ids.add(gateway.id()), "gateway", gateway.id() + " is given twice"));
        ids.forEach(cluster::removeClosedGateways); // Putting a gateway calls off its removal.
        SharedGateways.note(gateways, cluster);
        Predicate<String> isOutdated = id -> ids.contains(id) || seen.gateway(id) == null;
        if (cluster.getRepairs().hasOldCluster()) {
            Set<String> waiting = heldByRecoveryIn(seen);
            waiting.removeIf(isOutdated);
            waiting.addAll(heldByRecovery);
            cluster.getRepairsBuilder().setOldCluster(OldCluster.newBuilder().addAllPausedGateways(waiting));
        }
        Set<String> heldAfter = heldIn(seen);
        heldAfter.removeIf(isOutdated);
        heldAfter.addAll(held);
        if (!heldAfter.equals(heldIn(seen))) {
            cluster.getRepairsBuilder().clearHeldGateways().addAllHeldGateways(heldAfter);
        }
        List<Entry> entries = new ArrayList<>();
        if (!cluster.build().equals(seen.cluster())) {
            entries.add(Entries.of(cluster));
        }
        gateways.stream()
                .filter(gateway -> !gateway.equals(seen.gateway(gateway.id())))
                .forEach(gateway -> entries.add(Entries.of(gateway)));
        return entries;
    }

    private void addUnlessOldClusterMayRun(Gateway gateway, Topology seen) {
        if (isRead(gateway) && seen.cluster().getRepairs().hasOldCluster()) {
            holdForRecovery(gateway);
        } else {
            gateways.add(gateway);
        }
    }

    private void holdForRecovery(Gateway gateway) {
        gateways.add(withPaused(gateway, true));
        heldByRecovery.add(gateway.id());
    }

    private static boolean isRead(Gateway gateway) {
        return gateway.relays() && !gateway.paused();
    }

    private static Set<String> heldByRecoveryIn(Topology seen) {
        return new TreeSet<>(seen.cluster().getRepairs().getOldCluster().getPausedGatewaysList());
    }

    private void hold(Gateway gateway) {
        gateways.add(withPaused(gateway, true));
        held.add(gateway.id());
    }

    private static Set<String> heldIn(Topology seen) {
        return new TreeSet<>(seen.cluster().getRepairs().getHeldGatewaysList());
    }

    private static Gateway withPaused(Gateway gateway, boolean paused) {
        return new Gateway(gateway.id(), gateway.address(), gateway.readsPerSecond(), paused);
    }
}
