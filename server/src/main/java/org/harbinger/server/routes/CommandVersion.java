package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
import org.harbinger.api.Refusal;
import org.harbinger.api.Release;
import org.harbinger.server.http.Request;

/**
 * Keeps a {@code harbinger} command that is older than the cluster from exporting sensors, or taking or restoring a backup. It would copy only
 * the fields that it knows, and report success. Other programs are not checked, if they name themselves.
 */
final class CommandVersion {
    private CommandVersion() {}

    /** For a route that programs have always been free to call with no User-Agent. */
    static void requireIfNamed(Request request, int clusterVersion) {
        if (request.headers().get(HttpHeaderNames.USER_AGENT) != null) {
            require(request, clusterVersion);
        }
    }

    static void require(Request request, int clusterVersion) {
        Release.newestVersionOf(request.headers().get(HttpHeaderNames.USER_AGENT))
                .ifPresent(newest -> {
                    if (newest < clusterVersion) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "this harbinger command is older than the cluster, and would leave things out; use the command of"
                                        + " the servers' release. Any other program must send a User-Agent header.");
                    }
                });
    }
}
