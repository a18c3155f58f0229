package org.harbinger.gateway.lwm2m;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.EmptyMessage;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.eclipse.californium.elements.util.Bytes;
import org.harbinger.gateway.CoapReplies;
import org.harbinger.gateway.RegisteredLink.Unreached;

/**
 * The gateway's own requests, each of which is one datagram under a token that is used once. A whole CoAP stack would retransmit and
 * fetch further blocks, and each of those is a contact that no ledger saw. Thread-safe.
 */
final class Exchanges {
    private static final int TOKEN_BYTES = 8;

    /** A response names its request by the token, and a reset by the message id. */
    private record Key(Peer peer, Object tokenOrId) {}

    private record Exchange(int messageId, CompletableFuture<Optional<Message>> reply) {}

    private final SecureServer server;
    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Exchange> open = new ConcurrentHashMap<>();

    Exchanges(SecureServer server) {
        this.server = server;
    }

    /** Gives a response or a reset, or nothing if neither came in time. Once this returns or throws, the request can no longer leave. */
    Optional<Message> ask(Peer peer, Request request, Duration patience) throws Unreached {
        Exchange exchange = new Exchange(peer.nextMessageId(), new CompletableFuture<>());
        request.setMID(exchange.messageId).setToken(Bytes.createBytes(random, TOKEN_BYTES));
        Key byToken = new Key(peer, request.getToken());
        Key byId = new Key(peer, exchange.messageId);
        open.put(byToken, exchange);
        open.put(byId, exchange);
        try {
            Datagram datagram = server.send(peer, new UdpDataSerializer().getByteArray(request));
            datagram.whenUnsent(() -> exchange.reply.complete(Optional.empty()));
            Optional<Message> reply = exchange.reply
                    .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (!datagram.withdraw()) {
                throw new Unreached("the device's secure session has ended, and it has yet to begin another");
            }
            return reply;
        } finally {
            open.remove(byToken);
            open.remove(byId);
        }
    }

    /** Takes any message that is no request. One that nothing waits for is rejected (RFC 7252, 4.2 and 4.3). */
    void receive(Peer peer, Message message) {
        Exchange exchange =
                open.get(new Key(peer, message.getType() == CoAP.Type.RST ? message.getMID() : message.getToken()));
        boolean isAwaited =
                exchange != null && (message.getType() != CoAP.Type.ACK || message.getMID() == exchange.messageId);
        boolean isAccepted = isAwaited
                && message instanceof Response response
                && CoapReplies.unknownCriticalOption(response).isEmpty();
        if (message.getType() == CoAP.Type.CON || (!isAccepted && message.getType() == CoAP.Type.NON)) {
            Message answer = new EmptyMessage(isAccepted ? CoAP.Type.ACK : CoAP.Type.RST)
                    .setMID(message.getMID())
                    .setToken(Token.EMPTY);
            server.send(peer, new UdpDataSerializer().getByteArray(answer));
        }
        if (exchange != null && isAwaited) {
            exchange.reply.complete(Optional.of(message));
        }
    }
}
