package org.harbinger.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.SocketAddress;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Option;
import org.eclipse.californium.core.coap.OptionNumberRegistry;
import org.eclipse.californium.core.coap.OptionSet;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.elements.AddressEndpointContext;
import org.eclipse.californium.elements.util.Bytes;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Reads a device with one datagram, and arms it in the same one with Observe (RFC 7641).
 *
 * <p>A device files an observation under the gateway's port and a token. Both outlast a restart of the gateway, so a new
 * arm never adds to the old one (section 4.1). The token cannot then tell an answer from an older notification. So a
 * registration is confirmable, though never repeated, and only an answer that comes in its acknowledgement counts as
 * measured on request.
 *
 * <p>A device that is registered again may keep the conditions that it has, as libcoap does. So conditions change in two
 * probes: the first cancels, and the next arms.
 *
 * <p>The servers give an arm's share of the budget back when this says that the arm has ended. An answer that comes apart from
 * its acknowledgement may be an earlier request's, so that takes a message with the request's own id.
 */
final class CoapLink implements DeviceLink, AutoCloseable {
    /** MAX_TRANSMIT_SPAN (RFC 7252, 4.8.2): a notification may be repeated for this long, and no copy says which it is. */
    static final long REPEAT_SPAN_MILLIS = 45_000;

    /** MAX_LATENCY (RFC 7252, 4.8.2): a datagram may be on its way for this long. */
    private static final long LONGEST_TRANSIT_MILLIS = 100_000;

    private static final int MAX_PAYLOAD_BYTES = 1_024;
    private static final int REGISTER = 0;
    private static final int DEREGISTER = 1;

    /** Takes a device's report, and says whether to accept it. */
    interface Reports {
        void heard(String sensor, long seq, Optional<Answer> report, boolean isLast, Consumer<Boolean> accept);
    }

    /** What came of a request with an arm or a cancel. */
    record Armed(Optional<Answer> answer, Hold hold) {}

    private record Key(SocketAddress device, Token token) {}

    private record MessageOf(Key key, int id) {}

    /** A request that is out, and the observation that is to follow it. */
    private static final class Exchange {
        final int messageId;
        final @Nullable Observation next;
        final CompletableFuture<Optional<Response>> response = new CompletableFuture<>();
        volatile boolean acknowledged;

        Exchange(int messageId, @Nullable Observation next) {
            this.messageId = messageId;
            this.next = next;
        }

        /** Once it is over. */
        Optional<Response> answer() {
            return response.join();
        }
    }

    private final CoapSocket socket;
    private final MessageIds ids;
    private final Clock clock;
    private final Addresses addresses;
    private final Tokens tokens;
    private final Reports reports;
    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Exchange> exchanges = new ConcurrentHashMap<>();
    private final Map<Key, Observation> observations = new ConcurrentHashMap<>();
    /** Those that a device has said are over. One that is in neither may be left from before a restart. */
    private final Set<Key> ended = ConcurrentHashMap.newKeySet();

    /** Registrations that were not acknowledged, and so may yet arrive after a cancel. */
    private final Recent<Key> inTransit;

    /** Answers that came apart from their acknowledgements. A device repeats one until it hears ours (RFC 7252, 4.5). */
    private final Recent<MessageOf> taken;

    /** Requests whose answers did not come in their acknowledgements. A late copy of one looks like a last report. */
    private final Recent<Key> mayYetAnswer;

    CoapLink(InetSocketAddress own, Tokens tokens, Clock clock, Addresses addresses, Reports reports)
            throws IOException {
        this.addresses = addresses;
        this.socket = new CoapSocket(own);
        this.ids = new MessageIds(clock, tokens);
        this.clock = clock;
        this.inTransit = new Recent<>(clock, LONGEST_TRANSIT_MILLIS);
        this.taken = new Recent<>(clock, Observation.EXCHANGE_LIFETIME_MILLIS);
        this.mayYetAnswer = new Recent<>(clock, Observation.EXCHANGE_LIFETIME_MILLIS);
        this.tokens = tokens;
        this.reports = reports;
        socket.start(this::receive);
    }

    @Override
    public Optional<Answer> ask(Device device, Duration patience) throws IOException {
        Request request = get(device.url());
        request.setConfirmable(false).setToken(Bytes.createBytes(random, Tokens.BYTES));
        return exchange(request, null, patience).answer().map(response -> answerIn(response, OptionalLong.empty()));
    }

