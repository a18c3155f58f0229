package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.Function;
import org.harbinger.index.IndexNode;
import org.harbinger.server.http.Route;
import org.harbinger.wire.PushLines;

/** Readings that sensors send by themselves. */
public final class ReadingsRoute {
    private ReadingsRoute() {}

    /**
     * {@code gatewayOf} gives the gateway that a request's key is limited to. It is asked once the body has come, since the key may
     * have been revoked meanwhile.
     */
    public static Route of(IndexNode node, Function<HttpHeaders, String> gatewayOf) {
        return Route.of("POST " + PushLines.PATH, Route.Access.PUSHER, request -> {
                    String gateway = gatewayOf.apply(request.headers());
                    return JsonLines.parse(request.body(), PushLines::read)
                            .writeTo(request, batch -> node.registry().push(batch, gateway));
                })
                .withBodyUpTo(JsonLines.MAX_BYTES);
    }
}
