package org.harbinger.lab.replay;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.harbinger.api.Answer;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.SpareRows;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.time.ServerClock;
import org.harbinger.lab.load.AsSent;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorsBody;
import org.harbinger.wire.Url;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the Java client in a simulation. A search travels as its URL, and its answer as the bytes of the servers' own
 * encoder, so only HTTP's framing is left out. An API key is its app's name.
 */
final class SimTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(SimTransport.class);

    /** The client gives up long before. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Line.Response ALIVE = new Line.Response(200, Line.Headers.NONE, new byte[0], 0, 0);

    private final Rig rig;
    /** Those that its client was told of. */
    private final List<SimServer> servers;

    private final Host host;
    private final Loop loop;
    private final RandomGenerator random;
    private final boolean withRows;
    private final Bytes scratch = new Bytes();

    /** Answers that nobody judges travel without their rows, which would cost a replay much of its time. */
    SimTransport(Rig rig, boolean withRows) {
        this.rig = rig;
        this.servers = List.copyOf(rig.servers());
        this.host = rig.simulation().observer();
        this.loop = host.loops().getFirst();
        this.random = rig.simulation().newRandom();
        this.withRows = withRows;
    }

    @Override
    public long monotonicNanos() {
        return host.clock().monotonicNanos();
    }

    @Override
    public long wallMillis() {
        return host.clock().wallMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, task);
    }

    @Override
    public Line lineTo(URI address, Runnable onHeard) {
        SimServer server = servers.stream()
                .filter(named -> named.name().equals(address.getHost()))
                .findFirst()
                .orElseThrow();
        return (message, listener) -> {
            CompletableFuture<Line.Response> reply = listener instanceof Line.StreamListener stream
                    ? new SimWatchStream(loop, stream).open(server, queryOf(message), appOf(message))
                    : server.call(TIMEOUT, (life, on) -> serve(message, life, on));
            reply.whenComplete((response, failure) -> {
                if (failure == null) {
                    onHeard.run();
                    listener.replied(response);
                } else if (!reply.isCancelled()) {
                    listener.failed(failure);
                }
            });
            return () -> reply.cancel(false);
        };
    }

    @Override
    public void close() {}

    private CompletableFuture<Line.Response> serve(Line.Message message, SimServer.Life life, Loop on) {
        Url url = Url.parse(message.target());
        if (!url.path().equals(SearchUrl.PATH)) {
            return CompletableFuture.completedFuture(ALIVE);
        }
        long arrivedNanos = life.node().clock().monotonicNanos();
        Query query = queryOf(message);
        ClusterGeneration generation = life.node().topology().statedGeneration();
        return Futures.attempt(() -> life.node().search(query, appOf(message), on))
                .handle((answer, failure) -> failure == null
                        ? encode(query, answer, arrivedNanos, life.node(), generation)
                        : refuse(failure));
    }

    private static Query queryOf(Line.Message message) {
        Parameters parameters = Url.parse(message.target()).parameters();
        if (SensorsBody.isOne(message.body())) {
            return SearchUrl.parse(parameters, SensorsBody.parse(message.body(), parameters));
        }
        return message.body().length == 0
                ? SearchUrl.parse(parameters)
                : SearchUrl.parse(parameters, SearchBody.parse(message.body()));
    }

    private static String appOf(Line.Message message) {
        return message.headers().getOrDefault("x-api-key", ApiKey.ANONYMOUS);
    }

    private Line.Response encode(
            Query query, Answer found, long arrivedNanos, IndexNode node, ClusterGeneration generation) {
        ServerClock clock = node.clock();
        Answer answer = withRows ? found : AsSent.emptied(found);
        AnswerEncoder encoder = new AnswerEncoder(Format.BINARY, query, answer, arrivedNanos);
        encoder.nextPiece(scratch, Integer.MAX_VALUE);
        encoder.appendTail(scratch, clock::expiredThroughNanos, rig.simulation()::nowMillis);
        SpareRows.giveBack(found.rows());
        Map<String, String> headers = Map.of(
                SearchUrl.MAX_AGE_HEADER,
                Integer.toString(found.kindMaxAgeSeconds()),
                ClusterGeneration.HEADER,
                generation.toString());
        boolean slow = node.isStarved();
        return new Line.Response(
                200,
                name -> slow && name.equals(SearchUrl.SLOW_HEADER) ? "true" : headers.get(name),
                Arrays.copyOf(scratch.array(), scratch.size()),
                scratch.size(),
                scratch.size());
    }

    private static Line.Response refuse(Throwable failure) {
        if (!((failure instanceof CompletionException ? failure.getCause() : failure) instanceof Refusal refusal)) {
            LOG.error("A search failed", failure); // As the HTTP front does.
            throw new CompletionException(failure);
        }
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("detail", String.valueOf(refusal.getMessage())));
        return new Line.Response(Problem.statusOf(refusal.code()), Line.Headers.NONE, body, body.length, body.length);
    }
}