    /**
     * Sends an arm or a cancel. If the device may hold other conditions than the arm's, it sends a cancel for those.
     *
     * @param endpoint first takes a number that stands for the request's address, port and token
     */
    Armed arm(String sensor, Device listed, long seq, Arm arm, Duration patience, LongConsumer endpoint)
            throws IOException {
        URI device = listed.url();
        Request request = observing(device, tokens.of(sensor, device));
        Key key = keyOf(request);
        endpoint.accept(tokens.endpoint(sensor, device, socket.sourceFor(key.device())));
        Observation old = observations.get(key);
        boolean forgotten = arm.getReplaces() && old == null && !ended.contains(key);
        if (forgotten) {
            Request unkeyed = observing(device, Tokens.unkeyed(sensor, device));
            if (!ended.contains(keyOf(unkeyed))) {
                return new Armed(
                        cancel(unkeyed, List.of(), Hold.CANCELLED, patience).answer(), Hold.UNKNOWN);
            }
        }
        // A device would compare the edges with its own values, and not with what a map makes of them.
        boolean unfit = arm.getEdgesCount() > 0
                && (Conditions.gapMillis(arm) == 0
                        || !listed.format().valueMap().isEmpty()
                        || (old != null && old.seemsRefused));
        if (arm.getEdgesCount() == 0
                || unfit
                || forgotten
                || (old != null && !old.conditions.equals(Conditions.of(arm)))) {
            return cancel(
                    request, old == null ? List.of() : old.conditions, unfit ? Hold.REFUSED : Hold.CANCELLED, patience);
        }
        Observation next = new Observation(sensor, device, Conditions.of(arm), seq, arm.getMostReports());
        next.conditions.forEach(request.getOptions().setObserve(REGISTER)::addUriQuery);
        Optional<Response> answer = exchange(request, next, patience).answer();
        if (answer.filter(CoapLink::isObserved).isPresent()) {
            return armed(answer, Conditions.HOLD);
        }
        next.seemsRefused = answer.filter(CoapLink::endsObserving).isPresent();
        boolean refused = next.seemsRefused && answer.orElseThrow().getType() == CoAP.Type.ACK;
        return armed(answer, refused ? end(key, Hold.REFUSED) : Hold.UNKNOWN);
    }

    /** Rejects from now on the reports of sensors that are no longer listed at their URL, and says whether any was armed. */
    boolean dropUnlisted(Devices devices) {
        return observations.values().removeIf(held -> !devices.isAt(held.sensor, held.url));
    }

    /** A cancel repeats the conditions of what it cancels (section 3.6). */
    private Armed cancel(Request request, List<String> conditions, Hold ifConfirmed, Duration patience)
            throws IOException {
        conditions.forEach(request.getOptions().setObserve(DEREGISTER)::addUriQuery);
        Exchange exchange = exchange(request, null, patience);
        Optional<Response> answer = exchange.answer();
        boolean confirmed =
                exchange.acknowledged && answer.filter(CoapLink::endsObserving).isPresent();
        return armed(answer, confirmed ? end(keyOf(request), ifConfirmed) : Hold.UNKNOWN);
    }

