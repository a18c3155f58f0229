package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.harbinger.api.Refusal;

/** Takes whole requests from the connections, and runs their handlers. A search queues for its loop in the index. */
final class Dispatcher implements AutoCloseable {
    private static final int MAX_BLOCKING_REQUESTS = 1024;

    private final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore blockingSlots = new Semaphore(MAX_BLOCKING_REQUESTS);

    /** Runs a request's handler if there is room, and replies on the connection's loop. */
    void serve(Route route, Request request) {
        start(route, request)
                .whenComplete((reply, failure) -> request.reply(failure == null ? reply : Reply.failure(failure)));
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
        // Half of the slots are kept for the operator.
        boolean crowded =
                access != Route.Access.OPERATOR && blockingSlots.availablePermits() < MAX_BLOCKING_REQUESTS / 2;
        if (crowded || !blockingSlots.tryAcquire()) {
            throw overloaded();
        }
        return CompletableFuture.supplyAsync(() -> asReply(handler.handle(request)), workers)
                .whenCompleteAsync((_, _) -> blockingSlots.release(), request.loop());
    }

    private static Reply asReply(Object result) {
        return result instanceof Reply reply ? reply : Reply.json(HttpResponseStatus.OK, result);
    }

    static Refusal overloaded() {
        return Refusal.overloaded();
    }

    @Override
    public void close() {
        workers.shutdown();
    }
}
