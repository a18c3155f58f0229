package org.harbinger.cluster.node;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.Witnesses;
import org.harbinger.cluster.replica.LocalReplicas;
import org.harbinger.cluster.rpc.NetworkRpc;
import org.harbinger.cluster.rpc.PeerAuthenticator;
import org.harbinger.cluster.store.LogRecovery;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.store.SnapshotFiles;
import org.harbinger.cluster.store.WrittenOffFiles;
import org.harbinger.runtime.Host;

/** One server's part in replication: its {@link Rpc} and its {@link Replicas}. Thread-safe. */
public final class Cluster {
    private final NetworkRpc rpc;
    private final LocalReplicas replicas;
    private final Contents folder;

    /** The replicas, once they have been loaded. */
    private record Contents(Host host, CompletableFuture<LocalReplicas> loaded) implements PeerAuthenticator.Folder {
        Contents(Host host) {
            this(host, new CompletableFuture<>());
        }

        @Override
        public CompletableFuture<Void> restartReplicas() {
            return loaded.thenCompose(LocalReplicas::restartAll);
        }

        @Override
        public CompletableFuture<Void> setAside(long epoch) {
            return loaded.thenCompose(replicas -> (replicas.groups().isEmpty()
                            ? CompletableFuture.allOf()
                            : new WrittenOffFiles(host, epoch).keep())
                    .thenCompose(_ -> replicas.dropAll("a recovery has written this server off")));
        }
    }

    private Cluster(NetworkRpc rpc, LocalReplicas replicas, Contents folder) {
        this.folder = folder;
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
        RandomGenerator random = host.newRandom();
        ServerIdentity identity = ServerIdentity.open(host, config, random);
        SnapshotFiles snapshots = new SnapshotFiles(host);
        LogRecovery recovery = LogRecovery.read(host.disk(), snapshots, identity.hasPeers(seeds));
        if (!identity.hasPeers(seeds)) {
            identity.recoverVersion(recovery.highestVersion()); // No frame will tell it.
        }
        Contents folder = new Contents(host);
        NetworkRpc rpc = new NetworkRpc(host, config, seeds, identity, folder, random);
        LocalReplicas replicas = new LocalReplicas(host, config, rpc, snapshots, recovery);
        rpc.onUnreachable(replicas::suspect);
        return new Cluster(rpc, replicas, folder);
    }

    public Rpc rpc() {
        return rpc;
    }

    public Roster roster() {
        return rpc.roster();
    }

    public Replicas replicas() {
        return replicas;
    }

    /** Loads the stored replicas, each behind its restart gate, and then takes part in their groups. Call it once. */
    public CompletableFuture<Void> start(StateMachine.Factory machines, Witnesses witnesses) {
        CompletableFuture<Void> started = replicas.start(machines, witnesses);
        rpc.start();
        return started.thenRun(() -> folder.loaded.complete(replicas));
    }

    /** Stops listening and writing at once. The future completes when every machine has been closed on its loop. */
    public CompletableFuture<Void> close() {
        rpc.close();
        return replicas.close();
    }
}
