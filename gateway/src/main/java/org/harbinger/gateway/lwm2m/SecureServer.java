package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.Principal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import javax.crypto.SecretKey;
import org.eclipse.californium.elements.EndpointContext;
import org.eclipse.californium.elements.PrincipalEndpointContextMatcher;
import org.eclipse.californium.elements.RawData;
import org.eclipse.californium.elements.auth.AdditionalInfo;
import org.eclipse.californium.elements.auth.PreSharedKeyIdentity;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.californium.elements.config.SystemConfig;
import org.eclipse.californium.scandium.DTLSConnector;
import org.eclipse.californium.scandium.config.DtlsConfig;
import org.eclipse.californium.scandium.config.DtlsConnectorConfig;
import org.eclipse.californium.scandium.dtls.Connection;
import org.eclipse.californium.scandium.dtls.ConnectionId;
import org.eclipse.californium.scandium.dtls.DTLSContext;
import org.eclipse.californium.scandium.dtls.HandshakeResultHandler;
import org.eclipse.californium.scandium.dtls.Handshaker;
import org.eclipse.californium.scandium.dtls.InMemoryReadWriteLockConnectionStore;
import org.eclipse.californium.scandium.dtls.PskPublicInformation;
import org.eclipse.californium.scandium.dtls.PskSecretResult;
import org.eclipse.californium.scandium.dtls.ResumptionSupportingConnectionStore;
import org.eclipse.californium.scandium.dtls.SessionAdapter;
import org.eclipse.californium.scandium.dtls.cipher.CipherSuite;
import org.eclipse.californium.scandium.dtls.pskstore.AdvancedPskStore;
import org.eclipse.californium.scandium.util.SecretUtil;
import org.eclipse.californium.scandium.util.ServerNames;
import org.jspecify.annotations.Nullable;

/**
 * Datagrams over DTLS, to and from the devices whose keys it has been given. It sends each exactly once, and never begins a handshake,
 * which would be several contacts. It keeps one connection for each device, so the list bounds its memory. Thread-safe.
 */
final class SecureServer implements AutoCloseable {
    /** A device that offers connection ids keeps its session when its address changes. */
    private static final int CONNECTION_ID_BYTES = 6;

    /** Besides those of the listed devices. A device whose handshake or datagram finds no room sends it again. */
    private static final int MOST_HANDSHAKES = 4_000;

    private static final int MOST_CONNECTIONS = ListedDevice.MOST_DEVICES + MOST_HANDSHAKES;
    private static final int MOST_WAITING_DATAGRAMS = 2_000;
    private static final int THREADS = 2;
    private static final String PEER = "peer";

    /** LwM2M has a server support CCM_8 and the plain CBC suite. A device gets the first of its own offers that is here. */
    @SuppressWarnings("deprecation") // The library misspells the 384 of two names, and has no other for them.
    private static final List<CipherSuite> SUITES = List.of(
            CipherSuite.TLS_ECDHE_PSK_WITH_AES_128_GCM_SHA256,
            CipherSuite.TLS_ECDHE_PSK_WITH_AES_256_GCM_SHA378,
            CipherSuite.TLS_ECDHE_PSK_WITH_AES_128_CCM_8_SHA256,
            CipherSuite.TLS_ECDHE_PSK_WITH_AES_128_CCM_SHA256,
            CipherSuite.TLS_PSK_WITH_AES_128_GCM_SHA256,
            CipherSuite.TLS_PSK_WITH_AES_256_GCM_SHA378,
            CipherSuite.TLS_PSK_WITH_AES_128_CCM_8,
            CipherSuite.TLS_PSK_WITH_AES_256_CCM_8,
            CipherSuite.TLS_PSK_WITH_AES_128_CCM,
            CipherSuite.TLS_PSK_WITH_AES_256_CCM,
            CipherSuite.TLS_ECDHE_PSK_WITH_AES_128_CBC_SHA256,
            CipherSuite.TLS_PSK_WITH_AES_128_CBC_SHA256);

    private final Map<String, Peer> byIdentity = new ConcurrentHashMap<>();
    private final Strangers strangers;
    private final ResumptionSupportingConnectionStore connections;
    private final DTLSConnector connector;

