package org.harbinger.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real hosts talking over loopback. */
@Timeout(60)
class NetworkTest {
    private static final String ANY_PORT = "127.0.0.1:0";

    @TempDir
    static Path folder;

    private final List<RealHost> hosts = new ArrayList<>();
    private final Inbox atListener = new Inbox();
    private final Inbox atDialler = new Inbox();

    private record Delivery(Peer from, byte[] frame) {}

    private static final class Inbox implements Receiver {
        final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
        final BlockingQueue<String> unreachable = new LinkedBlockingQueue<>();

        @Override
        public void receive(Peer from, byte[] frame) {
            deliveries.add(new Delivery(from, frame));
        }

        @Override
        public void unreachable(String hostPort) {
            unreachable.add(hostPort);
        }

        String nextText() throws InterruptedException {
            return new String(deliveries.take().frame(), UTF_8);
        }
    }

    @BeforeAll
    static void createTwoClusters() throws IOException {
        Credentials.create(folder.resolve("ours"));
        Credentials.create(folder.resolve("theirs"));
    }

    @AfterEach
    void stopHosts() throws IOException {
        for (RealHost host : hosts) {
            host.close();
        }
    }

    @Test
    void eachSideLearnsTheOthersRoleAndCanAnswer() throws Exception {
        String gateway = host("ours", Role.GATEWAY).listen(ANY_PORT, atListener).address();
        host("ours", Role.SERVER).dial(atDialler).send(gateway, bytes("probe"));

        Delivery probe = atListener.deliveries.take();
        probe.from().send(bytes("report"));
        Delivery report = atDialler.deliveries.take();

        assertThat(probe.from().role()).isEqualTo(Role.SERVER);
        assertThat(report.from().role()).isEqualTo(Role.GATEWAY);
        assertThat(report.frame()).isEqualTo(bytes("report"));
    }

    @Test
    void framesOfEverySizeArriveIntactAndInOrder() throws Exception {
        String server = host("ours", Role.SERVER).listen(ANY_PORT, atListener).address();
        Endpoint dialler = host("ours", Role.SERVER).dial(atDialler);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> frames = new ArrayList<>();
        for (int i = 0; i <= 2_000; i++) {
            byte[] frame = new byte[i == 2_000 ? Network.MAX_FRAME_BYTES : i];
            random.nextBytes(frame);
            frames.add(frame);
            dialler.send(server, frame);
        }

        for (byte[] frame : frames) {
            assertThat(Arrays.mismatch(atListener.deliveries.take().frame(), frame))
                    .isEqualTo(-1);
        }
    }

    @Test
    void aServerOfAnotherClusterCannotConnect() throws Exception {
        assertCannotConnect(host("theirs", Role.SERVER));
    }

    @Test
    void aGatewayCannotConnectAsAServer() throws Exception {
        assertCannotConnect(host("ours", Role.GATEWAY));
    }

    @Test
    void aRestartedListenerIsReportedAndThenReachedAgain() throws Exception {
        RealHost server = host("ours", Role.SERVER);
        Endpoint first = server.listen(ANY_PORT, atListener);
        Endpoint dialler = host("ours", Role.SERVER).dial(atDialler);
        dialler.send(first.address(), bytes("before"));
        assertThat(atListener.nextText()).isEqualTo("before");

        first.close();
        assertThat(atDialler.unreachable.take()).isEqualTo(first.address());
        server.listen(first.address(), atListener);
        dialler.send(first.address(), bytes("after"));

        assertThat(atListener.nextText()).isEqualTo("after");
    }

    @Test
    void aSilentPeerIsGivenUpAndDialledAfresh() throws Exception {
        RealHost server = host("ours", Role.SERVER);
        String address = server.listen(ANY_PORT, atListener).address();
        Endpoint dialler = host("ours", Role.SERVER).dial(atDialler);
        dialler.send(address, bytes("before"));
        assertThat(atListener.nextText()).isEqualTo("before");

        CompletableFuture<Void> thaw = new CompletableFuture<>();
        server.loops().getFirst().execute(thaw::join);
        dialler.send(address, bytes("during"));
        assertThat(atDialler.unreachable.take()).isEqualTo(address);
        thaw.complete(null);
        dialler.send(address, bytes("after"));

        String next = atListener.nextText();
        assertThat(next.equals("during") ? atListener.nextText() : next).isEqualTo("after");
    }

    @Test
    void anEndpointAtItsCapStillReachesEveryAddress() throws Exception {
        RealHost field = host("ours", Role.GATEWAY);
        Endpoint dialler = host("ours", Role.SERVER).newEndpoint(atDialler, 2);
        List<String> gateways = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            gateways.add(field.listen(ANY_PORT, atListener).address());
        }

