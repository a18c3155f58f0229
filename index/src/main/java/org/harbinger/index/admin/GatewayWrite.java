package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapWriter;
import org.harbinger.index.map.SharedGateways;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.map.wire.Entry;

/**
 * Gateways to be saved in one step. Two clusters would each spend a sensor's whole budget, and cancel each other's arms, so
 * a restore pauses gateways. Those it holds, and it resumes no others.
 *
 * @param held the ids of those among them that are held once they are saved
 */
record GatewayWrite(List<Gateway> gateways, Set<String> held) {
    /** The operator's, as in {@link Admin#changeGateways}. */
    static GatewayWrite of(List<Gateway> asked, Set<String> toldToPause, Topology seen) {
        GatewayWrite write = new GatewayWrite(new ArrayList<>(), new TreeSet<>());
        Set<String> heldBefore = heldIn(seen);
        for (Gateway one : asked) {
            boolean isNew = seen.gateway(one.id()) == null;
            if (isNew && !one.paused() && seen.cluster().getRepairs().getPausesNewGateways()) {
                write.hold(one);
            } else if (!isNew && one.paused() && heldBefore.contains(one.id()) && !toldToPause.contains(one.id())) {
                write.hold(one);
            } else {
                write.gateways.add(one);
            }
        }
        return write;
    }

    /** As in {@link Admin#restoreGateways}. */
    static GatewayWrite ofBackup(List<Gateway> saved, boolean mayRun, Topology seen) {
        if (!seen.cluster().getRepairs().getPausesNewGateways()) {
            throw new Refusal(Refusal.Code.CONFLICT, "no restore is under way; start it again");
        }
        GatewayWrite write = new GatewayWrite(new ArrayList<>(), new TreeSet<>());
        Set<String> heldBefore = heldIn(seen);
        for (Gateway one : saved) {
            Gateway here = seen.gateway(one.id());
            if (here == null && mayRun) {
                write.gateways.add(one);
            } else if (here == null) {
                write.hold(one);
            } else if (!one.paused() && mayRun && heldBefore.contains(one.id())) {
                write.gateways.add(withPaused(here, false));
            } else if (!one.paused() && !mayRun && !here.paused()) {
                write.hold(here);
            }
        }
        return write;
    }

    MapWriter.Edit edit(Topology seen) {
        Set<String> ids = new LinkedHashSet<>();
        gateways.forEach(
                gateway -> Refusal.require(ids.add(gateway.id()), "gateway", gateway.id() + " is given twice"));
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        ids.forEach(cluster::removeClosedGateways); // Putting a gateway calls off its removal.
        SharedGateways.note(gateways, cluster);
        Set<String> heldAfter = heldIn(seen);
        heldAfter.removeIf(id -> ids.contains(id) || seen.gateway(id) == null);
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
        return new MapWriter.Edit(ids.stream().map(MapWriter::gateway).toList(), entries);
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
