package org.harbinger.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.wire.Frame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number in each frame that says which cluster, and which version of the servers' protocol, it belongs to. A server
 * drops frames with any other. So servers that could not read each other's state, or would apply a command differently,
 * are only cut off from each other, which is safe. Thread-safe.
 */
final class ClusterMark {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMark.class);

    /** Raise it when a release changes what a command does, or sends state that the one before cannot read. */
    private static final int PROTOCOL_VERSION = 7;

    private final long value;
    private final Set<String> reported = ConcurrentHashMap.newKeySet();

    ClusterMark(String clusterId) {
        long ofVersionOne = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits();
        this.value = ofVersionOne + PROTOCOL_VERSION - 1;
    }

    long value() {
        return value;
    }

    /** Whether the frame bears this mark. The first that does not, from each server, is logged. */
    boolean isOn(Frame frame) {
        boolean ours = frame.getCluster() == value;
        if (!ours && reported.add(frame.getFrom())) {
            LOG.error(
                    "Ignoring server {}, which runs another version of Harbinger."
                            + " To upgrade, stop every server, then start them all on the new version.",
                    frame.getFrom());
        }
        return ours;
    }
}
