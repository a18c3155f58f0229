package org.harbinger.server.http;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The new connections that wait for the server: for its first look at their sockets, or for a step of their handshakes. They have
 * had no chance to say whose they are. Thread-safe.
 */
final class UnheardConnections {
    private final Map<Channel, Integer> waits = new ConcurrentHashMap<>();
    private final Runnable onHeard;

    UnheardConnections(Runnable onHeard) {
        this.onHeard = onHeard;
    }

    /** Gives the task that ends this wait. Run it once. The client's silence counts from then. */
    Runnable beginWait(Channel channel) {
        waits.merge(channel, 1, Integer::sum);
        return () -> {
            channel.attr(ConnectionLimiter.TURN).get().progressed(System.nanoTime());
            waits.computeIfPresent(channel, (_, count) -> count == 1 ? null : count - 1);
            onHeard.run();
        };
    }

    boolean contains(Channel channel) {
        return waits.containsKey(channel);
    }

    int size() {
        return waits.size();
    }
}
