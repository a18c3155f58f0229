package org.harbinger.client;

import java.net.URI;
import java.util.Map;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Link;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;

/** One lane's line to one server. Any byte is a sign of life. Not thread-safe. */
final class ServerLink extends Link implements Line.Listener {
    private static final Line.Message PING = Line.Message.get("/healthz", Map.of());

    private final URI server;
    private final Line line;

    ServerLink(URI server, Transport transport, Caller caller, long patienceNanos) {
        super(caller, patienceNanos);
        this.server = server;
        this.line = transport.lineTo(server, this::heard);
    }

    URI server() {
        return server;
    }

    Line line() {
        return line;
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
