package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.wire.PushLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PushDateTest {
    @Test
    void theReplyToAPushHasTheClustersTimeAndNotTheMachines(@TempDir Path folder) throws Exception {
        ClusterFolder.create(folder);
        String token = ClusterFolder.token(folder);
        try (RealHost host = RealHost.start(2, Credentials.load(folder, Role.SERVER), folder.resolve("data"))) {
            IndexNode node = IndexNode.start(in2021(host), new NodeConfig("s1", Ports.freeAddress(), "", "", Map.of()));
            node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2))
                    .join();
            try (ApiServer server = new ApiServer(host, node, StandInToken.load(folder), Origins.NONE);
                    HttpClient http = HttpClient.newHttpClient()) {
                int port = server.listen(HostPort.parse("127.0.0.1:0"), null);
                HttpRequest push = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + PushLines.PATH))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header("Authorization", "Bearer " + token)
                        .POST(HttpRequest.BodyPublishers.noBody())
                        .build();

                HttpResponse<String> reply = http.send(push, HttpResponse.BodyHandlers.ofString());

                assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
                assertThat(reply.headers().allValues("date"))
                        .singleElement()
                        .asString()
                        .contains("Jun 2021");
                assertThat(Instant.ofEpochSecond(reply.headers()
                                        .firstValueAsLong("Harbinger-Time")
                                        .orElseThrow())
                                .toString())
                        .startsWith("2021-06");
            }
        }
    }

    private static Host in2021(Host host) {
        long behindMillis = host.clock().wallMillis()
                - Instant.parse("2021-06-15T00:00:00Z").toEpochMilli();
        Clock clock = new Clock() {
            @Override
            public long monotonicNanos() {
                return host.clock().monotonicNanos();
            }

            @Override
            public long wallMillis() {
                return host.clock().wallMillis() - behindMillis;
            }
        };
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) -> method.getName().equals("clock") ? clock : method.invoke(host, arguments));
    }
}
