package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers that have lately been heard with another history of this cluster. Only the operator can say which history to keep. While
 * one may have the better claim, this server is <i>stopped</i>: it takes part in nothing, and its replicas are behind their gates.
 * Thread-safe.
 */
final class Rivals {
    private static final Logger LOG = LoggerFactory.getLogger(Rivals.class);
    private static final Duration MEMORY = Duration.ofSeconds(10);

    private final Runnable restartReplicas;
    /** Each with whether this server knows its recovery to be void. */
    private final LatelyHeard<Boolean> all;
    /** Those that stop this server, with their addresses. */
    private final LatelyHeard<String> stopping;

    private volatile boolean stopped;

    Rivals(Clock clock, Runnable restartReplicas) {
        this.restartReplicas = restartReplicas;
        this.all = new LatelyHeard<>(clock, MEMORY);
        this.stopping = new LatelyHeard<>(clock, MEMORY);
    }

    boolean haveStoppedThisServer() {
        return stopped;
    }

    Set<String> names() {
        return all.byServer().keySet();
    }

    boolean isDisputed(String server) {
        return all.byServer().getOrDefault(server, false);
    }

    synchronized void dispute(String server) {
        if (all.note(server, true)) {
            LOG.error(
                    "Ignoring server {}. It went on from a recovery that was forced with a replaced token, or on a data folder"
                            + " that this cluster had removed or left behind; see status.",
                    server);
        }
    }

    synchronized void meet(String server, String address, boolean mustStop) {
        if (all.note(server, false)) {
            LOG.error("Ignoring server {}, which has another history of this cluster; see status.", server);
        }
        if (mustStop) {
            stopping.note(server, address);
        }
        if (mustStop && !stopped) {
            LOG.error("This server takes part in nothing while {} runs, since that may have the true history.", server);
            stopped = true;
            restartReplicas.run();
        }
    }

    /** Call it often. It ends the stop once those rivals have fallen silent, and until then gives their addresses. */
    synchronized Map<String, String> toAskAgain() {
        Map<String, String> addresses = stopping.byServer();
        stopped = !addresses.isEmpty();
        return addresses;
    }
}
