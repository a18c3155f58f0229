package org.harbinger.server.http;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.map.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ApiServer;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.Origins;
import org.harbinger.server.Secrets;
import org.harbinger.server.StandInToken;

/** A cluster of one in a process of its own, with the least heap that the manual allows. It ends if that runs out. */
final class SmallServer implements AutoCloseable {
    private static final String READY = "port ";

    final Process process;
    final int port;
    final String token;
    private final Path log;

    SmallServer(Path folder) throws IOException {
        ClusterFolder.create(folder);
        token = ClusterFolder.token(folder);
        log = folder.resolve("log");
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallServer.class.getName(),
                        folder.toString())
                .redirectError(log.toFile())
                .start();
        BufferedReader out = process.inputReader();
        port = out.lines()
                .filter(line -> line.startsWith(READY))
                .map(line -> Integer.parseInt(line.substring(READY.length())))
                .findFirst()
                .orElseThrow();
    }

    String log() throws IOException {
        return Files.readString(log);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /** Serves until its input ends, as it does with the process that started it. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        RealHost host = RealHost.start(4, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        String address = Ports.freeAddress();
        IndexNode node = IndexNode.start(host, new NodeConfig("s1", address, "", "", Map.of()));
        ApiServer server = new ApiServer(host, node, StandInToken.load(folder), Origins.NONE);
        node.createCluster(new Founding(Secrets.hash(ClusterFolder.token(folder)), Settings.DEFAULT, 2))
                .join();
        System.out.println(READY + server.listen(HostPort.parse("127.0.0.1:0"), null));
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }
}
