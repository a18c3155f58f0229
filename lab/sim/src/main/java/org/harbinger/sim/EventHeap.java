package org.harbinger.sim;

import java.util.Arrays;

/**
 * Future events in order of time, then of arrival. A four-way heap with the times in their own array, so that finding
 * the earliest child reads one cache line and no event.
 */
final class EventHeap {
    private static final int FAN_OUT = 4;

    private long[] timesNanos = new long[256];
    private PendingTask[] events = new PendingTask[256];
    private int size;
    private long arrivals;

    /** The time of the earliest event, or {@link Long#MAX_VALUE} if there is none. */
    long nextNanos() {
        return size == 0 ? Long.MAX_VALUE : timesNanos[0];
    }

    void add(long timeNanos, PendingTask event) {
        if (size == events.length) {
            timesNanos = Arrays.copyOf(timesNanos, size * 2);
            events = Arrays.copyOf(events, size * 2);
        }
        event.order = arrivals++;
        int hole = size++;
        while (hole > 0 && timesNanos[(hole - 1) / FAN_OUT] > timeNanos) {
            hole = fill(hole, (hole - 1) / FAN_OUT);
        }
        timesNanos[hole] = timeNanos;
        events[hole] = event;
    }

    /** Removes the earliest event. The heap must not be empty. */
    PendingTask remove() {
        PendingTask earliest = events[0];
        int last = --size;
        int hole = 0;
        for (int first = 1; first < last; first = hole * FAN_OUT + 1) {
            int child = first;
            for (int other = first + 1, end = Math.min(first + FAN_OUT, last); other < end; other++) {
                if (isBefore(other, child)) {
                    child = other;
                }
            }
            if (isBefore(last, child)) {
                break;
            }
            hole = fill(hole, child);
        }
        fill(hole, last);
        events[last] = null;
        return earliest;
    }

    private boolean isBefore(int a, int b) {
        return timesNanos[a] < timesNanos[b] || (timesNanos[a] == timesNanos[b] && events[a].order < events[b].order);
    }

    /** Moves an event into the hole, and returns the new hole. */
    private int fill(int hole, int from) {
        timesNanos[hole] = timesNanos[from];
        events[hole] = events[from];
        return from;
    }
}
