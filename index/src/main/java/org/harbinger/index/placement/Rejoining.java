package org.harbinger.index.placement;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Follows a server from its start until it votes again in all its groups. Until then the next server must not be stopped, since
 * that could stop a group, and orchestrators go by {@code /readyz}.
 *
 * <p>It does not wait for what cannot happen: for a group that has no majority, or while the metadata cannot be read. All servers could
 * otherwise leave the load balancer together, though most searches would work.
 */
public final class Rejoining {
    private static final long LOOK_NANOS = 250_000_000;

    /** Groups are asked whether they are stuck only once so many looks in a row have found no progress. */
    private static final int PATIENT_LOOKS = 8;

    /** Long enough for {@link Replicas#unlessStuck} to ask a group's servers, and to hear from them. */
    private static final long INQUIRY_NANOS = 1_500_000_000;

    private final String self;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private volatile boolean underWay = true;

    // These belong to the metadata loop.
    private int lastMissing;
    private int idleLooks;

    public Rejoining(String self, Replicas replicas, MetadataCache metadata) {
        this.self = self;
        this.replicas = replicas;
        this.metadata = metadata;
    }

    /** Any thread may ask. Once the server has had all its copies, this stays false. */
    public boolean isUnderWay() {
        return underWay;
    }

    /** Call it once the stored replicas are loaded, and the server has joined its cluster. */
    public void start() {
        List<String> seats = metadata.topology().membersOf(Topology.METADATA_GROUP);
        replicas.unlessStuck(Topology.METADATA_GROUP, seats, metadata.refresh().copy())
                .whenCompleteAsync(
                        (topology, failure) -> {
                            if (failure == null) {
                                look(topology);
                            } else {
                                lookAgain(false);
                            }
                        },
                        metadata.loop());
    }

    private void look(Topology topology) {
        VoterPolicy policy = new VoterPolicy(topology);
        List<GroupEntry> missing = topology.groups().stream()
                .filter(group -> isMissing(group, policy))
                .toList();
        idleLooks = missing.size() == lastMissing ? idleLooks + 1 : 0;
        lastMissing = missing.size();
        if (missing.isEmpty() && !topology.isDown(self)) {
            underWay = false;
        } else if (replicas.isDiskFull()) {
            lookAgain(false);
        } else if (idleLooks < PATIENT_LOOKS) {
            lookAgain(underWay);
        } else {
            Futures.each(missing, this::isStuck)
                    .thenAcceptAsync(stuck -> lookAgain(stuck.contains(false)), metadata.loop());
        }
    }

    private void lookAgain(boolean waits) {
        underWay = waits;
        metadata.loop().schedule(LOOK_NANOS, this::start);
    }

    /** A group that shrank while this server was away counts too, if it is to grow onto the replica that was kept here. */
    private boolean isMissing(GroupEntry group, VoterPolicy policy) {
        Group replica = replicas.local(group.getId());
        boolean belongsHere = group.getMembersList().contains(self)
                ? group.getWantedList().contains(self)
                : replica != null && group.getMembersCount() < policy.votersOf(group);
        return group.getCreated() && belongsHere && (replica == null || !replica.isSound());
    }

    private CompletableFuture<Boolean> isStuck(GroupEntry group) {
        return replicas.unlessStuck(
                        group.getId(), group.getMembersList(), Futures.after(metadata.loop(), INQUIRY_NANOS))
                .handle((_, failure) -> failure != null
                        && ClusterException.of(failure).reason() == ClusterException.Reason.NO_MAJORITY);
    }
}
