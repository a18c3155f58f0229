package org.harbinger.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Watch;
import org.harbinger.wire.WatchEncoder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "watch",
        description = "Prints a search's sensors and then each change, as JSON Lines, until it is stopped."
                + " It carries on through failures. An app's key is read from HARBINGER_API_KEY.",
        modelTransformer = QueryOptions.OfWatch.class,
        footer = "  harbinger watch --kind river-gauge --lat 51.5 --lon -0.12 --radius 5km --gte 1.5")
final class WatchCommand implements Callable<Integer> {
    @Mixin
    QueryOptions options = new QueryOptions();

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    private boolean blind;

    @Override
    public Integer call() throws IOException {
        Query query = options.query();
        CompletableFuture<Watch> watch = new CompletableFuture<>();
        CompletableFuture<Integer> exit = new CompletableFuture<>();
        try (HarbingerClient client = cluster.connect()) {
            // Printing blocks the client's thread while a reader is slow. The server then ends the stream, and the
            // client
            // starts it again, so no backlog grows here.
            watch.complete(client.watch(query, event -> {
                if (event instanceof WatchEvent.End(Refusal reason)) {
                    exit.completeExceptionally(reason);
                    return;
                }
                System.out.println(WatchEncoder.jsonLine(query, event));
                if (event instanceof WatchEvent.Status status) {
                    explain(status, watch.join().lastTrouble());
                }
                if (Terminal.lostOutput()) {
                    exit.complete(0);
                }
            }));
            return exit.join();
        }
    }

    /** Tells a person too, since a filter on the output may drop the statuses. */
    private void explain(WatchEvent.Status status, String trouble) {
        if (status.skipped()) {
            System.err.println(
                    "Some readings were replaced before they could be shown, so a brief change may be missing.");
            return;
        }
        if (status.complete() && blind) {
            System.err.println("The watch is complete again.");
        } else if (!status.complete() && !blind) {
            boolean lostServer = status.missing().equals(Watch.EVERYWHERE) && !trouble.isEmpty();
            System.err.println("Changes may go unnoticed for now ("
                    + (lostServer ? trouble : "part of the index is unavailable") + "). Still trying.");
        }
        blind = !status.complete();
    }
}
