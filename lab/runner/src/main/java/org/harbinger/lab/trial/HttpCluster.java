package org.harbinger.lab.trial;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.harbinger.api.Answer;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.client.Session;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.lab.load.AsSent;
import org.harbinger.lab.load.ClusterUnderTest;
import org.harbinger.lab.traffic.Request;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.NettyLoop;
import org.harbinger.runtime.RealHost;
import org.harbinger.server.Secrets;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;

/** A real cluster, reached through the Java client. Each of a scenario's clients has a session of its own. */
public final class HttpCluster implements ClusterUnderTest, AutoCloseable {
    private final DefaultEventLoop thread = new DefaultEventLoop(new DefaultThreadFactory("driver", true));
    private final CompletableFuture<Void> aborted = new CompletableFuture<>();
    private final Loop loop = new NettyLoop(thread, (_, cause) -> abort(cause));
    private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();
    private final LongAdder answerBytes = new LongAdder();
    private final HarbingerClient client;
    private final Operator operator;
    private final Map<String, CompletableFuture<Session>> apps = new ConcurrentHashMap<>();
    private final List<HarbingerClient> appClients = new CopyOnWriteArrayList<>();
    private final Function<String, HarbingerClient> clientWithKey;
    private final String token;

    public HttpCluster(List<String> urls, String token, Format format, int threads) {
        client = HarbingerClient.to(urls).format(format).threads(threads).build();
        operator = client.operator(token);
        clientWithKey = secret -> HarbingerClient.to(urls)
                .format(format)
                .threads(1)
                .apiKey(secret)
                .build();
        this.token = token;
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

    /** The size of all answers' bodies so far. */
    public long answerBytes() {
        return answerBytes.sum();
    }

    @Override
    public Loop loop() {
        return loop;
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
    public CompletableFuture<Answer> search(Request request, Query page) {
        if (request.app() != null) {
            return apps.computeIfAbsent(request.app(), this::enrol)
                    .thenCompose(session -> search(session, request, page));
        }
        return search(sessions.computeIfAbsent(request.client(), _ -> client.newSession()), request, page);
    }

    /** Gives an app a key. The secret follows from the token, so that every part of a load arrives at the same. */
    private CompletableFuture<Session> enrol(String app) {
        String secret = Secrets.hash(token + " " + app);
        return operator.call(
                        "PUT",
                        "/v1/keys/" + Url.encode(app),
                        Map.of("queries_per_s", 1_000_000, "secret_hash", Secrets.hash(secret)))
                .thenApply(_ -> {
                    HarbingerClient own = clientWithKey.apply(secret);
                    appClients.add(own);
                    return own.newSession();
                });
    }

    private CompletableFuture<Answer> search(Session session, Request request, Query page) {
        CompletableFuture<Answer> asSent = new CompletableFuture<>();
        return session.search(page, arrival -> {
                    answerBytes.add(arrival.bytes());
                    asSent.complete(request.isJudged() ? AsSent.copy(arrival.answer()) : arrival.answer());
                })
                .thenCompose(_ -> asSent);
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
    public CompletableFuture<?> putSensors(List<Sensor> sensors) {
        return operator.putSensors(sensors, false).thenAccept(HttpCluster::requireAllTaken);
    }

    @Override
    public CompletableFuture<?> putModels(List<Model> models) {
        return operator.putModels(models.stream()
                        .map(model -> org.harbinger.wire.Model.of(model.id(), model.bytes()))
                        .toList())
                .thenAccept(HttpCluster::requireAllTaken);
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
        appClients.forEach(HarbingerClient::close);
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private static void requireAllTaken(BulkReport report) {
        if (!report.refused().isEmpty()) {
            throw new IllegalStateException(
                    "the cluster refused a row: " + report.refused().getFirst());
        }
    }
}
