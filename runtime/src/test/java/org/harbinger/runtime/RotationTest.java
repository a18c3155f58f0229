package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the credentials of a server and a gateway while they run, over real sockets. */
@Timeout(60)
class RotationTest {
    private static final Identity SERVER = new Identity(Role.SERVER, "s1");
    private static final Identity GATEWAY = new Identity(Role.GATEWAY, "north side/ü");

    @TempDir
    Path folder;

    /** For each frame sent, the peer that echoed it or the address that could not be reached. */
    private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();

    private Issuer issuer;
    private Credentials server;
    private Credentials gateway;
    private RealHost serverHost;
    private RealHost gatewayHost;
    private String address;

    @BeforeEach
    void start() throws IOException {
        issuer = new Issuer(folder.resolve("operator"));
        issuer.create();
        issueBoth();
        server = Credentials.load(folder.resolve("server"), Role.SERVER, "s1");
        gateway = Credentials.load(folder.resolve("gateway"), Role.GATEWAY);
        serverHost = RealHost.startWithoutDisk(1, server);
        gatewayHost = RealHost.startWithoutDisk(1, gateway);
        address = gatewayHost.listen("127.0.0.1:0", Peer::send).address();
    }

    @AfterEach
    void stop() throws IOException {
        serverHost.close();
        gatewayHost.close();
    }

