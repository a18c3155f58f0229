package org.harbinger.gateway.lwm2m;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.eclipse.californium.core.coap.BlockOption;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.CoAP.ResponseCode;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.gateway.lwm2m.Registration.Refused;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers what devices ask by themselves: Register, Update and De-register. Any other request, such as a Send, is not found. Thread-safe. */
final class RegistrationDesk {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationDesk.class);
    private static final String PATH = "rd";
    private static final int MOST_LINKS_BYTES = 8_192;

    /** Requests that are coming in blocks. The one that has waited longest makes room, and its device must begin again. */
    private static final int MOST_UNFINISHED = 4_000;

    /** A device repeats a request for no longer than this (RFC 7252, 4.8.2). */
    private static final long REPEATS_NANOS = TimeUnit.SECONDS.toNanos(247);

    /** A device has one request open at a time, so only its last answer is kept for a repeat. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Answered(int messageId, int requestHash, long nanos, byte[] response) {}

    private final Clock clock;
    private final BiConsumer<Peer, byte[]> sender;
    private final Consumer<Peer> woke;
    private final SequencedMap<Peer, ByteArrayOutputStream> unfinished = new LinkedHashMap<>();

    /** {@code woke} is told of each registration and update, once its answer is on the way. */
    RegistrationDesk(Clock clock, BiConsumer<Peer, byte[]> sender, Consumer<Peer> woke) {
        this.clock = clock;
        this.sender = sender;
        this.woke = woke;
    }

    void serve(Peer peer, Request request) {
        long nowNanos = clock.monotonicNanos();
        int hash = Arrays.hashCode(request.getBytes());
        Answered last = peer.lastAnswered();
        if (last != null
                && last.messageId == request.getMID()
                && last.requestHash == hash
                && nowNanos - last.nanos < REPEATS_NANOS) {
            sender.accept(peer, last.response);
            return;
        }
        Response response = respond(peer, request, nowNanos);
        response.setType(request.isConfirmable() ? CoAP.Type.ACK : CoAP.Type.NON)
                .setMID(request.isConfirmable() ? request.getMID() : peer.nextMessageId())
                .setToken(request.getToken());
        byte[] bytes = new UdpDataSerializer().getByteArray(response);
        peer.answered(new Answered(request.getMID(), hash, nowNanos, bytes));
        sender.accept(peer, bytes);
        if (response.getCode() == ResponseCode.CREATED || response.getCode() == ResponseCode.CHANGED) {
            woke.accept(peer);
        }
    }

    private Response respond(Peer peer, Request request, long nowNanos) {
        List<String> path = request.getOptions().getUriPath();
        boolean isPost = request.getCode() == CoAP.Code.POST;
        Optional<Registration> updated =
                peer.registration(nowNanos).filter(_ -> path.equals(List.of(PATH, peer.location())));
        if (updated.isPresent() && request.getCode() == CoAP.Code.DELETE) {
            peer.unregister("the device has ended its registration");
            return new Response(ResponseCode.DELETED);
        }
        if (!isPost || (updated.isEmpty() && !path.equals(List.of(PATH)))) {
            if (path.equals(List.of("bs")) && peer.registration(nowNanos).isEmpty()) {
                peer.unregister("the device asks for a bootstrap server, which the gateway is not");
            }
            return new Response(ResponseCode.NOT_FOUND);
        }
        try {
            Response response = register(peer, request, updated, nowNanos);
            if (request.getOptions().hasBlock1()) {
                response.getOptions().setBlock1(request.getOptions().getBlock1());
            }
            return response;
        } catch (Refused why) {
            // The device may have new firmware, so what it said of its objects before no longer holds.
            // But a stray block may be a late copy from the registration that is in force.
            boolean isStray = why.code == ResponseCode.REQUEST_ENTITY_INCOMPLETE
                    && peer.registration(nowNanos).isPresent();
            String problem = "the gateway refused the device's registration, since " + why.getMessage();
            if (!isStray && peer.unregister(problem)) {
                LOG.warn("{}: {}", peer.url(), problem);
            }
            Response response = new Response(why.code);
            response.setPayload(why.getMessage());
            return response;
        }
    }

    private Response register(Peer peer, Request request, Optional<Registration> updated, long nowNanos)
            throws Refused {
        Optional<String> links = wholePayload(peer, request);
        if (links.isEmpty()) {
            return new Response(ResponseCode.CONTINUE);
        }
        List<String> query = request.getOptions().getUriQuery();
        if (updated.isPresent()) {
            peer.register(updated.get().updated(query, links.get()), nowNanos);
            return new Response(ResponseCode.CHANGED);
        }
        peer.register(Registration.of(peer.url().endpoint(), query, links.get()), nowNanos);
        Response response = new Response(ResponseCode.CREATED);
        response.getOptions().addLocationPath(PATH).addLocationPath(peer.location());
        return response;
    }

    /** Empty while more blocks are to come (RFC 7959). */
    private synchronized Optional<String> wholePayload(Peer peer, Request request) throws Refused {
        BlockOption block = request.getOptions().getBlock1();
        int offset = block == null ? 0 : block.getOffset();
        ByteArrayOutputStream earlier = unfinished.remove(peer);
        ByteArrayOutputStream payload = earlier == null || offset == 0 ? new ByteArrayOutputStream() : earlier;
        if (offset != payload.size()) {
            throw new Refused(ResponseCode.REQUEST_ENTITY_INCOMPLETE, "a block of its links is missing");
        }
        if (offset + request.getPayloadSize() > MOST_LINKS_BYTES) {
            throw new Refused(
                    ResponseCode.REQUEST_ENTITY_TOO_LARGE, "its links have over " + MOST_LINKS_BYTES + " bytes");
        }
        payload.writeBytes(request.getPayload());
        if (block == null || !block.isM()) {
            return Optional.of(payload.toString(StandardCharsets.UTF_8));
        }
        unfinished.put(peer, payload);
        if (unfinished.size() > MOST_UNFINISHED) {
            unfinished.pollFirstEntry();
        }
        return Optional.empty();
    }
}
