package org.harbinger.server.http;

import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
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
import org.harbinger.server.Https;
import org.harbinger.server.Origins;
import org.harbinger.server.Secrets;
import org.harbinger.server.StandInToken;

/** A cluster of one in a process of its own, with the least heap that the manual allows. It ends if that runs out. */
final class SmallServer implements AutoCloseable {
    private static final String READY = "port ";
    private static final String CHAIN = "chain.pem";
    private static final String KEY = "key.pem";

    final Process process;
    final int port;
    final String token;
    private final Path log;
    private final SocketFactory sockets;

    SmallServer(Path folder) throws IOException {
        this(folder, SocketFactory.getDefault());
    }

    /** One that speaks only HTTPS. */
    static SmallServer secure(Path folder) throws Exception {
        X509Bundle own = new CertificateBuilder()
                .subject("CN=index")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(folder.resolve(CHAIN), own.getCertificatePathPEM());
        Files.writeString(folder.resolve(KEY), own.getPrivateKeyPEM());
        SSLContext trust = SSLContext.getInstance("TLS");
        trust.init(null, new TrustManager[] {own.toTrustManager()}, null);
        return new SmallServer(folder.resolve("secure"), trust.getSocketFactory());
    }

    private SmallServer(Path folder, SocketFactory sockets) throws IOException {
        this.sockets = sockets;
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
                        folder.toString(),
                        String.valueOf(sockets instanceof SSLSocketFactory))
                .redirectError(log.toFile())
                .start();
        BufferedReader out = process.inputReader();
        port = out.lines()
                .filter(line -> line.startsWith(READY))
                .map(line -> Integer.parseInt(line.substring(READY.length())))
                .findFirst()
                .orElseThrow();
    }

    Socket connect() throws IOException {
        Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        return socket;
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
        SslContext tls = Boolean.parseBoolean(arguments[1])
                ? Https.load(folder.resolveSibling(CHAIN), folder.resolveSibling(KEY), Instant.now())
                : null;
        System.out.println(READY + server.listen(HostPort.parse("127.0.0.1:0"), tls));
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }
}
