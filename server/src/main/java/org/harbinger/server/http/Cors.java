package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.stream.Collectors;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.wire.SearchUrl;

/** Lets pages from any origin call what apps may call. That is safe because no route trusts a cookie. */
final class Cors {
    private static final AsciiString ANY = AsciiString.cached("*");
    private static final AsciiString EXPOSED = AsciiString.cached(HttpHeaderNames.RETRY_AFTER + ","
            + SearchUrl.MAX_AGE_HEADER + "," + ClusterGeneration.HEADER + "," + SearchUrl.SLOW_HEADER);

    private Cors() {}

    static Reply allowAnyOrigin(Reply reply) {
        return reply.with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, ANY)
                .with(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED);
    }

    /** Answers a method that the path has no route for: a browser's preflight, or a mistake. */
    static Reply replyToOtherMethod(HttpMethod method, Router.Match match) {
        String forApps = match.routes().stream()
                .filter(route -> route.access() == Route.Access.APP)
                .map(route -> route.method().name())
                .collect(Collectors.joining(", "));
        if (method.equals(HttpMethod.OPTIONS) && !forApps.isEmpty()) {
            return allowAnyOrigin(Reply.bare(HttpResponseStatus.NO_CONTENT, Content.of(new byte[0])))
                    .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, forApps)
                    .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "x-api-key, content-type")
                    .with(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "86400");
        }
        return Reply.problem(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path takes " + match.methods(), null)
                .with(HttpHeaderNames.ALLOW, match.methods());
    }
}
