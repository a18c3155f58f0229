package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ApiServer;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.Https;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;

/** A cluster of one in a process of its own, with the least heap that the manual allows. It ends if that runs out. */
final class SmallServer implements AutoCloseable {
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static final String SAYS = "says ";
    private static final String CHAIN = "chain.pem";
    private static final String KEY = "key.pem";
    private static final int SHOWN_LOG_CHARS = 16_000;

    final Process process;
    final int port;
    final String token;
    private final Path log;
    private final SocketFactory sockets;
    private final BufferedReader out;
    private final StringBuilder printed = new StringBuilder();

    SmallServer(Path folder) throws IOException {
        this(folder, SocketFactory.getDefault(), SmallServer.class);
    }

    /** One that takes the orders of {@link Levers}. */
    static SmallServer withLevers(Path folder) throws IOException {
        return new SmallServer(folder, SocketFactory.getDefault(), Levers.class);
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
        return new SmallServer(folder.resolve("secure"), trust.getSocketFactory(), SmallServer.class);
    }

    private SmallServer(Path folder, SocketFactory sockets, Class<?> main) throws IOException {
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
                        main.getName(),
                        folder.toString(),
                        String.valueOf(sockets instanceof SSLSocketFactory))
                .redirectError(log.toFile())
                .start();
        out = process.inputReader();
        port = Integer.parseInt(hear());
    }

    /** Returns once the order has been carried out, with its result. */
    String pull(Levers.Lever lever) throws IOException {
        try {
            process.outputWriter().append(lever.name()).append('\n').flush();
        } catch (IOException closed) {
            throw ended();
        }
        return hear();
    }

    private String hear() throws IOException {
        for (String line = out.readLine(); line != null; line = out.readLine()) {
            if (line.startsWith(SAYS)) {
                return line.substring(SAYS.length());
            }
            printed.append(line).append('\n');
        }
        throw ended();
    }

    /** The JVM says on standard output that it has crashed or run out of heap. A halt is explained in the log. */
    private IOException ended() throws IOException {
        out.lines().forEach(line -> printed.append(line).append('\n'));
        String logged = log();
        return new IOException("the server has ended with status %d. It printed:%n%sIts log ends:%n%s"
                .formatted(
                        process.onExit().join().exitValue(),
                        printed,
                        logged.substring(Math.max(0, logged.length() - SHOWN_LOG_CHARS))));
    }

    static void say(Object result) {
        System.out.println(SAYS + result);
    }

    /** It asks again while strangers have the room that a scrape needs. */
    long gauge(String name) throws IOException {
        while (true) {
            try (Socket socket = connect()) {
                socket.getOutputStream().write("GET /metrics HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
                Matcher line = Pattern.compile("\nharbinger_" + Pattern.quote(name) + " (\\S+)")
                        .matcher(new String(socket.getInputStream().readAllBytes(), ISO_8859_1));
                if (line.find()) {
                    return (long) Double.parseDouble(line.group(1));
                }
            }
        }
    }

    HttpRequest request(String method, String path, String body) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body.getBytes(ISO_8859_1)))
                .build();
    }

    /** Gives the body of the reply to the operator. */
    String write(String method, String path, String body) {
        return HTTP.sendAsync(request(method, path, body), HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }

    /** Gives the header of a new key. A server that has stalled refuses a write, which is repeated as the manual says. */
    Map<String, String> newApp(String name, int queriesPerSecond) {
        String key;
        do {
            key = write("PUT", "/v1/keys/" + name, "{\"new_secret\":true,\"queries_per_s\":" + queriesPerSecond + "}");
        } while (key.contains("\"status\":503"));
        if (!key.contains("\"hbk_")) {
            throw new IllegalStateException("no key was made: " + key);
        }
        return Map.of("x-api-key", key.replaceFirst("(?s).*\"(hbk_[^\"]+)\".*", "$1"));
    }

    Socket connect() throws IOException {
        Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        return socket;
    }

    String log() throws IOException {
        return Files.readString(log);
    }

    /** Fails if the server has ended by itself, and says how. */
    @Override
    public void close() throws IOException {
        if (!process.isAlive()) {
            throw ended();
        }
        process.destroyForcibly().onExit().join();
    }

    /** Serves until its input ends, as it does with the process that started it. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        RealHost host = RealHost.start(4, Credentials.load(folder, Role.SERVER).watched(), folder.resolve("data"));
        serve(host, startNode(host, Ports.freeAddress()), arguments);
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    static IndexNode startNode(Host host, String address) {
        return IndexNode.start(host, new NodeConfig("s1", address, "", "", Map.of()));
    }

    static void serve(RealHost host, IndexNode node, String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        ApiServer server = new ApiServer(host, node, StandInToken.load(folder), Origins.NONE);
        node.createCluster(new Founding(Secrets.hash(ClusterFolder.token(folder)), Settings.DEFAULT, 2))
                .join();
        SslContext tls = Boolean.parseBoolean(arguments[1])
                ? Https.load(folder.resolveSibling(CHAIN), folder.resolveSibling(KEY), Instant.now())
                : null;
        say(server.listen(HostPort.parse("127.0.0.1:0"), tls));
    }
}
