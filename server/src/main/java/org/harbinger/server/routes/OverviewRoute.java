package org.harbinger.server.routes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Purpose;
import org.harbinger.api.Quality;
import org.harbinger.api.WireNames;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.audit.ContactTotals.Total;
import org.harbinger.index.audit.Usage;
import org.harbinger.index.metadata.Topology;
import org.harbinger.server.http.Route;
import org.jspecify.annotations.Nullable;

/**
 * What apps may know of the cluster: its health, kinds and contacts, but no addresses or problems. Callers share one
 * result a second, so that no number of them adds to the traffic between servers. Thread-safe.
 */
public final class OverviewRoute {
    private static final int GATEWAYS_SHOWN = 5;
    private static final long KEEP_NANOS = 1_000_000_000;

    /** An overview lists every server, so a large cluster keeps it for longer. */
    private static final long KEEP_NANOS_PER_SERVER = 10_000_000;

    /** {@code kinds} are as this server last heard of them, so that a page can open while the metadata has no majority. */
    record Overview(
            ClusterStatus.Health health,
            long sensors,
            double pollS,
            List<ServerOverview> servers,
            List<QualityRoute.Brief> quality,
            List<Kind> kinds,
            List<String> silentGateways,
            long pausedGateways,
            UsageRoute.Budget budget,
            List<UsageRoute.OfGateway> busiestGateways) {}

    /** {@code contacts} is empty if the server did not answer. */
    record ServerOverview(String name, String state, long upMs, Map<String, Long> contacts) {}

    private final IndexNode node;
    private @Nullable CompletableFuture<Overview> latest;
    private long askedAtNanos;

    public OverviewRoute(IndexNode node) {
        this.node = node;
    }

    public Route route() {
        return Route.of("GET /v1/overview", Route.Access.APP, request -> {
            Overview overview = recent().join();
            request.holdRows(overview.servers().size()
                    + overview.kinds().size()
                    + overview.silentGateways().size());
            return overview;
        });
    }

    private synchronized CompletableFuture<Overview> recent() {
        long keepNanos = Math.max(
                KEEP_NANOS, KEEP_NANOS_PER_SERVER * node.topology().servers().size());
        if (latest == null || (latest.isDone() && System.nanoTime() - askedAtNanos > keepNanos)) {
            askedAtNanos = System.nanoTime();
            CompletableFuture<List<Quality>> quality = node.quality().everywhere();
            CompletableFuture<List<Total>> totals = node.contactTotals().gather();
            CompletableFuture<Usage> usage = node.usage().everywhere();
            CompletableFuture<ClusterStatus> status = node.admin().status();
            latest = CompletableFuture.allOf(status, totals, quality, usage)
                    .thenApply(_ -> combine(status.join(), totals.join(), quality.join(), usage.join()));
        }
        return latest;
    }

    private Overview combine(ClusterStatus status, List<Total> totals, List<Quality> kinds, Usage usage) {
        Topology metadata = node.topology();
        return new Overview(
                status.health(),
                status.sensors(),
                metadata.settings().qualityPollSeconds(),
                status.servers().stream()
                        .map(server -> describe(server, totals))
                        .toList(),
                kinds.stream().map(QualityRoute.Brief::of).toList(),
                metadata.kinds().stream()
                        .map(kind -> kind.withMaxAgeSeconds(metadata.maxAgeSeconds(kind.name())))
                        .toList(),
                status.silentGateways(),
                metadata.gateways().stream().filter(Gateway::paused).count(),
                UsageRoute.Budget.of(usage),
                UsageRoute.OfGateway.busiestFirst(metadata, usage)
                        .limit(GATEWAYS_SHOWN)
                        .toList());
    }

    private static ServerOverview describe(ClusterStatus.ServerStatus server, List<Total> totals) {
        Total total = totals.stream()
                .filter(each -> each.server().equals(server.name()))
                .findFirst()
                .orElse(new Total(server.name(), 0, List.of()));
        Map<String, Long> contacts = new LinkedHashMap<>();
        Purpose[] purposes = Purpose.values();
        for (int i = 0; i < Math.min(purposes.length, total.byPurpose().size()); i++) {
            contacts.put(WireNames.of(purposes[i]), total.byPurpose().get(i));
        }
        return new ServerOverview(server.name(), server.state(), total.upMillis(), contacts);
    }
}
