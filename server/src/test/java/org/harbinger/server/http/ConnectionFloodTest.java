package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new connection brings a request while its loop is busy, and a flood of silent ones follows it. */
@Timeout(60)
class ConnectionFloodTest {
    private static final int LIMIT = 32;

    private final Semaphore unstuck = new Semaphore(0);
    private final List<Socket> sockets = new ArrayList<>();
    private RealHost host;
    private HttpFront front;
    private int port;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        Route.OnLoop answer = _ -> completedFuture(Reply.of("text/plain", new byte[0]));
        List<Route> routes = List.of(
                Route.onLoop("GET /search", Route.Access.APP, answer),
                Route.onLoop("GET /healthz", Route.Access.ANYONE, answer));
        front = new HttpFront(host, routes, (_, _) -> "app", (_, _, _) -> {});
        port = front.listen(HostPort.parse("127.0.0.1:0"), null, LIMIT);
    }

    @AfterEach
    void stop() throws IOException {
        unstuck.release();
        for (Socket socket : sockets) {
            socket.close();
        }
        front.close();
        host.close();
    }

    @Test
    void aRequestThatTheServerHasYetToReadIsAnswered() throws Exception {
        front.reserve().loop().execute(unstuck::acquireUninterruptibly);
        Socket check = ask("/healthz");

        flood();
        while (front.connections() < LIMIT) {
            Thread.sleep(1);
        }
        unstuck.release();

        assertThat(replyTo(check)).startsWith("HTTP/1.1 200");
    }

    @Test
    void aRequestOnItsWayToABusyLoopIsAnswered() throws Exception {
        host.queryLoops().getFirst().execute(unstuck::acquireUninterruptibly);
        Socket search = ask("/search");

        flood();
        assertThat(replyTo(ask("/healthz"))).startsWith("HTTP/1.1 200");
        unstuck.release();

        assertThat(replyTo(search)).startsWith("HTTP/1.1 200");
    }

    private void flood() throws IOException {
        for (int i = 0; i < 3 * LIMIT; i++) {
            sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        }
    }

    private Socket ask(String path) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
        return socket;
    }

    private static String replyTo(Socket socket) throws IOException {
        socket.setSoTimeout(50_000);
        return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
}
