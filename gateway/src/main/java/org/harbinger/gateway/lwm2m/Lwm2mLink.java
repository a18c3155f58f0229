package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.californium.core.coap.CoAP.ResponseCode;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.MessageFormatException;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.CoapReplies;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.Lwm2mUrl;
import org.harbinger.gateway.RegisteredLink;
import org.harbinger.gateway.Unusable;
import org.harbinger.gateway.lwm2m.Ways.Outcome;
import org.harbinger.gateway.lwm2m.Ways.Way;
import org.harbinger.protocol.Radio;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the LwM2M devices that have registered with this gateway. One request asks for all of a device's sensors if the device has a
 * {@linkplain Ways way} to answer that, and reads that come together share it.
 */
public final class Lwm2mLink implements RegisteredLink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Lwm2mLink.class);

    /**
     * The operator's choices.
     *
     * @param models a folder of object models, or null
     * @param awake how long a device in queue mode listens after it has registered or updated its registration
     * @param gathering how long a read waits for those of its device's other sensors
     */
    public record Settings(
            InetSocketAddress address, @Nullable Path models, Duration awake, Duration gathering) {
        /** The sensors of one device are in several shards, whose probes arrive apart. It is well within the radio's send delay. */
        public static final Duration USUAL_GATHERING = Duration.ofMillis(200);
    }

    /** The peer lasts while the device keeps its key, and the ways while it keeps its rows. */
    private record Listed(ListedDevice device, Peer peer, Ways ways) {}

    private final Clock clock;
    private final Duration awake;
    private final Models models;
    private final Strangers strangers;
    private final SecureServer server;
    private final RegistrationDesk desk;
    private final Exchanges exchanges;
    private final SharedRequests shared;

    private volatile Map<String, Listed> byEndpoint = Map.of();
    private volatile Radio.Listener listener = (_, _) -> {};

    /** Throws an {@link IllegalArgumentException} for the operator if the list is wrong. */
    public Lwm2mLink(Settings settings, Map<String, Device> rows, Clock clock) throws IOException {
        Map<String, ListedDevice> first = ListedDevice.allIn(rows);
        this.clock = clock;
        awake = settings.awake;
        models = Models.in(settings.models);
        strangers = new Strangers(clock);
        server = new SecureServer(settings.address, strangers);
        desk = new RegistrationDesk(clock, server::send, this::woke);
        exchanges = new Exchanges(server);
        shared = new SharedRequests(settings.gathering);
        takeUp(first);
        server.start(this::receive);
    }

    public InetSocketAddress address() {
        return server.address();
    }

    int connections() {
        return server.connections();
    }

    /** Takes up a changed list, or throws as the constructor does and changes nothing. A device that keeps its key stays registered. */
    public void replaceDevices(Map<String, Device> rows) {
        takeUp(ListedDevice.allIn(rows));
    }

    private synchronized void takeUp(Map<String, ListedDevice> devices) {
        Map<String, Listed> next = new HashMap<>();
        devices.forEach((endpoint, device) -> {
            Listed old = byEndpoint.get(endpoint);
            next.put(
                    endpoint,
                    new Listed(
                            device,
                            old != null && old.device.url().equals(device.url()) ? old.peer : new Peer(device.url()),
                            old != null && old.device.equals(device)
                                    ? old.ways
                                    : new Ways(device.sensors().size())));
        });
        byEndpoint.forEach((endpoint, old) -> {
            Listed now = next.get(endpoint);
            if (now == null || !now.peer.equals(old.peer)) {
                server.expel(old.peer);
            }
        });
        byEndpoint = next;
        next.values().forEach(listed -> server.admit(listed.peer));
    }

    private void receive(Peer peer, byte[] datagram) {
        Message message;
        try {
            message = new UdpDataParser().parseMessage(datagram);
        } catch (MessageFormatException | IllegalArgumentException | IllegalStateException why) {
            LOG.debug("Ignored a datagram from {}", peer.url(), why);
            if (peer.registration(clock.monotonicNanos()).isEmpty()) {
                peer.unregister("the device has finished its handshake, and then sent what is not valid CoAP");
            }
            return;
        }
        message.setBytes(datagram);
        if (message instanceof Request request) {
            desk.serve(peer, request);
        } else {
            exchanges.receive(peer, message);
        }
    }

    @Override
    public void listen(Radio.Listener next) {
        listener = next;
    }

    private void woke(Peer peer) {
        Listed listed = byEndpoint.get(peer.url().endpoint());
        if (listed != null) {
            listed.device.sensors().forEach(sensor -> listener.awake(sensor, awake.toMillis()));
        }
    }

    @Override
    public Optional<Unreached> obstacle(Device row) {
        try {
            Listed listed = listed(row);
            var _ = wayFor(listed, row, registered(listed.peer));
            return Optional.empty();
        } catch (Unreached why) {
            return Optional.of(why);
        }
    }

    private Listed listed(Device row) throws Unreached {
        Listed listed = byEndpoint.get(Lwm2mUrl.of(row.url()).endpoint());
        if (listed == null || !listed.device.formats().contains(row.format())) {
            throw new Unreached("the device's rows in the gateway's list have just changed");
        }
        return listed;
    }

    private Registration registered(Peer peer) throws Unreached {
        return peer.registration(clock.monotonicNanos())
                .orElseThrow(() -> new Unreached(peer.whyUnregistered().orElseGet(strangers::whyUnheard)));
    }

    private Registration listening(Peer peer) throws Unreached, Asleep {
        Registration registration = registered(peer);
        if (peer.isAsleep(clock.monotonicNanos(), awake.toNanos())) {
            throw new Asleep();
        }
        return registration;
    }

    private static Way wayFor(Listed listed, Device row, Registration registration) throws Unreached {
        return listed.ways
                .next(
                        registration,
                        listed.device.resources(),
                        listed.device.formats().indexOf(row.format()),
                        ListedDevice.resourcesOf(row.format()))
                .orElseThrow(() -> new Unreached(
                        "the sensor's paths are in several objects, and LwM2M 1.0 cannot read those in one request"));
    }

    @Override
    public Optional<Answers> ask(Device row, Duration patience) throws IOException {
        Listed listed = listed(row);
        Way way = wayFor(listed, row, listening(listed.peer));
        return way.isShared()
                ? shared.join(
                        listed.peer.url().endpoint(),
                        listed.device.sensors().size(),
                        () -> request(listed, way, listed.device.resources(), patience))
                : request(listed, way, ListedDevice.resourcesOf(row.format()), patience);
    }

    private Optional<Answers> request(Listed listed, Way way, List<LwM2mPath> wanted, Duration patience)
            throws IOException {
        Registration registration = listening(listed.peer);
        long sentNanos = clock.monotonicNanos();
        Optional<Message> reply = exchanges.ask(
                listed.peer, way.question().request(registration.links().root()), patience);
        if (reply.isEmpty()) {
            listed.peer.missedRead(sentNanos);
            listed.ways.note(way, Outcome.MISS);
            return Optional.empty();
        }
        if (!(reply.get() instanceof Response response)) {
            listed.ways.note(way, Outcome.REFUSAL);
            return Optional.of(Answer.flawed("the device rejected the request with a CoAP reset"));
        }
        // A device that has registered again meanwhile may have answered with other versions of its objects.
        Registration latest = listed.peer.registration(clock.monotonicNanos()).orElse(registration);
        Answers answers = latest.links().hasObjectsOf(registration.links())
                ? answersIn(response, new Samples(models, registration, way.question()))
                : Answer.flawed("the device registered other objects while it was being read");
        boolean isOwnFault = response.isServerError() && response.getCode() != ResponseCode.NOT_IMPLEMENTED;
        listed.ways.note(
                way,
                answers instanceof Bodies bodies && bodies.hasAnyOf(wanted)
                        ? Outcome.VALUE
                        : isOwnFault ? Outcome.MISS : Outcome.REFUSAL);
        return Optional.of(answers);
    }

    private static Answers answersIn(Response response, Samples samples) {
        Optional<String> flaw = CoapReplies.flawIn(response);
        if (flaw.isPresent()) {
            return Answer.flawed(flaw.get());
        }
        try {
            return new Bodies(
                    samples.question(), samples.in(response.getOptions().getContentFormat(), response.getPayload()));
        } catch (Unusable why) {
            return row -> samples.question().covers(row) ? Answer.garbled(why) : Answer.flawed(Bodies.NOT_ASKED);
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