    @Test
    void aCertificateSpeaksOnlyForItsHolder() throws Exception {
        Peer peer = (Peer) call();

        assertThat(peer.mayBe(GATEWAY.name())).isTrue();
        assertThat(peer.mayBe("south")).isFalse();
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder.resolve("server"), Role.SERVER, "s2"))
                .withMessageContaining("belongs to server s1");
    }

    @Test
    void revokingEndsAnOpenConnectionAndANewCertificateMendsIt() throws Exception {
        assertThat(call()).isInstanceOf(Peer.class);

        assertThat(issuer.revoke(GATEWAY, false)).isOne();
        distribute();

        assertThat(results.take()).isEqualTo(address);
        assertThat(call()).isEqualTo(address);
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder.resolve("gateway"), Role.GATEWAY))
                .withMessageContaining("is revoked");
        issuer.issue(GATEWAY, folder.resolve("gateway"));
        distribute();
        assertThat(call()).isInstanceOf(Peer.class);
    }

    @Test
    void anAuthorityWhoseKeyWasNeverKeptIsReplacedWithNoRestart() throws Exception {
        String clusterId = server.clusterId();
        Files.delete(folder.resolve("operator/authority.pem"));
        assertThatIOException().isThrownBy(this::issueBoth).withMessageContaining("new-authority");

        issuer.addAuthority();
        distribute();
        assertThat(call()).isInstanceOf(Peer.class);
        issueBoth();
        distribute();
        assertThat(issuer.retireOlderAuthorities()).isOne();
        distribute();

        assertThat(results.take())
                .as("the connection of the old certificates ends")
                .isEqualTo(address);
        assertThat(call()).isInstanceOf(Peer.class);
        assertThat(server.clusterId()).isEqualTo(clusterId);
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder.resolve("operator"), Role.SERVER))
                .withMessageContaining("retired");
    }

    @Test
    void aServerOnTheSharedCertificateTakesItsOwnAndNotAnothers() throws IOException {
        Path shared = folder.resolve("operator");
        Credentials second = Credentials.load(shared, Role.SERVER, "s2");
        String sharedSecret = second.secret();
        issuer.issue(new Identity(Role.SERVER, "s2"), folder.resolve("s2"));

        for (String source : List.of("server", "s2")) {
            Files.write(
                    shared.resolve("server.pem"),
                    Files.readAllBytes(folder.resolve(source).resolve("server.pem")));
            second.reload();
            second.reload();

            assertThat(second.secret().equals(sharedSecret)).as(source).isEqualTo(source.equals("server"));
        }
    }

    /** Such a certificate would outlast its true authority, since it names another as its issuer. */
    @Test
    void aCertificateFromAnIntermediateUnderTheNewAuthoritysNameIsRefused() throws Exception {
        Pem leaked = Pem.read(folder.resolve("operator/authority.pem"));
        issuer.addAuthority();
        distribute();
        List<X509Certificate> authorities =
                TrustList.read(folder.resolve("operator")).authorities();
        Authority other = Authority.create("any");
        X509Certificate middle = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                leaked.certificate(),
                                BigInteger.ONE,
                                other.certificate().getNotBefore(),
                                other.certificate().getNotAfter(),
                                authorities.getLast().getSubjectX500Principal(),
                                other.certificate().getPublicKey())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                        .build(new JcaContentSignerBuilder("SHA256withECDSA")
                                .build(leaked.keys().getFirst())));
        Pem forged = new Authority(middle, other.key()).issue(SERVER);
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(forged.keys().getFirst(), forged.certificate(), middle)
                .trustManager(authorities)
                .build();
        ByteBuf frame = Unpooled.buffer();
        FrameCodec.writeData(frame, new byte[1]);

        int echoed;
        try (Socket socket = tls.context()
                .getSocketFactory()
                .createSocket("127.0.0.1", HostPort.parse(address).port())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
            echoed = socket.getInputStream().read();
        } catch (SocketException | SSLException hungUp) {
            echoed = -1;
        }

        assertThat(echoed).isEqualTo(-1);
    }

    @Test
    void filesThatCannotBeUsedChangeNothing() throws Exception {
        Path trust = folder.resolve("server/ca.pem");
        Files.writeString(trust, Files.readString(trust).substring(0, 200));
        reload();
        Credentials.create(folder.resolve("other"));
        for (String file : new String[] {"ca.pem", "gateway.pem"}) {
            Files.copy(
                    folder.resolve("other").resolve(file),
                    folder.resolve("gateway").resolve(file),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        reload();

        assertThat(call()).isInstanceOf(Peer.class);
    }

    @Test
    void noCutOffCopyOfTheTrustFileUndoesARevocation() throws IOException {
        X509Certificate leaked = Pem.read(folder.resolve("gateway/gateway.pem")).certificate();
        issuer.revoke(GATEWAY, false);
        issuer.addAuthority();
        String whole = Files.readString(folder.resolve("operator/ca.pem"));

        for (int length = 0; length <= whole.length(); length++) {
            Files.writeString(folder.resolve("server/ca.pem"), whole.substring(0, length));
            try {
                assertThat(TrustList.read(folder.resolve("server")).isRevoked(leaked))
                        .as("after %d characters", length)
                        .isTrue();
            } catch (IOException refused) {
                assertThat(length).isLessThan(whole.length());
                assertThat(refused).hasMessageContaining("ca.pem is not a");
            }
        }
    }

    /** The older file is also what is left of one from 0.3.0 that is cut off after its certificate. */
    @Test
    void aRunningProcessKeepsItsRevocationsWhenItsNewCertificateComesWithAnOlderTrustFile() throws Exception {
        String older = Files.readString(folder.resolve("server/ca.pem"));
        String oldKey = server.secret();
        issuer.revoke(GATEWAY, false);
        distribute();

        issuer.issue(SERVER, folder.resolve("server"));
        Files.writeString(folder.resolve("server/ca.pem"), older);
        reload();

        assertThat(server.secret()).isNotEqualTo(oldKey);
        assertThat(call()).isEqualTo(address);
    }

    private void issueBoth() throws IOException {
        issuer.issue(SERVER, folder.resolve("server"));
        issuer.issue(GATEWAY, folder.resolve("gateway"));
    }

    private void distribute() throws IOException {
        for (String machine : new String[] {"server", "gateway"}) {
            Files.copy(
                    folder.resolve("operator/ca.pem"),
                    folder.resolve(machine).resolve("ca.pem"),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        reload();
    }

    private void reload() {
        for (int i = 0; i < 2; i++) {
            server.reload();
            gateway.reload();
        }
    }

    /** Sends a frame over a new connection, which stays open. */
    private Object call() throws InterruptedException {
        serverHost
                .dial(new Receiver() {
                    @Override
                    public void receive(Peer from, byte[] frame) {
                        results.add(from);
                    }

                    @Override
                    public void unreachable(String hostPort) {
                        results.add(hostPort);
                    }
                })
                .send(address, new byte[1]);
        return results.take();
    }
}
