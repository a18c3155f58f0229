package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
import org.harbinger.api.Refusal;
import org.harbinger.api.Release;
import org.harbinger.server.http.Request;
import org.harbinger.wire.Parameters;

/**
 * Stops a {@code backup} or {@code export} of 0.1.0, which would save only what it knows of and report success. Those
 * commands name no version, and are known by that and by how they ask for a page of sensors.
 */
final class OlderCommands {
    private static final String THEIR_LIMIT = "10000";

    private OlderCommands() {}

    static void refuseListing(Request request) {
        Parameters given = request.parameters();
        if (!request.headers().contains(HttpHeaderNames.USER_AGENT)
                && THEIR_LIMIT.equals(given.optional("limit"))
                && given.has("models")) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "this looks like a command of Harbinger 0.1.0, which would leave things out; use version "
                            + Release.VERSION + ", or send a User-Agent header from another program");
        }
    }
}
