package org.harbinger.lab.replay;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Query;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.transport.Line;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.WatchEncoder;

/** Carries one watch's events from a simulated server to the Java client, in order, as the bytes of the servers' own encoder. */
final class SimWatchStream {
    private static final Duration LONGER_THAN_ANY_RUN = Duration.ofDays(100);

    private final Loop clientLoop;
    private final Line.StreamListener listener;
    private Map<String, String> headers = Map.of();
    private boolean over;

    SimWatchStream(Loop clientLoop, Line.StreamListener listener) {
        this.clientLoop = clientLoop;
        this.listener = listener;
    }

    /** The result fails if the server dies. Cancelling it hangs up, as the client does after an {@code end} event. */
    CompletableFuture<Line.Response> open(SimServer server, Query query, String app) {
        CompletableFuture<Line.Response> connection = server.call(LONGER_THAN_ANY_RUN, (life, on) -> {
            headers = Map.of(
                    ClusterGeneration.HEADER,
                    life.node().topology().statedGeneration().toString());
            // Sending is a task of its own, so that a pause can fall between making an event and sending it.
            Cancellable watch = life.node().watch(query, app, on, event -> on.execute(() -> send(query, event)));
            CompletableFuture<Line.Response> hungUp = new CompletableFuture<>();
            hungUp.whenComplete((_, _) -> watch.cancel());
            return hungUp;
        });
        connection.whenComplete((_, _) -> over = true);
        return connection;
    }

    private void send(Query query, WatchEvent event) {
        Bytes out = new Bytes();
        WatchEncoder.append(out, query, event);
        clientLoop.execute(() -> {
            if (!over) {
                listener.received(headers::get, Arrays.copyOf(out.array(), out.size()));
            }
        });
    }
}
