package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.Rpc;

/**
 * The servers that have left a call from this one unanswered, and an empty request since. So one that is only slow over a
 * large write is forgotten after a round trip. Thread-safe.
 */
final class UnreachedServers {
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

    private final Rpc rpc;
    private final Set<String> unreached = ConcurrentHashMap.newKeySet();
    private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

    UnreachedServers(Rpc rpc) {
        this.rpc = rpc;
    }

    void note(String server) {
        if (!server.equals(rpc.self())) {
            unreached.add(server);
            ask(server);
        }
    }

    /** Those of {@code servers}. Each is asked again, for the next caller. */
    List<String> among(List<String> servers) {
        List<String> found = servers.stream().filter(unreached::contains).toList();
        found.forEach(this::ask);
        return found;
    }

    private void ask(String server) {
        if (beingAsked.add(server)) {
            rpc.call(server, Services.LEADER, ByteString.EMPTY, ASK_TIMEOUT).whenComplete((_, failure) -> {
                if (failure == null) {
                    unreached.remove(server);
                }
                beingAsked.remove(server);
            });
        }
    }
}
