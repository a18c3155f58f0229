package org.harbinger.server;

import io.micrometer.core.instrument.Counter;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Purpose;
import org.harbinger.api.Quality;
import org.harbinger.api.WireNames;
import org.harbinger.index.IndexNode;
import org.harbinger.index.audit.ContactAudit;
import org.harbinger.index.audit.QualitySurvey;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Route;
import org.harbinger.server.http.SharedBody;
import org.jspecify.annotations.Nullable;

/** One server's figures, for Prometheus. Thread-safe. No label holds anything that a client chose. */
final class Metrics implements HttpFront.Observer {
    private static final Duration[] BUCKETS = IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Series(String method, String path, int status) {}

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Series, Timer> requests = new ConcurrentHashMap<>();
    private final List<Runnable> beforeScrape = new ArrayList<>();
    private final AtomicLong scrapesBegun = new AtomicLong();
    // Guarded by scrapesBegun.
    private @Nullable SharedBody lastScrape;

    Metrics() {
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        FunctionCounter.builder("harbinger.advice.resets", this, _ -> (double) IndexNode.softStateResets())
                .description("Times that a planner's sums or a calibration failed, and were learnt again")
                .register(registry);
    }

    void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("harbinger." + name, value).description(description).register(registry);
    }

    /** A family of gauges whose members may come and go. */
    void gauges(String name, String description, Supplier<Stream<MultiGauge.Row<?>>> rows) {
        MultiGauge family =
                MultiGauge.builder("harbinger." + name).description(description).register(registry);
        beforeScrape(() -> family.register(rows.get().toList(), true));
    }

    /** Steps run in the order in which they were added. */
    void beforeScrape(Runnable step) {
        beforeScrape.add(step);
    }

    Counter counter(String name, String description) {
        return Counter.builder("harbinger." + name).description(description).register(registry);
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
        gauges(
                "gateway.silent",
                "1 for each gateway that does not answer a shard that this server leads",
                () -> node.fieldFaults().stream()
                        .flatMap(faults -> faults.silentGateways().stream())
                        .filter(id -> node.topology().gateway(id) != null)
                        .distinct()
                        .map(id -> MultiGauge.Row.of(Tags.of("gateway", id), 1)));
    }

    /** One runs at a time, and serves all who asked before it began, so no number of callers takes more than a core. */
    SharedBody scrape() {
        long begunBefore = scrapesBegun.get();
        synchronized (scrapesBegun) {
            if (lastScrape == null || scrapesBegun.get() == begunBefore) {
                lastScrape = null;
                scrapesBegun.incrementAndGet();
                beforeScrape.forEach(Runnable::run);
                lastScrape = new SharedBody(registry.scrape().getBytes(StandardCharsets.UTF_8));
            }
            return lastScrape;
        }
    }

    /** Of the shards that this server leads. To pool servers, weigh them by {@code queries} or {@code sensors}. */
    void showQuality(QualitySurvey survey) {
        gauges(
                "quality",
                "The estimated quality of answers from the shards that this server leads",
                () -> survey.here().stream().flatMap(Metrics::rows));
    }

    private static Stream<MultiGauge.Row<?>> rows(Quality quality) {
        Map<String, @Nullable Number> now = new LinkedHashMap<>();
        now.put("sensors", quality.sensors());
        now.put("meets_aim", quality.warning() == null ? 1 : 0);
        now.put("median_age_s", quality.ages() == null ? null : quality.ages().p50());
        Map<String, @Nullable Number> day = figures(quality.day());
        day.put("contacts_per_sensor_hour", quality.contactsPerSensorHour());
        return Stream.of(
                        rows(quality, "now", now),
                        rows(quality, "day", day),
                        rows(quality, "recent", figures(quality.recent())))
                .flatMap(rows -> rows);
    }

    private static Map<String, @Nullable Number> figures(Quality.Window window) {
        Map<String, @Nullable Number> figures = new LinkedHashMap<>();
        figures.put("queries", window.queries());
        figures.put("missed", window.missed());
        figures.put("false", window.wrong());
        figures.put("poller_missed", window.pollerMissed());
        figures.put("poller_false", window.pollerWrong());
        figures.put("unchecked", window.unchecked());
        figures.put("calibration_error", window.calibrationError());
        figures.put("surprise", window.surprise());
        return figures;
    }

    private static Stream<MultiGauge.Row<?>> rows(
            Quality quality, String window, Map<String, @Nullable Number> figures) {
        return figures.entrySet().stream()
                .filter(figure -> figure.getValue() != null)
                .map(figure -> MultiGauge.Row.of(
                        Tags.of("kind", quality.kind(), "window", window, "figure", figure.getKey()),
                        figure.getValue()));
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
                Route.Access.SCRAPER,
                request -> scrape().passing(request, "text/plain; version=0.0.4; charset=utf-8"));
    }
}
