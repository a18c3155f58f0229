package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two loops for queries, of which the test keeps one busy. A reply names its request and the loop that served it. */
@Timeout(120)
class LoopBalancerTest {
    private static final int CONNECTIONS = 16;

    private volatile int busyLoop = -1;
    private int requests;

    private final class Client {
        final Socket socket;
        final BufferedReader in;

        Client(Socket socket) throws IOException {
            this.socket = socket;
            this.in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            socket.setTcpNoDelay(true);
        }

        /** Sends some requests without waiting, checks their replies, and gives the loop that served the last. */
        int ask(int count) throws IOException {
            for (int i = 0; i < count; i++) {
                String request = "GET /where?n=" + (requests + i) + " HTTP/1.1\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            }
            String body = "";
            for (int i = 0; i < count; i++) {
                assertThat(in.readLine()).isEqualTo("HTTP/1.1 200 OK");
                body = in.lines()
                        .filter(line -> line.startsWith("\""))
                        .findFirst()
                        .orElseThrow();
                assertThat(body).endsWith(" " + requests++ + "\"");
            }
            return body.charAt(1) - '0';
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectionsLeaveABusyLoopAndLoseNoRequest(boolean secure, @TempDir Path folder) throws Exception {
        Credentials.create(folder);
        try (RealHost host = RealHost.startWithoutDisk(2, Credentials.load(folder, Role.SERVER))) {
            List<FairQueue> queues = host.queryLoops().stream()
                    .map(HttpFront.queuesOn(host, new ByteBudget(100_000_000)))
                    .toList();
            Route where = Route.onLoop("GET /where", Route.Access.APP, request -> {
                        int loop = host.queryLoops().indexOf(request.loop());
                        assertThat(request.loop().inLoop()).isTrue();
                        String body = loop + " " + request.parameters().text("n");
                        return CompletableFuture.completedFuture(Reply.json(HttpResponseStatus.OK, body));
                    })
                    .taking("n");
            try (HttpFront front = new HttpFront(
                    host,
                    loop -> queues.get(host.queryLoops().indexOf(loop)),
                    List.of(where),
                    (_, _) -> "",
                    (_, _, _) -> {})) {
                chase(connect(front, secure), queues);
            }
        }
    }

    private void chase(List<Client> clients, List<FairQueue> queues) throws IOException {
        try {
            for (int i = 0; i < 2 * CONNECTIONS; i++) {
                assertThat(clients.get(i % CONNECTIONS).ask(1))
                        .as("with both loops idle")
                        .isEqualTo(i % 2);
            }
            for (int round = 0; round < 12; round++) {
                keepBusy(round % 2, queues.get(round % 2));
                for (Client client : clients) {
                    int tries = 0;
                    while (client.ask(1 + round % 3) == busyLoop) {
                        assertThat(++tries).isLessThan(2_000);
                    }
                }
            }
        } finally {
            busyLoop = -1;
            for (Client client : clients) {
                client.socket.close();
            }
        }
    }

    private void keepBusy(int loop, FairQueue queue) {
        busyLoop = loop;
        queue.loop().execute(() -> {
            FairQueue.Job job = queue.admit("ballast" + System.nanoTime(), false);
            FairQueue.Step step = new FairQueue.Step() {
                @Override
                public void run() {
                    if (busyLoop == loop) {
                        LockSupport.parkNanos(100_000);
                        job.queue(this);
                    }
                }

                @Override
                public void drop() {}
            };
            for (int i = 0; i < 200; i++) {
                job.queue(step);
            }
        });
    }

    private List<Client> connect(HttpFront front, boolean secure) throws Exception {
        X509Bundle own = new CertificateBuilder()
                .subject("CN=index")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        SSLContext trust = SSLContext.getInstance("TLS");
        trust.init(null, new TrustManager[] {own.toTrustManager()}, null);
        int port = front.listen(
                new HostPort("127.0.0.1", 0),
                secure ? SslContextBuilder.forServer(own.toKeyManagerFactory()).build() : null);
        SocketFactory sockets = secure ? trust.getSocketFactory() : SocketFactory.getDefault();
        List<Client> clients = new ArrayList<>();
        while (clients.size() < CONNECTIONS) {
            clients.add(new Client(sockets.createSocket(InetAddress.getLoopbackAddress(), port)));
        }
        return clients;
    }
}
