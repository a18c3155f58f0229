package org.harbinger.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.Registry;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Parsing one caller's bodies, however long it takes, leaves threads for everybody else. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkTurnsTest {

    /** More than there are threads to carry virtual ones. */
    private static final int BODIES = Runtime.getRuntime().availableProcessors() + 1;

    private static final int ROWS = 5_000;

    private final CountDownLatch begun = new CountDownLatch(BODIES);
    private final CountDownLatch abandoned = new CountDownLatch(BODIES);
    private final CountDownLatch ended = new CountDownLatch(BODIES);
    private final AtomicInteger parsed = new AtomicInteger();
    private volatile boolean busy = true;

    @Test
    void badBodiesHoldUpNoOtherCallerAndAreDroppedWithTheirClients(@TempDir Path folder) throws Exception {
        ClusterFolder.create(folder);
        String body = "{\"id\":1}\n".repeat(ROWS);
        try (RealHost host = RealHost.startWithoutDisk(2, Credentials.load(folder, Role.SERVER));
                HttpFront front =
                        new HttpFront(host, routes(), (_, headers) -> headers.get("caller"), (_, _, _) -> {})) {
            int port = front.listen(HostPort.parse("127.0.0.1:0"), null);
            List<Socket> faulty = new ArrayList<>();
            try {
                while (faulty.size() < BODIES) {
                    faulty.add(post(port, "faulty", body));
                }
                begun.await();
                try (Socket honest = post(port, "honest", body)) {
                    assertThat(new String(honest.getInputStream().readAllBytes(), UTF_8))
                            .contains("\"created\":" + ROWS);
                }
                for (Socket socket : faulty) {
                    socket.close();
                }
                abandoned.await();
            } finally {
                busy = false;
            }
            ended.await();
        }

        assertThat(parsed.get()).isLessThan(BODIES * ROWS / 4);
    }

    private List<Route> routes() {
        Route faulty = Route.of("POST /faulty", Route.Access.PUSHER, request -> {
            request.loop().execute(() -> request.onAbandoned(abandoned::countDown));
            begun.countDown();
            try {
                return JsonLines.parse(request.body(), _ -> refuseWhenNoLongerBusy())
                        .writeTo(request, BulkTurnsTest::save);
            } finally {
                ended.countDown();
            }
        });
        Route honest = Route.of(
                "POST /honest",
                Route.Access.PUSHER,
                request -> JsonLines.parse(request.body(), fields -> fields.id("id"))
                        .writeTo(request, BulkTurnsTest::save));
        return List.of(faulty, honest);
    }

    private String refuseWhenNoLongerBusy() {
        while (busy) {
            Thread.onSpinWait();
        }
        parsed.incrementAndGet();
        throw Refusal.invalid("value", "is required");
    }

    private static CompletableFuture<Registry.BulkResult> save(List<String> rows) {
        return CompletableFuture.completedFuture(new Registry.BulkResult(rows.size(), 0, 0, List.of()));
    }

    private static Socket post(int port, String caller, String body) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream()
                .write(("POST /" + caller + " HTTP/1.1\r\nConnection: close\r\ncaller: " + caller
                                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                        .getBytes(UTF_8));
        return socket;
    }
}
