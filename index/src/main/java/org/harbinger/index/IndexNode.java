package org.harbinger.index;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.map.Topology;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * One whole index server, without its HTTP front. It uses nothing but its {@link Host}, so it is the same on real
 * sockets and in a simulation. Any thread may call it. To stop it, stop its host: it is always safe to crash.
 */
public interface IndexNode {
    /**
     * Opens the host's disk, listens, and joins the cluster of its seeds as soon as there is one.
     *
     * @throws IllegalArgumentException if the disk belongs to a server with another name
     */
    @SuppressWarnings("DoNotCallSuggester")
    static IndexNode start(Host host, NodeConfig config) {
        throw new UnsupportedOperationException("the replication layer is not wired in yet");
    }

    /**
     * Creates a cluster of this server and its seeds; call it on one of them. It waits until each has confirmed that it
     * belongs to no cluster. If one does, it creates nothing. Completes as {@link #ready} does.
     */
    CompletableFuture<Void> createCluster(Founding founding);

    /** Completes once this server has first heard from the cluster and can serve. */
    CompletableFuture<Void> ready();

    /** Answers a query; the future completes on {@code loop}. */
    CompletableFuture<Answer> search(Query query, Loop loop);

    Registry registry();

    Admin admin();

    /** This server's cached map. */
    Topology topology();
}
