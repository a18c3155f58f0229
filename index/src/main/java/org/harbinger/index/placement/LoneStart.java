package org.harbinger.index.placement;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
 * Guards a server whose folder knows of no other server, since that may be a copy from before the cluster grew. It has nobody to
 * ask, so it first gives the others time to call, and its seeds time to answer. After a reboot or a long stop it waits for
 * any seed that its folder does not know, since the command line may be newer than the folder. If the others turn up only after it
 * has gone on alone, it sets its folder aside and joins them empty. Thread-safe.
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
    private @Nullable CompletableFuture<Void> listened;

    public LoneStart(Cluster cluster, MetadataCache metadata) {
        this.rpc = cluster.rpc();
        this.roster = cluster.roster();
        this.metadata = metadata;
    }

    /** Completes once the metadata's witnesses may be named, which is at once unless this server started alone. */
    synchronized CompletableFuture<Void> listen() {
        if (listened == null) {
            listened = isAlone()
                    ? Futures.after(metadata.loop(), MetadataWatch.LISTEN_NANOS).thenRun(this::lookLater)
                    : Futures.done();
        }
        return listened;
    }

    /** Why this server must not lead alone after a long absence, now that these servers have answered it. */
    Optional<String> doubt(Set<String> answered) {
        List<String> silent = roster.seeds().stream()
                .filter(seed -> isStranger(seed) && !answered.contains(seed))
                .sorted()
                .toList();
        return isAlone() && !silent.isEmpty()
                ? Optional.of("no answer from " + String.join(", ", silent)
                        + ", which its command line names and its data folder does not know; that may be an old copy")
                : Optional.empty();
    }

    private void lookLater() {
        metadata.loop().schedule(LOOK_NANOS, () -> {
            if (isAlone()) {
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
