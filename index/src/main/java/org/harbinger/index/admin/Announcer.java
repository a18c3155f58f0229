package org.harbinger.index.admin;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWatch;
import org.harbinger.index.map.Topology;
import org.harbinger.runtime.Host;

/** Servers answer by their own copies of the map, so a change in whether answers are complete must reach them all. */
record Announcer(Host host, MapCache map, MapWatch watch) {
    /** A city-wide count is served for this long. */
    private static final long COUNT_LIFE_NANOS = 1_100_000_000;

    /** A server that runs hears of a change within a second. */
    private static final long HEARING_NANOS = 3_000_000_000L;

    /** Completes once no count that was taken before the call can be served. */
    CompletableFuture<Void> outliveCounts() {
        return Futures.after(map.loop(), COUNT_LIFE_NANOS);
    }

    /** Waits until every server has {@code saved}. One that is silent is given up on once it is marked as down. */
    CompletableFuture<Void> announce(Topology saved, Patience patience) {
        return Futures.discard(Futures.each(
                saved.serverNames(),
                server -> patience.retry(() -> map.topology().isDown(server)
                        ? Futures.done()
                        : watch.consult(server).handle((reply, failure) -> {
                            if (failure != null || reply.getDelta().getVersion() < saved.version()) {
                                throw Patience.notYet("server " + server + " has not heard of it yet");
                            }
                            return null;
                        }))));
    }

    /** Waits only briefly, for a recovery, whose shards themselves turn away a server that has not heard. */
    CompletableFuture<Void> announce(Topology saved) {
        return announce(saved, new Patience(host, HEARING_NANOS)).exceptionally(_ -> null);
    }
}
