package org.harbinger.client.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Carries reads on a few HTTP/2 connections. Each takes the least loaded, so a connection that has lost a packet, or
 * whose thread in the server is busy, holds up only a few.
 *
 * <p>Writes go by HTTP/1.1. The close that calls one off then follows it directly, where a reset could queue behind
 * other streams while a paused server wakes and carries it out. So do the operator's reads, which a server then keeps
 * apart from searches; reads beyond the streams that a proxy allows; and all reads, for a while, if the other end turns out to speak nothing else.
 */
final class Http2Line implements Line {
    private static final int MOST_CONNECTIONS = 8;
    /** Another connection is opened when each has this many requests under way. */
    private static final int SHARED_BY = 4;

    /** Or this many streams. Their events are small, and those on one connection share the server's system calls. */
    private static final int SHARED_BY_STREAMS = 900;

    private static final long HTTP1_SPELL_NANOS = 60_000_000_000L;

    private final Dialer dialer;
    private final Line http1;
    private final List<Http2Connection> connections = new ArrayList<>();
    private long http1UntilNanos = System.nanoTime();

    Http2Line(Dialer dialer, Line http1) {
        this.dialer = dialer;
        this.http1 = http1;
    }

    @Override
    public Exchange send(Message message, Listener listener) {
        boolean operators = !message.method().equals("GET") || message.headers().containsKey("authorization");
        if (operators || System.nanoTime() - http1UntilNanos < 0) {
            return http1.send(message, listener);
        }
        Http2Connection best = null;
        for (Http2Connection connection : connections) {
            if (best == null || connection.load() < best.load()) {
                best = connection;
            }
        }
        int sharedBy = listener instanceof StreamListener ? SHARED_BY_STREAMS : SHARED_BY;
        if (best == null || (best.load() >= sharedBy && connections.size() < MOST_CONNECTIONS)) {
            best = new Http2Connection(dialer, this);
            connections.add(best);
        }
        return best.send(message, listener);
    }

    Line http1() {
        return http1;
    }

    /** The connection takes no more requests. */
    void retire(Http2Connection connection) {
        connections.remove(connection);
    }

    /** The other end has answered in HTTP/1.1, and so has seen none of the requests. Gives the line for them. */
    Line fallBack() {
        http1UntilNanos = System.nanoTime() + HTTP1_SPELL_NANOS;
        return http1;
    }
}
