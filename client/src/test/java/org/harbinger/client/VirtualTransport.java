package org.harbinger.client;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.Json;

/** Virtual time, and servers that answer in a millisecond with one verified row, or as the test says. */
final class VirtualTransport implements Transport {
    /** In place of a status. */
    static final int SILENCE = 0;

    private static final String TICKETS = "/v1/tickets?count=";
    private static final String ANSWER = """
            {"candidates":[{"id":"d1","label":"verified-match","probability":0.5,"verified_for_ms":8000}],\
            "counts":{"verified_match":1},"complete":true}""";

    private record Task(long atNanos, long order, Runnable work) {}

    ToIntFunction<URI> status = _ -> 200;
    Function<URI, Line.Headers> replyHeaders = _ -> Line.Headers.NONE;
    String answer = ANSWER;
    long replyMillis = 1;
    ToLongFunction<URI> distanceMillis = _ -> 0;
    LongSupplier otherReplyMillis = () -> 1;
    /** Unless it is 0, a reply's listener hears of so many bytes in each second until the reply. */
    int bytesASecond;

    /** Hears of each request for which {@link #status} is asked, so that a test can play its bytes. */
    BiConsumer<Line.Message, Line.Listener> onSend = (_, _) -> {};

    int hangUps;
    Map<String, String> lastHeaders = Map.of();
    byte[] lastBody = {};
    boolean complete = true;
    long wallErrorMillis;
    int searchesSent;
    LongSupplier ticketMillis = () -> 1;
    int ticketRequests;

    /** The newest watch's stream, which the test writes to. */
    Line.StreamListener stream;

    /** The server of each stream so far. */
    final List<URI> watched = new ArrayList<>();

    /** Of every request but those for tickets. */
    final List<String> targets = new ArrayList<>();

    /** The ticket that each of those carried, or an empty string. */
    final List<String> tickets = new ArrayList<>();

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::order));
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowNanos;
    private long added;
    private int issued;

    void runMillis(long millis) {
        long endNanos = nowNanos + millis * 1_000_000;
        while (!tasks.isEmpty() && tasks.element().atNanos <= endNanos) {
            nowNanos = tasks.element().atNanos;
            tasks.remove().work.run();
        }
        nowNanos = endNanos;
    }

    @Override
    public Line lineTo(URI server, Runnable onHeard) {
        return (message, listener) -> {
            if (message.target().startsWith(TICKETS)) {
                return issueTickets(server, message, listener, onHeard);
            }
            if (listener instanceof Line.StreamListener opened) {
                stream = opened;
                watched.add(server);
                return () -> hangUps++;
            }
            tickets.add(message.headers().getOrDefault(TicketQueue.HEADER, ""));
            searchesSent += message.target().startsWith("/v1/search") ? 1 : 0;
            targets.add(message.target());
            lastHeaders = message.headers();
            lastBody = message.body();
            onSend.accept(message, listener);
            int code = status.applyAsInt(server);
            boolean[] wanted = {code != SILENCE};
            long millis = message.target().startsWith("/v1/search") ? replyMillis : otherReplyMillis.getAsLong();
            long totalMillis = millis + distanceMillis.applyAsLong(server);
            int bytes = bytesASecond;
            for (long atMillis = 1_000; bytes > 0 && atMillis < totalMillis; atMillis += 1_000) {
                schedule(atMillis * 1_000_000, () -> listener.progressed(bytes));
            }
            schedule(totalMillis * 1_000_000, () -> {
                if (wanted[0]) {
                    onHeard.run();
                    byte[] body =
                            answer.replace("true", Boolean.toString(complete)).getBytes(StandardCharsets.US_ASCII);
                    listener.replied(
                            new Line.Response(code, replyHeaders.apply(server), body, body.length, body.length));
                }
            });
            return () -> {
                hangUps++;
                wanted[0] = false;
            };
        };
    }

    private Line.Exchange issueTickets(URI server, Line.Message message, Line.Listener listener, Runnable onHeard) {
        int count = Integer.parseInt(message.target().substring(TICKETS.length()));
        boolean[] wanted = {status.applyAsInt(server) != SILENCE};
        ticketRequests++;
        schedule(ticketMillis.getAsLong() * 1_000_000, () -> {
            if (wanted[0]) {
                onHeard.run();
                List<String> all =
                        Stream.generate(() -> "t" + ++issued).limit(count).toList();
                byte[] body =
                        Json.MAPPER.writeValueAsBytes(Map.of("ticket", all.getFirst(), "more", all.subList(1, count)));
                listener.replied(new Line.Response(200, Line.Headers.NONE, body, body.length, body.length));
            }
        });
        return () -> wanted[0] = false;
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return nowNanos / 1_000_000 + wallErrorMillis;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(new Task(nowNanos + delayNanos, added++, task));
    }

    @Override
    public void close() {}
}
