package org.harbinger.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.api.Answer;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SuspendWatch;
import org.harbinger.api.WatchEvent;
import org.harbinger.api.failover.Link;
import org.harbinger.client.transport.HttpTransport;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. It spreads requests over the servers, and moves on from one that dies or stalls. It is
 * thread-safe, and one is enough for a process.
 *
 * {@snippet :
 * try (HarbingerClient client = HarbingerClient.to("http://127.0.0.1:8080", "http://127.0.0.1:8081").build()) {
 *     Query query = Query.of("bike-dock", new Area.Circle(51.5, -0.12, 2000), Range.atLeast(5), Mode.RELIABLE);
 *     Answer answer = client.search(query).join();
 * }
 * }
 */
public final class HarbingerClient implements AutoCloseable {
    /** Of HTTP/1.1, to each server. Without a bound a slow one would be sent a storm of them, and grow slower still. */
    private static final int MOST_CONNECTIONS = 4096;

    private final List<ClientLane> lanes = new ArrayList<>();
    private final AtomicInteger turn = new AtomicInteger();
    /** By token. */
    private final Map<String, TicketQueue> ticketQueues = new ConcurrentHashMap<>();

    private final Format format;
    private final Map<String, String> searchHeaders = new LinkedHashMap<>();
    private final SuspendWatch suspends;
    private final Session defaultSession;

    private HarbingerClient(Builder options, Supplier<Transport> newTransport) {
        format = options.format;
        searchHeaders.put("accept", format.mediaType());
        if (options.apiKey != null) {
            searchHeaders.put("x-api-key", options.apiKey);
        }
        if (options.gzip) {
            searchHeaders.put("accept-encoding", "gzip");
        }
        Transport first = newTransport.get();
        suspends = new SuspendWatch(first::monotonicNanos, first::wallMillis);
        GenerationFence generations = new GenerationFence();
        for (int i = 0; i < options.threads; i++) {
            Transport transport = i == 0 ? first : newTransport.get();
            lanes.add(new ClientLane(
                    transport,
                    suspends,
                    generations,
                    options.servers,
                    options.patience.toNanos(),
                    format == Format.JSON || options.gzip));
        }
        defaultSession = newSession();
    }

    /** Starts to describe a client of the servers at these addresses, such as {@code http://127.0.0.1:8080}. */
    public static Builder to(String... urls) {
        return to(List.of(urls));
    }

    public static Builder to(List<String> urls) {
        return new Builder(urls);
    }

    /** Searches in the client's own session, which uses one thread. A busy process makes a session for each user. */
    public CompletableFuture<Answer> search(Query query) {
        return defaultSession.search(query);
    }

    /** Watches in the client's own session. See {@link Session#watch}. */
    public Watch watch(Query query, Consumer<WatchEvent> listener) {
        return defaultSession.watch(query, listener);
    }

    /** What one sensor probably reads now, and how likely it is to be in {@code range}. It contacts no sensor. */
    public CompletableFuture<SensorEstimate> estimate(String id, @Nullable Range range) {
        return estimate(id, range, null);
    }

    /** The same for a later time, or for now if that is null. */
    public CompletableFuture<SensorEstimate> estimate(String id, @Nullable Range range, @Nullable LaterTime later) {
        String parameters = (range == null ? "" : SearchUrl.bounds(range)) + SearchUrl.time(later);
        String target = "/v1/sensors/" + Url.encode(id) + "/estimate" + parameters.replaceFirst("&", "?");
        ApiRequest<SensorEstimate> request = new ApiRequest<>(
                ApiRequest.Kind.READ,
                waitMillis -> new Line.Message("GET", target, searchHeaders, new byte[0]),
                0,
                (reply, server, sentNanos) ->
                        Json.MAPPER.readValue(reply.body(), 0, reply.length(), SensorEstimate.class),
                reply -> true,
                null);
        ClientLane lane = nextLane();
        return lane.submit(() -> lane.call(request));
    }

    /** Relabels, in place, the verified rows of a kept answer that have run out, by time or by a suspend. */
    public Answer demoteExpired(Query query, Answer answer) {
        return answer.demoteExpired(query, suspends.expiredThroughNanos());
    }

    public Session newSession() {
        return new Session(nextLane(), format, searchHeaders);
    }

    /** The registry and the cluster's controls. */
    public Operator operator(String token) {
        return new Operator(this::nextLane, ticketQueues, token);
    }

    /** Pushes readings with this client's API key, which must have been made with {@code --push}. */
    public Pusher pusher() {
        return new Pusher(this::nextLane, keyHeader());
    }

    /** Pushes readings of any sensor, with the operator's token. */
    public Pusher pusher(String token) {
        return new Pusher(this::nextLane, tokenHeader(token));
    }

