package org.harbinger.lab.replay;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Session;
import org.harbinger.client.Watch;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.load.AsSent;
import org.harbinger.wire.Format;
import org.jspecify.annotations.Nullable;

/** The apps of a simulated cluster, each with the real Java client. They are given the new list when servers change. */
final class SimApps {
    private record App(@Nullable String name, boolean judged) {}

    private final Rig rig;
    private final Map<App, HarbingerClient> clients = new HashMap<>();
    private List<SimServer> servers = List.of();

    SimApps(Rig rig) {
        this.rig = rig;
    }

    /** Gives the answer as its server sent it. The run breaks off if the client delivers an expired verification. */
    CompletableFuture<Answer> search(PlannedQuery request, Query page) {
        Session session = newSession(new App(request.app(), request.isJudged()));
        CompletableFuture<Answer> asSent = new CompletableFuture<>();
        return session.search(page, arrival -> asSent.complete(AsSent.copy(arrival.answer())))
                .thenCompose(delivered -> {
                    requireFresh(delivered.rows());
                    return asSent;
                });
    }

    /** It goes on with the servers that there are now. */
    Watch watch(Query query, Consumer<WatchEvent> listener) {
        return newSession(new App(null, true)).watch(query, listener);
    }

    private Session newSession(App app) {
        if (!servers.equals(rig.servers())) {
            servers = List.copyOf(rig.servers());
            clients.clear();
        }
        return clients.computeIfAbsent(app, this::newClient).newSession();
    }

    private HarbingerClient newClient(App app) {
        return HarbingerClient.to(servers.stream()
                        .map(server -> "http://" + server.name())
                        .toList())
                .apiKey(app.name())
                .format(Format.BINARY)
                .buildOn(() -> new SimTransport(rig, app.judged()));
    }

    private void requireFresh(Rows rows) {
        long nowNanos = rig.simulation().observer().clock().monotonicNanos();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.label(row) == Label.VERIFIED_MATCH && rows.verifiedUntilNanos(row) - nowNanos <= 0) {
                String id = rows.id(row);
                rig.simulation().after(Duration.ZERO, () -> {
                    throw new IllegalStateException("the client delivered " + id + " as verified after it ran out");
                });
            }
        }
    }
}
