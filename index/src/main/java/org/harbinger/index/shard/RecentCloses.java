package org.harbinger.index.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The sensors whose charges the log has closed within {@link Rests#MILLIS} of shard time. Every replica notes each, and only a new
 * leader reads them, so they are a plain queue. Only the group's loop may use it.
 */
public final class RecentCloses {
    private record Closed(String id, long tickMillis) {}

    private final Deque<Closed> oldestFirst = new ArrayDeque<>();

    void add(String id, long tickMillis) {
        dropOld(tickMillis);
        oldestFirst.add(new Closed(id, tickMillis));
    }

    /** Gives the ids, oldest first and perhaps more than once. */
    public void forEachAt(long tickMillis, Consumer<String> action) {
        dropOld(tickMillis);
        oldestFirst.forEach(closed -> action.accept(closed.id));
    }

    private void dropOld(long tickMillis) {
        while (!oldestFirst.isEmpty() && tickMillis - oldestFirst.getFirst().tickMillis >= Rests.MILLIS) {
            oldestFirst.remove();
        }
    }
}
