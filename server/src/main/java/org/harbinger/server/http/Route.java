package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.Loop;

/**
 * One method on one path.
 *
 * @param path with any <code>{placeholder}</code> segments, whose values are joined by slashes, or ending in {@code /*} to match all that is left
 * @param parameters the query parameters that it takes; any other is refused
 */
public record Route(
        HttpMethod method, String path, Access access, List<String> parameters, int maxBodyBytes, Handler handler) {
    private static final int SMALL_BODY_BYTES = 64 << 10;

    /** Who may call a route. */
    public enum Access {
        /** No key, token or quota. */
        ANYONE,
        /** Anyone too, but apart from those who ask for pages. A key or the token, if it is valid, brings its own room. */
        SCRAPER,
        /** Apps within their quota, from any web origin, and the operator. */
        APP,
        /** Keys that may push readings, and the operator. */
        PUSHER,
        /** Keys that may read the feed of readings, and the operator. */
        FEED,
        OPERATOR;

        boolean isOpen() {
            return this == ANYONE || this == SCRAPER;
        }

        public boolean isOperatorOnly() {
            return this == OPERATOR;
        }
    }

    /** What serves a route. It may throw, or fail with, a {@link Refusal}. */
    public sealed interface Handler {}

    /** Runs on the connection's loop, so it must not block. Its future completes on that loop. */
    public non-sealed interface OnLoop extends Handler {
        CompletableFuture<Reply> handle(Request request);

        /** Asked before a request's parameters are read. True refuses it as an overload. */
        default boolean turnsAway(String caller, Loop loop) {
            return false;
        }
    }

    /** Runs on a virtual thread. Whatever it returns, unless that is a {@link Reply}, is sent as JSON. */
    public non-sealed interface Blocking extends Handler {
        Object handle(Request request);
    }

    /** {@code methodAndPath} is like <code>GET /v1/sensors/{id}</code>. */
    public static Route of(String methodAndPath, Access access, Blocking handler) {
        return create(methodAndPath, access, handler);
    }

    public static Route onLoop(String methodAndPath, Access access, OnLoop handler) {
        return create(methodAndPath, access, handler);
    }

    private static Route create(String methodAndPath, Access access, Handler handler) {
        String[] words = methodAndPath.split(" ", 2);
        int maxBodyBytes = words[0].equals("GET") ? 0 : SMALL_BODY_BYTES;
        return new Route(HttpMethod.valueOf(words[0]), words[1], access, List.of(), maxBodyBytes, handler);
    }

    /** Such a request costs next to nothing, and is served whatever the load. */
    boolean isHealthCheck() {
        return access == Access.ANYONE && handler instanceof OnLoop;
    }

    boolean takesBody() {
        return maxBodyBytes > 0;
    }

    public Route taking(String... names) {
        return new Route(method, path, access, List.of(names), maxBodyBytes, handler);
    }

    public Route withBodyUpTo(int bytes) {
        return new Route(method, path, access, parameters, bytes, handler);
    }
}
