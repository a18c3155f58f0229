package org.harbinger.lab.replay;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Coverage;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.Watch;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Topology;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.load.ClusterUnderTest;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/** The apps and the operator of a simulated cluster. Each call of the operator goes to a server picked at random. */
public final class SimClient implements ClusterUnderTest {
    private static final String SOURCE = "network-server";

    /** The parameter of the refusal that stands for a look-up with {@code complete: false}. */
    public static final String MAY_LACK = "complete";

    public static final Duration OPERATOR_TIMEOUT =
            Duration.ofNanos(Registry.TIMEOUT_NANOS).plusSeconds(5);
    public static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PATIENCE = Duration.ofMinutes(30);
    private static final Duration LONGEST_RUN = Duration.ofDays(60);

    /**
     * A bulk load is paced like a real one. In no time at all, it would fill one shard for each kind before the first
     * split, and halving those again and again takes several times the work and memory.
     */
    private static final long BULK_ROW_NANOS = 200_000;

    private static final int BULK_ROWS = 1_000;

    private final Rig rig;
    private final SimApps apps;
    private final RandomGenerator random;
    private Consumer<String> troubles = _ -> {};
    private UnaryOperator<Duration> writeTimeouts = UnaryOperator.identity();
    private int writesUnderWay;
    private long lastWriteEndedNanos;

    SimClient(Rig rig) {
        this.rig = rig;
        this.apps = new SimApps(rig);
        this.random = rig.simulation().newRandom();
    }

    /** Has {@code listener} told, in words, of each page that fails or is incomplete. */
    public void onTrouble(Consumer<String> listener) {
        troubles = listener;
    }

    /** Has each write of sensors or models hang up after what {@code change} makes of the usual timeout. */
    public void setWriteTimeouts(UnaryOperator<Duration> change) {
        writeTimeouts = change;
    }

    /** For how long no write of sensors or models has been under way. */
    public Duration sinceLastWrite() {
        return Duration.ofNanos(writesUnderWay > 0 ? 0 : rig.simulation().nowNanos() - lastWriteEndedNanos);
    }

    @Override
    public Loop loop() {
        return rig.simulation().observer().loops().getFirst();
    }

    @Override
    public Clock clock() {
        return rig.simulation().observer().clock();
    }

    @Override
    public long timeoutNanos() {
        return PATIENCE.toNanos();
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return rig.simulation().await(future, LONGEST_RUN);
    }

    @Override
    public CompletableFuture<Answer> search(PlannedQuery request, Query page) {
        return apps.search(request, page).whenComplete((answer, failure) -> {
            if (failure != null || !answer.complete()) {
                troubles.accept(
                        "a query of " + page.kind() + (failure == null ? " is incomplete" : " failed: " + failure));
            }
        });
    }

    /** Watches through the Java client, which is told only of the servers that there are now. */
    public Watch watch(Query query, Consumer<WatchEvent> listener) {
        return apps.watch(query, listener);
    }

    @Override
    public CompletableFuture<?> putKind(Kind kind) {
        return call(node -> node.admin().putKind(kind));
    }

    @Override
    public CompletableFuture<?> putKindModel(String kind, byte[] model) {
        return call(node -> node.registry().putKindModel(kind, ByteString.copyFrom(model)));
    }

    @Override
    public CompletableFuture<?> putGateways(List<Gateway> gateways) {
        return call(node -> node.admin().putGateways(gateways));
    }

    @Override
    public CompletableFuture<?> putSensors(List<Sensor> sensors) {
        return write(node -> node.registry().putAll(sensors))
                .thenAccept(SimClient::requireAllSaved)
                .thenCompose(_ -> sensors.size() < BULK_ROWS
                        ? Futures.done()
                        : Futures.after(loop(), sensors.size() * BULK_ROW_NANOS));
    }

    @Override
    public CompletableFuture<?> putModels(List<Model> models) {
        List<Registry.ModelUpload> uploads = models.stream()
                .map(model -> new Registry.ModelUpload(model.id(), ByteString.copyFrom(model.bytes())))
                .toList();
        return write(node -> node.registry().putModels(uploads)).thenAccept(SimClient::requireAllSaved);
    }

    @Override
    public CompletableFuture<Set<Integer>> push(List<PushedReading> readings) {
        return call(node -> node.registry().push(readings, "", SOURCE))
                .thenApply(result -> result.refused().stream()
                        .map(Registry.RefusedRow::index)
                        .collect(Collectors.toSet()));
    }

