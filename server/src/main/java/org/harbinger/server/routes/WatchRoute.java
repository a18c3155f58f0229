package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.IndexNode;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.WatchEncoder;

/** A watch, as a stream of server-sent events. Its area is in its URL, or in its body if it is a POST. */
public final class WatchRoute {
    /** Asks nginx to pass each event on at once, even if it buffers other replies. */
    private static final AsciiString ACCEL_BUFFERING = AsciiString.cached("x-accel-buffering");

    /** A revoked key's watch ends within 5 s, and its next event may take 4.5 s of those. */
    private static final long MOST_SAVING_MILLIS = 400;

    /** A caller's right to keep one watch open. Confined to the watch's loop. */
    public interface Permit {
        /** Throws a refusal if the watch must end, as when its key has been revoked. It is cheap to repeat. */
        void requireValid();

        /** Call it once. */
        void release();
    }

    /** What the server's watches are doing, for its metrics. */
    public record Totals(LongAdder open, LongAdder blind, IntConsumer onBytesSent, Runnable onCutOff) {}

    private final IndexNode node;
    private final ShapeBodies shapes;
    private final Function<HttpHeaders, Permit> permits;
    private final Totals totals;
    private volatile boolean stopping;

    /** {@code permits} gives one for a request's credentials, or throws a refusal. */
    public WatchRoute(IndexNode node, ShapeBodies shapes, Function<HttpHeaders, Permit> permits, Totals totals) {
        this.totals = totals;
        this.node = node;
        this.shapes = shapes;
        this.permits = permits;
    }

    public List<Route> routes() {
        String[] parameters = SearchUrl.PARAMETERS.stream()
                .filter(name -> !List.of("cursor", "format", "slack_m", "group_by", "at_least")
                        .contains(name))
                .toArray(String[]::new);
        Route.OnLoop plain = request -> open(request, SearchUrl.parse(request.parameters()));
        Route.OnLoop drawn = request -> shapes.read(request, request.body())
                .thenCompose(area -> open(request, SearchUrl.parse(request.parameters(), area)));
        return List.of(
                Route.onLoop("GET " + WatchEncoder.PATH, Route.Access.APP, plain)
                        .taking(parameters),
                Route.onLoop("POST " + WatchEncoder.PATH, Route.Access.APP, drawn)
                        .taking(parameters)
                        .withBodyUpTo(SearchBody.MAX_BYTES));
    }

    /** Ends each watch in place of its next event. That takes under five seconds, and spreads the load on the other servers. */
    public void stop() {
        stopping = true;
    }

    private CompletableFuture<Reply> open(Request request, Query asked) {
        Query query = request.parameters().has("fields")
                ? asked.withProjection(asked.projection().withRejectedPlaces())
                : asked;
        Permit permit = permits.apply(request.headers());
        ByteBudget.Charge memory = node.queueOf(request.loop()).budget().open(request.caller(), ByteBudget.Share.SMALL);
        WatchStream stream = new WatchStream(query, permit, memory, node.uplink(), totals);
        CompletableFuture<Reply> reply = stream.begun()
                .thenApply(_ -> Reply.of(HttpResponseStatus.OK, WatchEncoder.MEDIA_TYPE, stream)
                        .with(ACCEL_BUFFERING, "no"));
        PermittedEvents events = new PermittedEvents(
                permit,
                stream::add,
                end -> node.revocations()
                        .awaitSaved()
                        .completeOnTimeout(null, MOST_SAVING_MILLIS, TimeUnit.MILLISECONDS)
                        .thenRunAsync(end, request.loop()));
        try {
            stream.follow(node.watch(
                    query,
                    request.caller(),
                    request.loop(),
                    event -> events.accept(
                            stopping
                                    ? new WatchEvent.End(new Refusal(
                                            Refusal.Code.UNAVAILABLE, "this server is stopping; watch on another"))
                                    : event)));
        } catch (Refusal refusal) {
            stream.add(new WatchEvent.End(refusal));
        }
        request.onAbandoned(stream::close);
        return reply;
    }
}
