package org.harbinger.gateway.lwm2m;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.californium.elements.AddressEndpointContext;
import org.eclipse.californium.elements.EndpointContext;
import org.eclipse.californium.elements.MessageCallback;

/** One datagram on its way through the library's queue. Either the sending thread or its owner decides its fate, and only once. */
final class Datagram extends AddressEndpointContext implements MessageCallback {
    private final Peer to;
    private final AtomicBoolean isDecided = new AtomicBoolean();
    private final CompletableFuture<Boolean> mayHaveLeft = new CompletableFuture<>();

    Datagram(Peer to) {
        super(to.address());
        this.to = to;
    }

    boolean isFor(Peer peer) {
        return to.equals(peer);
    }

    /** Asked just before it is written to the socket. One of the callbacks then follows on the same thread. */
    boolean mayLeave() {
        return isDecided.compareAndSet(false, true);
    }

    void whenUnsent(Runnable action) {
        var _ = mayHaveLeft.thenAccept(left -> {
            if (!left) {
                action.run();
            }
        });
    }

    /** Once this returns, it can no longer leave. False if it surely never did. */
    boolean withdraw() {
        if (isDecided.compareAndSet(false, true)) {
            mayHaveLeft.complete(false);
        }
        return mayHaveLeft.join();
    }

    @Override
    public void onSent() {
        mayHaveLeft.complete(true);
    }

    @Override
    public void onError(Throwable error) {
        mayHaveLeft.complete(!isDecided.compareAndSet(false, true));
    }

    @Override
    public void onConnecting() {}

    @Override
    public void onDtlsRetransmission(int flight) {}

    @Override
    public void onContextEstablished(EndpointContext context) {}
}
