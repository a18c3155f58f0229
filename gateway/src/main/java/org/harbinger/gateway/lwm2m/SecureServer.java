package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.californium.core.CoapServer;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.californium.scandium.config.DtlsConfig;
import org.eclipse.leshan.core.endpoint.Protocol;
import org.eclipse.leshan.core.model.DDFFileParser;
import org.eclipse.leshan.core.model.InvalidDDFFileException;
import org.eclipse.leshan.core.model.ObjectLoader;
import org.eclipse.leshan.core.model.ObjectModel;
import org.eclipse.leshan.core.observation.Observation;
import org.eclipse.leshan.core.request.DownlinkRequest;
import org.eclipse.leshan.core.response.LwM2mResponse;
import org.eclipse.leshan.server.LeshanServer;
import org.eclipse.leshan.server.LeshanServerBuilder;
import org.eclipse.leshan.server.californium.endpoint.CaliforniumServerEndpointsProvider;
import org.eclipse.leshan.server.californium.endpoint.coaps.CoapsServerProtocolProvider;
import org.eclipse.leshan.server.model.StaticModelProvider;
import org.eclipse.leshan.server.queue.StaticClientAwakeTimeProvider;
import org.eclipse.leshan.server.registration.Registration;
import org.eclipse.leshan.server.registration.RegistrationListener;
import org.eclipse.leshan.server.registration.RegistrationUpdate;
import org.eclipse.leshan.server.security.InMemorySecurityStore;
import org.eclipse.leshan.server.security.NonUniqueSecurityInfoException;
import org.eclipse.leshan.server.security.SecurityInfo;
import org.harbinger.gateway.Lwm2mUrl;
import org.jspecify.annotations.Nullable;

/** Leshan, set up to take only DTLS with known keys, and to send a device nothing that was not charged. Thread-safe. */
final class SecureServer implements AutoCloseable {
    /** A device that offers connection ids keeps its session when its address changes. */
    private static final int CONNECTION_ID_BYTES = 6;

    private final InMemorySecurityStore keys = new InMemorySecurityStore();
    private final CoapServer coap;
    private final LeshanServer leshan;

    SecureServer(InetSocketAddress address, @Nullable Path models, Duration awake) throws IOException {
        var endpoints = new CaliforniumServerEndpointsProvider.Builder(new CoapsServerProtocolProvider());
        Configuration configuration = SingleDatagram.configure(endpoints.createDefaultConfiguration())
                // A handshake that we began would be several contacts.
                .set(DtlsConfig.DTLS_ROLE, DtlsConfig.DtlsRole.SERVER_ONLY)
                .set(DtlsConfig.DTLS_CONNECTION_ID_LENGTH, CONNECTION_ID_BYTES);
        CaliforniumServerEndpointsProvider provider = endpoints
                .setConfiguration(configuration)
                .addEndpoint(address, Protocol.COAPS)
                .build();
        leshan = new LeshanServerBuilder()
                .setEndpointsProviders(provider)
                .setSecurityStore(keys)
                .setObjectModelProvider(new StaticModelProvider(modelsIn(models)))
                .setClientAwakeTimeProvider(new StaticClientAwakeTimeProvider((int) awake.toMillis()))
                .build();
        coap = provider.getCoapServer();
        // Nothing takes the values of a Send, so the device must not be told that they arrived.
        coap.remove(coap.getRoot().getChild("dp"));
        coap.getEndpoints().forEach(endpoint -> endpoint.addInterceptor(new SingleDatagram.Guard()));
    }

    private static List<ObjectModel> modelsIn(@Nullable Path folder) throws IOException {
        List<ObjectModel> models = new ArrayList<>(ObjectLoader.loadDefault());
        if (folder == null) {
            return models;
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".xml"))
                    .sorted()
                    .toList()) {
                try {
                    models.addAll(new DDFFileParser().parse(file.toFile()));
                } catch (InvalidDDFFileException why) {
                    throw new IOException(file + " is no model of an LwM2M object: " + why.getMessage(), why);
                }
            }
        }
        return models;
    }

    void start() throws IOException {
        try {
            leshan.start();
        } catch (IllegalStateException why) {
            leshan.destroy();
            throw new IOException("cannot listen on the UDP address of --lwm2m; is it this machine's, and free?", why);
        }
    }

    InetSocketAddress address() {
        return coap.getEndpoints().getFirst().getAddress();
    }

    /** Its identity must not be another endpoint's. */
    void admit(Lwm2mUrl device) {
        try {
            keys.add(SecurityInfo.newPreSharedKeyInfo(
                    device.endpoint(), device.identity(), HexFormat.of().parseHex(device.keyHex())));
        } catch (NonUniqueSecurityInfoException impossible) {
            throw new IllegalStateException("the list was checked", impossible);
        }
    }

    /** Ends its session and its registration too, since its key may have been stolen. */
    void expel(String endpoint) {
        keys.remove(endpoint, true);
        registrationOf(endpoint)
                .ifPresent(registration -> leshan.getRegistrationStore().removeRegistration(registration.getId()));
    }

    Optional<Registration> registrationOf(String endpoint) {
        return Optional.ofNullable(leshan.getRegistrationService().getByEndpoint(endpoint));
    }

    /** Names each endpoint that registers or updates, once that is answered and the device counts as awake. */
    void whenHeard(Consumer<String> endpoints) {
        leshan.getRegistrationService().addListener(new RegistrationListener() {
            @Override
            public void registered(Registration now, Registration before, Collection<Observation> observed) {
                endpoints.accept(now.getEndpoint());
            }

            @Override
            public void updated(RegistrationUpdate update, Registration now, Registration before) {
                endpoints.accept(now.getEndpoint());
            }

            @Override
            public void unregistered(
                    Registration old, Collection<Observation> observed, boolean expired, Registration next) {}
        });
    }

    boolean isAsleep(Registration registration) {
        return registration.usesQueueMode() && !leshan.getPresenceService().isClientAwake(registration);
    }

    /** Null if no reply came in time. Once this returns or throws, the request can no longer leave. */
    @Nullable
    LwM2mResponse send(Registration to, DownlinkRequest<?> request, SingleDatagram datagram, Duration patience)
            throws InterruptedException {
        try {
            return leshan.send(to, request, datagram, patience.toMillis());
        } finally {
            datagram.awaitLeaving(patience);
        }
    }

    @Override
    public void close() {
        leshan.destroy();
    }
}
