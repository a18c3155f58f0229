package org.harbinger.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;

/** A proxy before one server, which gives each request the fate that a test chooses by its method and path. */
final class Meddler implements AutoCloseable {
    enum Fate {
        PASSED,
        REPLY_LOST,
        UNAUTHORIZED,
        OVERLOADED
    }

    private final HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final HttpClient onward =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HarbingerClient client;
    final String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
    final Operator operator;

    Meddler(OneServer server, Function<String, Fate> fateOf) throws IOException {
        proxy.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                Fate fate = fateOf.apply(exchange.getRequestMethod() + " "
                        + exchange.getRequestURI().getPath());
                switch (fate) {
                    case PASSED -> {
                        HttpResponse<byte[]> reply = pass(exchange, body, server);
                        reply(exchange, reply.statusCode(), reply.body());
                    }
                    case REPLY_LOST -> pass(exchange, body, server);
                    case UNAUTHORIZED -> refuse(exchange, 401);
                    case OVERLOADED -> refuse(exchange, 429);
                }
            }
        });
        proxy.start();
        client = HarbingerClient.to(url).build();
        operator = client.operator(server.token);
    }

    private HttpResponse<byte[]> pass(HttpExchange exchange, byte[] body, OneServer server) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(server.url + exchange.getRequestURI()))
                .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                .header("authorization", "Bearer " + server.token)
                .build();
        return onward.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .join();
    }

    private static void refuse(HttpExchange exchange, int status) throws IOException {
        String problem = "{\"title\":\"No\",\"status\":" + status + ",\"detail\":\"the proxy says no\"}";
        reply(exchange, status, problem.getBytes(StandardCharsets.UTF_8));
    }

    private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.getResponseHeaders()
                .add("content-type", status < 400 ? "application/json" : "application/problem+json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        client.close();
        proxy.stop(0);
        onward.close();
    }
}
