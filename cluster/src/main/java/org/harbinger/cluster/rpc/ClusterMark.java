package org.harbinger.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.wire.Frame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number in each frame that keeps servers of 0.2.0 and before away, since those know nothing of {@link
 * org.harbinger.cluster.Versions}. Each side drops the other's frames, so they are only cut off from each other. Thread-safe.
 */
final class ClusterMark {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMark.class);

    /** The earlier releases had 0 to 5. It never changes again. */
    private static final int OFFSET = 6;

    private final long value;
    private final Set<String> reported = ConcurrentHashMap.newKeySet();

    ClusterMark(String clusterId) {
        this.value = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits() + OFFSET;
    }

    long value() {
        return value;
    }

    /** Whether the frame bears this mark. The first that does not, from each server, is logged. */
    boolean isOn(Frame frame) {
        boolean ours = frame.getCluster() == value;
        if (!ours && reported.add(frame.getFrom())) {
            LOG.error(
                    "Ignoring server {}, which runs Harbinger 0.2.0 or older."
                            + " To upgrade from that, stop every server, then start them all on the new version.",
                    frame.getFrom());
        }
        return ours;
    }
}
