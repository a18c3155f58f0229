package org.harbinger.lab.trial;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.harbinger.api.Query;
import org.harbinger.client.transport.HttpTransport;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.lab.plain.Sending;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.WatchEncoder;

/**
 * Many apps that follow one query each, by a watch or by asking every five seconds. They count their bytes and parse nothing, so
 * that one process can play tens of thousands. Closing the crowd hangs up.
 */
final class WatchCrowd implements AutoCloseable {
    private static final long POLL_NANOS = 5_000_000_000L;

    /** The Java client's lines carry about 8,000 streams each, before they fall back on HTTP/1.1. */
    private static final int APPS_A_LINE = 4_000;

    private final List<Query> queries;
    private final List<Transport> transports = new ArrayList<>();
    private final List<Line> lines = new ArrayList<>();
    private final int servers;
    private final LongAdder bytes = new LongAdder();
    private final LongAdder failures = new LongAdder();
    private final AtomicInteger open = new AtomicInteger();
    private final CompletableFuture<Void> allOpen = new CompletableFuture<>();
    private volatile boolean closed;

    WatchCrowd(List<Query> queries, List<String> urls, Sending sending) {
        this.queries = queries;
        this.servers = urls.size();
        int threads = Math.max(sending.threads(), Math.ceilDiv(queries.size(), APPS_A_LINE * servers));
        for (int thread = 0; thread < threads; thread++) {
            Transport transport = new HttpTransport(sending.client() == Sending.Client.JAVA, null, queries.size());
            transports.add(transport);
            urls.forEach(url -> lines.add(transport.lineTo(URI.create(url), () -> {})));
        }
    }

    /** Opens the watches, evenly over some time. */
    void watch(long overNanos) {
        forEachApp(overNanos, (query, line, transport) -> new Watcher(query, line, transport).open());
    }

    /** Like any app, it starts again a second or two after a refusal. */
    private final class Watcher implements Line.StreamListener {
        private final Query query;
        private final Line line;
        private final Transport transport;
        private boolean begun;

        Watcher(Query query, Line line, Transport transport) {
            this.query = query;
            this.line = line;
            this.transport = transport;
        }

        void open() {
            line.send(message(WatchEncoder.target(query), query), this);
        }

        @Override
        public void received(Line.Headers headers, byte[] part) {
            bytes.add(part.length);
            if (!begun && open.incrementAndGet() == queries.size()) {
                allOpen.complete(null);
            }
            begun = true;
        }

        @Override
        public void replied(Line.Response response) {
            startAgain();
        }

        @Override
        public void failed(Throwable cause) {
            startAgain();
        }

        private void startAgain() {
            open.addAndGet(begun ? -1 : 0);
            begun = false;
            failures.increment();
            if (!closed) {
                transport.schedule(transport.random().nextLong(1_000_000_000, 2_000_000_000), this::open);
            }
        }
    }

    /** Completes once every watch is open. */
    CompletableFuture<Void> allOpen() {
        return allOpen;
    }

    void poll() {
        forEachApp(POLL_NANOS, this::ask);
    }

    private void ask(Query query, Line line, Transport transport) {
        transport.schedule(POLL_NANOS, () -> ask(query, line, transport));
        line.send(message(SearchUrl.of(query), query), new Line.Listener() {
            @Override
            public void replied(Line.Response response) {
                bytes.add(response.sentBytes());
                failures.add(response.status() == 200 ? 0 : 1);
            }

            @Override
            public void failed(Throwable cause) {
                failures.increment();
            }
        });
    }

    private interface App {
        void start(Query query, Line line, Transport transport);
    }

    private void forEachApp(long overNanos, App app) {
        for (int number = 0; number < queries.size(); number++) {
            Query query = queries.get(number);
            Line line = lines.get(number % lines.size());
            Transport transport = transports.get(number % lines.size() / servers);
            long delayNanos = overNanos * number / queries.size();
            transport.execute(() -> transport.schedule(delayNanos, () -> app.start(query, line, transport)));
        }
    }

    private static Line.Message message(String target, Query query) {
        return Line.Message.search(target, Map.of(), SearchBody.of(query.area()));
    }

    /** Of all bodies so far. */
    long bytes() {
        return bytes.sum();
    }

    /** The searches that failed, and the watches that were refused or ended. */
    long failures() {
        return failures.sum();
    }

    @Override
    public void close() {
        closed = true;
        transports.forEach(Transport::close);
    }
}
