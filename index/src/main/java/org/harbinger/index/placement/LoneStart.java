package org.harbinger.index.placement;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Cluster;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Watch;
import org.harbinger.index.metadata.wire.WatchReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards a server whose folder makes it the only voter on the metadata, since that may be a copy from before others joined it.
 * Nothing in the folder can tell, and neither can a server that has no later data. So it goes by its command line: one that names no
 * other server leads unasked, and {@linkplain Roster.Outsiders#mayJoin lets no other join}. Any other waits until a server
 * shows it a later history, or the operator says that there is none. A server of a larger cluster
 * {@linkplain org.harbinger.index.SeedsMissing cannot drop its seeds}. Thread-safe.
 */
public final class LoneStart {
    private static final Logger LOG = LoggerFactory.getLogger(LoneStart.class);
    private static final long LOOK_NANOS = 200_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Asks for no changes, since another history's must not get into this server's copy of the metadata. */
    private static final Watch QUESTION =
            Watch.newBuilder().setVersion(Long.MAX_VALUE).build();

    private final Rpc rpc;
    private final Roster roster;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private @Nullable CompletableFuture<Void> listened;

    public LoneStart(Cluster cluster, MetadataCache metadata, MetadataWatch watch) {
        this.watch = watch;
        this.rpc = cluster.rpc();
        this.roster = cluster.roster();
        this.metadata = metadata;
    }

    /** Completes once the metadata's witnesses may be named, which is at once unless this server must first give unknown ones time to call. */
    synchronized CompletableFuture<Void> listen() {
        if (listened == null) {
            listened = watch.knowledge().votesAlone() && !watch.knowledge().listsOtherServers()
                    ? Futures.after(metadata.loop(), MetadataWatch.LISTEN_NANOS).thenRun(this::lookLater)
                    : Futures.done();
        }
        return listened;
    }

    /**
     * Why this server must not go on unasked as the only voter. The survivor of a recovery may if its mark vouches for its folder, and
     * it knows all its seeds. The gate then still needs an answer from every server.
     */
    Optional<String> doubt() {
        if (watch.isMarkedAsLoneSurvivor() && metadata.topology().serverNames().containsAll(roster.seeds())) {
            return Optional.empty();
        }
        Set<String> others = new TreeSet<>(roster.seeds());
        others.addAll(metadata.topology().serverNames());
        others.remove(rpc.self());
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the data folder of " + rpc.self() + " has the only vote, and may be a copy from before it"
                                + " shared the data with " + String.join(", ", others));
    }

    /** Until an upgrade is finalized, frames do not name their history, so a server that has gone on alone must ask. */
    private void lookLater() {
        metadata.loop().schedule(LOOK_NANOS, () -> {
            if (isAlone() && !rpc.versions().has(ClusterVersion.SAFER_RULES)) {
                Futures.each(
                                rpc.addresses().keySet().stream()
                                        .filter(this::isStranger)
                                        .toList(),
                                this::question)
                        .whenComplete((_, _) -> lookLater());
            }
        });
    }

    /** A server is entered in the metadata before it is given a replica of it. So a stranger that has one is of another history. */
    private CompletableFuture<Void> question(String stranger) {
        return rpc.call(stranger, Service.WATCH_METADATA.number(), QUESTION.toByteString(), TIMEOUT)
                .thenApply(reply -> Futures.parse(WatchReply.parser(), reply))
                .thenAccept(reply -> {
                    // One of an earlier epoch belongs to a cluster that a forced recovery has left behind.
                    if (reply.getMetadataVotersCount() > 0
                            && reply.getEpoch() >= roster.epoch()
                            && isAlone()
                            && isStranger(stranger)) {
                        LOG.error(
                                "This data folder is a copy from before {} joined the cluster. It is set aside, with any writes"
                                        + " that it has taken since this start, and the server joins again empty.",
                                stranger);
                        roster.setAside();
                    }
                });
    }

    private boolean isAlone() {
        return metadata.topology().servers().size() == 1;
    }

    private boolean isStranger(String server) {
        Topology known = metadata.topology();
        return known.server(server) == null && known.removedServer(server) == null;
    }
}
