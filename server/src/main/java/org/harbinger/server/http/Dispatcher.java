package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.ApiKey;

/** Takes whole requests from the connections, and runs their handlers. A search queues for its loop in the index. */
final class Dispatcher implements AutoCloseable {

    private final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
    private final HandlerSlots slots = new HandlerSlots();

    /** Runs a request's handler if there is room, and hands over its reply on the connection's loop. */
    void serve(Route route, Request request, Consumer<Reply> handled) {
        start(route, request)
                .whenComplete((reply, failure) -> handled.accept(failure == null ? reply : Reply.failure(failure)));
    }

    private CompletableFuture<Reply> start(Route route, Request request) {
        try {
            return switch (route.handler()) {
                case Route.OnLoop handler -> handler.handle(request);
                case Route.Blocking handler -> serveBlocking(handler, request, route.access());
            };
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Reply> serveBlocking(Route.Blocking handler, Request request, Route.Access access) {
        String caller = switch (access) {
            case ANYONE -> HttpFront.STRANGER;
            case SCRAPER, APP, PUSHER, FEED -> request.caller();
            case OPERATOR -> ApiKey.OPERATOR;
        };
        if (!slots.tryTake(caller, access)) {
            throw Refusal.overloaded();
        }
        return CompletableFuture.supplyAsync(() -> replyOf(handler, request), workers)
                .whenCompleteAsync((_, _) -> slots.release(caller), request.loop());
    }

    private static Reply replyOf(Route.Blocking handler, Request request) {
        Object result = handler.handle(request);
        Reply reply = result instanceof Reply made ? made : Reply.json(HttpResponseStatus.OK, result);
        return Compressed.isAccepted(request.headers()) ? Compressed.ifLong(reply) : reply;
    }

    @Override
    public void close() {
        workers.shutdown();
    }
}
