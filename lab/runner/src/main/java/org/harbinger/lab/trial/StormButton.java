package org.harbinger.lab.trial;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.harbinger.ports.Ports;

/** Lets the demo's map page start a storm in the field, which the index servers know nothing about. */
final class StormButton {
    private static final byte[] STARTED = "{\"started\":true}\n".getBytes(StandardCharsets.UTF_8);

    private StormButton() {}

    /** Serves until the process ends, and returns the URL to POST to. Its path is secret, so other pages cannot. */
    static String serve(FieldChild field) throws IOException {
        String path = "/storm/" + UUID.randomUUID();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), 0), 0);
        server.createContext(path, exchange -> press(exchange, field));
        server.start();
        return "http://" + Ports.HOST + ":" + server.getAddress().getPort() + path;
    }

    private static void press(HttpExchange exchange, FieldChild field) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Access-Control-Allow-Origin", "*");
            if (!exchange.getRequestMethod().equals("POST")) {
                exchange.getResponseHeaders().set("Allow", "POST");
                exchange.sendResponseHeaders(405, -1);
                return;
            }
            field.command("storm");
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, STARTED.length);
            exchange.getResponseBody().write(STARTED);
        }
    }
}
