package org.harbinger.client;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Something to ask of any server, and how to read the reply.
 *
 * @param target the path and query, given the nanoseconds already spent, so that a second attempt can wait less
 * @param waitNanos how long a healthy server may take on purpose
 * @param isWhole whether a reply is as good as any server could give
 * @param place what it is about, if some servers can answer that more cheaply than others
 */
record Request<T>(
        HttpMethod method,
        LongFunction<String> target,
        HttpHeaders headers,
        byte[] body,
        long waitNanos,
        Reader<T> reader,
        Predicate<T> isWhole,
        Holders.@Nullable Place place) {
    static final byte[] NO_BODY = {};

    /** Reads a successful reply. {@code body} is reused as soon as it returns. */
    interface Reader<T> {
        T read(byte[] body, int length, URI server, long sentNanos) throws IOException;
    }

    /**
     * Only a read is sent to a second server while the first may still act on it. A write that a paused server carried
     * out on waking could undo a later one.
     */
    boolean mayOverlap() {
        return method.equals(HttpMethod.GET);
    }
}
