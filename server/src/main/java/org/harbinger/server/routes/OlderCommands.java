package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
import org.harbinger.api.Refusal;
import org.harbinger.api.Release;
import org.harbinger.server.http.Request;
import org.harbinger.wire.Parameters;

/**
 * Stops the commands of 0.1.0 that would do less than they report. They name no version, and are known by that and by
 * what they ask for.
 */
final class OlderCommands {
    private static final String THEIR_LIMIT = "10000";

    private OlderCommands() {}

    /** Their {@code backup} and {@code export} would save only what they know of. */
    static void refuseListing(Request request) {
        Parameters given = request.parameters();
        if (THEIR_LIMIT.equals(given.optional("limit")) && given.has("models")) {
            refuse(request);
        }
    }

    /** Their {@code restore} would say nothing of paused gateways, and would pass off missing sensors as restored. */
    static void refuse(Request request) {
        if (!request.headers().contains(HttpHeaderNames.USER_AGENT)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "this looks like a command of Harbinger 0.1.0, which would leave things out; use version "
                            + Release.VERSION + ", or send a User-Agent header from another program");
        }
    }
}
