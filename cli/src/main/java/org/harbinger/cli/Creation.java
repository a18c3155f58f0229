package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.server.ClusterFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What {@code --create} does. Seeds can say whether a cluster exists. A server without any cannot tell its first start
 * from one on a new disk, so it leaves a mark beside its credentials, and creates nothing while that is there. Nor
 * can it tell its own cluster from an earlier one that calls, so the mark names its own.
 */
final class Creation {
    private static final Logger LOG = LoggerFactory.getLogger(Creation.class);

    private final Path credentials;
    private final String name;
    private final boolean alone;

    Creation(Path credentials, NodeConfig config) {
        this.credentials = credentials;
        this.name = config.name();
        this.alone = isAlone(config);
    }

    /** Ties a server without seeds to the cluster in its mark, if it has one. */
    static NodeConfig asMarked(Path credentials, NodeConfig config) {
        return isAlone(config) ? config.withClusterId(ClusterFolder.markedCluster(credentials, config.name())) : config;
    }

    private static boolean isAlone(NodeConfig config) {
        return config.seeds().keySet().stream().allMatch(config.name()::equals);
    }

    /** Completes once the server is ready, in a cluster that it has created or joined. */
    CompletableFuture<Void> run(IndexNode node, Founding founding) {
        Path mark = ClusterFolder.creationMark(credentials, name);
        boolean marked = Files.exists(mark);
        if (!alone) {
            return node.createCluster(founding);
        } else if (node.topology().version() > 0) {
            mark(node);
        } else if (marked) {
            LOG.warn(
                    "{} has created a cluster before, and waits for its other servers. To create or join another, delete"
                            + " {} and start again.",
                    name,
                    mark);
        } else if (!Files.isWritable(credentials)) {
            LOG.warn(
                    "{} creates no cluster, since it has no seeds and could not note that in {}. Make that folder"
                            + " writable for this start, or name the other servers as seeds.",
                    name,
                    credentials);
        } else {
            return node.createCluster(founding).thenRun(() -> mark(node));
        }
        return node.ready();
    }

    private void mark(IndexNode node) {
        long id = node.topology().clusterId();
        try {
            if (ClusterFolder.markedCluster(credentials, name) != id) {
                ClusterFolder.markCreation(credentials, name, id);
            }
        } catch (IOException failure) {
            LOG.warn(
                    "Cannot note in {} that the cluster exists; leave out --create: {}",
                    credentials,
                    failure.toString());
        }
    }
}