    /** Reads the feed of readings with this client's API key, which must have been made with {@code --feed}. */
    public FeedReader feed() {
        return new FeedReader(this::nextLane, keyHeader(), "");
    }

    /** Reads the feed of readings with the operator's token. */
    public FeedReader feed(String token) {
        return new FeedReader(this::nextLane, tokenHeader(token), "");
    }

    private Map<String, String> keyHeader() {
        String key = searchHeaders.get("x-api-key");
        return key == null ? Map.of() : Map.of("x-api-key", key);
    }

    private static Map<String, String> tokenHeader(String token) {
        if (!token.matches("[!-~]*")) {
            throw new IllegalArgumentException("the operator's token holds a space or a character that no token has");
        }
        return Map.of("authorization", "Bearer " + token);
    }

    private ClientLane nextLane() {
        return lanes.get(Math.floorMod(turn.getAndIncrement(), lanes.size()));
    }

    /** Fails the requests under way, and stops the threads soon after. */
    @Override
    public void close() {
        lanes.forEach(ClientLane::close);
    }

    /** A client's options. */
    public static final class Builder {
        private final List<URI> servers;
        private Format format = Format.PACKED;
        private int threads = 1;
        private Duration patience = Duration.ofNanos(Link.USUAL_TIMEOUT_NANOS);
        private boolean http2 = true;
        private boolean gzip;
        private @Nullable String apiKey;
        private @Nullable Path trusted;

        private Builder(List<String> urls) {
            if (urls.isEmpty()) {
                throw new IllegalArgumentException("a client needs at least one server's URL");
            }
            servers = urls.stream().map(Builder::parseUrl).toList();
        }

        private static URI parseUrl(String url) {
            if (url.matches("https?://[^/?#@]*_[^/?#@]*(/.*)?")) {
                throw new IllegalArgumentException(
                        "'" + url + "' has an underscore in its host; use the server's address, or a name without one");
            }
            if (!url.matches("https?://[^/?#@]+(/[^?#]*)?") || URI.create(url).getHost() == null) {
                throw new IllegalArgumentException("'" + url + "' is not a URL such as http://127.0.0.1:8080");
            }
            if (url.matches(".*[^/]/v1/?")) {
                throw new IllegalArgumentException("'" + url + "' should end before /v1, which the client adds");
            }
            return URI.create(url.replaceFirst("/$", ""));
        }

        /** {@link Format#PACKED}, the default, {@link Format#JSON}, or {@link Format#BINARY} for unrounded numbers. */
        public Builder format(Format format) {
            if (format == Format.GEOJSON) {
                throw new IllegalArgumentException("the client reads every form but GeoJSON");
            }
            this.format = format;
            return this;
        }

        /** How many threads do I/O and decode answers; 1 by default. Each session stays on one. */
        public Builder threads(int threads) {
            if (threads < 1) {
                throw new IllegalArgumentException("a client needs at least one thread");
            }
            this.threads = threads;
            return this;
        }

        /** How long a server may ignore a health check before reads go elsewhere; 60 ms. Keep it above the round trip. */
        public Builder patience(Duration patience) {
            this.patience = patience;
            return this;
        }

        /** Null, the default, uses the anonymous quota. */
        public Builder apiKey(@Nullable String apiKey) {
            if (apiKey != null && !apiKey.matches("[!-~]*")) {
                throw new IllegalArgumentException("the API key holds a space or a character that no key has");
            }
            this.apiKey = apiKey;
            return this;
        }

        /** A PEM file of the certificates to trust for HTTPS. Null, the default, trusts those that the JVM does. */
        public Builder trust(@Nullable Path certificates) {
            this.trusted = certificates;
            return this;
        }

        /** Whether reads try HTTP/2, as they do by default. Turn it off behind a proxy that hangs up on it. */
        public Builder http2(boolean http2) {
            this.http2 = http2;
            return this;
        }

        /**
         * Whether to ask for compressed answers. JSON then takes a fifth of its bytes; the gain for the default packed
         * format was not measured. Off by default, since packed answers are already that small, and a server takes 278
         * µs in place of 57 to write 1,074 rows of JSON. Turn it on for JSON over a slow network. See
         * journal/query-path.md.
         */
        public Builder gzip(boolean gzip) {
            this.gzip = gzip;
            return this;
        }

        public HarbingerClient build() {
            return buildOn(() -> new HttpTransport(http2, trusted, Math.max(1, MOST_CONNECTIONS / threads)));
        }

        /** Builds a client that uses a transport from {@code newTransport} for each of its threads, in place of HTTP. */
        public HarbingerClient buildOn(Supplier<Transport> newTransport) {
            return new HarbingerClient(this, newTransport);
        }
    }
}
