package org.harbinger.server;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Purpose;
import org.harbinger.api.WireNames;
import org.harbinger.index.IndexNode;
import org.harbinger.index.audit.ContactAudit;
import org.harbinger.index.shard.FieldFaults;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Route;
import org.jspecify.annotations.Nullable;

/** One server's figures, for Prometheus. Thread-safe. No label holds anything that a client chose. */
final class Metrics implements HttpFront.Observer {
    private static final Duration[] BUCKETS = IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Series(String method, String path, int status) {}

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Series, Timer> requests = new ConcurrentHashMap<>();
    private volatile Runnable beforeScrape = () -> {};

    Metrics() {
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("harbinger." + name, value).description(description).register(registry);
    }

    void countContacts(ContactAudit audit) {
        for (Purpose purpose : Purpose.values()) {
            FunctionCounter.builder("harbinger.contacts", audit, counts -> (double) counts.contacts(purpose))
                    .description("Sensor contacts made by the shards that this server leads")
                    .tag("purpose", WireNames.of(purpose))
                    .register(registry);
        }
    }

    void watchField(IndexNode node) {
        gauge(
                "offenders",
                "Sensors that broke an arm, in the shards that this server leads",
                () -> node.fieldFaults().stream()
                        .mapToInt(FieldFaults::offenders)
                        .sum());
        MultiGauge silent = MultiGauge.builder("harbinger.gateway.silent")
                .description("1 for each gateway that does not answer a shard that this server leads")
                .register(registry);
        beforeScrape = () -> silent.register(node.fieldFaults().stream()
                .flatMap(faults -> faults.silentGateways().stream())
                .filter(id -> node.topology().gateway(id) != null)
                .distinct()
                .map(id -> MultiGauge.Row.of(Tags.of("gateway", id), 1))
                .toList());
    }

    private byte[] scrape() {
        beforeScrape.run();
        return registry.scrape().getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void served(@Nullable Route route, int status, long tookNanos) {
        Series series = route == null
                ? new Series("other", "other", status)
                : new Series(route.method().name(), route.path(), status);
        requests.computeIfAbsent(series, this::newTimer).record(tookNanos, TimeUnit.NANOSECONDS);
    }

    private Timer newTimer(Series series) {
        return Timer.builder("harbinger.http.requests")
                .description("From a request's arrival to its last byte, waits for sensors included")
                .tags("method", series.method(), "path", series.path(), "status", Integer.toString(series.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }

    Route route() {
        return Route.of(
                "GET /metrics",
                Route.Access.ANYONE,
                _ -> Reply.of("text/plain; version=0.0.4; charset=utf-8", scrape()));
    }
}