    SecureServer(InetSocketAddress address, Strangers strangers) {
        this.strangers = strangers;
        // No handshake may push out the connection of a device, however long that has been quiet.
        connections =
                new InMemoryReadWriteLockConnectionStore(MOST_CONNECTIONS, TimeUnit.DAYS.toSeconds(3_653), null, false);
        Configuration configuration = new Configuration(SystemConfig.DEFINITIONS, DtlsConfig.DEFINITIONS)
                .set(DtlsConfig.DTLS_ROLE, DtlsConfig.DtlsRole.SERVER_ONLY)
                .set(DtlsConfig.DTLS_CONNECTION_ID_LENGTH, CONNECTION_ID_BYTES)
                .set(DtlsConfig.DTLS_RECOMMENDED_CIPHER_SUITES_ONLY, false)
                .set(DtlsConfig.DTLS_CIPHER_SUITES, SUITES)
                .set(DtlsConfig.DTLS_MAX_CONNECTIONS, MOST_CONNECTIONS)
                .set(DtlsConfig.DTLS_VERIFY_PEERS_ON_RESUMPTION_THRESHOLD, 100 * MOST_HANDSHAKES / MOST_CONNECTIONS / 2)
                .set(DtlsConfig.DTLS_MAX_PENDING_INBOUND_JOBS, MOST_WAITING_DATAGRAMS)
                .set(DtlsConfig.DTLS_RECEIVER_THREAD_COUNT, 1)
                .set(DtlsConfig.DTLS_CONNECTOR_THREAD_COUNT, THREADS);
        DtlsConnectorConfig config = DtlsConnectorConfig.builder(configuration)
                .setAddress(address)
                .setAdvancedPskStore(new Keys())
                // A resumed session brings no argument, and keeps the peer that it had.
                .setApplicationLevelInfoSupplier(
                        (_, peer) -> peer == null ? null : AdditionalInfo.from(Map.of(PEER, peer)))
                .setSessionListener(new Handshakes())
                .build();
        connector = new DTLSConnector(config, connections) {};
        connector.setEndpointContextMatcher(new PrincipalEndpointContextMatcher() {
            // With no session, the library would keep the datagram until a handshake ends, long after its read.
            @Override
            public boolean isToBeSent(EndpointContext datagram, @Nullable EndpointContext session) {
                return session != null
                        && datagram instanceof Datagram own
                        && peerOf(session.getPeerIdentity()).filter(own::isFor).isPresent()
                        && own.mayLeave();
            }
        });
    }

    /** {@code receiver} gets each device's datagrams one at a time, and must not block. */
    void start(BiConsumer<Peer, byte[]> receiver) throws IOException {
        connector.setRawDataReceiver(data -> peerOf(data.getSenderIdentity()).ifPresent(peer -> {
            peer.heardAt(data.getInetSocketAddress());
            receiver.accept(peer, data.getBytes());
        }));
        try {
            connector.start();
        } catch (IOException why) {
            connector.destroy();
            throw new IOException("cannot listen on the UDP address of --lwm2m; is it this machine's, and free?", why);
        }
    }

    InetSocketAddress address() {
        return connector.getAddress();
    }

    int connections() {
        return MOST_CONNECTIONS - connections.remainingCapacity();
    }

    /** Its identity must not be that of another that is admitted. */
    void admit(Peer peer) {
        byIdentity.put(peer.url().identity(), peer);
    }

    /** Ends its session too, since its key may have been stolen. */
    void expel(Peer peer) {
        byIdentity.remove(peer.url().identity(), peer);
        drop(peer.replaceConnection(null));
    }

    /** Does not block. The datagram knows whether it has left. */
    Datagram send(Peer peer, byte[] bytes) {
        Datagram datagram = new Datagram(peer);
        connector.send(RawData.outbound(bytes, datagram, datagram, false));
        return datagram;
    }

    /** A session belongs to the peer whose key made it, so it does not pass to one that takes over the identity with another key. */
    private Optional<Peer> peerOf(@Nullable Principal principal) {
        return principal instanceof PreSharedKeyIdentity identity
                ? Optional.ofNullable(identity.getExtendedInfo().get(PEER, Peer.class))
                        .filter(peer -> peer.equals(byIdentity.get(identity.getIdentity())))
                : Optional.empty();
    }

    private void drop(@Nullable Connection connection) {
        if (connection == null) {
            return;
        }
        try {
            connection.getExecutor().execute(() -> connections.remove(connection, true));
        } catch (RejectedExecutionException _) {
            // Its executor ends when it is removed.
        }
    }

    @Override
    public void close() {
        connector.destroy();
    }

    private final class Keys implements AdvancedPskStore {
        @Override
        public PskSecretResult requestPskSecretResult(
                ConnectionId id,
                ServerNames server,
                PskPublicInformation identity,
                String algorithm,
                SecretKey otherSecret,
                byte[] seed,
                boolean isExtended) {
            Peer peer = byIdentity.get(identity.getPublicInfoAsString());
            if (peer == null) {
                strangers.refused(Strangers.UNLISTED, "the identity " + identity.getPublicInfoAsString());
                return new PskSecretResult(id, identity, null);
            }
            peer.beganHandshake();
            byte[] key = HexFormat.of().parseHex(peer.url().keyHex());
            return new PskSecretResult(id, identity, SecretUtil.create(key, PskSecretResult.ALGORITHM_PSK), peer);
        }

        @Override
        public boolean hasEcdhePskSupported() {
            return true;
        }

        @Override
        public @Nullable PskPublicInformation getIdentity(InetSocketAddress address, ServerNames server) {
            return null;
        }

        @Override
        public void setResultHandler(HandshakeResultHandler handler) {}
    }

    private final class Handshakes extends SessionAdapter {
        @Override
        public void contextEstablished(Handshaker handshaker, DTLSContext context) {
            Connection connection = handshaker.getConnection();
            Principal principal = context.getSession().getPeerIdentity();
            peerOf(principal).ifPresent(peer -> {
                peer.heardAt(handshaker.getPeerAddress());
                drop(peer.replaceConnection(connection));
            });
            // Looked up again, since the device may have been expelled meanwhile.
            if (peerOf(principal).isEmpty()) {
                drop(connection);
            }
        }

        @Override
        public void handshakeFailed(Handshaker handshaker, Throwable error) {
            if (!handshaker.getSession().getCipherSuite().isValidForNegotiation()) {
                strangers.refused(Strangers.NO_SUITE, handshaker.getPeerAddress() + ": " + error.getMessage());
            }
        }
    }
}
