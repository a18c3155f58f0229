package org.harbinger.lab.trial;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.harbinger.api.Answer;
import org.harbinger.api.Coverage;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Reach;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.client.Pusher;
import org.harbinger.client.transport.HttpTransport;
import org.harbinger.client.transport.Transport;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.load.ClusterUnderTest;
import org.harbinger.lab.load.Lane;
import org.harbinger.lab.plain.PlainLanes;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.plain.Tally;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.NettyLoop;
import org.harbinger.runtime.RealHost;
import org.harbinger.server.access.Secrets;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * A real cluster, reached over HTTP. Through the Java client each app has its own connections, and its judged searches
 * have too. Plain searches go by {@link PlainLanes}.
 */
public final class HttpCluster implements ClusterUnderTest, AutoCloseable {
    private static final int FEW_ROWS = 100;

    private record App(@Nullable String name, boolean judged) {}

    private final DefaultEventLoop thread = new DefaultEventLoop(new DefaultThreadFactory("driver", true));
    private final CompletableFuture<Void> aborted = new CompletableFuture<>();
    private final Loop loop = new NettyLoop(thread, (_, cause) -> abort(cause));
    private final Tally tally = new Tally();
    private final HarbingerClient client;
    private final Operator operator;
    private final Map<App, CompletableFuture<JavaSearcher>> searchers = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<String>> keys = new ConcurrentHashMap<>();
    private final @Nullable PlainLanes plain;
    private final List<String> urls;
    private final String token;
    private final Pusher pusher;
    private final Sending sending;

    public HttpCluster(List<String> urls, String token, Format format, int threads) {
        this(urls, token, Sending.throughJavaClient(format, threads));
    }

    public HttpCluster(List<String> urls, String token, Sending sending) {
        this.urls = urls;
        this.token = token;
        this.sending = sending;
        plain = sending.client() == Sending.Client.JAVA
                ? null
                : new PlainLanes(urls, sending, tally, this::keyOf, this::abort);
        client = HarbingerClient.to(urls).threads(sending.threads()).build();
        operator = client.operator(token);
        pusher = operator.pusher();
    }

    /** Makes {@link #await} fail, now and from now on. */
    void abort(Throwable cause) {
        aborted.completeExceptionally(cause);
    }

    public Operator operator() {
        return operator;
    }

    /** Lets a whole city's traffic through without a key, which a new cluster would not. */
    void liftAnonymousQuota() {
        await(operator.changeSettings(Map.of("anonymous_queries_per_s", 1_000_000)));
    }

    public Tally tally() {
        return tally;
    }

    /** The same servers, with searches that travel in another way. */
    public HttpCluster sending(Sending other) {
        return new HttpCluster(urls, token, other);
    }

    public Sending sending() {
        return sending;
    }

    @Override
    public List<Lane> lanes() {
        return plain == null ? List.of() : plain.lanes();
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Executor background() {
        return ForkJoinPool.commonPool();
    }

    @Override
    public Clock clock() {
        return RealHost.CLOCK;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        CompletableFuture.anyOf(aborted, future).join();
        return future.join();
    }

    @Override
    public CompletableFuture<Answer> search(PlannedQuery request, Query page) {
        return searchers
                .computeIfAbsent(new App(request.app(), request.isJudged()), this::enrol)
                .thenCompose(searcher -> searcher.search(request.client(), page))
                .thenApply(arrival -> {
                    tally.answered(arrival.bytes());
                    return arrival.answer();
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        tally.failed(failure);
                    }
                });
    }

    private CompletableFuture<JavaSearcher> enrol(App app) {
        return app.name() == null
                ? CompletableFuture.completedFuture(newSearcher(null, app.judged()))
                : keyOf(app.name()).thenApply(key -> newSearcher(key, app.judged()));
    }

    /** Gives a named app a key. The secret follows from the token, so that every part of a load arrives at the same. */
    private CompletableFuture<String> keyOf(String app) {
        return keys.computeIfAbsent(app, _ -> {
            String secret = Secrets.hash(token + " " + app);
            return operator.call(
                            "PUT",
                            "/v1/keys/" + Url.encode(app),
                            Map.of("queries_per_s", 1_000_000, "secret_hash", Secrets.hash(secret)))
                    .thenApply(_ -> secret);
        });
    }

