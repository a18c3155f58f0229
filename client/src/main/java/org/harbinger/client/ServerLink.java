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

    /** A server is far if it takes this much longer than another to reply. The zones of one site are closer than that. */
    private static final long FAR_NANOS = 10_000_000;

    private final URI server;
    private final Transport transport;
    private final RoundTrip roundTrip;
    private final Line line;
    private final Supplier<Line> newLine;
    private @Nullable Line watchLine;
    private long livelyUntilNanos;
    private long pingedNanos;

    ServerLink(URI server, Transport transport, Caller caller, long timeoutNanos) {
        super(caller, timeoutNanos);
        this.server = server;
        this.transport = transport;
        this.roundTrip = new RoundTrip(transport.monotonicNanos());
        this.pingedNanos = transport.monotonicNanos();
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

    /** When the last byte came. */
    long heardNanos() {
        return livelyUntilNanos - LATELY_NANOS;
    }

    RoundTrip roundTrip() {
        return roundTrip;
    }

    /** One that has not been measured is not far, so that it soon is measured. */
    boolean isFar(long nearestNanos) {
        long nanos = roundTrip.nanos();
        return nanos != RoundTrip.UNKNOWN && nanos - nearestNanos > FAR_NANOS;
    }

    /** It gets no requests for being far, so a ping each second shows whether it still is. */
    void passOver(long nowNanos) {
        if (nowNanos - pingedNanos > LATELY_NANOS) {
            doubt(nowNanos);
        }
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
        pingedNanos = transport.monotonicNanos();
        return line.send(PING, this)::cancel;
    }

    @Override
    public void replied(Line.Response response) {
        roundTrip.add(pingedNanos, transport.monotonicNanos());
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
