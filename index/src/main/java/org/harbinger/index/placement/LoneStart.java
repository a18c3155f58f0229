package org.harbinger.index.placement;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.jspecify.annotations.Nullable;

/**
 * Guards a server whose folder makes it the only voter on the metadata, since that may be a copy from before others joined it.
 * Nothing in the folder can tell, and neither can a server that has no later data. So it goes by its command line: one that names no
 * other server leads unasked, and {@linkplain Roster.Outsiders#mayJoin lets no other join}. Any other waits until a server
 * shows it a later history, or the operator says that there is none. A server of a larger cluster
 * {@linkplain org.harbinger.index.SeedsMissing cannot drop its seeds}. Thread-safe.
 */
public final class LoneStart {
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
                    ? Futures.after(metadata.loop(), MetadataWatch.LISTEN_NANOS)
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
}
