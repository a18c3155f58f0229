package org.harbinger.server.http;

import org.harbinger.index.calls.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * When a request's head came, which is before its turn if it was pipelined.
 *
 * @param readNanos when it was taken from its socket
 * @param earliestNanos since when it may have lain there, because its connection was not being read
 * @param pipeline its connection's, if that has ever stopped reading
 */
public record Receipt(
        long readNanos, long earliestNanos, @Nullable Pipeline pipeline) {
    static Receipt at(long readNanos) {
        return new Receipt(readNanos, readNanos, null);
    }
}
