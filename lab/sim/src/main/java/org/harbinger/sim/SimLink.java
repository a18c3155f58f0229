package org.harbinger.sim;

import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;

/** One direction of a connection. To the sender it stands for the recipient. */
final class SimLink implements Peer {
    private final SimEndpoint from;
    private final SimEndpoint to;
    private final SimLoop recipientLoop;
    private final SimLink reverse;
    private long lastArrivalNanos;

    /** Opens a connection, and is its direction from the dialler to the listener. */
    SimLink(SimEndpoint dialler, SimEndpoint listener) {
        this.from = dialler;
        this.to = listener;
        this.recipientLoop = listener.host().nextLoop();
        this.reverse = new SimLink(this);
    }

    private SimLink(SimLink forward) {
        this.from = forward.to;
        this.to = forward.from;
        this.recipientLoop = to.host().nextLoop();
        this.reverse = forward;
    }

    @Override
    public Role role() {
        return recipient().role();
    }

    @Override
    public void send(byte[] frame) {
        Network.checkSize(frame);
        if (!from.host().maySend()) {
            from.host().hold(() -> send(frame));
        } else if (from.isOpen()) {
            network().carry(this, frame);
        }
    }

    void deliverInOrder(long earliestNanos, byte[] frame) {
        lastArrivalNanos = Math.max(lastArrivalNanos, earliestNanos);
        deliverAt(lastArrivalNanos, frame);
    }

    void deliverAt(long timeNanos, byte[] frame) {
        recipientLoop.add(timeNanos, PendingTask.Cause.FRAME, () -> to.receive(reverse, frame));
    }

    /** Tells the dialler that the listener has closed, if a packet can still get from the one to the other. */
    void reset() {
        if (recipient().isPowered() && network().carries(recipient(), sender())) {
            long timeNanos = Math.max(reverse.lastArrivalNanos, network().drawArrivalNanos(recipient()));
            reverse.recipientLoop.add(timeNanos, PendingTask.Cause.FRAME, () -> from.unreachable(to.address()));
        }
    }

    boolean isOpen() {
        return from.isOpen() && to.isOpen();
    }

    Machine sender() {
        return from.host().machine();
    }

    Machine recipient() {
        return to.host().machine();
    }

    private SimNetwork network() {
        return sender().simulation().network();
    }
}