    private Hold end(Key key, Hold hold) {
        if (inTransit.contains(key)) {
            return Hold.UNKNOWN;
        }
        ended.add(key);
        observations.remove(key);
        return hold.single();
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

    private Request observing(URI device, byte[] token) throws IOException {
        Request request = get(device);
        request.setConfirmable(true).setToken(token);
        return request;
    }

    private static Armed armed(Optional<Response> answer, Hold hold) {
        return new Armed(
                answer.map(response -> answerIn(
                        response, response.getType() == CoAP.Type.ACK ? OptionalLong.empty() : OptionalLong.of(0))),
                hold);
    }

    /** Whether an answer shows that the device holds nothing under its token. Other errors may come before it has looked. */
    private static boolean endsObserving(Response response) {
        if (unknownCriticalOption(response).isPresent()) {
            return false;
        }
        return switch (response.getCode()) {
            case BAD_REQUEST, BAD_OPTION, NOT_FOUND -> true;
            default -> response.isSuccess() && !isObserved(response);
        };
    }

    private Exchange exchange(Request request, @Nullable Observation next, Duration patience) throws IOException {
        Key key = keyOf(request);
        Exchange exchange =
                new Exchange(ids.take(request.getDestinationContext().getPeerAddress(), request.isConfirmable()), next);
        exchange.acknowledged = !request.isConfirmable();
        exchanges.put(key, exchange);
        try {
            socket.send(request.setMID(exchange.messageId), key.device());
            var _ = exchange.response
                    .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (next != null && !exchange.acknowledged) {
                inTransit.add(key);
            }
            if (request.isConfirmable()
                    && exchange.answer()
                            .filter(answer -> answer.getType() == CoAP.Type.ACK)
                            .isEmpty()) {
                mayYetAnswer.add(key);
            }
            return exchange;
        } finally {
            if (exchanges.remove(key, exchange) && next != null) {
                observations.put(key, next); // Only the answer may have been lost.
            }
        }
    }

    private void receive(SocketAddress from, Message message) {
        if (!(message instanceof Response response)) {
            if (message.getType() == CoAP.Type.ACK) {
                exchanges.forEach((key, open) -> open.acknowledged |=
                        open.messageId == message.getMID() && key.device().equals(from));
            }
            socket.answer(message, from, false);
            return;
        }
        Key key = new Key(from, response.getToken());
        Exchange open = exchanges.get(key);
        Observation observation = observations.get(key);
        boolean inAcknowledgement = response.getType() == CoAP.Type.ACK;
        MessageOf identity = new MessageOf(key, response.getMID());
        if (!inAcknowledgement && taken.contains(identity)) {
            socket.answer(response, from, unknownCriticalOption(response).isEmpty());
            return;
        }
        boolean answers = open != null
                && (inAcknowledgement ? response.getMID() == open.messageId : open.acknowledged || observation == null);
        if (open != null && answers && exchanges.remove(key, open)) {
            if (inAcknowledgement) {
                open.acknowledged = true;
            } else if (response.isConfirmable()) {
                taken.add(identity);
            }
            if (open.next != null) {
                if (isObserved(response)) {
                    open.next.begin(response.getOptions().getObserve(), nowMillis());
                }
                observations.put(key, open.next);
            }
            socket.answer(response, from, unknownCriticalOption(response).isEmpty());
            open.response.complete(Optional.of(response));
        } else if (observation != null && !inAcknowledgement) {
            notified(key, observation, response);
        } else {
            socket.answer(response, from, false);
        }
    }

    /** A response without Observe, such as an error, means that the device has ended the observation (section 3.2). */
    private void notified(Key key, Observation observation, Response response) {
        boolean goesOn = isObserved(response);
        if (!goesOn) {
            ended.add(key);
            observations.remove(key, observation);
        }
        reports.heard(
                observation.sensor,
                goesOn
                        ? observation.seqOf(response.getOptions().getObserve(), response.getMID(), nowMillis())
                        : observation.end(),
                goesOn || (response.isSuccess() && !mayYetAnswer.contains(key))
                        ? Optional.of(answerIn(response, OptionalLong.empty()))
                        : Optional.empty(),
                !goesOn,
                accepted -> socket.answer(response, key.device(), accepted));
    }

    /** An error ends an observation whatever its options say (section 4.2). */
    private static boolean isObserved(Response response) {
        return response.isSuccess() && response.getOptions().hasObserve();
    }

    private static Answer answerIn(Response response, OptionalLong ageMillis) {
        OptionSet options = response.getOptions();
        OptionalInt critical = unknownCriticalOption(response);
        if (critical.isPresent()) {
            return Answer.flawed("the reply has the unknown critical CoAP option " + critical.getAsInt());
        }
        if (response.getCode() != CoAP.ResponseCode.CONTENT) {
            return Answer.flawed("the reply has the CoAP code " + response.getCode());
        }
        if (options.hasBlock2()
                && (options.getBlock2().isM() || options.getBlock2().getNum() > 0)) {
            return Answer.flawed("the reply is one CoAP block of several");
        }
        if (response.getPayloadSize() > MAX_PAYLOAD_BYTES) {
            return Answer.flawed("the reply has over " + MAX_PAYLOAD_BYTES + " bytes");
        }
        // The byte for 53 would pass for the digit 5.
        if (options.hasContentFormat() && !MediaTypeRegistry.isPrintable(options.getContentFormat())) {
            return Answer.flawed("the reply's CoAP content format is neither text nor JSON");
        }
        return new Answer(response.getPayload(), ageMillis);
    }

    /** Such an option may change what the rest of a response means, as OSCORE's does (RFC 7252, 5.4.1). */
    private static OptionalInt unknownCriticalOption(Response response) {
        return response.getOptions().asSortedList().stream()
                .mapToInt(Option::getNumber)
                .filter(number -> OptionNumberRegistry.isCritical(number) && number != OptionNumberRegistry.BLOCK2)
                .findFirst();
    }

    private static Key keyOf(Request request) {
        InetSocketAddress device = request.getDestinationContext().getPeerAddress();
        return new Key(device, request.getToken());
    }

    private long nowMillis() {
        return clock.monotonicNanos() / 1_000_000;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
