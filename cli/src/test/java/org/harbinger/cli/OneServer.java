package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ApiServer;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.Https;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;

/** A cluster of one in this process, whose credentials are in {@code folder}, and whose data is in {@code folder/data}. */
final class OneServer implements AutoCloseable {
    private final RealHost host;
    private final ApiServer api;
    private final Path folder;
    private final List<IdleGateway> gateways = new ArrayList<>();
    final HarbingerClient client;
    final Operator operator;
    final String url;
    final String token;

    /** Creates a cluster. */
    OneServer(Path folder) throws IOException {
        this(folder, null);
    }

    /** Opens the data of a cluster whose operator has {@code knownToken}, or creates one if that is null. */
    OneServer(Path folder, String knownToken) throws IOException {
        this.folder = folder;
        if (!Files.exists(folder.resolve("ca.pem"))) {
            ClusterFolder.create(folder);
        }
        token = knownToken == null ? ClusterFolder.token(folder) : knownToken;
        host = RealHost.start(1, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        IndexNode node = IndexNode.start(
                host,
                new NodeConfig("s1", Ports.freeAddress(), "", "", Map.of()),
                usual -> usual.withAllStopped(knownToken != null));
        api = new ApiServer(host, node, StandInToken.load(folder), Origins.NONE);
        url = "http://127.0.0.1:" + api.listen(HostPort.parse("127.0.0.1:0"), null);
        client = HarbingerClient.to(url).build();
        operator = client.operator(token);
        (knownToken == null ? node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2)) : node.ready())
                .join();
    }

    /** Listens on a second port, and gives it. */
    int serveHttps(Path chain, Path key) throws IOException {
        return api.listen(HostPort.parse("127.0.0.1:0"), Https.load(chain, key, Instant.now()));
    }

    /** Starts gateways with this cluster's credentials, at the addresses that it has for them. They stop with it. */
    void startGateways(String... ids) throws IOException {
        for (Gateway known : operator.gateways().join()) {
            if (List.of(ids).contains(known.id())) {
                gateways.add(new IdleGateway(folder, known.id(), known.address()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (IdleGateway gateway : gateways) {
            gateway.close();
        }
        client.close();
        api.close();
        host.close();
    }
}
