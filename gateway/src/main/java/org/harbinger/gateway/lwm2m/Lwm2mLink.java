package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.leshan.core.ResponseCode;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.eclipse.leshan.core.request.DownlinkRequest;
import org.eclipse.leshan.core.request.ReadRequest;
import org.eclipse.leshan.core.request.exception.ClientSleepingException;
import org.eclipse.leshan.core.request.exception.InvalidResponseException;
import org.eclipse.leshan.core.request.exception.SendFailedException;
import org.eclipse.leshan.core.request.exception.UnconnectedPeerException;
import org.eclipse.leshan.core.response.LwM2mResponse;
import org.eclipse.leshan.core.response.ReadCompositeResponse;
import org.eclipse.leshan.core.response.ReadResponse;
import org.eclipse.leshan.server.registration.Registration;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.Lwm2mUrl;
import org.harbinger.gateway.RegisteredLink;
import org.harbinger.protocol.Radio;
import org.jspecify.annotations.Nullable;

/**
 * Asks the LwM2M devices that have registered with this gateway. One request asks for all of a device's sensors if the device has a
 * {@link Way} to answer that, and reads that come together share it.
 */
public final class Lwm2mLink implements RegisteredLink, AutoCloseable {
    private static final int NOT_IMPLEMENTED = 501;

    /**
     * The operator's choices.
     *
     * @param models a folder of object models, or null
     * @param awake how long a device in queue mode listens after it was last heard
     * @param gathering how long a read waits for those of its device's other sensors
     */
    public record Settings(
            InetSocketAddress address, @Nullable Path models, Duration awake, Duration gathering) {
        /** The sensors of one device are in several shards, whose probes arrive apart. It is well within the radio's send delay. */
        public static final Duration USUAL_GATHERING = Duration.ofMillis(200);
    }

    private final SecureServer server;
    private final SharedRequests shared;
    private final long awakeMillis;

    /** For each listed endpoint that has refused a way, the next one. */
    private final Map<String, Way> firstWays = new ConcurrentHashMap<>();

    private volatile Map<String, ListedDevice> listed = Map.of();

    /** Throws an {@link IllegalArgumentException} for the operator if the list is wrong. */
    public Lwm2mLink(Settings settings, Map<String, Device> rows) throws IOException {
        Map<String, ListedDevice> first = ListedDevice.allIn(rows);
        server = new SecureServer(settings.address, settings.models, settings.awake);
        shared = new SharedRequests(settings.gathering);
        awakeMillis = settings.awake.toMillis();
        takeUp(first);
        server.start();
    }

    public InetSocketAddress address() {
        return server.address();
    }

    /** Takes up a changed list, or throws as the constructor does and changes nothing. A device that keeps its key stays registered. */
    public void replaceDevices(Map<String, Device> rows) {
        takeUp(ListedDevice.allIn(rows));
    }

    private synchronized void takeUp(Map<String, ListedDevice> next) {
        listed.forEach((endpoint, old) -> {
            ListedDevice now = next.get(endpoint);
            if (now == null || !now.url().equals(old.url())) {
                server.expel(endpoint);
            }
            if (!old.equals(now)) {
                firstWays.remove(endpoint);
            }
        });
        next.values().forEach(device -> server.admit(device.url()));
        listed = next;
    }

    @Override
    public Optional<Unreached> obstacle(Device device) {
        try {
            var _ = registered(Lwm2mUrl.of(device.url()).endpoint());
            return Optional.empty();
        } catch (Unreached why) {
            return Optional.of(why);
        }
    }

    @Override
    public void listen(Radio.Listener listener) {
        server.whenHeard(endpoint -> Optional.ofNullable(listed.get(endpoint))
                .ifPresent(device -> device.sensors().forEach(sensor -> listener.awake(sensor, awakeMillis))));
    }

    boolean isListening(String endpoint) {
        return server.registrationOf(endpoint)
                .filter(registration -> !server.isAsleep(registration))
                .isPresent();
    }

    private Registration registered(String endpoint) throws Unreached {
        return server.registrationOf(endpoint)
                .orElseThrow(
                        () -> new Unreached(
                                "the device has not registered with the gateway; check its server's address, its endpoint name and its key"));
    }

    private Registration listening(String endpoint) throws Unreached, Asleep {
        Registration registration = registered(endpoint);
        if (server.isAsleep(registration)) {
            throw new Asleep();
        }
        return registration;
    }

    @Override
    public Optional<Answer> ask(Device row, Duration patience) throws IOException {
        String endpoint = Lwm2mUrl.of(row.url()).endpoint();
        ListedDevice device = listed.get(endpoint);
        if (device == null) {
            throw new Unreached("the device has just left the gateway's list");
        }
        Way way = firstWays.getOrDefault(endpoint, Way.COMPOSITE).orLater(listening(endpoint), device.resources());
        return way == Way.OWN
                ? request(endpoint, way, ListedDevice.resourcesOf(row), patience)
                : shared.join(
                        endpoint, device.sensors().size(), () -> request(endpoint, way, device.resources(), patience));
    }

    private Optional<Answer> request(String endpoint, Way way, List<LwM2mPath> resources, Duration patience)
            throws IOException {
        Registration registration = listening(endpoint);
        DownlinkRequest<?> request = way.request(registration, resources)
                .orElseThrow(() -> new Unreached(
                        "the sensor's paths are in several objects, and the device cannot read those in one request"));
        SingleDatagram datagram = new SingleDatagram();
        try {
            LwM2mResponse response = server.send(registration, request, datagram, patience);
            return Optional.ofNullable(response).map(given -> switch (given) {
                case ReadCompositeResponse all when all.isSuccess() -> Bodies.of(all.getContent(), resources);
                case ReadResponse one
                when one.isSuccess() -> Bodies.of(((ReadRequest) request).getPath(), one, resources);
                default -> failed(endpoint, way, given.getCode());
            });
        } catch (ClientSleepingException _) {
            throw new Asleep();
        } catch (UnconnectedPeerException _) {
            throw new Unreached("the device's secure session has ended, and it has yet to begin another");
        } catch (InvalidResponseException _) {
            return Optional.of(
                    refused(endpoint, way, "the reply cannot be decoded; check the models in --lwm2m-models"));
        } catch (SendFailedException failure) {
            if (!datagram.neededBlocks()) {
                throw new IOException(failure);
            }
            return Optional.of(refused(endpoint, way, "the reply is too long for one datagram"));
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    /** A fault of the device's own may pass, and says nothing against the way of asking. */
    private Answer failed(String endpoint, Way way, ResponseCode code) {
        String flaw = "the device answered " + code;
        return code.isClientError() || code.getCode() == NOT_IMPLEMENTED
                ? refused(endpoint, way, flaw)
                : Answer.flawed(flaw);
    }

    private Answer refused(String endpoint, Way way, String flaw) {
        firstWays.put(endpoint, way.next());
        return Answer.flawed(flaw);
    }

    @Override
    public void close() {
        server.close();
    }
}
