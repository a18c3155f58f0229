package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real server, since a simulated disk blocks no thread. */
@Timeout(120)
class BadDiskTest {
    private static final int THREADS = 2;

    private final Semaphore blockedThreads = new Semaphore(0);
    private final CompletableFuture<Void> thawed = new CompletableFuture<>();
    private volatile boolean frozen;
    private volatile boolean full;
    private final List<RealHost> hosts = new ArrayList<>();
    private @TempDir Path folder;
    private IndexNode node;
    private ApiServer server;
    private int port;
    private String token;

    /** Only the first server has a faulty disk, and takes requests. */
    private void start(int servers) throws IOException {
        ClusterFolder.create(folder);
        token = ClusterFolder.token(folder);
        Map<String, String> seeds = new TreeMap<>();
        for (int number = 1; number <= servers; number++) {
            seeds.put("s" + number, Ports.freeAddress());
        }
        for (String name : seeds.keySet()) {
            RealHost real = RealHost.start(THREADS, Credentials.load(folder, Role.SERVER), folder.resolve(name));
            hosts.add(real);
            NodeConfig config = new NodeConfig(name, seeds.get(name), "", "", seeds);
            if (hosts.size() == 1) {
                Disk disk = overriding(Disk.class, real.disk(), "append", file -> new FaultyFile((AppendFile) file));
                node = IndexNode.start(overriding(Host.class, real, "disk", _ -> disk), config);
            } else {
                var _ = IndexNode.start(real, config);
            }
        }
        node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2))
                .join();
        node.ready().join();
        server = new ApiServer(hosts.getFirst(), node, StandInToken.load(folder), Origins.NONE);
        port = server.listen(new HostPort("127.0.0.1", 0), null);
    }

    @AfterEach
    void stop() throws IOException {
        thawed.complete(null);
        server.close();
        for (RealHost host : hosts) {
            host.close();
        }
    }

    @Test
    void shouldAnswerThoughWritesThatHangCouldTakeEveryThread() throws Exception {
        start(1);
        frozen = true;
        blockedThreads.acquire(THREADS);

        assertThat(get("/v1/sensors").statusCode()).isIn(200, 503);
    }

    @Test
    void shouldStayReadyWithAFullDiskIfItIsAlone() throws Exception {
        start(1);
        fillDisk();

        assertThat(get("/readyz").statusCode()).isEqualTo(200);
    }

    @Test
    void shouldFailItsReadinessCheckWhileItsDiskIsTheOnlyFullOne() throws Exception {
        start(3);
        fillDisk();

        HttpResponse<String> check = get("/readyz");
        while (!check.body().contains("disk")) {
            Thread.sleep(50);
            check = get("/readyz");
        }
        assertThat(check.statusCode()).isEqualTo(503);

        full = false;
        while (get("/readyz").statusCode() != 200) {
            Thread.sleep(50);
        }
    }

    private void fillDisk() throws InterruptedException {
        full = true;
        while (!node.isDiskFull()) {
            var _ = node.admin().changeSettings(settings -> settings.withShardSensors(1_000));
            Thread.sleep(50);
        }
    }

    private HttpResponse<String> get(String path) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                            .header("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static <T> T overriding(Class<T> type, T real, String name, UnaryOperator<Object> change) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(real, arguments);
                        return method.getName().equals(name) ? change.apply(result) : result;
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                }));
    }

    private final class FaultyFile extends AppendFile {
        private final AppendFile real;

        FaultyFile(AppendFile real) {
            this.real = real;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (full) {
                throw new IOException("No space left on device");
            }
            // The log has threads of its own.
            if (frozen && !Thread.currentThread().getName().startsWith("sync")) {
                blockedThreads.release();
                thawed.join();
            }
            real.write(bytes, offset, length);
        }

        @Override
        public long size() {
            return real.size();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            real.truncate(sizeBytes);
        }

        @Override
        public CompletableFuture<Void> sync() {
            return real.sync();
        }

        @Override
        public void close() throws IOException {
            real.close();
        }
    }
}
