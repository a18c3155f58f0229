package org.harbinger.index.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWatch;
import org.harbinger.index.map.Surveys;
import org.harbinger.runtime.Host;

/**
 * What a recovery that names no lost server does while the map is {@linkplain Diagnosis#isMapInDoubt in doubt}. It passes on
 * the operator's word that the map went on nowhere else. Each group then elects as after any restart, so nothing is forced.
 */
record Resumption(Host host, MapCache map, MapWatch watch, Surveys surveys) {
    /** For the other groups, which cannot elect before the map has. */
    private static final long ELECTIONS_NANOS = 10_000_000_000L;

    /** Gives lines for the operator. */
    CompletableFuture<List<String>> run(Diagnosis found) {
        Patience patience = new Patience(host, Patience.USUAL_NANOS);
        return Futures.each(
                        found.holders(found.leaderless().getFirst()),
                        server -> patience.retry(() -> watch.excuse(server)))
                .thenCompose(_ -> patience.retry(map::refresh))
                .thenCompose(_ -> new Patience(host, ELECTIONS_NANOS)
                        .retry(this::requireLeaders)
                        .handle((_, failure) -> failure == null))
                .thenApply(allLead -> List.of(
                        "The map goes on. Nothing was forced, and nothing is lost.",
                        allLead ? "Every group has a leader." : "Some groups have no leader yet; see status."));
    }

    private CompletableFuture<Void> requireLeaders() {
        return Diagnosis.of(map.topology(), surveys).thenAccept(now -> {
            if (!now.leaderless().isEmpty()) {
                throw Patience.notYet("some groups have no leader");
            }
        });
    }
}
