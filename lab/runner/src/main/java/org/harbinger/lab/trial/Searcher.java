package org.harbinger.lab.trial;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Query;
import org.harbinger.client.Arrival;

/** Sends one app's searches to real servers. Thread-safe. */
interface Searcher extends AutoCloseable {
    /** Gives the answer as its server sent it. {@code user} is one of the scenario's clients. */
    CompletableFuture<Arrival> search(int user, Query page);

    @Override
    void close();
}
