package org.harbinger.gateway;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.config.CoapConfig;
import org.eclipse.californium.core.network.CoapEndpoint;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.californium.elements.config.UdpConfig;

/**
 * Reads a device with one datagram. By default CoAP sends a request up to five times and fetches a long answer in
 * further requests, each of which would be a contact that no ledger saw. So the request is non-confirmable, and
 * block-wise transfer is off.
 */
final class CoapLink implements Link, AutoCloseable {
    private final CoapEndpoint endpoint;

    CoapLink() throws IOException {
        CoapConfig.register();
        UdpConfig.register();
        Configuration settings = Configuration.createStandardWithoutFile().set(CoapConfig.MAX_RESOURCE_BODY_SIZE, 0);
        endpoint = CoapEndpoint.builder().setConfiguration(settings).build();
        endpoint.start();
    }

    @Override
    public Optional<Answer> ask(URI device, Duration patience) throws InterruptedException {
        Request request = Request.newGet().setURI(device);
        request.setConfirmable(false);
        try {
            Response response = request.send(endpoint).waitForResponse(patience.toMillis());
            boolean whole = response != null
                    && response.isSuccess()
                    && !(response.getOptions().hasBlock2()
                            && response.getOptions().getBlock2().isM());
            return response != null && whole
                    ? Optional.of(new Answer(response.getPayload(), OptionalLong.empty()))
                    : Optional.empty();
        } finally {
            request.cancel();
        }
    }

    @Override
    public void close() {
        endpoint.destroy();
    }
}
