package org.harbinger.client;

import java.io.IOException;
import java.net.URI;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.harbinger.client.transport.Line;
import org.jspecify.annotations.Nullable;

/**
 * Something to ask of any server, and how to read the reply.
 *
 * @param message what to send, given the milliseconds of its wait that are left. A refusal that it throws ends the call.
 * @param waitNanos how long a healthy server may take on purpose
 * @param isWhole whether a reply is as good as any server could give
 * @param place what it is about, if some servers can answer that more cheaply than others
 * @param tries where the tries of a write are noted
 */
record ApiRequest<T>(
        Kind kind,
        IntFunction<Line.Message> message,
        long waitNanos,
        Reader<T> reader,
        Predicate<T> isWhole,
        Holders.@Nullable Place place,
        @Nullable Tries tries) {
    /** One that changes nothing. */
    ApiRequest(
            Kind kind,
            IntFunction<Line.Message> message,
            long waitNanos,
            Reader<T> reader,
            Predicate<T> isWhole,
            Holders.@Nullable Place place) {
        this(kind, message, waitNanos, reader, isWhole, place, null);
    }

    enum Kind {
        SEARCH,
        READ,
        /** A read that is usually quick, and that keeps trying for as long as the write that waits for it would. */
        TICKETS,
        /** Sent to one server at a time: a few, such as a split, would be made twice. */
        WRITE
    }

    /** Reads a successful reply. */
    interface Reader<T> {
        T read(Line.Response response, URI server, long sentNanos) throws IOException;

        /** Whether a reply with this status is one to read. Any other is a refusal. */
        default boolean takes(int status) {
            return status < 300;
        }
    }
}
