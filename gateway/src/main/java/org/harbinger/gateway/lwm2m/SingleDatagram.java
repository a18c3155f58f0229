package org.harbinger.gateway.lwm2m;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.eclipse.californium.core.coap.MessageObserverAdapter;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.config.CoapConfig;
import org.eclipse.californium.core.network.interceptors.MessageInterceptorAdapter;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.leshan.server.request.LowerLayerConfig;

/** Holds one request to one datagram. Left alone, the library would send it five times, and fetch a long reply block by block. */
final class SingleDatagram extends MessageObserverAdapter implements LowerLayerConfig {
    private final CountDownLatch leftOrFailed = new CountDownLatch(1);
    private volatile boolean isHandedOver;
    private volatile boolean neededBlocks;

    /** Stops every request that has been sent before, or that carries or asks for a block. Add it to the endpoint. */
    static final class Guard extends MessageInterceptorAdapter {
        @Override
        public void sendRequest(Request request) {
            if (request.isSent()) {
                request.cancel();
            } else if (request.getOptions().hasBlock1() || request.getOptions().hasBlock2()) {
                request.setSendError(new NeedsBlocks());
            }
        }
    }

    private static final class NeedsBlocks extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** The library allows no fewer than one retransmission. So this puts that off until long after any patience, and {@link Guard} stops it. */
    static Configuration configure(Configuration configuration) {
        return configuration
                .set(CoapConfig.ACK_TIMEOUT, 1, TimeUnit.MINUTES)
                .set(CoapConfig.MAX_ACK_TIMEOUT, 2, TimeUnit.MINUTES);
    }

    @Override
    public void apply(Object request) {
        ((Request) request).addMessageObserver(this);
    }

    @Override
    public void onReadyToSend() {
        isHandedOver = true;
    }

    @Override
    public void onSent(boolean retransmission) {
        leftOrFailed.countDown();
    }

    @Override
    public void onSendError(Throwable error) {
        neededBlocks |= error instanceof NeedsBlocks;
        leftOrFailed.countDown();
    }

    boolean neededBlocks() {
        return neededBlocks;
    }

    /** Call it once the request has ended. Cancelling does not take it out of the socket's queue, as when the process was paused. */
    void awaitLeaving(Duration patience) throws InterruptedException {
        if (isHandedOver) {
            var _ = leftOrFailed.await(patience.toMillis(), TimeUnit.MILLISECONDS);
        }
    }
}