    @Override
    public CompletableFuture<?> cover(String gateway, Coverage coverage) {
        return call(node ->
                CompletableFuture.supplyAsync(() -> node.sources().state(gateway, SOURCE, coverage), Runnable::run));
    }

    @Override
    public CompletableFuture<List<WaitingPush>> waitingPushes(List<String> ids) {
        return call(node -> node.registry()
                .getAll(ids, true)
                .thenCombine(
                        node.admin().currentTopology(),
                        (sensors, topology) -> sensors.stream()
                                .flatMap(one -> waitingPush(one, topology))
                                .toList()));
    }

    private static Stream<WaitingPush> waitingPush(Registry.Registered one, Topology topology) {
        if (!one.order().getPushed().getWaiting() || one.order().getNewest().getDisputed()) {
            return Stream.empty();
        }
        return Stream.ofNullable(Habits.lastValue(
                        topology.requireKind(one.sensor().kind()), one.model().toByteArray()))
                .map(last -> new WaitingPush(one.sensor().id(), last.value(), last.atMillis()));
    }

    @Override
    public CompletableFuture<?> remove(String id) {
        return write(node -> node.registry().delete(id));
    }

    @Override
    public CompletableFuture<List<Held>> lookUp(List<String> ids) {
        return call(node -> wholeLookUp(node, ids))
                .thenApply(found -> found.stream()
                        .map(row -> new Held(row.sensor(), row.modelVersion()))
                        .toList());
    }

    /** Over HTTP, a look-up that a restore may have left short says {@code complete: false}. Here it fails, and is repeated. */
    private static CompletableFuture<List<Registry.Registered>> wholeLookUp(IndexNode node, List<String> ids) {
        boolean mayHaveLacked = new ClosedParts(node.topology()).mayLackSensors();
        return node.registry().getAll(ids, false).thenApply(found -> {
            if (found.size() < ids.size() && (mayHaveLacked || new ClosedParts(node.topology()).mayLackSensors())) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, MAY_LACK, "the cluster may lack sensors");
            }
            return found;
        });
    }

    @Override
    public CompletableFuture<?> splitBusiest(int shards) {
        return call(node -> node.admin().splitBusiest(shards));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return anyServer().call(STATUS_TIMEOUT, (life, _) -> life.node().admin().status());
    }

    /** One try at an operator's call. */
    public <T> CompletableFuture<T> call(Function<IndexNode, CompletableFuture<T>> request) {
        return anyServer().call(OPERATOR_TIMEOUT, (life, _) -> serve(request, life.node(), RequestArrival.Terms.NONE));
    }

    /** The ticket of a write that is to be sent with {@link #send}. */
    public CompletableFuture<String> takeTicket() {
        return call(node -> node.registry().tickets(1)).thenApply(List::getFirst);
    }

    /** One try at a write that has its ticket. */
    public <T> CompletableFuture<T> send(String ticket, Function<IndexNode, CompletableFuture<T>> request) {
        RequestArrival.Terms terms = new RequestArrival.Terms(ticket, 1, Precondition.NONE);
        return anyServer().call(writeTimeouts.apply(OPERATOR_TIMEOUT), (life, _) -> serve(request, life.node(), terms));
    }

    /** Most writes carry a ticket, as the Java client's do. The others are like those of a plain HTTP client. */
    private <T> CompletableFuture<T> write(Function<IndexNode, CompletableFuture<T>> request) {
        writesUnderWay++;
        CompletableFuture<T> write = random.nextInt(4) > 0
                ? takeTicket().thenCompose(ticket -> send(ticket, request))
                : anyServer()
                        .call(
                                writeTimeouts.apply(OPERATOR_TIMEOUT),
                                (life, _) -> serve(request, life.node(), RequestArrival.Terms.NONE));
        return write.whenComplete((_, _) -> {
            writesUnderWay--;
            lastWriteEndedNanos = rig.simulation().nowNanos();
        });
    }

    private static <T> CompletableFuture<T> serve(
            Function<IndexNode, CompletableFuture<T>> request, IndexNode node, RequestArrival.Terms terms) {
        return new RequestArrival(node.clock(), 0, null, terms).during(() -> request.apply(node));
    }

    public SimServer anyServer() {
        return rig.servers().get(random.nextInt(rig.servers().size()));
    }

    public static void requireAllSaved(Registry.BulkResult result) {
        if (!result.refused().isEmpty()) {
            throw result.refused().getFirst().refusal();
        }
    }
}
