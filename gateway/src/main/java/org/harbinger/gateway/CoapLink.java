package org.harbinger.gateway;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.californium.core.coap.OptionSet;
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
final class CoapLink implements DeviceLink, AutoCloseable {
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
            return response != null && response.isSuccess() && isWholeText(response.getOptions())
                    ? Optional.of(new Answer(response.getPayload(), OptionalLong.empty()))
                    : Optional.empty();
        } finally {
            request.cancel();
        }
    }

    /** A binary format must not be read as text, or the byte for 53 would pass for the digit 5. */
    private static boolean isWholeText(OptionSet options) {
        boolean more = options.hasBlock2() && options.getBlock2().isM();
        return !more && (!options.hasContentFormat() || MediaTypeRegistry.isPrintable(options.getContentFormat()));
    }

    @Override
    public void close() {
        endpoint.destroy();
    }
}
