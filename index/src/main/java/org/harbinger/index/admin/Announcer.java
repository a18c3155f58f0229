package org.harbinger.index.admin;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;

/** Servers answer by their own copies of the metadata, so a change in whether answers are complete must reach them all. */
record Announcer(Host host, MetadataCache metadata, MetadataWatch watch) {
    /** A city-wide count is served for this long. */
    private static final long COUNT_LIFE_NANOS = 1_100_000_000;

    /** A server that runs hears of a change within a second. */
    private static final long HEARING_NANOS = 3_000_000_000L;

    /** Completes once no count that was taken before the call can be served. */
    CompletableFuture<Void> outliveCounts() {
        return Futures.after(metadata.loop(), COUNT_LIFE_NANOS);
    }

    /** Fails unless every server that is not marked as down soon has {@code saved}. */
    CompletableFuture<Void> announceToAll(Topology saved) {
        RetryDeadline deadline = new RetryDeadline(host, HEARING_NANOS);
        return Futures.discard(Futures.each(
                saved.serverNames(),
                server -> deadline.retry(() -> metadata.topology().isDown(server)
                        ? Futures.done()
                        : watch.consult(server).handle((reply, failure) -> {
                            if (failure != null || reply.getDelta().getVersion() < saved.version()) {
                                throw RetryDeadline.notYet("server " + server + " has not heard of it yet");
                            }
                            return null;
                        }))));
    }

    /** The same, where a server that has not heard is turned away by the shards, or only calls its answers incomplete. */
    CompletableFuture<Void> announce(Topology saved) {
        return announceToAll(saved).exceptionally(_ -> null);
    }
}
