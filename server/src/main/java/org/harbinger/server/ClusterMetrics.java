package org.harbinger.server;

import io.micrometer.core.instrument.MultiGauge.Row;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.audit.Usage;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.calls.SharedResult;

/**
 * The metrics that must be gathered from shards or other servers. Only the map's leader shows the cluster's health, so that
 * scraping every server does not make each ask all the others.
 */
final class ClusterMetrics {
    private static final Duration KEEP_STATUS = Duration.ofSeconds(10);

    /** Well within the 10 s that Prometheus waits by default. What takes longer is left out of that scrape. */
    private static final long WAIT_SECONDS = 5;

    private final IndexNode node;
    private final Metrics metrics;
    private final SharedResult<ClusterStatus> sharedStatus;

    // Only for the scrape under way.
    private Optional<ClusterStatus> status = Optional.empty();
    private Optional<Usage> usage = Optional.empty();

    ClusterMetrics(IndexNode node, Metrics metrics) {
        this.node = node;
        this.metrics = metrics;
        this.sharedStatus =
                new SharedResult<>(node.clock(), KEEP_STATUS, () -> node.admin().status());
    }

    void register() {
        metrics.beforeScrape(this::gather);
        ofCluster("cluster.health", "0 if healthy, 1 if degraded, 2 if impaired", now -> switch (now.health()) {
            case HEALTHY -> 0;
            case DEGRADED -> 1;
            case IMPAIRED -> 2;
        });
        ofCluster(
                "groups.leaderless",
                "Groups that have no leader",
                now -> now.groups().stream()
                        .filter(group -> group.leader().isEmpty())
                        .count());
        ofCluster(
                "sources.stopped",
                "Gateways whose pushes have stopped",
                now -> now.stoppedSources().size());
        byKind(
                "budget.reads.per.hour",
                "The sum of the budgets of the sensors that this server leads",
                Figure.KIND_READS_PER_HOUR);
        byKind(
                "sensors.spent",
                "Sensors that this server leads whose budgets allow no read now",
                Figure.KIND_SPENT_SENSORS);
        byKind(
                "sensors.silent",
                "Sensors that this server leads that missed their last three contacts",
                Figure.KIND_SILENT_SENSORS);
        metrics.gauges(
                "gateway.load",
                "The share of a gateway's capacity that this server uses",
                () -> counts(Figure.GATEWAY_CONTACTS).flatMap(this::load));
    }

    private void gather() {
        CompletableFuture<Optional<Usage>> counted = ifInTime(node.usage().here());
        status = node.leadsMetadata() ? ifInTime(sharedStatus.get()).join() : Optional.empty();
        usage = counted.join();
    }

    private static <T> CompletableFuture<Optional<T>> ifInTime(CompletableFuture<T> result) {
        return result.orTimeout(WAIT_SECONDS, TimeUnit.SECONDS).handle((value, _) -> Optional.ofNullable(value));
    }

    private void ofCluster(String name, String description, Function<ClusterStatus, Number> figure) {
        metrics.gauges(name, description, () -> status.stream().map(now -> Row.of(Tags.empty(), figure.apply(now))));
    }

    private void byKind(String name, String description, Figure figure) {
        metrics.gauges(
                name,
                description,
                () -> counts(figure).map(count -> Row.of(Tags.of("kind", count.getName()), count.getTotal())));
    }

    private Stream<UsageCount> counts(Figure figure) {
        return usage.stream().flatMap(now -> now.each(figure).stream());
    }

    private Stream<Row<?>> load(UsageCount contacts) {
        Gateway gateway = node.topology().gateway(contacts.getName());
        return gateway == null || gateway.readsPerSecond() == 0
                ? Stream.empty()
                : Stream.of(Row.of(Tags.of("gateway", gateway.id()), contacts.getPerS() / gateway.readsPerSecond()));
    }
}
