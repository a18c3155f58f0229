package org.harbinger.index.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Reachability;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Follows a server from its return until no group {@linkplain AwaitedGroups waits for it}. Until then the next server must not be
 * stopped, since that could stop a group, and orchestrators go by {@code /readyz}. A server returns when it starts, and after a cut or
 * a pause that may have cost it its votes.
 *
 * <p>It does not wait for what cannot happen: for a group that has no majority, beside a full disk, or while most servers answer and
 * the metadata still has no leader. All servers could otherwise leave the load balancer together, though most searches would work. Each
 * of those excuses ends with its cause.
 */
public final class Rejoining {
    private static final long LOOK_NANOS = 250_000_000;
    private static final long WATCH_NANOS = 1_000_000_000;

    /** A server loses its votes after 5 s of silence. */
    private static final long PAUSE_NANOS = 4_000_000_000L;

    /** Nothing counts as stuck before the looks have found no progress for this long. */
    private static final long PATIENCE_NANOS = 2_000_000_000;

    /** Long enough for {@link Replicas#unlessStuck} to ask a group's servers, and to hear from them. */
    private static final long INQUIRY_NANOS = 1_500_000_000;

    private final String self;
    private final Clock clock;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Reachability reachability;

    // Written on the metadata loop.
    private volatile boolean awaited = true;
    private volatile boolean metadataIsStuck;
    private volatile long watchedNanos;

    /** Null once the server is back. It belongs to the metadata loop, with all its fields. */
    private @Nullable Return current;

    public Rejoining(
            String self,
            Clock clock,
            Replicas replicas,
            MetadataCache metadata,
            MetadataWatch watch,
            Reachability reachability) {
        this.self = self;
        this.clock = clock;
        this.replicas = replicas;
        this.metadata = metadata;
        this.watch = watch;
        this.reachability = reachability;
    }

    /** Any thread may ask. */
    public boolean isUnderWay() {
        boolean isExcused = replicas.isDiskFull() || (metadataIsStuck && !watch.hearsLeader());
        return (awaited || wasPaused()) && !isExcused;
    }

    /** Call it once the stored replicas are loaded, and the server has joined its cluster. */
    public void start() {
        metadata.loop().execute(() -> {
            watchedNanos = clock.monotonicNanos();
            begin(false);
            metadata.loop().repeat(WATCH_NANOS, this::watchForAbsence);
        });
    }

    private boolean wasPaused() {
        return clock.monotonicNanos() - watchedNanos >= PAUSE_NANOS;
    }

    private void watchForAbsence() {
        if (wasPaused()
                || reachability.isCutOff()
                || (current == null && metadata.topology().isDown(self))) {
            begin(true);
        }
        watchedNanos = clock.monotonicNanos();
    }

    /** @param stayedUp whether the replicas have run all along, and so may not know that they have lost their votes */
    private void begin(boolean stayedUp) {
        awaited = true;
        metadataIsStuck &= !reachability.isCutOff() && !wasPaused();
        boolean isLooking = current != null;
        current = new Return(stayedUp);
        if (!isLooking) {
            lookOnce();
        }
    }

    private void lookOnce() {
        Return asked = current;
        if (asked == null) {
            return;
        }
        asked.confirmVotes();
        List<String> seats = metadata.topology().membersOf(Topology.METADATA_GROUP);
        replicas.unlessStuck(Topology.METADATA_GROUP, seats, metadata.refresh().copy())
                .handleAsync(
                        (topology, failure) -> failure == null ? asked.look(topology) : asked.lookFailed(),
                        metadata.loop())
                .thenCompose(inquiry -> inquiry)
                .whenCompleteAsync(
                        (_, _) -> {
                            if (asked == current && asked.isOver) {
                                current = null;
                            } else {
                                metadata.loop().schedule(LOOK_NANOS, this::lookOnce);
                            }
                        },
                        metadata.loop());
    }

    private static boolean lacksMajority(@Nullable Throwable failure) {
        return failure != null && ClusterException.of(failure).reason() == ClusterException.Reason.NO_MAJORITY;
    }

    /** What is known since the server was last found absent. An answer to a question from before that counts for nothing. */
    private final class Return {
        private final Set<Long> held = replicas.groups().stream().map(Group::id).collect(Collectors.toSet());
        private final Set<Long> unconfirmed;
        private final Set<Long> stuck = new HashSet<>();
        private int lastMissing;
        private long progressNanos = clock.monotonicNanos();
        private boolean isOver;

        Return(boolean stayedUp) {
            unconfirmed = new HashSet<>(stayedUp ? held : Set.of());
        }

        /** A replica that has applied all that is committed knows whether it votes. */
        void confirmVotes() {
            for (Group replica : replicas.groups()) {
                if (unconfirmed.contains(replica.id()) && replica.isSound()) {
                    replica.confirmState().thenRunAsync(() -> unconfirmed.remove(replica.id()), metadata.loop());
                }
            }
        }

        CompletableFuture<Void> lookFailed() {
            if (!reachability.reachesMostServers()) {
                progressNanos = clock.monotonicNanos();
            }
            if (this == current) {
                metadataIsStuck = isOutOfPatience();
            }
            return Futures.done();
        }

        CompletableFuture<Void> look(Topology topology) {
            List<GroupEntry> missing = new AwaitedGroups(topology, self).find(this::votesIn, this::hasKept);
            if (missing.size() != lastMissing || metadataIsStuck) {
                progressNanos = clock.monotonicNanos();
            }
            lastMissing = missing.size();
            isOver = missing.isEmpty() && !topology.isDown(self);
            publish(topology, missing);
            return isOver || (stuck.isEmpty() && !isOutOfPatience())
                    ? Futures.done()
                    : Futures.each(missing, group -> inquire(topology, group))
                            .thenRunAsync(() -> publish(topology, missing), metadata.loop());
        }

        private void publish(Topology topology, List<GroupEntry> missing) {
            if (this == current) {
                awaited = topology.isDown(self) || missing.stream().anyMatch(group -> !stuck.contains(group.getId()));
                metadataIsStuck = false;
            }
        }

        private boolean isOutOfPatience() {
            return clock.monotonicNanos() - progressNanos >= PATIENCE_NANOS;
        }

        private boolean votesIn(long group) {
            Group replica = replicas.local(group);
            return replica != null && replica.isSound() && !unconfirmed.contains(group);
        }

        private boolean hasKept(long group) {
            return held.contains(group) && replicas.local(group) != null;
        }

        /** The half of a shard that is yet to be founded is stuck if the whole is. */
        private CompletableFuture<Boolean> inquire(Topology topology, GroupEntry group) {
            long asked = group.getCreated() || !Split.isUnfinished(group)
                    ? group.getId()
                    : group.getShard().getParent();
            return replicas.unlessStuck(asked, topology.membersOf(asked), Futures.after(metadata.loop(), INQUIRY_NANOS))
                    .handleAsync(
                            (_, failure) ->
                                    lacksMajority(failure) ? stuck.add(group.getId()) : stuck.remove(group.getId()),
                            metadata.loop());
        }
    }
}
