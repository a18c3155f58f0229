package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.wire.Survey;
import org.harbinger.index.metadata.wire.SurveyReplies;

/**
 * Puts one question to every server. Every reply is from after the call. Thread-safe.
 *
 * <p>In a large cluster the metadata leader asks on behalf of all, so that the servers need not connect to one another, and
 * callers share its rounds, so that no number of them adds to its work. If it does not answer, each asks for itself.
 * A caller also asks the few holders of replicas that the leader could not reach, since only that link may be broken.
 */
public final class Surveys {
    static final int MOST_ASKED_DIRECTLY = 32;

    private static final List<Service> QUESTIONS =
            List.of(Service.REPORT, Service.CONTACT_TOTALS, Service.QUALITY, Service.USAGE);
    private static final Duration TIMEOUT = Duration.ofMillis(1_500);

    /** Each server that is asked may need a new connection, and the handshakes take turns. */
    private static final Duration TIMEOUT_PER_SERVER = Duration.ofMillis(10);

    /** Keeps the leader to 500 calls a second for each question. */
    private static final long ROUND_NANOS_PER_SERVER = 2_000_000;

    /** Each caller gets a whole round, so the leader sends them at 64 MB a second, and queues no more than it sends. */
    private static final long NANOS_PER_REPLY_BYTE = 16;

    private static final long TURN_BYTES = 1 << 20;

    /** Time for every server to be sent the reports of all. */
    private static final long SENDING_NANOS_PER_SERVER = 5_000_000;

    private final Rpc rpc;
    private final MetadataCache metadata;
    private final MetadataWatch watch;

    /** The rounds that have callers and have not begun. */
    private final Map<Service, CompletableFuture<ByteString>> comingRounds = new EnumMap<>(Service.class);

    private final Map<Service, UnaryOperator<SurveyReplies>> poolings = new ConcurrentHashMap<>();
    private CompletableFuture<Void> nextTurn = Futures.done();
    private long bytesInTurn;

    public Surveys(Rpc rpc, MetadataCache metadata, MetadataWatch watch) {
        this.rpc = rpc;
        this.metadata = metadata;
        this.watch = watch;
        rpc.register(Service.SURVEY.number(), (_, request) -> {
            int number = Futures.parse(Survey.parser(), request).getService();
            Service question = QUESTIONS.stream()
                    .filter(service -> service.number() == number)
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("service " + number + " takes no survey"));
            return comingRound(question).thenCompose(this::inTurn);
        });
    }

    /**
     * Has the leader add up a round's replies to one question before it hands them out. The first server's reply becomes the sum,
     * and the others' become empty.
     */
    public <T> void pool(Service question, Parser<T> parser, Function<Collection<T>, ByteString> sum) {
        poolings.put(question, replies -> {
            SortedMap<String, T> byServer = parse(replies, parser);
            SurveyReplies.Builder pooled = SurveyReplies.newBuilder();
            byServer.keySet()
                    .forEach(server -> pooled.putByServer(
                            server,
                            server.equals(byServer.firstKey()) ? sum.apply(byServer.values()) : ByteString.EMPTY));
            return pooled.build();
        });
    }

    /** The replies that come in time, by server. Never fails. */
    public <T> CompletableFuture<SortedMap<String, T>> ofAll(Service question, Parser<T> parser) {
        List<String> servers = Stream.concat(metadata.topology().serverNames().stream(), Stream.of(rpc.self()))
                .distinct()
                .toList();
        String leader = watch.leader();
        if (servers.size() <= MOST_ASKED_DIRECTLY || leader == null || !watch.hearsLeader()) {
            return of(servers, question, parser);
        }
        Survey survey = Survey.newBuilder().setService(question.number()).build();
        Duration timeout = timeout(servers.size())
                .plus(TIMEOUT)
                .plusNanos((ROUND_NANOS_PER_SERVER + SENDING_NANOS_PER_SERVER) * servers.size());
        return rpc.call(leader, Service.SURVEY.number(), survey.toByteString(), timeout)
                .thenApply(reply -> parse(Futures.parse(SurveyReplies.parser(), reply), parser))
                .thenCompose(replies -> of(holdersMissingFrom(replies), question, parser)
                        .thenApply(more -> {
                            replies.putAll(more);
                            return replies;
                        }))
                .exceptionallyCompose(_ -> of(servers, question, parser));
    }

    /** The replies that this server itself can get from {@code servers}. */
    public <T> CompletableFuture<SortedMap<String, T>> of(
            Collection<String> servers, Service question, Parser<T> parser) {
        return ask(servers, question).thenApply(replies -> parse(replies, parser));
    }

    /** Call it after a survey. These servers run, though they gave no reply. */
    public Roster.Outsiders outsiders() {
        return watch.outsiders();
    }

    private List<String> holdersMissingFrom(Map<String, ?> replies) {
        return metadata.topology().groups().stream()
                .flatMap(group -> group.getMembersList().stream())
                .filter(server -> !replies.containsKey(server))
                .distinct()
                .limit(MOST_ASKED_DIRECTLY)
                .toList();
    }

    private synchronized CompletableFuture<ByteString> inTurn(ByteString reply) {
        CompletableFuture<Void> turn = nextTurn;
        bytesInTurn += reply.size();
        if (bytesInTurn >= TURN_BYTES) {
            long sendingNanos = NANOS_PER_REPLY_BYTE * bytesInTurn;
            bytesInTurn = 0;
            nextTurn = turn.thenCompose(_ -> Futures.after(metadata.loop(), sendingNanos));
        }
        return turn.thenApply(_ -> reply);
    }

    private synchronized CompletableFuture<ByteString> comingRound(Service question) {
        return comingRounds.computeIfAbsent(
                question,
                _ -> Futures.after(
                                metadata.loop(),
                                ROUND_NANOS_PER_SERVER
                                        * metadata.topology().servers().size())
                        .thenComposeAsync(_ -> beginRound(question), metadata.loop())
                        .thenApply(poolings.getOrDefault(question, UnaryOperator.identity()))
                        .thenApply(SurveyReplies::toByteString));
    }

    /** The leader hears within a second from a server that is back, so it need not wait for those that are down. */
    private CompletableFuture<SurveyReplies> beginRound(Service question) {
        synchronized (this) {
            comingRounds.remove(question);
        }
        return ask(
                metadata.topology().servers().stream()
                        .filter(server -> !server.down())
                        .map(Server::name)
                        .toList(),
                question);
    }

    private CompletableFuture<SurveyReplies> ask(Collection<String> servers, Service question) {
        Duration timeout = timeout(servers.size());
        return Futures.gather(
                        servers,
                        server -> rpc.call(server, question.number(), ByteString.EMPTY, timeout)
                                .handle((reply, failure) -> failure == null
                                        ? List.of(Map.entry(server, reply))
                                        : List.<Map.Entry<String, ByteString>>of()))
                .thenApply(replies -> {
                    SurveyReplies.Builder all = SurveyReplies.newBuilder();
                    replies.forEach(reply -> all.putByServer(reply.getKey(), reply.getValue()));
                    return all.build();
                });
    }

    private static Duration timeout(int servers) {
        return TIMEOUT.plus(TIMEOUT_PER_SERVER.multipliedBy(servers));
    }

    private static <T> SortedMap<String, T> parse(SurveyReplies replies, Parser<T> parser) {
        SortedMap<String, T> parsed = new TreeMap<>();
        replies.getByServerMap().forEach((server, reply) -> parsed.put(server, Futures.parse(parser, reply)));
        return parsed;
    }
}
