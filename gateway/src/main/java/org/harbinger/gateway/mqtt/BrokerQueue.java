package org.harbinger.gateway.mqtt;

/**
 * What one connection shows of the broker's queue for it. A broker drops messages only when that queue is full, and does not say so. But
 * it must then send the whole queue before it has nothing left for us. So nothing was dropped between two moments at which the queue was
 * empty, if fewer messages came than a queue holds.
 *
 * <p>A broker holds messages back only while its window of unacknowledged ones is full. The window's size is unknown, but is at least the
 * most that were ever unacknowledged. For the connection's thread only.
 */
final class BrokerQueue {
    /** Mosquitto's default. The manual asks for no less. */
    static final int LEAST_MESSAGES = 1_000;

    enum State {
        MAY_HOLD_MORE,
        EMPTY,
        /** It is empty, but may have been full since it last was. */
        EMPTY_AFTER_OVERFLOW
    }

    private long confirmable;
    private long acknowledged;
    private long leastWindow = 1;
    /** Some brokers count the unacknowledged against the queue's limit too. */
    private long sinceEmpty;

    void received(boolean needsAcknowledgement) {
        sinceEmpty++;
        confirmable += needsAcknowledgement ? 1 : 0;
        leastWindow = Math.max(leastWindow, confirmable - acknowledged);
    }

    void noteAcknowledged() {
        acknowledged++;
    }

    long acknowledged() {
        return acknowledged;
    }

    /** Whether no window of any size can have held a message back, after so many acknowledgements. */
    boolean hasNoneOpen(long acknowledgedBefore) {
        return confirmable == acknowledgedBefore;
    }

    /** Call it when the broker answers a ping, which followed so many acknowledgements. */
    State answered(long acknowledgedBefore) {
        long open = confirmable - acknowledgedBefore;
        if (open >= leastWindow) {
            return State.MAY_HOLD_MORE;
        }
        boolean overflowed = sinceEmpty >= LEAST_MESSAGES;
        sinceEmpty = open;
        return overflowed ? State.EMPTY_AFTER_OVERFLOW : State.EMPTY;
    }
}
