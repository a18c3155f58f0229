package org.harbinger.server.routes;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.PushLines;

/** Readings that sensors send by themselves. */
public final class ReadingsRoute {
    private ReadingsRoute() {}

    /** {@code keyOf} gives a request's key, unless it is the operator's. */
    public static Route of(IndexNode node, Function<HttpHeaders, Optional<ApiKey>> keyOf) {
        return Route.of("POST " + PushLines.PATH, Route.Access.PUSHER, request -> {
                    Optional<ApiKey> key = keyOf.apply(request.headers());
                    String gateway = key.map(ApiKey::pushGateway).orElse("");
                    // Each try of each batch judges the key again.
                    return new RequestArrival(
                                    node.clock(), 0, _ -> request.requireStillAllowed(), RequestArrival.Terms.NONE)
                            .byKey(key.map(ApiKey::secretHash).orElse(null))
                            .during(() -> push(node, request, gateway))
                            .with(HttpHeaderNames.DATE, agreedDate(node))
                            .with(
                                    PushLines.TIME_HEADER,
                                    Long.toString(node.clock().wallMillis() / 1000));
                })
                .withBodyUpTo(JsonLines.MAX_BYTES);
    }

    /** The time that judges readings, which this machine's clock may be far from. */
    private static String agreedDate(IndexNode node) {
        return DateFormatter.format(Date.from(Instant.ofEpochMilli(node.clock().wallMillis())));
    }

    /** A batch cannot be taken out of the shards' queues. So it is awaited, and stays charged to its caller, even if the client leaves. */
    private static Reply push(IndexNode node, Request request, String gateway) {
        return JsonLines.parse(request.body(), PushLines::read)
                .writeTo(
                        request,
                        batch -> CompletableFuture.completedFuture(
                                node.registry().push(batch, gateway).join()));
    }
}
