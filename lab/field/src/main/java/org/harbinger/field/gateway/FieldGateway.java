package org.harbinger.field.gateway;

import java.util.function.Function;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;

/**
 * A gateway of the field, with its own socket and boot id, that fails without its neighbours in the process noticing.
 * Any thread may call it; on real sockets, {@link #kill} and {@link #restart} block, so not from a loop.
 */
public final class FieldGateway {
    private final Network network;
    private final Loop sharedLoop;
    private final Function<Loop, Relay> relays;
    private final String address;
    private volatile boolean cutOff;
    private Boot boot;
    private boolean up = true;

    private record Boot(FaultyLoop loop, Endpoint endpoint) {}

    FieldGateway(Network network, Loop sharedLoop, String hostPort, Function<Loop, Relay> relays) {
        this.network = network;
        this.sharedLoop = sharedLoop;
        this.relays = relays;
        this.boot = boot(hostPort);
        this.address = boot.endpoint().address();
    }

    /** Where it listens, through all its restarts. */
    public String address() {
        return address;
    }

    /** Closes the socket and forgets every probe. */
    public synchronized void kill() {
        if (up) {
            up = false;
            boot.loop().kill();
            boot.endpoint().close();
        }
    }

    /** Starts again with a new boot id, killing it first if it is up. */
    public synchronized void restart() {
        kill();
        boot = boot(address);
        up = true;
    }

    /** Freezes it. Its clock runs on, and frames and replies wait for it. */
    public synchronized void pause() {
        boot.loop().pause();
    }

    /** Silently drops every frame, both ways. Probes that it already has are still transmitted. */
    public void cutOff() {
        cutOff = true;
    }

    /** Undoes whichever faults it has. */
    public synchronized void heal() {
        cutOff = false;
        boot.loop().resume();
        if (!up) {
            restart();
        }
    }

    private Boot boot(String hostPort) {
        FaultyLoop loop = new FaultyLoop(sharedLoop);
        Relay relay = relays.apply(loop);
        return new Boot(loop, network.listen(hostPort, (from, frame) -> {
            if (!cutOff) {
                relay.receive(new Cuttable(from), frame);
            }
        }));
    }

    private final class Cuttable implements Peer {
        private final Peer peer;

        Cuttable(Peer peer) {
            this.peer = peer;
        }

        @Override
        public Role role() {
            return peer.role();
        }

        @Override
        public void send(byte[] frame) {
            if (!cutOff) {
                peer.send(frame);
            }
        }
    }
}