    private JavaSearcher newSearcher(@Nullable String apiKey, boolean judged) {
        Supplier<Transport> newTransport = () -> {
            Transport http =
                    new HttpTransport(true, null, Math.ceilDiv(PlainLanes.MOST_CONNECTIONS, sending.threads()));
            return judged || sending.format() != Format.JSON ? http : new Skimming(http);
        };
        return new JavaSearcher(
                HarbingerClient.to(urls)
                        .format(sending.format())
                        .gzip(sending.gzip())
                        .threads(sending.threads())
                        .apiKey(apiKey)
                        .buildOn(newTransport),
                judged);
    }

    @Override
    public CompletableFuture<?> putKind(Kind kind) {
        return operator.putKind(kind);
    }

    @Override
    public CompletableFuture<?> putKindModel(String kind, byte[] model) {
        return operator.putKindModel(kind, model);
    }

    @Override
    public CompletableFuture<?> putGateways(List<Gateway> gateways) {
        return operator.putGateways(gateways);
    }

    @Override
    public CompletableFuture<?> expect(String kind, Expected expected) {
        return operator.expect(kind, expected);
    }

    @Override
    public CompletableFuture<?> putSensors(List<Sensor> sensors) {
        // Writing a batch's JSON on the loop would delay the searches that are due, and be timed as the servers'
        // latency.
        Executor writer = sensors.size() > FEW_ROWS ? background() : Runnable::run;
        return Futures.done()
                .thenComposeAsync(
                        _ -> operator.putSensors(
                                sensors.stream().map(HttpCluster::draftOf).toList(), false),
                        writer)
                .thenAccept(HttpCluster::requireAllTaken);
    }

    /** It names no field that a server of 0.4.0 would refuse, unless the sensor uses that. */
    private static SensorDraft draftOf(Sensor sensor) {
        return new SensorDraft(
                sensor.id(),
                sensor.kind(),
                sensor.gateway(),
                sensor.lat(),
                sensor.lon(),
                sensor.name(),
                sensor.capacity(),
                sensor.readsPerHour(),
                sensor.paused(),
                sensor.outOfService(),
                sensor.reports(),
                sensor.attributes(),
                null,
                null,
                sensor.device(),
                sensor.heartbeatSeconds() == 0 ? null : sensor.heartbeatSeconds(),
                sensor.reach() == Reach.ALWAYS ? null : sensor.reach(),
                sensor.readsPerDay() == 0 ? null : sensor.readsPerDay());
    }

    @Override
    public CompletableFuture<?> putModels(List<Model> models) {
        return operator.putModels(models.stream()
                        .map(model -> org.harbinger.wire.Model.of(model.id(), model.bytes()))
                        .toList())
                .thenAccept(HttpCluster::requireAllTaken);
    }

    @Override
    public CompletableFuture<?> cover(String gateway, Coverage coverage) {
        return pusher.cover(gateway, coverage);
    }

    @Override
    public CompletableFuture<Set<Integer>> push(List<PushedReading> readings) {
        return pusher.push(readings)
                .thenApply(report ->
                        report.refused().stream().map(line -> line.line() - 1).collect(Collectors.toSet()));
    }

    @Override
    public CompletableFuture<?> remove(String id) {
        return operator.deleteSensor(id);
    }

    @Override
    public CompletableFuture<List<Held>> lookUp(List<String> ids) {
        return operator.sensors(ids, false)
                .thenApply(states -> states.stream()
                        .map(state -> new Held(state.sensor(), state.modelVersion()))
                        .toList());
    }

    @Override
    public CompletableFuture<?> splitBusiest(int shards) {
        return operator.splitBusiest(shards);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return operator.status().thenApply(json -> Json.MAPPER.treeToValue(json, ClusterStatus.class));
    }

    @Override
    public void close() {
        client.close();
        searchers.values().forEach(searcher -> searcher.thenAccept(JavaSearcher::close));
        if (plain != null) {
            plain.close();
        }
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private static void requireAllTaken(BulkReport report) {
        if (!report.refused().isEmpty()) {
            BulkReport.RefusedLine first = report.refused().getFirst();
            throw new Refusal(Refusal.Code.INVALID, first.parameter(), "the cluster refused a row: " + first);
        }
    }
}
