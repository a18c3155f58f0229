package org.harbinger.client;

import io.netty.handler.codec.http.FullHttpRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds each request a connection to one server. Not thread-safe.
 *
 * <p>Opening one costs the loop far more than sending does. A loop that opened one for every request that found none
 * idle would stop reading the replies that free the others, and so open ever more. So it opens only a few between two
 * looks at its sockets, and a request takes whichever connection is free first.
 */
final class ConnectionPool {
    private static final int OPENED_PER_TURN = 2;

    /** One request, from its wait for a connection until its outcome. */
    final class Exchange {
        private final FullHttpRequest request;
        private final ServerConnection.Listener listener;
        private @Nullable ServerConnection connection;

        private Exchange(FullHttpRequest request, ServerConnection.Listener listener) {
            this.request = request;
            this.listener = listener;
        }

        private void sendOn(ServerConnection free) {
            connection = free;
            free.send(request, listener);
        }

        /** The listener, which has heard nothing yet, never will. */
        void cancel() {
            if (connection == null) {
                waiting.remove(this);
            } else {
                connection.cancel();
            }
        }
    }

    private final Supplier<ServerConnection> opener;
    private final Executor afterSockets;
    private final int mostIdle;
    private final Deque<ServerConnection> idle = new ArrayDeque<>();
    private final Deque<Exchange> waiting = new ArrayDeque<>();
    private boolean turnDue;

    /** {@code afterSockets} runs a task on the loop once that has looked at its sockets. */
    ConnectionPool(Supplier<ServerConnection> opener, Executor afterSockets, int mostIdle) {
        this.opener = opener;
        this.afterSockets = afterSockets;
        this.mostIdle = mostIdle;
    }

    /** The listener is never called inside this call. */
    Exchange send(FullHttpRequest request, ServerConnection.Listener listener) {
        Exchange exchange = new Exchange(request, listener);
        if (idle.isEmpty()) {
            waiting.add(exchange);
            wantTurn();
        } else {
            exchange.sendOn(idle.removeLast());
        }
        return exchange;
    }

    /** Takes back a connection whose exchange is over. */
    void keep(ServerConnection connection) {
        if (!waiting.isEmpty()) {
            waiting.remove().sendOn(connection);
            return;
        }
        idle.addLast(connection);
        if (idle.size() > mostIdle) {
            idle.removeFirst().cancel();
        }
    }

    void forget(ServerConnection connection) {
        idle.remove(connection);
    }

    private void wantTurn() {
        if (!turnDue && !waiting.isEmpty()) {
            turnDue = true;
            afterSockets.execute(this::openSome);
        }
    }

    private void openSome() {
        turnDue = false;
        for (int opened = 0; opened < OPENED_PER_TURN && !waiting.isEmpty(); opened++) {
            waiting.remove().sendOn(opener.get());
        }
        wantTurn();
    }
}