        for (int i = 0; i < 6; i++) {
            dialler.send(gateways.get(i % 3), bytes("frame " + i));
            assertThat(atListener.nextText()).isEqualTo("frame " + i);
        }
        assertThat(atDialler.unreachable).isEmpty();
    }

    @Test
    void silentStrangersMakeRoomForAServerAndNeverDisplaceOne() throws Exception {
        TlsEndpoint server = host("ours", Role.SERVER).newEndpoint(atListener, 3);
        server.listen(HostPort.parse(ANY_PORT));
        RealHost others = host("ours", Role.SERVER);
        List<Socket> strangers = new ArrayList<>();
        for (String name : List.of("first", "second")) {
            for (int i = 0; i < 5; i++) {
                strangers.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        HostPort.parse(server.address()).port()));
            }
            others.dial(atDialler).send(server.address(), bytes(name));
            assertThat(atListener.nextText()).isEqualTo(name);
        }

        assertThat(atDialler.unreachable).isEmpty();
        for (Socket stranger : strangers) {
            stranger.close();
        }
    }

    /** The server's frame shows that all the strangers before it have been accepted. */
    @Test
    void thereAreOnlyAsManyStrangersAsTheHeapAllows() throws Exception {
        RealHost host = host("ours", Role.SERVER);
        String server = host.listen(ANY_PORT, atListener).address();
        long most = Math.min(TlsEndpoint.MAX_CONNECTIONS, TlsEndpoint.mostStrangers(host.heapBytes()));
        List<Socket> strangers = new ArrayList<>();
        while (strangers.size() <= most) {
            strangers.add(new Socket(
                    InetAddress.getLoopbackAddress(), HostPort.parse(server).port()));
        }
        host("ours", Role.SERVER).dial(atDialler).send(server, bytes("vote"));
        assertThat(atListener.nextText()).isEqualTo("vote");

        strangers.getFirst().setSoTimeout(2_000);
        assertThatCode(strangers.getFirst().getInputStream()::readAllBytes).doesNotThrowAnyException();
        for (Socket stranger : strangers) {
            stranger.close();
        }
    }

    @Test
    void strangersWaitInTheKernelWhileTheLoopIsBusy() throws Exception {
        RealHost host = host("ours", Role.SERVER);
        String server = host.listen(ANY_PORT, atListener).address();
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        host.loops().getFirst().execute(thaw::join);
        UnixOperatingSystemMXBean system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long before = system.getOpenFileDescriptorCount();
        List<Socket> strangers = new ArrayList<>();
        while (strangers.size() < 120) {
            strangers.add(new Socket(
                    InetAddress.getLoopbackAddress(), HostPort.parse(server).port()));
        }
        Thread.sleep(300);
        long accepted = system.getOpenFileDescriptorCount() - before - strangers.size();
        thaw.complete(null);
        host("ours", Role.SERVER).dial(atDialler).send(server, bytes("vote"));

        assertThat(atListener.nextText()).isEqualTo("vote");
        assertThat(accepted).isLessThan(60);
        for (Socket stranger : strangers) {
            stranger.close();
        }
    }

    @Test
    void aFloodFromOneHostEndsOnlyItsOwnHandshakes() {
        Strangers<String> strangers = new Strangers<>();
        strangers.add("server", "slow", () -> false);
        List.of("a", "b", "c").forEach(connection -> strangers.add("flood", connection, () -> false));

        assertThat(List.of(strangers.takeLeastLikely("flood"), strangers.takeLeastLikely("flood")))
                .containsExactly("a", "b");
        assertThat(strangers.takeLeastLikely("flood")).isNull();
    }

    @Test
    void aGatewaysLargeFrameEndsItsConnection() throws Exception {
        String gateway = host("ours", Role.GATEWAY).listen(ANY_PORT, atListener).address();
        host("ours", Role.SERVER).dial(atDialler).send(gateway, bytes("probe"));
        Peer server = atListener.deliveries.take().from();

        server.send(new byte[Network.MAX_GATEWAY_FRAME_BYTES]);
        assertThat(atDialler.deliveries.take().frame()).hasSize(Network.MAX_GATEWAY_FRAME_BYTES);
        server.send(new byte[Network.MAX_GATEWAY_FRAME_BYTES + 1]);

        assertThat(atDialler.unreachable.take()).isEqualTo(gateway);
        assertThat(atDialler.deliveries).isEmpty();
    }

    @Test
    void aFrameGoesOnlyToTheRoleAndNameThatItIsFor() throws Exception {
        Identity north = new Identity(Role.GATEWAY, "north");
        new Issuer(folder.resolve("ours")).issue(north, folder.resolve("north"));
        String named = host("north", Role.GATEWAY).listen(ANY_PORT, atListener).address();
        String shared = host("ours", Role.GATEWAY).listen(ANY_PORT, atListener).address();
        Endpoint dialler = host("ours", Role.SERVER).dial(atDialler);

        dialler.send(named, new Identity(Role.GATEWAY, "south"), bytes("south's probe"));
        for (String address : List.of(named, shared)) {
            dialler.send(address, new Identity(Role.SERVER, "north"), bytes("the log"));
            dialler.send(address, north, bytes("north's probe"));
            assertThat(atListener.nextText()).isEqualTo("north's probe");
        }
    }

    @Test
    void aPortInUseIsNamed() throws IOException {
        RealHost server = host("ours", Role.SERVER);
        String taken = server.listen(ANY_PORT, atListener).address();

        assertThatThrownBy(() -> server.listen(taken, atListener))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContainingAll(taken, "in use");
    }

    @Test
    void aMalformedAddressIsUnreachable() throws Exception {
        host("ours", Role.SERVER).dial(atDialler).send("no port", bytes("lost"));

        assertThat(atDialler.unreachable.take()).isEqualTo("no port");
    }

    private void assertCannotConnect(RealHost stranger) throws Exception {
        String server = host("ours", Role.SERVER).listen(ANY_PORT, atListener).address();
        stranger.dial(atDialler).send(server, bytes("vote"));

        assertThat(atDialler.unreachable.take()).isEqualTo(server);
        assertThat(atListener.deliveries).isEmpty();
    }

    private RealHost host(String cluster, Role role) throws IOException {
        RealHost host = RealHost.startWithoutDisk(1, Credentials.load(folder.resolve(cluster), role));
        hosts.add(host);
        return host;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
