package org.harbinger.client.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds each request an HTTP/1.1 connection of its own.
 *
 * <p>Opening one costs the loop far more than sending does. A loop that opened one for every request that found none
 * idle would stop reading the replies that free the others, and so open ever more. So it opens only a few between two
 * looks at its sockets, and a request takes whichever connection is free first.
 */
final class Http1Line implements Line {
    private static final int OPENED_PER_TURN = 2;

    private final Dialer dialer;
    private final int mostConnections;
    private final Deque<Http1Connection> idle = new ArrayDeque<>();
    private final Set<Waiting> waiting = new LinkedHashSet<>();
    private int open;
    private boolean turnDue;

    Http1Line(Dialer dialer, int mostConnections) {
        this.dialer = dialer;
        this.mostConnections = mostConnections;
    }

    @Override
    public Exchange send(Message message, Listener listener) {
        Waiting exchange = new Waiting(message, listener);
        if (idle.isEmpty()) {
            waiting.add(exchange);
            wantTurn();
        } else {
            exchange.sendOn(idle.removeLast());
        }
        return exchange;
    }

    /** Takes back a connection whose exchange is over. */
    void keep(Http1Connection connection) {
        if (waiting.isEmpty()) {
            idle.addLast(connection);
        } else {
            sendOldestOn(connection);
        }
    }

    void closed(Http1Connection connection) {
        open--;
        idle.remove(connection);
        wantTurn();
    }

    private void sendOldestOn(Http1Connection connection) {
        Iterator<Waiting> oldestFirst = waiting.iterator();
        Waiting oldest = oldestFirst.next();
        oldestFirst.remove();
        oldest.sendOn(connection);
    }

    private boolean shouldOpen() {
        return !waiting.isEmpty() && open < mostConnections;
    }

    private void wantTurn() {
        if (!turnDue && shouldOpen()) {
            turnDue = true;
            dialer.afterSockets(this::openSome);
        }
    }

    private void openSome() {
        turnDue = false;
        for (int opened = 0; opened < OPENED_PER_TURN && shouldOpen(); opened++) {
            open++;
            sendOldestOn(new Http1Connection(dialer, this));
        }
        wantTurn();
    }

    /** One request, from its wait for a connection until its outcome. */
    private final class Waiting implements Exchange {
        private final Message message;
        private final Listener listener;
        private @Nullable Http1Connection connection;

        /** Its number among those of its connection, which goes on to carry others. */
        private long exchange;

        Waiting(Message message, Listener listener) {
            this.message = message;
            this.listener = listener;
        }

        void sendOn(Http1Connection free) {
            connection = free;
            exchange = free.exchanges() + 1;
            free.send(message, listener);
        }

        @Override
        public void cancel() {
            if (connection == null) {
                waiting.remove(this);
            } else if (connection.exchanges() == exchange) {
                connection.giveUp();
            }
        }
    }
}
