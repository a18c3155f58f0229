package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import org.harbinger.wire.Problem;
import org.harbinger.wire.WatchEncoder;

/** A standard EventSource stops for good at any status but 200. So it gets a passing refusal as a stream that ends at once. */
final class EventSources {
    private EventSources() {}

    /** The standard has it send both headers, and it cannot send a key. */
    static boolean sent(Route route, HttpHeaders headers) {
        return route.path().equals(WatchEncoder.PATH)
                && headers.contains(HttpHeaderNames.ACCEPT, WatchEncoder.MEDIA_TYPE, true)
                && headers.contains(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE, true)
                && !headers.contains("x-api-key");
    }

    static Reply retriable(Reply reply) {
        int status = reply.status().code();
        if (status != 429 && status != 503) {
            return reply;
        }
        Problem problem = new Problem(
                Problem.typeOf(status, null),
                reply.status().reasonPhrase(),
                status,
                "this server cannot start the watch now; try again",
                null);
        return Reply.of(WatchEncoder.MEDIA_TYPE, WatchEncoder.end(problem));
    }
}
