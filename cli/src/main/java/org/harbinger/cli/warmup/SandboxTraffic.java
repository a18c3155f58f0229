package org.harbinger.cli.warmup;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Kind;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.transport.HttpTransport;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchUrl;

/** Sends a {@link SandboxCluster} the usual sorts of search, over HTTP/1.1 and HTTP/2, until it is closed. Nobody reads the answers. */
final class SandboxTraffic implements AutoCloseable {
    /** For each server and version of HTTP. */
    private static final int CALLERS = 8;
    /** The compiler needs the cores more than it needs further calls. */
    private static final long PAUSE_NANOS = 5_000_000;

    private final Transport http1 = new HttpTransport(false, null, CALLERS);
    private final List<Transport> transports = List.of(http1, new HttpTransport(true, null, CALLERS));
    private final AtomicInteger answered = new AtomicInteger();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final int enough;
    private final String apiKey;
    private volatile boolean closed;

    SandboxTraffic(List<URI> servers, String apiKey, int enough) {
        this.enough = enough;
        this.apiKey = apiKey;
        for (Transport transport : transports) {
            transport.execute(() -> servers.forEach(server -> {
                Caller caller = new Caller(transport, transport.lineTo(server, () -> {}));
                for (int i = 0; i < CALLERS; i++) {
                    caller.send();
                }
            }));
        }
    }

    /** Completes once enough searches have been answered. */
    CompletableFuture<Void> finished() {
        return finished;
    }

    /** How many searches have had an answer, and not an error. */
    int answered() {
        return answered.get();
    }

    @Override
    public void close() {
        closed = true;
        transports.forEach(Transport::close);
    }

    /** Sends another search whenever one has ended. */
    private final class Caller implements Line.Listener {
        private final Transport transport;
        private final Line line;

        Caller(Transport transport, Line line) {
            this.transport = transport;
            this.line = line;
        }

        void send() {
            RandomGenerator random = transport.random();
            Map<String, String> headers = headers(random);
            if (transport.equals(http1) && random.nextInt(50) == 0) {
                headers.put("connection", "close");
            }
            line.send(Line.Message.get(SearchUrl.of(query(random)), headers), this);
        }

        @Override
        public void replied(Line.Response response) {
            if (response.status() == 200 && answered.incrementAndGet() == enough) {
                finished.complete(null);
            }
            sendLater();
        }

        @Override
        public void failed(Throwable cause) {
            sendLater();
        }

        private void sendLater() {
            if (!closed) {
                transport.schedule(PAUSE_NANOS, this::send);
            }
        }
    }

    private Map<String, String> headers(RandomGenerator random) {
        Map<String, String> headers = new HashMap<>();
        Format format = pick(random, List.of(Format.JSON, Format.JSON, Format.PACKED, Format.BINARY));
        headers.put("accept", format.mediaType());
        if (random.nextInt(16) == 0) {
            headers.put("accept-encoding", "gzip");
        }
        if (random.nextInt(4) == 0) {
            headers.put("x-api-key", apiKey);
        }
        return headers;
    }

    private static Query query(RandomGenerator random) {
        Kind kind = pick(random, SandboxCity.KINDS);
        Range range = switch (kind.family()) {
            case TWO_STATE -> Range.atLeast(1);
            case COUNT -> Range.atLeast(random.nextInt(1, 10));
            case CONTINUOUS -> Range.atMost(pick(random, List.of(5, 12, 35)));
        };
        Area.Point centre = SandboxCity.place(random);
        Area near = new Area.Circle(centre.lat(), centre.lon(), pick(random, List.of(200, 500, 500, 1_000, 2_000)));
        Query listing = Query.of(kind.name(), near, range, Mode.RELIABLE);
        Query atOnce = listing.withWaitMillis(0);
        return switch (random.nextInt(200)) {
            case 0 -> atOnce.withArea(Area.EVERYWHERE).withLimit(SandboxCity.SHARD_SENSORS);
            case 1 ->
                atOnce.withArea(new Area.Box(centre.lon(), centre.lat(), centre.lon() + 0.02, centre.lat() + 0.01));
            case 2 -> atOnce.withLater(LaterTime.in(Duration.ofMinutes(10)));
            case 3 ->
                atOnce.withProjection(Projection.USUAL.withFields(Field.NAME).withoutRejected());
            case 4, 5 -> Query.of(kind.name(), Area.EVERYWHERE, range, Mode.COUNT);
            case 6, 7 -> Query.of(kind.name(), near, range, Mode.COUNT);
            case 8 -> Query.of(kind.name(), near, range, Mode.TOP).withThresholds(1, Query.DEFAULT_REJECT_BELOW);
            default -> {
                Query top = Query.of(kind.name(), near, range, Mode.TOP).withLimit(5);
                yield pick(random, List.of(atOnce, atOnce, atOnce, listing, top, top.withWaitMillis(0)));
            }
        };
    }

    private static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
