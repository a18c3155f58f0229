package org.harbinger.cli.warmup;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.harbinger.api.Gateway;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ApiServer;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;

/**
 * A whole cluster within this process, on loopback ports. It shares nothing with the real server but the JVM: it has its own
 * threads, certificates, token and gateway, and it keeps its data in memory.
 */
final class SandboxCluster implements AutoCloseable {
    private static final int REPLICAS = 3;
    /** One server lacks each shard, so that some searches are relayed and some parts are fetched. */
    private static final int SERVERS = REPLICAS + 1;

    private static final long HEAP_BYTES_EACH = 160 << 20;
    private static final double GATEWAY_READS_PER_SECOND = 1_000;
    private static final String LOOPBACK = "127.0.0.1";

    private final Map<Role, Credentials> credentials;
    private final Consumer<Throwable> onHalt;
    private final List<RealHost> hosts = new ArrayList<>();
    private final List<ApiServer> fronts = new ArrayList<>();
    private final List<URI> urls = new ArrayList<>();
    /** By server. Each is held until its server starts, or an earlier server's listeners and connections could take it. */
    private final Map<String, ReservedPort> ports = new TreeMap<>();

    /** {@code onHalt} hears of a failure that would end a real server's process. */
    SandboxCluster(Consumer<Throwable> onHalt) throws IOException {
        this.credentials = Credentials.createInMemory();
        this.onHalt = onHalt;
    }

    /** Starts the servers, and gives one of them once they have formed their cluster. */
    CompletableFuture<IndexNode> start(int shardSensors) throws IOException {
        Map<String, String> addresses = new TreeMap<>();
        for (int i = 0; i < SERVERS; i++) {
            ports.put("sandbox-" + i, new ReservedPort(LOOPBACK));
        }
        ports.forEach((name, port) -> addresses.put(name, port.address().toString()));
        List<IndexNode> nodes = new ArrayList<>();
        for (Map.Entry<String, ReservedPort> server : ports.entrySet()) {
            String name = server.getKey();
            String address = server.getValue().address().toString();
            server.getValue().close();
            nodes.add(startServer(new NodeConfig(name, address, "", "http://" + name, addresses)));
        }
        Settings settings = Settings.DEFAULT
                .withShardSensors(shardSensors)
                .withReplicas(REPLICAS, REPLICAS)
                .withAnonymousQueriesPerSecond(Integer.MAX_VALUE);
        IndexNode first = nodes.getFirst();
        return first.createCluster(new Founding(Secrets.hash(Secrets.newOperatorToken()), settings, 1))
                .thenApply(_ -> first);
    }

    private IndexNode startServer(NodeConfig config) throws IOException {
        RealHost host = startHost(Role.SERVER);
        IndexNode node = IndexNode.start(host, config);
        ApiServer front =
                new ApiServer(host, node, new StandInToken(credentialsOf(Role.SERVER)), new Origins(List.of()));
        fronts.add(front);
        urls.add(URI.create("http://" + LOOPBACK + ":" + front.listen(new HostPort(LOOPBACK, 0), null)));
        return node;
    }

    /** Starts a gateway, and gives what to register for it. */
    Gateway startGateway(String id, Function<Loop, Radio> radio) {
        RealHost host = startHost(Role.GATEWAY);
        Loop loop = host.networkLoop();
        Relay relay = new Relay(id, GATEWAY_READS_PER_SECOND, radio.apply(loop), host.clock(), loop, host.newRandom());
        return new Gateway(id, host.listen(LOOPBACK + ":0", relay).address(), GATEWAY_READS_PER_SECOND, false);
    }

    /** Where the servers take HTTP requests. */
    List<URI> urls() {
        return urls;
    }

    private RealHost startHost(Role role) {
        hosts.add(RealHost.startInMemory(credentialsOf(role), HEAP_BYTES_EACH, onHalt));
        return hosts.getLast();
    }

    private Credentials credentialsOf(Role role) {
        return Objects.requireNonNull(credentials.get(role));
    }

    @Override
    public void close() throws IOException {
        fronts.forEach(ApiServer::close);
        for (RealHost host : hosts) {
            host.close();
        }
        for (ReservedPort port : ports.values()) {
            port.close();
        }
    }
}
