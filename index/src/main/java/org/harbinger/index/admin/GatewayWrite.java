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
import org.harbinger.index.metadata.wire.Repairs;

/**
 * Gateways to be saved in one step. Two clusters would each spend a sensor's whole budget, and cancel each other's arms, so
 * a restore pauses gateways. Those it holds, and it resumes no others.
 *
 * @param held the ids of those among them that are held once they are saved
 */
record GatewayWrite(List<Gateway> gateways, Set<String> held) {
    private GatewayWrite() {
        this(new ArrayList<>(), new TreeSet<>());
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
        for (Gateway one : asked) {
            Gateway here = seen.gateway(one.id());
            boolean isNew = here == null;
            boolean staysPaused = one.paused() && !toldToPause.contains(one.id());
            if (isNew && !one.paused() && seen.cluster().getRepairs().getPausesNewGateways()) {
                write.hold(one);
            } else if (!isNew && staysPaused && heldBefore.contains(one.id())) {
                write.hold(one);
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
            if (here == null && (mayRun || one.paused())) {
                write.gateways.add(one);
            } else if (here == null) {
                write.hold(one);
            } else if (one.paused() && mayRun && heldBefore.contains(one.id())) {
                // The operator had paused it, so it is no longer a restore's to resume.
                write.gateways.add(here);
            } else if (silent.contains(one.id())) {
                if (!here.paused()) {
                    write.hold(here);
                }
            } else if (!one.paused() && mayRun && heldBefore.contains(one.id())) {
                write.gateways.add(withPaused(here, false));
            } else if (!one.paused() && !mayRun && !here.paused()) {
                write.hold(here);
            }
        }
        return write;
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
            forgetResumed(cluster.getRepairsBuilder(), seen);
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

    /** A recovery by 0.4.0 may have paused gateways. They are shared, so each is resumed as after a restore. */
    private static void forgetResumed(Repairs.Builder repairs, Topology seen) {
        Set<String> shared = Set.copyOf(repairs.getSharedGatewaysList());
        List<String> paused = repairs.getOldCluster().getPausedGatewaysList().stream()
                .filter(id -> shared.contains(id) && seen.gateway(id) != null)
                .toList();
        if (paused.isEmpty()) {
            repairs.clearOldCluster();
        } else {
            repairs.setOldCluster(OldCluster.newBuilder().addAllPausedGateways(paused));
        }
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
