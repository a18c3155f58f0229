package org.harbinger.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A server on loopback that misbehaves in one chosen way. */
final class ScriptedServer implements AutoCloseable {
    enum Script {
        WHOLE,
        INCOMPLETE,
        /** Answers incompletely, and only after waiting in vain for its peers. */
        CUT_OFF,
        /** Takes connections and says nothing, as a stopped process does. */
        PAUSED,
        /** Stops as its first write arrives. */
        PAUSES_AT_A_WRITE,
        /** Answers health checks, but no search. */
        STUCK,
        HANGS_UP,
        GARBAGE,
        UNAVAILABLE,
        OVERLOADED,
        REFUSES
    }

    final AtomicInteger requests = new AtomicInteger();
    final CompletableFuture<Void> paused = new CompletableFuture<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile Script script;

    ScriptedServer(Script script) throws IOException {
        this.script = script;
        server.setExecutor(threads);
        server.createContext("/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void handle(HttpExchange exchange) throws IOException {
        if (script == Script.PAUSES_AT_A_WRITE && !exchange.getRequestMethod().equals("GET")) {
            script = Script.PAUSED;
            paused.complete(null);
        }
        if (!exchange.getRequestURI().getPath().equals("/healthz")) {
            requests.incrementAndGet();
        } else if (script != Script.PAUSED) {
            reply(exchange, 200, "ok");
            return;
        }
        switch (script) {
            case WHOLE, INCOMPLETE ->
                reply(exchange, 200, "{\"counts\":{},\"complete\":" + (script == Script.WHOLE) + "}");
            case CUT_OFF -> {
                LockSupport.parkNanos(300_000_000);
                reply(exchange, 200, "{\"counts\":{},\"complete\":false}");
            }
            case PAUSED, PAUSES_AT_A_WRITE, STUCK -> {}
            case HANGS_UP -> exchange.close();
            case GARBAGE -> reply(exchange, 200, "{\"candidates\":[");
            case UNAVAILABLE -> reply(exchange, 503, "<html>from a proxy</html>");
            case OVERLOADED -> reply(exchange, 429, "{\"detail\":\"overloaded\"}");
            case REFUSES -> reply(exchange, 400, "{\"detail\":\"kind is unknown\",\"parameter\":\"kind\"}");
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.close();
    }
}
