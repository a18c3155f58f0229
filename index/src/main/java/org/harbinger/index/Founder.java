package org.harbinger.index;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Forks;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.WatchReply;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.runtime.Checksum;

/**
 * Creates a cluster: the metadata group, and one first change that holds the settings, the founding servers, the built-in
 * kinds and every first group. The metadata leader then creates those groups as it would any other.
 */
final class Founder {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** The part of a cluster's id that is a hash of its founders' names. */
    private static final long NAME_BITS = (1 << 20) - 1;

    private final Replicas replicas;
    private final Roster roster;
    private final Versions versions;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final List<String> founders;
    /** The id that this process has tried to give a cluster, or 0. */
    private volatile long proposedId;

    Founder(Cluster cluster, MetadataCache metadata, MetadataWatch watch, NodeConfig config) {
        this.replicas = cluster.replicas();
        this.roster = cluster.roster();
        this.versions = cluster.rpc().versions();
        this.metadata = metadata;
        this.watch = watch;
        TreeSet<String> names = new TreeSet<>(config.seeds().keySet());
        names.add(config.name());
        this.founders = List.copyOf(names);
    }

    /** Tries once. It is safe to repeat, and does nothing once any founder knows of a cluster. */
    CompletableFuture<Void> found(Founding founding) {
        if (metadata.topology().version() > 0) {
            return Futures.done();
        }
        // A server without seeds can learn that it was wiped only from the cluster that calls it.
        return Futures.after(metadata.loop(), founders.size() == 1 ? MetadataWatch.LISTEN_NANOS : 0)
                .thenCompose(_ -> Futures.each(founders, this::consult))
                .thenCompose(replies -> {
                    if (metadata.topology().version() > 0) {
                        return Futures.done();
                    }
                    // An earlier try may have had other folders. The first fork then tells the two tries apart.
                    long id = mayRepeatEarlierTry() ? roster.clusterId() : idOf(replies);
                    requireNoOtherThan(id);
                    if (roster.clusterId() == 0 && !roster.callers().isEmpty()) {
                        throw calledByAnother();
                    }
                    List<Entry> entries = firstEntries(id, founding, replies);
                    List<String> members = draft(entries).membersOf(Topology.METADATA_GROUP);
                    replies.forEach(reply -> requireSameVoters(reply, members));
                    proposedId = id;
                    return roster.propose(id)
                            .thenRun(() -> requireNoOtherThan(id))
                            .thenCompose(_ -> versions.use(versions.spoken().newest()))
                            // A founder answers only once it has saved that version.
                            .thenCompose(_ -> Futures.each(founders, this::consult))
                            .thenCompose(_ -> replicas.create(
                                    Topology.METADATA_GROUP, GroupRole.MAP.descriptor(), members, TIMEOUT))
                            .thenCompose(_ -> Futures.discard(metadata.write(Topology.EMPTY, entries)));
                });
    }

    /** Whether the cluster that this server is in was created by {@link #found}, in this process. */
    boolean hasFounded() {
        return proposedId != 0 && proposedId == metadata.topology().clusterId();
    }

    /** Only the founders of an earlier try can say that it created nothing, and they may yet finish it. So others never take its id. */
    private boolean mayRepeatEarlierTry() {
        return roster.isOnlyProposed() && beginsWithFork() && (roster.clusterId() & NAME_BITS) == hashOfNames();
    }

    private long hashOfNames() {
        return Checksum.crc32c(String.join("\n", founders).getBytes(StandardCharsets.UTF_8)) & NAME_BITS;
    }

    private void requireNoOtherThan(long id) {
        if (roster.clusterId() != 0 && roster.clusterId() != id) {
            throw RetryDeadline.notYet(
                    roster.isOnlyProposed()
                            ? "an earlier try began to create a cluster of other servers; start the same servers again, or empty every data folder"
                            : "this server has been called by a cluster, whose metadata it awaits");
        }
    }

    private static void requireSameVoters(WatchReply founder, List<String> members) {
        List<String> voters = founder.getMetadataVotersList();
        if (!voters.isEmpty() && !Set.copyOf(voters).equals(Set.copyOf(members))) {
            throw RetryDeadline.notYet("an earlier try began to create a cluster of " + String.join(", ", voters)
                    + "; start the same servers again, or empty every data folder");
        }
    }

    private boolean beginsWithFork() {
        return founders.size() > 1;
    }

    /** A server with seeds may yet join the caller's cluster through one of them. */
    private RuntimeException calledByAnother() {
        String why = "this server has been called by " + String.join(", ", roster.callers())
                + ", of a cluster that exists; to join that one, start this server with one of them as --seed, and to"
                + " create another, stop them first";
        return founders.size() == 1 ? new Refusal(Refusal.Code.CONFLICT, why) : RetryDeadline.notYet(why);
    }

    private CompletableFuture<WatchReply> consult(String founder) {
        return watch.consult(founder).exceptionally(_ -> {
            throw RetryDeadline.notYet("the seed " + founder + " has not said whether it belongs to a cluster");
        });
    }

    /** As random as the ids of the founders' folders, and the same for a second try, even by another founder. */
    private long idOf(List<WatchReply> replies) {
        long folders = replies.stream()
                .mapToLong(reply -> reply.getServer().getFolder())
                .sum();
        return (folders & ~NAME_BITS) | hashOfNames() | Long.MIN_VALUE;
    }

    private List<Entry> firstEntries(long id, Founding founding, List<WatchReply> founders) {
        List<Entry> entries = new ArrayList<>();
        ClusterEntry.Builder cluster = Entries.withSettings(ClusterEntry.getDefaultInstance(), founding.settings())
                .setId(id)
                .setOperatorTokenHash(founding.operatorTokenHash());
        entries.add(Entries.of(beginsWithFork() ? Forks.withSecondVoter(cluster.build(), idOf(founders)) : cluster));
        founders.forEach(reply -> entries.add(Entries.of(Entries.server(reply.getServer()))));
        PlacementDraft layout = new PlacementDraft(draft(entries), Map.of(), _ -> true);
        layout.add(GroupEntry.newBuilder().setCreated(true));
        for (int partition = 0; partition < founding.directoryPartitions(); partition++) {
            layout.add(GroupEntry.newBuilder().setDirectoryPartition(partition));
        }
        for (Kind kind : Kind.BUILT_IN) {
            entries.add(Entries.of(kind));
            layout.addKind(kind);
        }
        entries.addAll(layout.changes());
        return entries;
    }

    private static Topology draft(List<Entry> entries) {
        return Topology.EMPTY.with(
                Delta.newBuilder().setVersion(1).addAllEntries(entries).build());
    }
}
