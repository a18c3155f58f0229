package org.harbinger.index.placement;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Witnesses;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.Absence;
import org.harbinger.index.metadata.ControlSeats;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.WatchReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names each group's witnesses. The metadata names those of the other groups. Its own are all the servers that have joined, once
 * the {@link ControlSeats} leave no doubt that it may go on, or the operator has said so.
 */
public final class MetadataWitnesses implements Witnesses {
    /** What the operator can do while the metadata waits only because of its witnesses. */
    public static final String WAY_ON =
            "Start any server that is stopped. If a recovery was forced since this cluster last"
                    + " served, the servers that went on from it must start. If it was rescued, keep it stopped. If neither"
                    + " happened, and no data folder was put"
                    + " back from a copy, go on without losing anything with: harbinger servers recover";

    private static final Logger LOG = LoggerFactory.getLogger(MetadataWitnesses.class);
    private static final long CONSULT_NANOS = 700_000_000;

    private final Rpc rpc;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final LoneStart loneStart;
    private volatile @Nullable String logged;

    public MetadataWitnesses(
            Rpc rpc, Replicas replicas, MetadataCache metadata, MetadataWatch watch, LoneStart loneStart) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.metadata = metadata;
        this.watch = watch;
        this.loneStart = loneStart;
    }

    @Override
    public CompletableFuture<List<String>> of(long groupId) {
        if (groupId == Topology.METADATA_GROUP) {
            return loneStart.listen().thenCompose(_ -> ofMetadata());
        }
        return metadata.refresh().thenApply(topology -> {
            if (topology.group(groupId) == null) {
                throw RetryDeadline.notYet("the metadata has no group " + groupId);
            }
            return List.copyOf(serversOf(topology, groupId));
        });
    }

    @Override
    public Optional<String> doubtOfLoneVoter(long groupId) {
        return groupId == Topology.METADATA_GROUP && !watch.absence().isExcused()
                ? loneStart.doubt()
                : Optional.empty();
    }

    static Set<String> serversOf(Topology topology, long groupId) {
        GroupEntry group = topology.group(groupId);
        Set<String> servers = new LinkedHashSet<>();
        if (group != null) {
            servers.addAll(group.getMembersList());
            servers.addAll(group.getWantedList());
        }
        return servers;
    }

    private CompletableFuture<List<String>> ofMetadata() {
        logWait();
        Absence absence = watch.absence();
        if (absence.isExcused()) {
            return consult(false).thenApply(seats -> known(seats.replies()::containsKey));
        }
        // After a long absence every server gets its time to answer, since any may know of a recovery.
        boolean mayHurry = !absence.isLong() && known(this::neverJoined).isEmpty();
        return consult(mayHurry).thenApply(seats -> {
            seats.doubt(absence.isLong(), rpc.versions().has(ClusterVersion.RELEASE_0_5))
                    .ifPresent(why -> {
                        throw new Doubt(why);
                    });
            return known(name -> seats.replies().containsKey(name) || !neverJoined(name));
        });
    }

    private List<String> known(Predicate<String> test) {
        return rpc.addresses().keySet().stream().filter(test).toList();
    }

    /** True of an unused seed, which no command could remove. Without a map, only a founder's replica knows that. */
    private boolean neverJoined(String name) {
        Topology newest = metadata.topology();
        return newest.server(name) == null
                && (newest.version() > 0 || !watch.soundVoters().isEmpty());
    }

    private void logWait() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        GroupStatus status = replica == null ? null : replica.status();
        String waiting = status != null && status.awaitsWitnesses() ? status.waiting() : null;
        if (waiting != null && !waiting.equals(logged)) {
            LOG.warn("The metadata has {}. {}", waiting, WAY_ON);
        }
        logged = waiting;
    }

    /**
     * Asks every server, and waits until all have answered or failed, or until the replies leave no doubt of the membership.
     * Unless it {@code mayHurry}, every server first gets {@link #CONSULT_NANOS} to answer. That is no deadline: servers that have
     * all just started can take longer in every round.
     */
    private CompletableFuture<ControlSeats> consult(boolean mayHurry) {
        boolean counts = watch.absence().isLong() && !watch.absence().isExcused();
        Map<String, WatchReply> replies = new ConcurrentHashMap<>();
        CompletableFuture<Void> enough = new CompletableFuture<>();
        CompletableFuture<?> all = Futures.each(
                known(_ -> true),
                server -> watch.consult(server)
                        .thenAccept(reply -> {
                            replies.put(server, reply);
                            ControlSeats seats = new ControlSeats(metadata.topology(), replies);
                            if (!enough.isDone()
                                    && seats.heardMost()
                                    && seats.doubt(false, false).isEmpty()
                                    && !(counts && seats.mayAllHaveMissedRecovery())) {
                                enough.complete(null);
                            }
                        })
                        .exceptionally(_ -> null));
        CompletableFuture<?> early =
                mayHurry ? enough : CompletableFuture.allOf(enough, Futures.after(metadata.loop(), CONSULT_NANOS));
        return CompletableFuture.anyOf(early, all)
                .thenApply(_ -> new ControlSeats(metadata.topology(), Map.copyOf(replies)));
    }
}
