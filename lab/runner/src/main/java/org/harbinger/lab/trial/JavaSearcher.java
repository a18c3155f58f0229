package org.harbinger.lab.trial;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Query;
import org.harbinger.client.Arrival;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Session;
import org.harbinger.lab.load.AsSent;

/** Searches through the Java client, in a session for each user. Thread-safe. */
final class JavaSearcher {
    private final HarbingerClient client;
    private final boolean judged;
    private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();

    JavaSearcher(HarbingerClient client, boolean judged) {
        this.client = client;
        this.judged = judged;
    }

    /** Gives the answer as its server sent it. {@code user} is one of the scenario's clients. */
    CompletableFuture<Arrival> search(int user, Query page) {
        CompletableFuture<Arrival> asSent = new CompletableFuture<>();
        return sessions.computeIfAbsent(user, _ -> client.newSession())
                .search(page, arrival -> asSent.complete(judged ? copy(arrival) : arrival))
                .thenCompose(_ -> asSent);
    }

    private static Arrival copy(Arrival arrival) {
        return new Arrival(AsSent.copy(arrival.answer()), arrival.server(), arrival.sentNanos(), arrival.bytes());
    }

    void close() {
        client.close();
    }
}
