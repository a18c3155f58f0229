package org.harbinger.client;

import java.net.URI;
import java.util.Map;
import java.util.function.Supplier;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Link;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.jspecify.annotations.Nullable;

/** One lane's line to one server. Any byte is a sign of life. Not thread-safe. */
final class ServerLink extends Link implements Line.Listener {
    static final Line.Message PING = Line.Message.get("/healthz", Map.of());

    private static final long LATELY_NANOS = 1_000_000_000;

    private final URI server;
    private final Line line;
    private final Supplier<Line> newLine;
    private @Nullable Line watchLine;
    private long livelyUntilNanos;

    ServerLink(URI server, Transport transport, Caller caller, long timeoutNanos) {
        super(caller, timeoutNanos);
        this.server = server;
        this.livelyUntilNanos = transport.monotonicNanos();
        this.newLine = () -> transport.lineTo(server, () -> {
            livelyUntilNanos = transport.monotonicNanos() + LATELY_NANOS;
            heard();
        });
        this.line = newLine.get();
    }

    /** A server that is not down may only never have been asked. */
    boolean wasHeardLately(long nowNanos) {
        return livelyUntilNanos - nowNanos > 0;
    }

    URI server() {
        return server;
    }

    Line line() {
        return line;
    }

    /** Watches have connections of their own, so that they never leave a search without one. */
    Line watchLine() {
        if (watchLine == null) {
            watchLine = newLine.get();
        }
        return watchLine;
    }

    @Override
    protected Runnable ping() {
        return line.send(PING, this)::cancel;
    }

    @Override
    public void replied(Line.Response response) {
        pingEnded(true);
    }

    @Override
    public void failed(Throwable cause) {
        pingEnded(false);
    }

    @Override
    public String toString() {
        return server.toString();
    }
}
