package org.harbinger.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.runtime.Loop;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;

/**
 * States this server's {@link ClusterGeneration} in replies. It is taken before the handler runs, so that an answer from old
 * data never bears the generation that the server has joined meanwhile. Thread-safe.
 */
final class GenerationHeader {
    private static final AsciiString NAME = AsciiString.cached(ClusterGeneration.HEADER);

    private record Encoded(ClusterGeneration generation, AsciiString text) {
        Encoded(ClusterGeneration generation) {
            this(generation, AsciiString.of(generation.toString()));
        }
    }

    private final Supplier<ClusterGeneration> current;
    private volatile Encoded latest;

    GenerationHeader(Supplier<ClusterGeneration> current) {
        this.current = current;
        this.latest = new Encoded(current.get());
    }

    /** The route with the header in its replies, unless it is open to anyone, and so says nothing of the cluster's data. */
    Route addTo(Route route) {
        if (route.access() == Route.Access.ANYONE) {
            return route;
        }
        Route.Handler stating = switch (route.handler()) {
            case Route.OnLoop handler -> stating(handler);
            case Route.Blocking handler -> stating(handler);
        };
        return new Route(
                route.method(), route.path(), route.access(), route.parameters(), route.maxBodyBytes(), stating);
    }

    private Route.OnLoop stating(Route.OnLoop handler) {
        return new Route.OnLoop() {
            @Override
            public CompletableFuture<Reply> handle(Request request) {
                AsciiString generation = text();
                return handler.handle(request).thenApply(reply -> reply.with(NAME, generation));
            }

            @Override
            public boolean turnsAway(String caller, Loop loop) {
                return handler.turnsAway(caller, loop);
            }
        };
    }

    private Route.Blocking stating(Route.Blocking handler) {
        return request -> {
            AsciiString generation = text();
            Object result;
            try {
                result = handler.handle(request);
            } catch (RuntimeException failure) {
                result = Reply.failure(failure); // "No such sensor" is an answer too.
            }
            return (result instanceof Reply made ? made : Reply.json(HttpResponseStatus.OK, result))
                    .with(NAME, generation);
        };
    }

    private AsciiString text() {
        ClusterGeneration generation = current.get();
        Encoded encoded = latest;
        if (!encoded.generation.equals(generation)) {
            encoded = new Encoded(generation);
            latest = encoded;
        }
        return encoded.text;
    }
}
