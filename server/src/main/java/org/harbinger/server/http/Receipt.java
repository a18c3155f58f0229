package org.harbinger.server.http;

/**
 * When a request's head came, which is before its turn if it was pipelined.
 *
 * @param readNanos when it was taken from its socket
 * @param earliestNanos since when it may have lain there, because its connection was not being read
 * @param connection a random number for a connection that carries out its requests in order; 0 for any other
 */
public record Receipt(long readNanos, long earliestNanos, int connection) {
    static Receipt at(long readNanos) {
        return new Receipt(readNanos, readNanos, 0);
    }
}
