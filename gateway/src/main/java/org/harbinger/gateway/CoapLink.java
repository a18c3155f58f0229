package org.harbinger.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.SocketAddress;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.OptionSet;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.coap.option.StandardOptionRegistry;
import org.eclipse.californium.elements.AddressEndpointContext;
import org.eclipse.californium.elements.util.Bytes;
import org.harbinger.runtime.Clock;

/**
 * Reads a device with one datagram, under a token that is used once.
 *
 * <p>Whatever else a device sends is rejected. That ends an observation which a release up to 0.4.0 has left on it (RFC 7641, 3.6).
 */
final class CoapLink implements DeviceLink, AutoCloseable {
    private static final int MAX_PAYLOAD_BYTES = 1_024;
    private static final int TOKEN_BYTES = 8;

    /** To forget a device costs it one read. */
    private static final int MOST_REFUSING_TAGS = 200_000;

    private record Key(SocketAddress device, Token token) {}

    /** A request that is out. */
    private record Exchange(int messageId, CompletableFuture<Optional<Response>> response) {}

    private final CoapSocket socket;
    private final MessageIds ids;
    private final Addresses addresses;
    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Exchange> exchanges = new ConcurrentHashMap<>();
    private final Set<SocketAddress> refuseTags = ConcurrentHashMap.newKeySet();

    CoapLink(InetSocketAddress own, String secret, Clock clock, Addresses addresses) throws IOException {
        this.addresses = addresses;
        this.socket = new CoapSocket(own);
        this.ids = new MessageIds(clock, secret);
        socket.start(this::receive);
    }

    @Override
    public Optional<Answer> ask(Device device, Duration patience) throws IOException {
        Request request = get(device.url());
        request.setConfirmable(false).setToken(Bytes.createBytes(random, TOKEN_BYTES));
        InetSocketAddress address = request.getDestinationContext().getPeerAddress();
        if (device.format().measuresOnRequest() && !refuseTags.contains(address)) {
            request.getOptions().addOtherOption(StandardOptionRegistry.REQUEST_TAG.create(newTag()));
        }
        Key key = new Key(address, request.getToken());
        Exchange exchange = new Exchange(ids.take(address), new CompletableFuture<>());
        exchanges.put(key, exchange);
        try {
            socket.send(request.setMID(exchange.messageId), address);
            return exchange.response
                    .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join()
                    .map(CoapLink::answerIn);
        } finally {
            exchanges.remove(key);
        }
    }

    /**
     * A device ignores a Request-Tag (RFC 9175), and a proxy must make it part of its cache's key (RFC 7252, 5.4.2 and 5.6). A small
     * parser that misses the two bytes of so high an option's number stops at this tag's end, as at a payload's marker.
     */
    private byte[] newTag() {
        byte[] tag = Bytes.createBytes(random, 8);
        Arrays.fill(tag, 6, 8, (byte) 0xff);
        return tag;
    }

    /** As {@link MessageIds#noteServersTime}. */
    void noteServersTime(long millis) {
        ids.noteServersTime(millis);
    }

    /** With no destination set, the library would look the name up itself. */
    private Request get(URI device) throws IOException {
        Request request = Request.newGet();
        InetSocketAddress address = addresses.of(device);
        if (!socket.canReach(address.getAddress())) {
            throw new NoRouteToHostException(
                    "the device cannot be reached from the gateway's CoAP address; set --coap-host");
        }
        request.setDestinationContext(new AddressEndpointContext(address));
        if (device.getHost() != null) {
            return request.setURI(device);
        }
        // The library can take a host with an underscore only as an option.
        Authority authority = new Authority(device);
        String rest =
                device.getRawSchemeSpecificPart().substring(2 + authority.host().length());
        request.setURI(URI.create("coap://localhost" + rest));
        request.getOptions().setUriHost(authority.host().toLowerCase(Locale.ROOT));
        return request;
    }

    private void receive(SocketAddress from, Message message) {
        Key key = new Key(from, message.getToken());
        Exchange open = exchanges.get(key);
        if (message instanceof Response response
                && open != null
                && (response.getType() != CoAP.Type.ACK || response.getMID() == open.messageId)
                && exchanges.remove(key, open)) {
            socket.answer(
                    response, from, CoapReplies.unknownCriticalOption(response).isEmpty());
            open.response.complete(Optional.of(response));
        } else {
            noteRefusedTag(from, message);
            socket.answer(message, from, false);
        }
    }

    /**
     * Contiki-NG up to 5.1 cannot parse so high an option, and says so without the request's token. A proxy would have sent the token, so
     * this peer is the device itself, and needs no tag.
     */
    private void noteRefusedTag(SocketAddress from, Message message) {
        if (message instanceof Response response
                && response.getType() == CoAP.Type.ACK
                && response.isError()
                && response.getToken().isEmpty()
                && exchanges.entrySet().stream()
                        .anyMatch(open ->
                                open.getKey().device.equals(from) && open.getValue().messageId == response.getMID())) {
            if (refuseTags.size() >= MOST_REFUSING_TAGS) {
                refuseTags.clear();
            }
            refuseTags.add(from);
        }
    }

    private static Answer answerIn(Response response) {
        OptionSet options = response.getOptions();
        Optional<String> flaw = CoapReplies.flawIn(response);
        if (flaw.isPresent()) {
            return Answer.flawed(flaw.get());
        }
        if (response.getPayloadSize() > MAX_PAYLOAD_BYTES) {
            return Answer.flawed("the reply has over " + MAX_PAYLOAD_BYTES + " bytes");
        }
        // The byte for 53 would pass for the digit 5.
        if (options.hasContentFormat() && !MediaTypeRegistry.isPrintable(options.getContentFormat())) {
            return Answer.flawed("the reply's CoAP content format is neither text nor JSON");
        }
        return new Answer(response.getPayload(), OptionalLong.empty());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
