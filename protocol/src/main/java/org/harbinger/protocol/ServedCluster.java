package org.harbinger.protocol;

import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.GenerationFence;
import org.harbinger.protocol.wire.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whose requests one boot of a gateway takes: those of the first cluster that sends it a probe, in that cluster's latest generation.
 * Two clusters know nothing of each other's contacts, so each would spend a sensor's whole budget. Certificates cannot tell them
 * apart if both were created with one set of credentials. Only the relay's loop may use it.
 */
final class ServedCluster {
    private static final Logger LOG = LoggerFactory.getLogger(ServedCluster.class);

    /** No cluster has this id, so a request that states none claims nothing. */
    private static final long NONE = 0;

    private static final String ANOTHER = "it is from another cluster than the one that this gateway reads sensors for."
            + " To move the gateway, stop the old cluster and restart the gateway";

    private final String gateway;
    private final GenerationFence generations = new GenerationFence();
    private long cluster = NONE;
    private long ignored;

    ServedCluster(String gateway) {
        this.gateway = gateway;
    }

    /** A request that is not admitted must get no reply, since a reply tells its cluster that the gateway serves no other. */
    boolean admits(Request request) {
        if (cluster != NONE && request.getCluster() != cluster) {
            return ignore(ANOTHER);
        }
        if (!generations.admits(new ClusterGeneration(request.getCluster(), request.getGeneration()))) {
            return ignore(GenerationFence.SUPERSEDED);
        }
        if (request.getProbesCount() > 0 && request.getGateway().equals(gateway)) {
            cluster = request.getCluster();
        }
        return true;
    }

    private boolean ignore(String why) {
        if (Long.bitCount(++ignored) == 1) {
            LOG.warn("Ignored a server's request, {} so far: {}", ignored, why);
        }
        return false;
    }
}
