package org.harbinger.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.jspecify.annotations.Nullable;

/** A simulated socket, with the connections that it has opened and accepted. */
final class SimEndpoint implements Endpoint {
    private final SimHost host;
    private final String address;
    private final Map<String, SimLink> dialled = new HashMap<>();
    private final List<SimLink> accepted = new ArrayList<>();

    /** Null once closed, which lets a dead process's state go. */
    private @Nullable Receiver receiver;

    SimEndpoint(SimHost host, String address, Receiver receiver) {
        this.host = host;
        this.address = address;
        this.receiver = receiver;
    }

    @Override
    public String address() {
        return address;
    }

    @Override
    public void send(String hostPort, @Nullable Identity to, byte[] frame) {
        SimLink link = dialled.get(hostPort);
        if (link == null || !link.isOpen()) {
            link = isOpen() ? connect(hostPort) : null;
        }
        if (link != null && (to == null || to.role() == link.role())) {
            link.send(frame);
        }
    }

    @Override
    public void close() {
        receiver = null;
        accepted.forEach(SimLink::reset);
        accepted.clear();
        dialled.clear();
    }

    private @Nullable SimLink connect(String hostPort) {
        SimNetwork network = host.machine().simulation().network();
        SimEndpoint listener = network.lastListenerAt(hostPort);
        if (listener == null) {
            host.nextLoop()
                    .add(
                            network.drawArrivalNanos(host.machine()),
                            PendingTask.Cause.FRAME,
                            () -> unreachable(hostPort));
            return null;
        }
        SimLink link = new SimLink(this, listener);
        if (!listener.isOpen()) {
            link.reset();
            return null;
        }
        listener.accepted.removeIf(old -> !old.isOpen());
        listener.accepted.add(link);
        dialled.put(hostPort, link);
        return link;
    }

    void receive(Peer from, byte[] frame) {
        if (receiver != null) {
            receiver.receive(from, frame);
        }
    }

    void unreachable(String hostPort) {
        if (receiver != null) {
            receiver.unreachable(hostPort);
        }
    }

    boolean isOpen() {
        return receiver != null;
    }

    SimHost host() {
        return host;
    }
}
