package org.harbinger.cluster;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.replica.LocalReplicas;
import org.harbinger.cluster.rpc.NetworkRpc;
import org.harbinger.cluster.store.LogRecovery;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.store.SnapshotFiles;
import org.harbinger.runtime.Host;

/** One server's part in replication: its {@link Rpc} and its {@link Replicas}. Thread-safe. */
public final class Cluster {
    private final NetworkRpc rpc;
    private final LocalReplicas replicas;

    private Cluster(NetworkRpc rpc, LocalReplicas replicas) {
        this.rpc = rpc;
        this.replicas = replicas;
    }

    /**
     * Checks the data folder, reads the log and starts listening. Blocks.
     *
     * @param seeds the servers that the operator has named
     * @throws IOException with a message for the operator, if the folder belongs to another cluster or server, or
     *     cannot be read
     */
    public static Cluster open(Host host, ClusterConfig config, Collection<String> seeds) throws IOException {
        ServerIdentity identity = ServerIdentity.open(host, config);
        SnapshotFiles snapshots = new SnapshotFiles(host);
        LogRecovery recovery = LogRecovery.read(host.disk(), snapshots, identity.hasPeers(seeds));
        NetworkRpc rpc = new NetworkRpc(host, config, identity);
        LocalReplicas replicas = new LocalReplicas(host, config, rpc, snapshots, recovery);
        rpc.onUnreachable(replicas::suspect);
        return new Cluster(rpc, replicas);
    }

    public Rpc rpc() {
        return rpc;
    }

    public Replicas replicas() {
        return replicas;
    }

    /** Loads the stored replicas, each behind its restart gate, and then takes part in their groups. Call it once. */
    public CompletableFuture<Void> start(StateMachine.Factory machines, Witnesses witnesses) {
        return replicas.start(machines, witnesses);
    }

    /** Stops listening and writing at once. The future completes when every machine has been closed on its loop. */
    public CompletableFuture<Void> close() {
        rpc.close();
        return replicas.close();
    }
}
